//! What the log asks of etcd.

use super::ids::Revision;
use crate::safety::metadata::record::{Record, Revised};
use blockpool_block::{DiskId, Incarnation, SessionId};

/// Every operation is linearizable, and gets exactly one reply within a few seconds.
#[derive(Clone, Debug)]
pub enum EtcdOp {
    /// Gives `Record`, or `Missing`.
    Read { disk: DiskId },
    /// Gives `Record`, as it is afterwards, whether or not the comparison held. Or `Missing`.
    Swap { expected: Revision, record: Box<Record> },
    /// Gives `Done`. The key is under no lease, so it outlasts its host (R12).
    RecordSession { host: Incarnation, session: SessionId },
    /// Gives `Done`.
    ForgetSession { host: Incarnation, session: SessionId },
    /// Gives `Sessions`.
    ListSessions { hosts: Vec<Incarnation> },
    /// Gives `IsMember`.
    IsMember { host: Incarnation },
    /// Gives `Done` once a look at the array that began after this call has shown no change that etcd lacks, or if the
    /// array is silent (R35). The daemon answers it, so the answer doesn't show that etcd is up.
    CheckProgress,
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
