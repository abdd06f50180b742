//! What an owner does with a position that counts: records it (D3), and deletes what it doesn't need (S11).

use super::array::Array;
use crate::runtime::io::Backoff;
use crate::state::disk::{Disk, State};
use crate::state::marks::Marks;
use blockpool_block::Time;
use blockpool_store::{Epoch, Position};
use futures::future::join;
use std::time::Duration;

/// Batches that come early share a record for this long. The loss of a write that is 10 s old must be noticed (P30).
const RECORD_WITHIN: Duration = Duration::from_secs(4);

/// A failover doesn't wait longer than this for a folder that takes no new file.
pub(crate) const BEGIN_WITHIN: Duration = Duration::from_millis(500);
/// Only a copy of the folder needs that file, and thousands of disks may lack it on a full array.
const BEGIN_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// For the taker of an open head, before its rename. Without this file, a copy of the folder is refused until the epoch
/// has a record.
pub(crate) async fn begin(disk: &Disk, epoch: Epoch) -> bool {
    let array = Array::of(disk);
    matches!(disk.io.within(BEGIN_WITHIN, blockpool_store::begin_epoch(&array, disk.id(), epoch)).await, Some(Ok(())))
}

fn marks(state: &State) -> Option<&Marks> {
    state.serving()?.marks.as_ref()
}

/// A write is logged only once it is recorded, so the record is due when the write's batch was.
fn record_due(disk: &Disk, state: &State) -> Option<Time> {
    if state.waiters > 0 {
        return Some(Time::default());
    }
    Some(marks(state)?.unrecorded().next()?.since + disk.config.log_interval)
}

/// The epoch's base, until its first record, if it has inherited writes. An export may have ended at a rescue of those.
fn base_that_lacks_writes(state: &State) -> Option<Position> {
    let head = &state.serving()?.head;
    (head.inherits_log && marks(state)?.recorded() == head.base).then_some(head.base)
}

/// Exports that find a rescue beyond the base wait for the epoch's first record, which must then have all of it (P7).
async fn wait_to_replace_rescue(disk: &Disk, epoch: Epoch) {
    let has_all = |state: &State| Some(marks(state)?.counted().through >= state.serving()?.stream.inherited());
    let Some(base) = base_that_lacks_writes(&disk.state()) else { return };
    if has_all(&disk.state()) != Some(true)
        && blockpool_store::has_passed_rescue(&Array::of(disk), disk.id(), epoch, base).await != Ok(false)
    {
        disk.until(|state| has_all(state)?.then_some(())).await;
    }
}

pub(crate) async fn record(disk: Disk, epoch: Epoch) {
    let (mut replaces, mut backoff, mut shown) = (None, Backoff::default(), None);
    let is_due =
        |state: &mut State| marks(state).filter(|marks| marks.recorded() < marks.counted().position()).map(drop);
    let mut is_begun = disk.state().owner_of(epoch).is_none_or(|owner| owner.is_begun);
    while !is_begun && disk.io.within(BEGIN_AGAIN_AFTER, disk.until(is_due)).await.is_none() {
        is_begun = Box::pin(begin(&disk, epoch)).await;
    }
    loop {
        disk.until(is_due).await;
        disk.io.within(RECORD_WITHIN, disk.when_due(|state| Some((record_due(&disk, state)?, ())))).await;
        if replaces.is_none() {
            Box::pin(wait_to_replace_rescue(&disk, epoch)).await;
        }
        let counted = disk.until(|state| Some(marks(state)?.counted().clone())).await;
        let note = || {
            disk.change(|state| state.owner_of(epoch).and_then(|it| it.marks.as_mut()).map(|it| it.record(&counted)))
        };
        if planted!(DurableBeforeRecord) {
            note();
        }
        let (array, id) = (Array::of(&disk), disk.id());
        // A drain looks for itself (D2).
        let is_flushed = disk.state().switches().makes_flushes_durable();
        let (mut recorded, is_broken) =
            Box::pin(join(blockpool_store::record(&array, id, counted.position(), replaces), async {
                is_flushed && counted.view.lacks_earlier_segment(&array).await
            }))
            .await;
        if recorded.is_ok() && replaces.is_none() {
            recorded = Box::pin(blockpool_store::record_epoch(&array, id, epoch)).await;
        }
        if let Err(error) = recorded {
            shown = Some(disk.state().troubles.show(error.into()));
            backoff.wait(&disk.io).await;
            continue;
        }
        drop(shown.take());
        (replaces, backoff) = (Some(counted.position()), Backoff::default());
        if is_broken {
            let broken = counted.view.checkpoint();
            disk.change(|state| state.owner_of(epoch).map(|it| it.broken_trail = it.broken_trail.max(Some(broken))));
            disk.until(|state| (marks(state)?.counted().view.checkpoint() != broken).then_some(())).await;
        } else {
            note();
        }
    }
}

/// An owner whose logging fails deletes nothing, since the array may have gone back under it (D2).
pub(crate) async fn sweep(disk: Disk, epoch: Epoch) {
    let (mut backoff, mut shown) = (Backoff::default(), None);
    loop {
        let next = disk.when_due(|state| {
            let mut counted = marks(state)?.counted();
            if planted!(DeleteOnFlush) {
                counted = marks(state)?.newest();
            }
            let is_damaged = state.troubles.is_damaged();
            let has_leftovers = state.late_renames.needs_sweep() || shown.is_some();
            let owner = state.serving().filter(|it| it.swept != Some(counted.view.checkpoint()) || has_leftovers);
            let owner = owner.filter(|_| !is_damaged)?;
            // A guest's start is the array's busiest time, and this can wait for the first checkpoint, or for the close.
            let is_wanted = state.waiters > 0 || shown.is_some();
            let can_wait = owner.is_base_swept && counted.view.checkpoint().epoch() != epoch && !is_wanted;
            Some((if can_wait { state.idle_from(&disk)? } else { Time::default() }, counted.view.clone()))
        });
        let counted = next.await;
        disk.state().late_renames.begin_sweep();
        let base = base_that_lacks_writes(&disk.state());
        match Box::pin(blockpool_store::delete_unneeded_but_rescues(
            &Array::of(&disk).spending_reserve(),
            epoch,
            &counted,
            base,
        ))
        .await
        {
            Ok(files) => {
                disk.io.stats().files_deleted += files as u64;
                disk.change(|state| state.owner_of(epoch).map(|owner| owner.swept = Some(counted.checkpoint())));
                drop(shown.take());
                backoff = Backoff::default();
            }
            Err(error) => {
                shown = Some(disk.state().troubles.show(error.into()));
                backoff.wait(&disk.io).await;
            }
        }
    }
}
