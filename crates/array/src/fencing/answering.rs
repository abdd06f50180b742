//! The holder's side: giving sessions up when asked through the mount, and showing that it is alive until it can.

use super::clock::Clock;
use super::marks::{ALL_SESSIONS, Counter, Marks, Unfinished, is_unusable};
use super::writes::{self, PATIENCE, Writes};
use blockpool_block::planted;
use std::io;
use std::time::Duration;

/// Each look is a request to the array, from every host.
pub const LOOK_EVERY: Duration = Duration::from_millis(400);
/// Whoever marks a session asks for its end first, but a racing request can lower that one. The mark itself is
/// therefore read too: at one look in this many, and whenever a request is open.
const LOOKS_PER_READ_OF_MARK: u32 = 8;

pub struct Answering<M> {
    pub(super) marks: M,
    fenced: u32,
    looks: u32,
    reported: Option<Unfinished>,
}

impl<M: Marks> Answering<M> {
    pub fn new(marks: M) -> Answering<M> {
        Answering { marks, fenced: 0, looks: 0, reported: None }
    }

    /// A writer's whole part. It ends once all sessions are closed, and their writes have returned.
    pub async fn until_all_is_fenced(mut self, clock: &impl Clock, writes: &Writes) -> io::Result<()> {
        loop {
            match self.answer(clock, writes).await {
                Ok(ALL_SESSIONS) => return Ok(()),
                // Nobody can ask for these sessions any more, so they must not be used.
                Err(error) if is_unusable(&error) => {
                    writes.close_below(ALL_SESSIONS);
                    if writes.unfinished(clock, 0..ALL_SESSIONS, LOOK_EVERY).await.is_empty() {
                        // For the case that the mark itself is still there.
                        _ = self.answer(clock, writes).await;
                        return Err(io::Error::other(format!(
                            "the files of this host's sessions are unusable: {error}"
                        )));
                    }
                }
                Ok(_) | Err(_) => clock.sleep(LOOK_EVERY).await,
            }
        }
    }

    /// Looks for a request once, and does all that can be done now. Returns how many sessions are marked as fenced.
    pub(super) async fn answer(&mut self, clock: &impl Clock, writes: &Writes) -> io::Result<u32> {
        let revoked = match self.marks.get(Counter::Revoked).await {
            Err(error) => self.follow_new_mount().await.ok_or(error),
            revoked => revoked,
        };
        let asked = *revoked.as_ref().unwrap_or(&0);
        writes.close_below(asked);
        let closed = writes.close_below(self.marked_by_others(asked).await);
        let unfinished = writes.unfinished(clock, 0..closed, PATIENCE).await;
        let oldest_unfinished = unfinished.iter().map(|(session, _)| *session).min();
        let ended = oldest_unfinished.filter(|_| !planted!(MarkWhileWriting)).unwrap_or(closed);
        let mut marked = Ok(());
        if ended > self.fenced {
            marked = self.marks.raise(Counter::Fenced, ended).await.map(|()| self.fenced = ended);
        }
        if revoked? > self.fenced {
            self.report(Unfinished { closed, volumes: writes::volumes(&unfinished) }).await;
            let pulse = self.marks.get(Counter::Pulse).await?;
            self.marks.set(Counter::Pulse, (pulse + 1) % ALL_SESSIONS).await?;
        }
        marked.map(|()| self.fenced)
    }

    /// A host that was wrongly reported off finds sessions marked that it has not given up. Nobody waits for their
    /// writes any more, so it must close them.
    async fn marked_by_others(&mut self, asked: u32) -> u32 {
        self.looks = (self.looks + 1) % LOOKS_PER_READ_OF_MARK;
        if asked > self.fenced || self.looks == 0 { self.marks.get(Counter::Fenced).await.unwrap_or(0) } else { 0 }
    }

    async fn report(&mut self, unfinished: Unfinished) {
        if self.reported.as_ref() != Some(&unfinished) && self.marks.set_unfinished(&unfinished).await.is_ok() {
            self.reported = Some(unfinished);
        }
    }

    /// A folder that has this writer's marks is the array that they were made on, since their name is random.
    async fn follow_new_mount(&mut self) -> Option<u32> {
        let marks = self.marks.reopen().await?;
        let revoked = marks.get(Counter::Revoked).await.ok()?;
        self.marks = marks;
        Some(revoked)
    }
}
