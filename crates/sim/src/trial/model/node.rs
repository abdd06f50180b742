//! One host: its process, its clock, and what is wrong with it.

use blockpool_block::{HostId, Incarnation, Member, Time};
use blockpool_host::{Host, Input};
use std::collections::VecDeque;

pub(crate) struct Node {
    pub id: Incarnation,
    pub process: Option<Process>,
    /// Clocks differ by less than leases allow for.
    pub clock_percent: u64,
    pub paused_until: Time,
    pub etcd_cut_until: Time,
    pub array_cut_until: Time,
    pub unmounted_until: Time,
}

pub(crate) struct Process {
    pub host: Host,
    /// What has arrived and has yet to be handled.
    pub inbox: VecDeque<Input>,
    /// When it is next given a turn.
    pub turn_at: Option<Time>,
    pub is_leaving: bool,
    /// When it last renewed its lease in etcd, and the members that it was last told.
    pub renewed_at: Option<Time>,
    pub members: Vec<Member>,
    /// Its counts of batches and logged blocks after its last turn.
    pub logged: (u64, u64),
}

impl Node {
    pub fn new(index: usize, clock_percent: u64) -> Node {
        let (process, paused_until, etcd_cut_until, array_cut_until, unmounted_until) = Default::default();
        let id = Incarnation { host: HostId(index as u32), run: 0 };
        Node { id, process, clock_percent, paused_until, etcd_cut_until, array_cut_until, unmounted_until }
    }

    pub fn clock(&self, now: Time) -> Time {
        Time { nanos: now.nanos * self.clock_percent / 100 }
    }

    /// The first moment at which its clock shows this.
    pub fn when_clock_shows(&self, reading: Time) -> Time {
        Time { nanos: (reading.nanos * 100).div_ceil(self.clock_percent) }
    }
}
