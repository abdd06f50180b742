//! What hosts tell each other while `blockpool recover` waits for them to log everything (R27).
//!
//! A disk that was changing hosts when etcd was lost has copies of its log that no record will ever release, and it may
//! have an owner that never got the answer to its swap.

use super::disks::Disks;
use crate::interface::message::Message;
use crate::safety::replica::Replicas;
use crate::shared::Shared;
use blockpool_block::{DiskId, Incarnation};
use std::collections::BTreeSet;

const ASK_EVERY_TICKS: u64 = 10;

/// Tells new owners of their takeovers, and asks whether the writes that this host holds have been logged by another.
pub(super) fn tick(shared: &mut Shared, disks: &Disks, replicas: &Replicas, ticks: u64) {
    if !shared.array.must_log_now || !ticks.is_multiple_of(ASK_EVERY_TICKS) {
        return;
    }
    let Shared { io, hosts, .. } = shared;
    for known in replicas.takeovers() {
        if let Some(owner) = known.record.owner {
            io.send(owner, Message::Record(Box::new(known.clone())));
        }
    }
    let owned = disks.iter().filter_map(|disk| disk.status(io.now(), hosts)).filter(|disk| disk.unlogged_bytes > 0);
    let held = replicas.held_logs(io.now());
    for disk in BTreeSet::from_iter(owned.map(|disk| disk.id).chain(held.map(|(log, _)| log.disk))) {
        // This host's record may be out of date, so the whole cell is asked.
        let owner = replicas.newest_record(disk).and_then(|known| known.record.owner);
        for host in BTreeSet::from_iter(hosts.of_this_cell().chain(owner)) {
            io.send(host, Message::AskLogged(disk));
        }
    }
}

/// The record goes along, so that an asker which has been deposed without knowing it gives up its ownership.
pub(super) fn answer_if_logged(shared: &mut Shared, disks: &Disks, asker: Incarnation, disk: DiskId) {
    let Some(disk) = disks.get(disk) else { return };
    if let Some(through) = disk.owner().and_then(|owner| owner.all_logged_through(&shared.array.session, disk.record()))
    {
        shared.io.send(asker, Message::Logged { record: Box::new(disk.known().clone()), through });
    }
}
