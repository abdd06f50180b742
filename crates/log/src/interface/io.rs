//! The log's outputs, and who is waiting for each answer.

use super::client::{ConnectionId, DrainError, QuiesceError, Reply, RequestId};
use super::etcd::EtcdOp;
use super::message::Message;
use crate::safety::metadata::record::Epoch;
use crate::safety::power_off::AgentAction;
use blockpool_block::{
    ArrayOp, Block, BlockRange, DiskId, Fingerprint, HostId, Image, Incarnation, Map, SessionId, Time,
};
use std::collections::VecDeque;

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
    /// Its answer goes to `handle_agent`.
    RunAgent {
        tag: u64,
        host: String,
        action: AgentAction,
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
    Left,
}

/// Who gets an answer. It may be gone or have moved on by then, so it also checks the tag.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Caller {
    Nobody,
    Session,
    Lingering(SessionId),
    FailureDetector(Incarnation),
    PowerOff(HostId),
    Orders,
    Replicas(DiskId),
    Record(DiskId),
    Takeover(DiskId),
    Fence { disk: DiskId, host: HostId },
    Read(DiskId),
    Destage { disk: DiskId, session: SessionId, kind: DestageOp },
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum DestageOp {
    /// Paced, and timed for the pacer.
    Extent {
        sent_at: Time,
        bytes: usize,
    },
    Bitmap,
    Flush,
}

pub(crate) struct Io {
    me: Incarnation,
    pub outputs: VecDeque<Output>,
    /// Messages to this host itself, such as a seal of the log that it holds as a peer.
    pub loopback: VecDeque<Message>,
    pub etcd_ops: u64,
    callers: Map<u64, Caller>,
    last_tag: u64,
}

impl Io {
    pub fn new(me: Incarnation) -> Io {
        let (outputs, loopback) = (VecDeque::new(), VecDeque::new());
        Io { me, outputs, loopback, etcd_ops: 0, callers: Map::default(), last_tag: 0 }
    }

    /// A number never given before.
    pub fn serial(&mut self) -> u64 {
        self.last_tag += 1;
        self.last_tag
    }

    pub fn output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn send(&mut self, to: Incarnation, message: Message) {
        if to == self.me { self.loopback.push_back(message) } else { self.output(Output::Send { to, message }) }
    }

    pub fn call(&mut self, caller: Caller, output: impl FnOnce(u64) -> Output) -> u64 {
        let tag = self.serial();
        self.callers.insert(tag, caller);
        self.output(output(tag));
        tag
    }

    pub fn array(&mut self, caller: Caller, op: ArrayOp) -> u64 {
        self.call(caller, |tag| Output::Array { tag, op })
    }

    pub fn etcd(&mut self, caller: Caller, op: EtcdOp) -> u64 {
        self.etcd_ops += 1;
        self.call(caller, |tag| Output::Etcd { tag, op })
    }

    pub fn answered(&mut self, tag: u64) -> Caller {
        self.callers.remove(&tag).unwrap_or(Caller::Nobody)
    }
}
