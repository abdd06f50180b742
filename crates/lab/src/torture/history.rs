//! The record of a run: what clients sent and got, and what was done to the cluster meanwhile.
//!
//! All times are on one clock. A request is stamped before it is sent and its answer after it has arrived, so the
//! recorded interval always contains the true one.

use super::stamp::{SECTORS_PER_BLOCK, Stamp, Stretch};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Instant, SystemTime};

/// Nanoseconds since the run began.
pub type Time = u64;
pub const NEVER: Time = Time::MAX;

pub fn seconds(time: Time) -> f64 {
    time as f64 / 1e9
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub exports: Vec<Export>,
    pub attachments: Vec<Attachment>,
    pub connections: Vec<Connection>,
    /// In the order of sending.
    pub requests: Vec<Request>,
    pub events: Vec<Event>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    pub name: String,
    pub sectors: u32,
    /// What its first sector held at the start.
    pub initial: Stamp,
    /// Its name may now be another export's.
    pub is_deleted: bool,
}

/// The life of a token, as its manager saw it. A command takes effect between its start and its successful return.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attachment {
    pub export: usize,
    /// When the first command began that was to make it current.
    pub writable_from: Time,
    /// From this time on, each of its connections is certain to be the current one's, and not a destination's.
    pub current: Time,
    /// When the first command began that was to remove it.
    pub revocable_from: Time,
    /// When such a command succeeded. None of its writes may take effect after that.
    pub revoked: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Connection {
    pub export: usize,
    pub via: Via,
    /// None if it asked for the plain name.
    pub attachment: Option<usize>,
    /// When its guest went on without it. What it had sent must not take effect after the guest's next write.
    pub abandoned: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Via {
    Host(usize),
    /// Straight to the array, which may lag behind the disk.
    Array,
    /// Straight to the array's volume, with every guest stopped and the disk drained.
    DrainedArray,
    /// Likewise, but to the origin for the blocks that the block map doesn't list.
    DrainedDisk,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub connection: usize,
    pub action: Action,
    pub sector: u32,
    pub sectors: u32,
    pub sent: Time,
    pub answered: Time,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Read,
    Write(Stamp),
    WriteWithFua(Stamp),
    Trim,
    WriteZeroes,
    Flush,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The connection ended first.
    Unanswered,
    /// With what a read returned.
    Done(Vec<Stretch>),
    /// With EPERM, which says that the connection's token is gone.
    Refused,
    Failed(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub from: Time,
    pub until: Time,
    pub what: What,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum What {
    /// For people; the checker doesn't know which faults there were, and excuses nothing by them.
    Note(String),
    /// `blockpool drain` ran for this long, and succeeded.
    Drain { export: usize },
    /// From the return of the command that switched it on, to the start of the one that switched it off.
    WriteThrough { export: usize },
    /// For all this time, the host could reach fewer than N others.
    TooFewPeers { host: usize },
    /// The operator gave up the writes that were sent in this time.
    LossAccepted { export: usize },
    /// The array answered reads with errors, which are passed on: of this export's volume, or of all.
    ReadsFail { export: Option<usize> },
}

impl Action {
    /// What the first sector holds afterwards, if this is a write of any kind.
    pub fn written(self) -> Option<Stamp> {
        match self {
            Action::Write(stamp) | Action::WriteWithFua(stamp) => Some(stamp),
            Action::Trim | Action::WriteZeroes => Some(Stamp::ZERO),
            Action::Read | Action::Flush => None,
        }
    }
}

impl Request {
    pub fn is_done(&self) -> bool {
        matches!(self.outcome, Outcome::Done(_))
    }

    /// Whether it needs the old content of a block: a read, or a write to part of one.
    pub fn reads_the_disk(&self) -> bool {
        let is_whole_blocks = [self.sector, self.sectors].iter().all(|it| it.is_multiple_of(SECTORS_PER_BLOCK));
        self.action == Action::Read || self.action.written().is_some() && !is_whole_blocks
    }

    /// What a successful read found in one of its sectors.
    pub fn seen(&self, sector: u32) -> Option<Stamp> {
        let Outcome::Done(stretches) = &self.outcome else { return None };
        let mut skip = sector - self.sector;
        for stretch in stretches {
            if skip < stretch.sectors {
                return Some(stretch.first.after(skip));
            }
            skip -= stretch.sectors;
        }
        None
    }
}

impl History {
    pub fn connection_of(&self, request: &Request) -> &Connection {
        &self.connections[request.connection]
    }

    pub fn attachment_of(&self, request: &Request) -> Option<&Attachment> {
        self.connection_of(request).attachment.map(|index| &self.attachments[index])
    }

    /// One request in words.
    pub fn describe(&self, request: &Request) -> String {
        let Request { connection, action, sector, sectors, .. } = request;
        let (sent, answered) = (seconds(request.sent), seconds(request.answered));
        let answer = match &request.outcome {
            Outcome::Unanswered => {
                format!("unanswered, abandoned {:.6}", seconds(self.connection_of(request).abandoned))
            }
            Outcome::Done(_) => format!("done {answered:.6}"),
            Outcome::Refused => format!("refused {answered:.6}"),
            Outcome::Failed(error) => format!("failed {answered:.6}: {error}"),
        };
        let via = self.connection_of(request).via;
        let revoked = self.attachment_of(request).map(|it| it.revoked).filter(|revoked| *revoked != NEVER);
        let revoked = revoked.map_or_else(String::new, |time| format!(", revoked {:.6}", seconds(time)));
        format!(
            "{action:x?} of sectors {sector}+{sectors} via {via:?} (connection {connection}{revoked}), sent {sent:.6}, {answer}"
        )
    }

    /// As lines of JSON: exports, attachments, connections and events first, then one line for each request.
    pub fn save(&self, path: &Path) -> Result<()> {
        let mut out = BufWriter::new(File::create(path)?);
        let head = serde_json::json!({"exports": self.exports, "attachments": self.attachments, "connections": self.connections, "events": self.events});
        writeln!(out, "{head}")?;
        for request in &self.requests {
            serde_json::to_writer(&mut out, request)?;
            writeln!(out)?;
        }
        Ok(out.flush()?)
    }
}

/// A history in the making, shared by all who add to it.
#[derive(Clone)]
pub struct Recorder {
    start: Instant,
    history: Arc<Mutex<History>>,
}

impl Recorder {
    pub fn start() -> Recorder {
        Recorder { start: Instant::now(), history: Arc::default() }
    }

    pub fn now(&self) -> Time {
        self.start.elapsed().as_nanos() as Time + 1
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Records something that began at `from` and ends now.
    pub fn event(&self, from: Time, what: What) {
        self.history().events.push(Event { from, until: self.now(), what });
    }

    /// Also prints it, with the time of day by which to find it in the hosts' logs.
    pub fn note(&self, text: impl Into<String>) {
        let (now, text) = (self.now(), text.into());
        let clock = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        eprintln!("{} {:8.3}  {text}", &clock[11..23], seconds(now));
        self.event(now, What::Note(text));
    }
}
