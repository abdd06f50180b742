//! An NBD connection that records every request and its answer.

use super::history::{Action, Connection, NEVER, Outcome, Recorder, Request, Time};
use super::stamp::{SECTOR_BYTES, recognise};
use blockpool_nbd::{Client, ClientError, Command, Errno, Pending};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tokio::task::JoinHandle;

#[derive(Clone)]
pub struct Line {
    client: Client,
    connection: usize,
    recorder: Recorder,
    progress: Arc<Mutex<Progress>>,
}

#[derive(Default)]
struct Progress {
    /// When each open request was sent, and its place in the history.
    open: BTreeSet<(Time, usize)>,
    /// When the latest read and the latest write to succeed were sent.
    read: Time,
    written: Time,
}

impl Line {
    pub fn new(client: Client, connection: Connection, recorder: &Recorder) -> Line {
        let connections = &mut recorder.history().connections;
        connections.push(connection);
        Line { client, connection: connections.len() - 1, recorder: recorder.clone(), progress: Arc::default() }
    }

    /// Sends at once. The handle tells whether the request succeeded, and need not be awaited.
    pub fn send(&self, action: Action, sector: u32, sectors: u32) -> JoinHandle<bool> {
        let (sent, index) = {
            let mut history = self.recorder.history();
            let (connection, sent, outcome) = (self.connection, self.recorder.now(), Outcome::Unanswered);
            history.requests.push(Request { connection, action, sector, sectors, sent, answered: NEVER, outcome });
            (sent, history.requests.len() - 1)
        };
        lock(&self.progress).open.insert((sent, index));
        let pending = self.submit(action, sector, sectors);
        let (recorder, progress) = (self.recorder.clone(), self.progress.clone());
        tokio::spawn(async move {
            let is_done = record_answer(&recorder, index, pending).await;
            let mut progress = lock(&progress);
            progress.open.remove(&(sent, index));
            match action {
                Action::Read if is_done => progress.read = progress.read.max(sent),
                _ if is_done && action.written().is_some() => progress.written = progress.written.max(sent),
                _ => {}
            }
            is_done
        })
    }

    fn submit(&self, action: Action, sector: u32, sectors: u32) -> Pending {
        let (offset, length) = (u64::from(sector) * SECTOR_BYTES as u64, sectors * SECTOR_BYTES as u32);
        match action {
            Action::Read => self.client.read(offset, length),
            Action::Write(stamp) => self.client.write(offset, &stamp.generate(sectors)),
            Action::WriteWithFua(stamp) => {
                let write = blockpool_nbd::Request::new(Command::Write, offset, length);
                let write = blockpool_nbd::Request { flags: blockpool_nbd::Request::FUA, ..write };
                self.client.submit(write, |out| out.extend(stamp.generate(sectors)))
            }
            Action::Trim => self.client.trim(offset, length),
            Action::WriteZeroes => self.client.write_zeroes(offset, length),
            Action::Flush => self.client.flush(),
        }
    }

    pub fn in_flight(&self) -> usize {
        lock(&self.progress).open.len()
    }

    /// How long the oldest open request has waited.
    pub fn stall(&self) -> Duration {
        let oldest = lock(&self.progress).open.first().map(|(sent, _)| *sent);
        Duration::from_nanos(oldest.map_or(0, |sent| self.recorder.now() - sent))
    }

    /// Both a read and a write that were sent at this time or later have succeeded.
    pub fn working_since(&self) -> Time {
        let progress = lock(&self.progress);
        progress.read.min(progress.written)
    }

    pub fn is_lost(&self) -> bool {
        self.client.is_lost()
    }

    /// The guest goes on without this connection, which stays open as if its VM had been left for dead.
    pub fn abandon(&self) {
        let abandoned = &mut self.recorder.history().connections[self.connection].abandoned;
        *abandoned = self.recorder.now().min(*abandoned);
    }

    pub fn hang_up(&self) {
        self.abandon();
        self.client.abort();
    }
}

async fn record_answer(recorder: &Recorder, index: usize, pending: Pending) -> bool {
    let answer = pending.await;
    let answered = recorder.now();
    let outcome = match answer {
        Ok(bytes) => Outcome::Done(recognise(&bytes)),
        Err(ClientError::Server(Errno::PERMISSION)) => Outcome::Refused,
        Err(ClientError::Server(errno)) => Outcome::Failed(errno.to_string()),
        Err(ClientError::Lost(_)) => return false,
    };
    let request = &mut recorder.history().requests[index];
    (request.answered, request.outcome) = (answered, outcome);
    request.is_done()
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
