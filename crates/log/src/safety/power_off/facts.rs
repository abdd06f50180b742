//! What a power-off is decided on.

use super::orders::PowerOffOrders;
use crate::interface::ids::Revision;
use crate::safety::metadata::record::Record;
use blockpool_block::{Incarnation, SessionId};

/// What etcd holds about a host that may have to be powered off, all at one revision.
#[derive(Clone, Debug)]
pub struct HostFacts {
    pub revision: Revision,
    /// Its latest incarnation. Nothing relies on an earlier one.
    pub host: Incarnation,
    /// What the fence agent knows it by.
    pub name: String,
    /// Those of all its incarnations.
    pub sessions: Vec<(Incarnation, SessionId)>,
    /// The records that rely on it.
    pub records: Vec<Record>,
    /// Of all cells.
    pub members: Vec<Incarnation>,
    pub orders: PowerOffOrders,
}
