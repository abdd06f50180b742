//! What an owner does with a position once it counts: it records it, and deletes what it doesn't need.

use crate::batch;
use crate::error::Result;
use crate::file::{File, Kind};
use crate::files::{Files, side_by_side};
use crate::io::{Io, Purpose};
use crate::position::{Epoch, Position};
use crate::view::View;
use blockpool_block::{DiskId, Folder};

/// Records a position that counts outside its segment (D3), and deletes the record that it `replaces`.
///
/// A record is an empty file, so this takes two ops and no space.
pub async fn record(io: &impl Io, disk: DiskId, counted: Position, replaces: Option<Position>) -> Result<()> {
    let files = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Logging };
    files.create(File::Record(counted)).await?;
    if let Some(old) = replaces.filter(|old| *old < counted) {
        // One that stays does no harm, and goes with the unneeded files.
        _ = files.delete(File::Record(old)).await;
    }
    Ok(())
}

/// S11, for the owner of `epoch` once its rename has landed. Gives the number of files deleted.
///
/// Pass the view that the writer gave, or the base. Files become unneeded only at checkpoints, so call this when
/// [`View::checkpoint`] has changed.
pub async fn delete_unneeded(io: &impl Io, epoch: Epoch, counted: &View) -> Result<usize> {
    let files = counted.files(io, Purpose::Upkeep);
    let listed = files.list().await?;
    let mut needed =
        if planted!(SnapshotNotNeeded) { Default::default() } else { counted.snapshots_files(files).await? };
    needed.files.extend(counted.own_files());

    let is_own = counted.position().epoch == epoch;
    let settled_below = if is_own { counted.0.settled_below } else { 0 };
    let is_earlier = |other: Epoch| other.number < epoch.number || planted!(DeletesLaterEpochs);
    let record = |file: &File| if let File::Record(position) = file { Some(*position) } else { None };
    let newest_record = listed.iter().filter_map(record).filter(|record| record.epoch == epoch).max();
    let may_go = |file: &&File| match **file {
        // A reset must leave no copies of what it has discarded.
        File::Numbered(file) if file.kind == Kind::Pack => {
            counted.0.checkpoint.layers.is_empty() && file.epoch <= counted.checkpoint().epoch
        }
        File::Numbered(file) if file.epoch == epoch => file.number < settled_below,
        File::Header(position) if position.epoch == epoch => position < counted.position(),
        File::Record(position) if position.epoch == epoch => Some(position) < newest_record,
        File::Numbered(file) => is_earlier(file.epoch),
        File::Header(position) | File::Record(position) => is_earlier(position.epoch),
    };
    let unneeded: Vec<&File> = listed.iter().filter(|file| !needed.contains(file)).filter(may_go).collect();

    // A folder that has been rolled back needs its older files again (D2).
    if !unneeded.is_empty() && !planted!(DeletesAfterRollback) {
        batch::confirm(files, counted.position(), is_own).await?;
    }
    let deleted = side_by_side(unneeded.iter().map(|file| files.delete(**file))).await;
    deleted.into_iter().collect::<Result<()>>().map(|()| unneeded.len())
}
