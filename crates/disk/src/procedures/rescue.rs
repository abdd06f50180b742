//! Writes a holder's log to a file that then stands in for it (S9).

use super::array::Array;
use super::witness::{look, read_head};
use crate::runtime::io::Backoff;
use crate::state::disk::Disk;
use crate::state::log::to_store;
use crate::state::mirror::{Rescue, SpareCopy};
use blockpool_store::{Epoch, INTERIM_HOLDER, Position};

/// Seals the log, if the host has it. The task ends with the log.
pub(crate) fn begin(disk: &Disk, epoch: Epoch) {
    if !disk.seal(epoch) {
        return;
    }
    disk.change(|state| {
        let sealed = state.sealed.get_mut(&epoch).expect("it has just been sealed");
        if let Rescue::NotBegun = sealed.rescue {
            sealed.rescue = Rescue::Writing { _task: disk.io.spawn(write(disk.clone(), epoch)) };
        }
    });
}

async fn write(disk: Disk, epoch: Epoch) {
    // S5.
    disk.when_due(|state| Some((state.sealed.get(&epoch)?.leased_until, ()))).await;
    let Some((rank, mark, since, spare, log)) = disk.state().sealed.get(&epoch).map(|sealed| {
        let entries = sealed.pieces.iter().flat_map(|piece| piece.entries());
        let mut log = to_store(0, entries.map(|(range, block)| (range.clone(), block)));
        if planted!(RescueLacksWrites) {
            log = blockpool_store::Cut::new(0);
        }
        (sealed.rank, sealed.mark, sealed.oldest_write, sealed.spare, log)
    }) else {
        return;
    };
    let holder = if is_stopping(&disk) { rank } else { INTERIM_HOLDER + rank };
    let (array, mut backoff) = (Array::for_writes_since(&disk, since).spending_reserve(), Backoff::default());
    let _urgent = disk.batch_under_way(since);
    let from_spare = Box::pin(write_from_spare(&disk, &array, holder, mark, spare)).await;
    let position = loop {
        if let Some(position) = from_spare {
            break position;
        }
        let rescued = async {
            let position =
                blockpool_store::rescue(&array, disk.id(), epoch, holder, mark, &log, disk.config.store).await?;
            if is_folder_old(&disk, epoch, mark).await {
                blockpool_store::keep_rescues(&array, disk.id(), epoch).await?;
            }
            blockpool_store::Result::Ok(position)
        };
        match rescued.await {
            Ok(position) => break position,
            Err(error) => disk.state().troubles.folder = Some(error.into()),
        }
        // The disk may have been deleted, which ends this task.
        look(&disk).await.ok();
        backoff.wait(&disk.io).await;
    };
    disk.io.stats().rescues += 1;
    disk.touch_throttled();
    disk.change(|state| {
        state.troubles.folder = None;
        if let Some(sealed) = state.sealed.get_mut(&epoch) {
            let rescue = match holder == rank {
                true => Rescue::Done,
                false => Rescue::Interim { _task: disk.io.spawn(record_at_stop(disk.clone(), position)) },
            };
            (sealed.mark, sealed.pieces, sealed.rescue) = (position, Vec::new(), rescue);
        }
    });
}

/// One header does for a log that a spare copy has whole. An old folder needs files that can be kept beside it.
async fn write_from_spare(
    disk: &Disk,
    array: &Array<'_>,
    holder: u8,
    mark: Position,
    spare: SpareCopy,
) -> Option<Position> {
    // A stopping host's rescue may wait long for its taker, and is better off as a second copy.
    let (SpareCopy::OfAll(copy), INTERIM_HOLDER..) = (spare, holder) else { return None };
    let position = blockpool_store::rescue_from_spare(array, &disk.pages, disk.id(), holder, copy, disk.config.store)
        .await
        .ok()?;
    (!is_folder_old(disk, copy.epoch(), mark).await).then_some(position)
}

fn is_stopping(disk: &Disk) -> bool {
    disk.is_leaving() || disk.is_lingering.get()
}

/// After an orderly shutdown an export must have every write.
async fn record_at_stop(disk: Disk, rescue: Position) {
    disk.until(|_| is_stopping(&disk).then_some(())).await;
    let mut backoff = Backoff::default();
    while let Err(error) = blockpool_store::record(&Array::of(&disk).spending_reserve(), disk.id(), rescue, None).await
    {
        let _shown = disk.state().troubles.show(error.into());
        // The disk may have been deleted, which ends this task.
        look(&disk).await.ok();
        backoff.wait(&disk.io).await;
    }
    disk.change(|state| state.sealed.get_mut(&rescue.epoch()).map(|sealed| sealed.rescue = Rescue::Done));
}

/// The operator will replace such a folder, and a rescue that is only there would go with it.
async fn is_folder_old(disk: &Disk, epoch: Epoch, mark: Position) -> bool {
    let lacks_mark = blockpool_store::lacks(&Array::of(disk), disk.id(), mark).await;
    let has_landed = disk.state().head().is_some_and(|known| known.epoch == epoch);
    match read_head(disk).await {
        Ok(head) if head.epoch == epoch => lacks_mark,
        Ok(head) => has_landed && !head.supersedes(epoch),
        Err(_) => lacks_mark,
    }
}
