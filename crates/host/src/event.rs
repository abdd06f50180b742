//! Everything that goes into a host, and everything that comes out.

use crate::Message;
use blockpool_block::{
    ArrayOp, ArrayResult, Block, BlockRange, CellMembers, DiskId, FolderOp, FolderResult, Image, Incarnation, SessionId,
};
use blockpool_disk::{
    Cause, Command, CommandError, ConnectionId, EtcdOp, EtcdReply, HangUp, Outcome, Reply, Request, RequestId, Work,
};
use blockpool_hits::HitReader;
use blockpool_store::Position;

#[derive(Clone, Debug)]
pub enum Export {
    Image(Image),
    Disk(Box<blockpool_disk::Export>),
}

/// The reads that a front end has answered by itself, since it last said so.
#[derive(Debug, Default)]
pub struct Hits {
    /// In order. These only steer eviction and prefetch, so a front end that is far ahead leaves some out.
    pub reads: Vec<(ConnectionId, BlockRange)>,
    /// Of all of them: the blocks that had content, and those of zeros.
    pub blocks: u64,
    pub zero_blocks: u64,
}

impl Hits {
    const MOST_READS: usize = 256;

    pub fn add(&mut self, connection: ConnectionId, range: BlockRange, blocks: &[Block]) {
        if self.reads.len() < Hits::MOST_READS {
            self.reads.push((connection, range));
        }
        let zeros = blocks.iter().filter(|block| block.is_zero()).count() as u64;
        self.blocks += blocks.len() as u64 - zeros;
        self.zero_blocks += zeros;
    }
}

#[derive(Debug)]
pub enum Input {
    /// A token's older connections are closed, unless it allows several (A3).
    Connect {
        connection: ConnectionId,
        export: Export,
        /// If its front end tries this before it gives a read to the host (S17).
        hits: Option<HitReader>,
    },
    Hits(Hits),
    /// The driver sends no write for an image.
    Request {
        id: RequestId,
        request: Request,
    },
    /// The client has said goodbye or hung up, and the connection stays only for the requests that it has left.
    Depart {
        connection: ConnectionId,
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
    Folder {
        tag: u64,
        result: FolderResult,
    },
    /// The work of [`Output::Compute`] or [`Output::KeepRecord`] is over.
    Computed {
        tag: u64,
    },
    /// Answered by [`Output::Finished`]. It has no time limit, so cancel it once nobody waits for it.
    Command {
        tag: u64,
        disk: DiskId,
        command: Box<Command>,
    },
    /// The command gets no answer, and may still take effect.
    CancelCommand {
        tag: u64,
    },
    /// The site's floor (D14). The host writes only the first formats until it has heard of a higher one.
    Floor(u32),
    /// All images of the cluster, which this host's cell is to prewarm. One host of the cell gets this, again and again.
    Images(blockpool_pool::ImageList),
    /// Load the image's boot trace into the pool of this host's cell.
    Warm(Image),
    /// The operator has found that the image's volume matches its index, and has written that again (R13).
    ImageChecked(Image),
    /// Close all disks' connections, and put all that this host holds on the array. The driver accepts no more clients.
    Leave,
    /// The host is to leave, but still serves its guests.
    Linger,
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
        why: HangUp,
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
    Folder {
        tag: u64,
        op: FolderOp,
    },
    /// Nobody waits for this `Folder` or `Array` read any more, so it needs no answer (R30).
    CancelRead {
        tag: u64,
    },
    /// Note on this machine's own disk that the position counts (D3). Then give [`Input::Computed`], also after a failure.
    KeepRecord {
        tag: u64,
        disk: DiskId,
        position: Position,
    },
    /// Run it on another thread, and then give [`Input::Computed`].
    Compute {
        tag: u64,
        work: Work,
    },
    Finished {
        tag: u64,
        result: Box<Result<Outcome, CommandError>>,
    },
    /// For the operator's figures: the disk's open requests have waited for this, which has brought so many blocks.
    /// It comes before their replies. The disk may be one that doesn't exist.
    Awaited {
        disk: DiskId,
        cause: Cause,
        blocks: usize,
    },
    /// After `Leave`: nothing depends on this host any more.
    Left,
}
