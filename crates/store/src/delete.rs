//! What an owner does with a position once it counts: it records it, and deletes what it doesn't need.

use crate::batch;
use crate::counted::signs_of_passed_rescues;
use crate::end::latest_epoch;
use crate::error::Result;
use crate::file::{File, Kind};
use crate::files::{Files, side_by_side};
use crate::io::{Io, Purpose};
use crate::position::{Epoch, Position};
use crate::view::View;
use blockpool_block::{DiskId, Folder, FolderOp};
use std::collections::BTreeSet;

/// Records a position that counts outside its segment (D3), and deletes the record that it `replaces`.
///
/// A record is an empty file, so this takes one op and no space. An old one that stays does no harm, and goes with the
/// unneeded files.
pub async fn record(io: &impl Io, disk: DiskId, counted: Position, replaces: Option<Position>) -> Result<()> {
    let files = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Logging };
    match replaces.filter(|old| *old < counted) {
        Some(old) => files.create_from(File::Record(counted), File::Record(old)).await,
        None => files.create(File::Record(counted)).await,
    }
}

/// The position that counts, if this op makes its [`record`].
pub fn recorded_by(op: &FolderOp) -> Option<(DiskId, Position)> {
    let (FolderOp::Create { folder, file } | FolderOp::CreateFrom { folder, file, .. }) = op else { return None };
    let (Folder::Disk(disk), File::Record(position)) = (folder, File::parse(file)?) else { return None };
    (!position.is_rescue()).then_some((*disk, position))
}

/// Notes that the epoch has had no record. It comes before the rename that opens the epoch, so that a copy of one instant
/// has it. A copy that has neither this nor a record was overtaken.
pub async fn begin_epoch(io: &impl Io, disk: DiskId, epoch: Epoch) -> Result<()> {
    Files { io, folder: Folder::Disk(disk), purpose: Purpose::Takeover }.create(File::Begun(epoch)).await
}

/// Notes that the epoch has had a record, after its first.
pub async fn record_epoch(io: &impl Io, disk: DiskId, epoch: Epoch) -> Result<()> {
    let files = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Logging };
    files.create_from(File::Epoch(epoch), File::Begun(epoch)).await
}

/// S11, for the owner of `epoch` once its rename has landed. Gives the number of files deleted.
///
/// Pass the view that the writer gave, or the base. Files become unneeded only at checkpoints, so call this when
/// [`View::checkpoint`] has changed.
pub async fn delete_unneeded(io: &impl Io, epoch: Epoch, counted: &View) -> Result<usize> {
    delete_unneeded_but_rescues(io, epoch, counted, None).await
}

/// The same, but it keeps the few small files by which [`has_passed_rescue`](crate::has_passed_rescue) finds a rescue
/// that this base may lack.
pub async fn delete_unneeded_but_rescues(
    io: &impl Io,
    epoch: Epoch,
    counted: &View,
    base: Option<Position>,
) -> Result<usize> {
    let files = counted.files(io, Purpose::Upkeep);
    let (listed, doomed) = files.list_with_doomed().await?;
    let mut needed =
        if planted!(SnapshotNotNeeded) { Default::default() } else { counted.snapshots_files(files).await? };
    needed.files.extend(counted.own_files());

    let is_own = counted.position().epoch == epoch;
    let settled_below = if is_own { counted.0.settled_below } else { 0 };
    let is_earlier = |other: Epoch| other.number < epoch.number || planted!(DeletesLaterEpochs);
    let record = |file: &File| if let File::Record(position) = file { Some(*position) } else { None };
    let newest_record = listed.iter().filter_map(record).filter(|record| record.epoch == epoch).max();
    // It shows that an earlier head is an old copy, until this epoch has such a file.
    let last_recorded = listed.iter().rfind(|file| matches!(file, File::Epoch(other) if is_earlier(*other)));
    let is_in_use = |other| needed.files.iter().any(|file| matches!(file, File::Numbered(it) if it.epoch == other));
    let may_go = |file: &&File| match **file {
        // A reset must leave no copies of what it has discarded.
        File::Numbered(file) if file.kind == Kind::Pack => {
            counted.0.checkpoint.layers.is_empty() && file.epoch <= counted.checkpoint().epoch
        }
        File::Numbered(file) if file.epoch == epoch => file.number < settled_below,
        File::Header(position) if position.epoch == epoch => position < counted.position(),
        File::Record(position) if position.epoch == epoch => Some(position) < newest_record,
        File::Numbered(file) => is_earlier(file.epoch),
        File::Epoch(other) => is_earlier(other) && last_recorded != Some(file) && !is_in_use(other),
        File::Begun(other) => is_earlier(other),
        File::Header(position) | File::Record(position) => is_earlier(position.epoch),
    };
    let signs = Vec::from_iter(base.into_iter().flat_map(|base| signs_of_passed_rescues(&listed, epoch, base)));
    let is_unneeded = |file: &&File| !needed.contains(file) && may_go(file) && !signs.contains(file);
    let [unneeded, left_over] = [&listed, &doomed].map(|all| Vec::from_iter(all.iter().filter(is_unneeded).copied()));
    all(doomed.difference(&listed).filter(|file| needed.contains(file)).map(|file| files.spare(*file))).await?;
    if unneeded.is_empty() && left_over.is_empty() {
        return Ok(0);
    }

    // A folder that has been rolled back needs its older files again (D2), and a request may land at any later time. So
    // a file is first renamed, which can be undone. A copy that needs it doesn't have the name that is then deleted.
    let confirm = async || match planted!(DeletesAfterRollback) {
        true => Ok(()),
        false => batch::confirm(files, counted.position(), is_own).await,
    };
    let doom = async |file| match file {
        File::Record(_) | File::Begun(_) => Ok(file.name()),
        _ => files.doom(file).await,
    };
    confirm().await?;
    let mut names = BTreeSet::from_iter(all(unneeded.into_iter().map(doom)).await?);
    names.extend(left_over.into_iter().map(File::doomed_name));
    if let Err(error) = confirm().await {
        // A later owner's deletes look the same.
        if latest_epoch(io, counted.disk()).await?.is_none_or(|latest| latest.number <= epoch.number) {
            undo_deletes(io, counted.disk()).await?;
        }
        return Err(error);
    }
    Ok(all(names.into_iter().map(|name| files.delete_name(name))).await?.len())
}

/// Gives their names back to the files that a sweep has begun to delete. Says whether there were any.
pub async fn undo_deletes(io: &impl Io, disk: DiskId) -> Result<bool> {
    let files = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Takeover };
    let (listed, doomed) = files.list_with_doomed().await?;
    Ok(!all(doomed.difference(&listed).map(|file| files.spare(*file))).await?.is_empty())
}

async fn all<T>(work: impl IntoIterator<Item = impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    side_by_side(work).await.into_iter().collect()
}
