//! What the log asks of etcd.

use crate::{Record, Revised, Revision};
use blockpool_block::{DiskId, Incarnation, SessionId};

/// Every operation is linearizable, and gets exactly one reply within a few seconds.
#[derive(Clone, Debug)]
pub enum EtcdOp {
    /// Gives `Record`, or `Missing`.
    Read { disk: DiskId },
    /// Gives `Record`, as it is afterwards, whether or not the comparison held. Or `Missing`.
    Swap { expected: Revision, record: Box<Record> },
    /// Gives `Done`. The entry is under no lease (R12).
    RecordSession { host: Incarnation, session: SessionId },
    /// Gives `Done`.
    ForgetSession { host: Incarnation, session: SessionId },
    /// Gives `Sessions`.
    ListSessions { hosts: Vec<Incarnation> },
    /// Gives `IsMember`.
    IsMember { host: Incarnation },
}

#[derive(Clone, Debug)]
pub enum EtcdReply {
    Done,
    Record(Box<Revised>),
    Missing,
    Sessions(Vec<(Incarnation, SessionId)>),
    IsMember(bool),
    /// An error or a timeout. A change may have applied, or may still (R5).
    Unknown,
}
