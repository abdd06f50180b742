//! What the log asks of etcd.

use super::ids::Revision;
use crate::safety::metadata::record::{Record, Revised};
use crate::safety::power_off::facts::HostFacts;
use crate::safety::power_off::orders::{PowerOffOrder, PowerOffOrders};
use blockpool_block::{DiskId, HostId, Incarnation, SessionId};

/// Every operation is linearizable, and gets exactly one reply within a few seconds.
#[derive(Clone, Debug)]
pub enum EtcdOp {
    /// Gives `Record`, or `Missing`.
    Read { disk: DiskId },
    /// Gives `Record`, as it is afterwards, whether or not the comparison held. Or `Missing`. Or `Orders`, if
    /// it failed only because they are no longer as `new_log` says.
    Swap { expected: Revision, record: Box<Record>, new_log: Option<NewLog> },
    /// Gives `Done`. The key is under no lease, so it outlasts its host (R12).
    RecordSession { host: Incarnation, session: SessionId },
    /// Gives `Done`.
    ForgetSession { host: Incarnation, session: SessionId },
    /// Gives `Sessions`.
    ListSessions { hosts: Vec<Incarnation> },
    /// Gives `IsMember`.
    IsMember { host: Incarnation },
    /// Gives `HostFacts`, or `Missing`.
    ReadHostFacts { host: HostId },
    /// Gives `Orders`.
    ReadOrders,
    /// Gives `Orders`, as they are afterwards. It also fails if the host in `unless_changed` has restarted, or been
    /// given a new log or another issuer, after that revision.
    SwapOrders { expected: Revision, list: Vec<PowerOffOrder>, unless_changed: Option<(HostId, Revision)> },
}

/// Goes with a swap that adds a segment, so that it can't race with a power-off order (R20).
#[derive(Clone, Debug)]
pub struct NewLog {
    /// The segment's writer and peers, each once.
    pub hosts: Vec<HostId>,
    /// The revision of the orders at which none of them was under one.
    pub orders: Revision,
}

#[derive(Clone, Debug)]
pub enum EtcdReply {
    Done,
    Record(Box<Revised>),
    Missing,
    Sessions(Vec<(Incarnation, SessionId)>),
    IsMember(bool),
    HostFacts(Box<HostFacts>),
    Orders(PowerOffOrders),
    /// An error or a timeout. A change may have applied, or may still (R5).
    Unknown,
}
