//! The writers on the mount, and what fences have said of them.

use super::writer::{Kernel, Writer};
use crate::trial::model::verdict::{Checked, Verdict};
use blockpool_array::fencing::{Boot, WriterId};
use blockpool_block::{Incarnation, Map, SessionId, Set, VolumeId};
use std::collections::BTreeMap;
use std::rc::Rc;

#[derive(Default)]
pub(crate) struct Mount {
    pub(super) writers: BTreeMap<u64, Rc<Writer>>,
    /// As on a cluster file system, and not on NFS. It is chosen when the first writer starts.
    pub(super) writes_end_with_process: Option<bool>,
    /// By machine. The thread that settles its earlier writers ends when this is replaced.
    pub(super) settling: Map<usize, Rc<()>>,
    pub(super) reboots: Map<usize, u32>,
    /// The machines that have died as a whole. What they had sent may land until they are reported off, or start again.
    pub(super) dark: Set<usize>,
    /// For each session that a fence has answered for, the volumes that it said the session could still change.
    pub(super) may_change: Map<SessionId, Vec<VolumeId>>,
}

impl Mount {
    /// Call as a write reaches its volume.
    pub fn check_fence(&self, session: SessionId, volume: VolumeId) -> Checked {
        let may_land = self.may_change.get(&session).is_none_or(|volumes| volumes.contains(&volume));
        Verdict::BrokenFence.unless(may_land, || format!("{session:?} writes {volume:?} after its fence"))
    }

    pub(super) fn writer_of(&self, session: SessionId) -> Rc<Writer> {
        self.writers[&WriterId::of(session).0.0].clone()
    }

    pub(super) fn writers_on(&self, machine: usize) -> Vec<Rc<Writer>> {
        self.writers.values().filter(|writer| writer.machine() == machine).cloned().collect()
    }

    pub(super) fn running_writer_of(&self, daemon: Incarnation) -> Option<Rc<Writer>> {
        self.writers.values().find(|writer| writer.daemon == daemon && writer.is_running()).cloned()
    }

    pub(super) fn kernel(&self, machine: usize) -> Kernel {
        let id = self.reboots.get(&machine).unwrap_or(&0).to_string();
        Kernel { boot: Boot { machine: machine.to_string(), id }, writers: self.writers_on(machine) }
    }
}
