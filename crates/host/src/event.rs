//! Everything that goes into a host, and everything that comes out.

use crate::Message;
use blockpool_block::{ArrayOp, ArrayResult, AttachmentChange, CellMembers, Image, Incarnation, SessionId, Token};
use blockpool_log::{
    AttachError, ConnectionId, DrainError, Epoch, EtcdOp, EtcdReply, QuiesceError, Reply, Request, RequestId, Revised,
};

#[derive(Clone, Debug)]
pub enum Export {
    Image(Image),
    /// As read from etcd during the handshake (A3). With etcd down, an older reading is safe.
    Disk(Box<Revised>),
}

#[derive(Debug)]
pub enum Input {
    /// The driver has found the token in the export's record, for this host. None makes the connection read-only.
    /// The token's older connections are closed, unless it allows several (A3).
    Connect {
        connection: ConnectionId,
        export: Export,
        token: Option<Token>,
    },
    /// The driver sends no write for an image.
    Request {
        id: RequestId,
        request: Request,
    },
    /// Drops the connection's unnumbered writes. Replies to it may still come out, and are to be ignored.
    Disconnect {
        connection: ConnectionId,
    },
    /// Messages may be lost, repeated or reordered.
    Message {
        from: Incarnation,
        message: Message,
    },
    /// The link broke or could not be made, or another incarnation answered. A hint that saves a timeout.
    LinkDown {
        peer: Incarnation,
    },
    /// The members of this host's cell, whenever they change. While etcd is unreachable, the last list stands.
    Members(CellMembers),
    /// The array has been mounted anew. This comes before any result from the new mount.
    Remounted,
    /// Nothing more can be written through this session. A hint, which may be repeated. Otherwise only a write shows that.
    SessionEnded(SessionId),
    Array {
        tag: u64,
        result: ArrayResult,
    },
    Etcd {
        tag: u64,
        reply: EtcdReply,
    },
    /// Flush all that was acknowledged so far, taking the disk over first if it has no live owner. The owner reads
    /// the record again, so this also makes it see an operator's change.
    Drain {
        tag: u64,
        disk: Box<Revised>,
    },
    /// The driver has found a record that no running host attends to (R29).
    Abandoned(Box<Revised>),
    /// Stop all writing to a disk that is to be deleted, and keep it so for some seconds (R22). The operator has found
    /// no client of it since reading this record.
    Quiesce {
        tag: u64,
        disk: Box<Revised>,
    },
    /// `disk` is the record as the command has read it. A request may be late or repeated (A6).
    ChangeAttachments {
        tag: u64,
        disk: Box<Revised>,
        change: AttachmentChange,
    },
    /// Load the image's boot trace into the pool of this host's cell.
    Warm(Image),
    /// The operator has found that the image's volume matches its index, and has written that again (R13).
    ImageChecked(Image),
    /// Hand over or destage all that this host holds. The driver accepts no more clients. The host closes those of
    /// disks once nothing else is known to keep it here.
    Leave,
    /// Answers [`Output::SaveLogs`]: whether the file is whole and flushed.
    LogsSaved(bool),
    /// The driver's probes have found that this host has lost the array, or has it again. Only progress depends on it.
    ArrayReachable(bool),
    /// While this holds, writes are logged without waiting for `redo.interval`.
    LogNow(bool),
    /// The time that `poll_timeout` gave has come.
    Timeout,
}

#[derive(Debug)]
pub enum Output {
    Reply {
        id: RequestId,
        reply: Reply,
    },
    /// Close the connection, leaving its open requests unanswered (A3). No `Disconnect` is needed.
    Close {
        connection: ConnectionId,
    },
    /// Never to this host itself. `to` need not be a member. The driver may drop it if the link is down or full.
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
    Drained {
        tag: u64,
        result: Result<(), DrainError>,
    },
    /// For as long as the record has this epoch, its tombstone may replace it.
    Quiesced {
        tag: u64,
        result: Result<Epoch, QuiesceError>,
    },
    /// No write of a removed token can land any more. If the change has made a token of this host current, this host
    /// serves the disk.
    AttachmentsChanged {
        tag: u64,
        result: Result<Box<Revised>, AttachError>,
    },
    /// After `Leave`: nothing depends on this host any more.
    Left,
    /// Write these to a new file on the array, in the place of any earlier one (R29).
    SaveLogs(Box<blockpool_log::saved::Holdings>),
    /// Write these to a file of their own, and post that it counts. The host stays (R29).
    PostLogs(Box<blockpool_log::saved::Holdings>),
    /// In place of `Left`: post that the last file of `SaveLogs` stands in for this host, and then end.
    Parted,
}
