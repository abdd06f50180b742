//! All that the log asks of the world around it.

use super::client::{AttachError, ConnectionId, DrainError, QuiesceError, Reply, RequestId};
use super::etcd::EtcdOp;
use super::ids::Epoch;
use super::message::Message;
use crate::safety::metadata::record::Revised;
use crate::safety::saved::Holdings;
use blockpool_block::{ArrayOp, Block, BlockRange, DiskId, Fingerprint, Image, Incarnation};

/// An output with a `tag` gets one answer, which must carry the same tag.
#[derive(Debug)]
pub enum Output {
    Reply {
        id: RequestId,
        reply: Reply,
    },
    Close {
        connection: ConnectionId,
    },
    Send {
        to: Incarnation,
        message: Message,
    },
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
    /// For the pool, whose answer goes to `handle_found`.
    Fetch {
        tag: u64,
        fingerprints: Vec<Fingerprint>,
    },
    /// For the pool: clean blocks that may be asked for again.
    Keep(Vec<Block>),
    /// For the pool: clean blocks that their disk has no more use for.
    Overwritten(Vec<Fingerprint>),
    Drained {
        tag: u64,
        result: Result<(), DrainError>,
    },
    Quiesced {
        tag: u64,
        result: Result<Epoch, QuiesceError>,
    },
    AttachmentsChanged {
        tag: u64,
        result: Result<Box<Revised>, AttachError>,
    },
    /// Write these to a new file on the array, in the place of any earlier one, and call `handle_logs_saved` (R29).
    SaveLogs(Box<Holdings>),
    /// Write these to a file of their own, and post that it counts. They can no longer change, and the host stays (R29).
    PostLogs(Box<Holdings>),
    Left,
    /// In place of `Left`: post that the last file of `SaveLogs` stands in for this host, and then end.
    Parted,
}
