//! Adds up the state of a host's disks, for the policies that concern them all and for the host's statistics.

use super::disks::Disks;
use crate::interface::client::{DiskStatus, Stats};
use crate::policy::backpressure::limits::TICK;
use crate::policy::pacing::pacer::DestageNeed;
use crate::shared::Shared;
use blockpool_block::BLOCK_BYTES;
use std::time::Duration;

/// Brings the throttle, the pacer and the split of memory up to date.
pub(crate) fn tick(shared: &mut Shared, disks: &Disks, is_destaging: bool) {
    let now = shared.io.now();
    let writers = disks.owners().filter(|owner| owner.contents().dirty().blocks() > 0).count();
    let heavy_writers = disks.owners().filter(|owner| owner.admission().is_heavy_writer(now)).count();
    let is_awaited = disks.iter().any(|disk| disk.owner().is_some_and(|owner| owner.is_awaited(shared, disk.demand())));
    let oldest_dirty = disks.owners().map(|owner| owner.contents().dirty().age(now)).max().unwrap_or_default();

    let Shared { io, memory, backpressure, hosts, array, .. } = shared;
    // Destage slows down for a latency probe, but so briefly that the writers need not.
    let is_at_full_pace = is_destaging && !array.pacer.idle.is_probing(now);
    backpressure.throttle.tick(is_at_full_pace, memory.own_bytes(), writers, heavy_writers);
    let hosts = hosts.count();
    array.pacer.need = DestageNeed { heavy_writers, is_awaited, oldest_dirty, hosts };
    array.timing.tick();
    memory.tick(io.random(), writers > 0, backpressure.throttle.bytes_per_second() * TICK.as_secs_f64());
}

pub(crate) fn stats(shared: &Shared, disks: &[DiskStatus], is_destaging: bool) -> Stats {
    let Shared { io, memory, backpressure, hosts, array, power_offs } = shared;
    let dirty_bytes = disks.iter().map(|disk| disk.dirty_bytes).sum();
    // While destage is idle its measured pace says little. It would write at least one block in each op.
    let idle_ops_per_second = if is_destaging { 0.0 } else { array.pacer.ops_per_second() };
    let bytes_per_second = backpressure.throttle.bytes_per_second().max(idle_ops_per_second * BLOCK_BYTES as f64);
    Stats {
        slow_peers: hosts.peers.slow(io.now()),
        power_off_orders: power_offs.orders().list.len(),
        dirty_bytes,
        mirrored_bytes: (memory.mirrored().entries * BLOCK_BYTES) as u64,
        pinned_bytes: memory.store().pinned_bytes() as u64,
        dirty_limit_bytes: memory.own_limit_bytes() as u64,
        oldest_dirty: disks.iter().map(|disk| disk.oldest_dirty).max().unwrap_or_default(),
        drain_estimate: Duration::from_secs_f64(dirty_bytes as f64 / bytes_per_second),
        destage_ops_per_second: array.pacer.ops_per_second(),
        ..io.stats().clone()
    }
}
