//! The side of a host that needs another's session ended.

use super::clock::Clock;
use super::marks::{Counter, Marks, is_unusable};
use crate::Error;
use blockpool_block::planted;
use std::io;
use std::time::Duration;

/// Looks are frequent while a live holder is expected to answer, and then less so, since each costs the array.
const FIRST_LOOKS: (u32, Duration) = (20, Duration::from_millis(50));
const LATER_LOOKS: Duration = Duration::from_millis(200);
/// While the mount is slow for us it may be slow for the holder, so a look counts for no more silence than this.
const MOST_SILENCE_PER_LOOK: Duration = Duration::from_millis(400);
/// After an outage clients find the server again at different times, so the grace begins anew.
const OUTAGE: Duration = Duration::from_secs(2);

/// Asks the holder, through the mount, to give the session up. The outer error is the mount's. The inner one is
/// [`Error::StillWriting`] or [`Error::Silent`].
pub async fn ask(
    marks: &impl Marks,
    clock: &impl Clock,
    session: u32,
    grace: Duration,
) -> io::Result<Result<(), Error>> {
    match wait_for_answer(marks, clock, session, grace).await {
        // The holder may just have finished, and cleared its other marks away.
        Err(_) if is_fenced(marks, session).await? => Ok(Ok(())),
        // Without its pulse it can't answer, and a report can still mark its sessions.
        Err(error) if is_unusable(&error) => Ok(Err(Error::Silent)),
        Ok(Err(Error::Silent)) if planted!(SilenceIsFence) => Ok(Ok(())),
        answer => answer,
    }
}

/// Marks this session and its writer's earlier ones, but no later one: if the report is false, the writer lives and
/// opens more. The request comes before the mark, so that such a writer closes the marked sessions at its next look.
pub async fn report_off(marks: &impl Marks, session: u32) -> io::Result<()> {
    for counter in [Counter::Revoked, Counter::Fenced] {
        match marks.raise(counter, session + 1).await {
            // A writer whose counter of requests is unusable closes all its sessions by itself.
            Err(error) if is_unusable(&error) => {}
            raised => raised?,
        }
    }
    Ok(())
}

async fn is_fenced(marks: &impl Marks, session: u32) -> io::Result<bool> {
    Ok(marks.get(Counter::Fenced).await? > session)
}

async fn wait_for_answer(
    marks: &impl Marks,
    clock: &impl Clock,
    session: u32,
    grace: Duration,
) -> io::Result<Result<(), Error>> {
    let mut silence = Silence::default();
    let (mut last_pulse, mut has_answered) = (marks.get(Counter::Pulse).await?, false);
    for looks in 0.. {
        let began = clock.now();
        if is_fenced(marks, session).await? {
            return Ok(Ok(()));
        }
        let pulse = marks.get(Counter::Pulse).await?;
        if std::mem::replace(&mut last_pulse, pulse) != pulse {
            let unfinished = marks.unfinished().await.filter(|it| it.closed > session || planted!(OldAnswerCounts));
            // The first answer may have been to an earlier request.
            if unfinished.is_some() || std::mem::replace(&mut has_answered, true) {
                return Ok(Err(Error::StillWriting { volumes: unfinished.map(|it| it.volumes) }));
            }
            silence = Silence::default();
        } else if silence.0 >= grace {
            break;
        }
        // At every look, to be sure that the mount takes the kind of change by which the holder would answer.
        marks.raise(Counter::Revoked, session + 1).await?;
        clock.sleep(if looks < FIRST_LOOKS.0 { FIRST_LOOKS.1 } else { LATER_LOOKS }).await;
        silence.add_look(clock.now() - began);
    }
    Ok(Err(Error::Silent))
}

/// For how long the holder could have answered, and has not.
#[derive(Default)]
struct Silence(Duration);

impl Silence {
    fn add_look(&mut self, took: Duration) {
        self.0 = if took >= OUTAGE { Duration::ZERO } else { self.0 + took.min(MOST_SILENCE_PER_LOOK) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fencing::Unfinished;
    use std::cell::Cell;

    /// A living holder. Its last report is of session 0, and the array has had no room for a later one.
    struct Pulsing(Cell<u32>);

    impl Marks for Pulsing {
        async fn get(&self, counter: Counter) -> io::Result<u32> {
            Ok(if matches!(counter, Counter::Pulse) { self.0.replace(self.0.get() + 1) } else { 0 })
        }

        async fn set(&self, _: Counter, _: u32) -> io::Result<()> {
            Ok(())
        }

        async fn unfinished(&self) -> Option<Unfinished> {
            Some(Unfinished { closed: 1, volumes: Vec::new() })
        }

        async fn set_unfinished(&self, _: &Unfinished) -> io::Result<()> {
            Err(io::ErrorKind::StorageFull.into())
        }

        async fn reopen(&self) -> Option<Self> {
            None
        }
    }

    impl Clock for Pulsing {
        fn now(&self) -> Duration {
            Duration::ZERO
        }

        async fn sleep(&self, _: Duration) {}
    }

    #[test]
    fn a_report_vouches_only_for_the_sessions_that_it_has_closed() {
        let is_vouched_for = |session| {
            let holder = Pulsing(Cell::default());
            let answer = futures::executor::block_on(ask(&holder, &holder, session, OUTAGE)).unwrap();
            let Err(Error::StillWriting { volumes }) = answer else { panic!("{answer:?}") };
            volumes.is_some()
        };
        assert!(is_vouched_for(0) && !is_vouched_for(1));
        #[cfg(debug_assertions)]
        {
            planted::plant(planted::Bug::OldAnswerCounts);
            assert!(is_vouched_for(1));
        }
    }

    #[test]
    fn time_in_which_the_array_hangs_is_not_held_against_a_host() {
        let mut silence = Silence::default();
        (0..5).for_each(|_| silence.add_look(LATER_LOOKS));
        assert_eq!(silence.0, Duration::from_secs(1));
        silence.add_look(Duration::from_millis(1900));
        assert!(silence.0 < Duration::from_millis(1500));
        silence.add_look(Duration::from_secs(3));
        assert_eq!(silence.0, Duration::ZERO);
    }
}
