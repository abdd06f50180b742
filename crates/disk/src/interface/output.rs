//! All that the disks ask of the world around them.

use super::cause::Cause;
use super::client::{ConnectionId, HangUp, Reply, RequestId};
use super::command::{CommandError, Outcome};
use super::etcd::EtcdOp;
use super::message::Message;
use blockpool_block::{ArrayOp, ArrayResult, Block, BlockRange, DiskId, Fingerprint, FolderOp, Image, Incarnation};
use blockpool_store::Position;
use std::fmt;

/// `Folder`, `Array`, `Etcd`, `ReadImage`, `SurveyImage`, `Fetch` and `Compute` get one answer, with the same tag.
#[derive(Debug)]
pub enum Output {
    Reply {
        id: RequestId,
        reply: Reply,
    },
    /// Close the connection, leaving its open requests unanswered. No `handle_disconnect` is needed.
    Close {
        connection: ConnectionId,
        why: HangUp,
    },
    /// Never to this host itself. The driver may drop it, but must give it to no other run of that host.
    Send {
        to: Incarnation,
        message: Message,
    },
    Folder {
        tag: u64,
        op: FolderOp,
    },
    /// Only for home volumes and their sessions.
    Array {
        tag: u64,
        op: ArrayOp,
    },
    Etcd {
        tag: u64,
        op: EtcdOp,
    },
    /// For the pool, whose answer goes to `handle_found`.
    ReadImage {
        tag: u64,
        disk: DiskId,
        image: Image,
        range: BlockRange,
    },
    /// For the pool: a front end has answered a read of these blocks.
    ImageHit {
        disk: DiskId,
        image: Image,
        range: BlockRange,
    },
    /// For the operator's figures: the disk's open requests have waited for this, which has brought so many blocks.
    Awaited {
        disk: DiskId,
        cause: Cause,
        blocks: usize,
    },
    /// For the pool, whose answer goes to `handle_found`.
    Fetch {
        tag: u64,
        fingerprints: Vec<Fingerprint>,
    },
    /// Answers `read_for_pool`.
    ReadForPool {
        tag: u64,
        result: ArrayResult,
    },
    /// For the pool, whose answer goes to `handle_surveyed`.
    SurveyImage {
        tag: u64,
        image: Image,
        range: BlockRange,
    },
    /// A few milliseconds of compression. Run it, on another thread if there is one, and then call `handle_computed`.
    Compute {
        tag: u64,
        work: Work,
    },
    /// Note on this machine's own disk that the position counts (D3). Then call `handle_computed`, also after a failure.
    KeepRecord {
        tag: u64,
        disk: DiskId,
        position: Position,
    },
    /// Nobody waits for this `Folder` or `Array` read any more, so it needs no answer. No budget counts the reads of
    /// clients that have gone, and they must not pile up while the array hangs (R30).
    CancelRead {
        tag: u64,
    },
    /// The same for a `ReadImage` or a `SurveyImage`.
    CancelImageRead {
        tag: u64,
    },
    /// For the pool: clean blocks that may be asked for again.
    Keep(Vec<Block>),
    /// The same, for blocks that must not take the place of any that have been used.
    KeepIfRoom(Vec<Block>),
    /// For the pool: clean blocks that their disk has no more use for.
    Overwritten(Vec<Fingerprint>),
    /// Answers the command with this tag.
    Finished {
        tag: u64,
        result: Box<Result<Outcome, CommandError>>,
    },
    /// After `handle_leave`: nothing depends on this host any more.
    Left,
}

pub struct Work(pub(crate) Box<dyn FnOnce() + Send>);

impl Work {
    pub fn run(self) {
        (self.0)();
    }
}

impl fmt::Debug for Work {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Work")
    }
}
