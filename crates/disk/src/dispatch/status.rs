//! Puts together what operators are told.

use super::table::Table;
use crate::interface::config::TIME_TO_LOG;
use crate::interface::status::{DiskStatus, LogStatus, Role, Stats};
use crate::procedures::reopen::own_mark;
use crate::state::disk::Disk;
use crate::state::log::Log;
use crate::state::mirror::Rescue;
use blockpool_block::{BLOCK_BYTES, Standing, Time};
use std::time::Duration;

/// Long enough for monitoring to see it.
const FAILED_READ_SHOWS_FOR: Duration = Duration::from_secs(600);

pub(crate) fn of_disk(disk: &Disk) -> DiskStatus {
    let (state, now) = (disk.state(), disk.io.now());
    let status = |epoch, role, entries: usize, oldest: Option<Time>| LogStatus {
        epoch,
        role,
        unlogged_bytes: (entries * BLOCK_BYTES) as u64,
        oldest_unlogged: oldest.map(|since| now.since(since)).unwrap_or_default(),
    };
    let of_log = |epoch, role, log: &Log| status(epoch, role, log.entries(), log.oldest().map(|cut| cut.since));
    let role = if state.serving().is_some() { Role::Owner } else { Role::Candidate };
    let owned = state.owner.iter().map(|owner| {
        let (entries, oldest) = owner.unrecorded_writes();
        status(owner.head.epoch, role, entries, oldest)
    });
    let mirrored = state.mirrors.iter().map(|(epoch, mirror)| of_log(*epoch, Role::Peer, &mirror.log));
    let sealed = state.sealed.iter().map(|(epoch, sealed)| {
        let role = if let Rescue::Done | Rescue::Interim { .. } = sealed.rescue { Role::Rescued } else { Role::Sealed };
        let entries = sealed.pieces.iter().map(|piece| piece.entries().len()).sum();
        status(*epoch, role, entries, Some(sealed.oldest_write).filter(|_| entries > 0))
    });
    let incoming = state.connections.values().filter(|connection| connection.is(Standing::Incoming));
    let troubles = &state.troubles;
    DiskStatus {
        id: disk.id(),
        head: state.head().cloned(),
        logs: owned.chain(mirrored).chain(sealed).collect(),
        logged: state.head().filter(|head| head.owner() == Some(disk.io.me)).and_then(|head| own_mark(&state, head)),
        connections: state.connections.values().map(|connection| connection.token()).collect(),
        waiting_for_handover: incoming
            .filter_map(|it| Some((it.token()?, now.since(it.writes.front()?.arrived))))
            .collect(),
        short_of_copies: state.serving().is_some_and(|it| disk.peers.borrow().flaws(now, it.head.peers()).missing > 0),
        throttled: state.serving().and_then(|owner| owner.throttled),
        has_failed_reads: troubles.read_failed_at.is_some_and(|at| now.since(at) < FAILED_READ_SHOWS_FOR),
        unchecked_bytes: state
            .serving()
            .and_then(|owner| owner.view())
            .map_or(0, |it| it.description().unchecked_bytes()),
        is_held_up: troubles.of_serving().is_some(),
        trouble: troubles.of_serving().or_else(|| troubles.of_upkeep(state.head())),
    }
}

pub(crate) fn of_host(table: &Table, tasks: usize) -> Stats {
    let (shared, now) = (&table.shared, table.shared.io.now());
    let (memory, peers) = (&shared.memory, shared.peers.borrow());
    let counts = shared.io.stats().clone();
    Stats {
        slow_peers: shared.links.borrow().keys().copied().filter(|host| peers.detector.is_slow(now, *host)).collect(),
        dirty_bytes: memory.own.bytes() as u64,
        dirty_limit_bytes: memory.own_limit_bytes as u64,
        mirrored_bytes: memory.mirrored.bytes() as u64,
        inherited_bytes: memory.brought_bytes() as u64,
        pinned_bytes: memory.store.pinned_bytes() as u64,
        drain_estimate: shared.admission.borrow().time_to_log(memory.own.bytes()),
        unlogged_limit: shared.config.log_interval + TIME_TO_LOG,
        paced_ops_per_second: shared.pacer.borrow().ops_per_second(now),
        tasks: tasks as u64,
        ..counts
    }
}
