//! Where a folder ends, when no holder is left to say (S10), and whether it should go on beyond that (D3).
//!
//! A position is *proven* if it is known to have been whole: it is the base, or a file's name or a later header
//! holds it. What is wrong with a proven one is damage. Any other batch that isn't whole was torn, and never counted.

use crate::batch::{self, Batch};
use crate::error::{Error, Result, unless_damaged};
use crate::file::{File, FileId, Kind};
use crate::files::{Files, side_by_side};
use crate::io::{Io, Purpose};
use crate::map::PageCache;
use crate::position::{Epoch, FIRST_RESCUE_NUMBER, FIRST_SPARE_NUMBER, Position};
use crate::rescued;
use crate::view::View;
use blockpool_block::{DiskId, FileName, Folder};
use std::collections::BTreeSet;

/// What the folder alone gives.
#[derive(Debug)]
pub struct End {
    /// A state that the disk really had. [`check`](crate::check()) tells how much of it is unreadable (D4).
    pub view: View,
    /// A later position that the folder is known to have had. If there is one, the folder is damaged or old, and only
    /// the operator may go on. Otherwise at most a torn batch is left out.
    pub lost: Option<Position>,
    /// The files that may hold something beyond `view`. A reopen passes each to `KeepGivenUp` first (D4).
    pub given_up: Vec<FileName>,
}

/// The latest epoch that has left a file in the folder. Only an epoch that was the head's does, so a head with a lower
/// number has gone back.
pub async fn latest_epoch(io: &impl Io, disk: DiskId) -> Result<Option<Epoch>> {
    let listed = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Takeover }.list().await?;
    // A host may rescue a log whose rename never landed (S8).
    let unless_rescued = |file: FileId| (file.number < FIRST_RESCUE_NUMBER).then_some(file.epoch);
    let writer = |file| match file {
        File::Numbered(file) => unless_rescued(file),
        File::Header(position) | File::Record(position) => unless_rescued(FileId::of(position)),
        File::Epoch(epoch) => Some(epoch),
        // It is made before the rename.
        File::Begun(_) => None,
    };
    Ok(listed.into_iter().filter_map(writer).max())
}

/// The name of an empty file that shows [`latest_epoch`] that this epoch was the head's.
pub fn proof_of(epoch: Epoch) -> FileName {
    File::Epoch(epoch).name()
}

/// Whether the folder is seen to lack this position now. An array that fails shows nothing.
pub async fn lacks(io: &impl Io, disk: DiskId, position: Position) -> bool {
    let files = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Takeover };
    let found = match position.is_rescue() {
        // A holder writes its rescue also into a folder that lacks its mark.
        true => View::open_in(files, &PageCache::new(0), disk, position).await.map(drop),
        false => batch::confirm(files, position, false).await,
    };
    matches!(found, Err(Error::Damaged(_)))
}

impl View {
    /// Whether damage to its last batch keeps the epoch that wrote it from logging, while a later epoch would go on.
    pub async fn has_bad_end(&self, io: &impl Io) -> bool {
        batch::has_bad_end(self.files(io, Purpose::Logging), self.position()).await == Ok(true)
    }

    /// Whether the folder is seen to lack a segment that this position needs, other than its own. It costs one small read
    /// for each, and most views have none.
    pub async fn lacks_earlier_segment(&self, io: &impl Io) -> bool {
        let ends = self.0.trail.windows(2).filter(|pair| FileId::of(pair[0]) != FileId::of(pair[1]));
        side_by_side(ends.map(|pair| lacks(io, self.disk(), pair[0]))).await.contains(&true)
    }
}

/// All that hold anything. A reopen keeps them if it can't tell which of them the lost state needs (D4).
pub async fn all_files(io: &impl Io, disk: DiskId) -> Result<Vec<FileName>> {
    Files { io, folder: Folder::Disk(disk), purpose: Purpose::Takeover }.list().await.map(with_content)
}

fn with_content(listed: BTreeSet<File>) -> Vec<FileName> {
    listed
        .into_iter()
        .filter(|file| !matches!(file, File::Record(_) | File::Epoch(_) | File::Begun(_)))
        .map(File::name)
        .collect()
}

/// A whole rescue file of the head's epoch, or else that epoch's last whole batch, or else the base. If damage hides
/// that, it gives the latest position that can be opened, and fails if there is none.
///
/// `epoch` and `base` are the head's. `recorded` is a position that was noted elsewhere, as in etcd.
///
/// A read that the array fails says nothing, so it is an error here. To get past bad sectors, see
/// [`Salvage`](crate::Salvage).
pub async fn find_end(
    io: &impl Io,
    cache: &PageCache,
    disk: DiskId,
    epoch: Epoch,
    base: Position,
    recorded: Option<Position>,
) -> Result<End> {
    let files = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Takeover };
    let listed = files.list().await?;
    let rescue = rescued::choose(files, epoch, &listed).await?.map(|choice| choice.position);
    let is_history = |log: FileId| match log.number {
        // An earlier epoch's batches are states of the disk too. Its rescue files may hold writes that never committed.
        ..FIRST_RESCUE_NUMBER => log.epoch == epoch || log <= FileId::of(base),
        FIRST_SPARE_NUMBER.. => false,
        _ => log.epoch == epoch && rescue.is_none_or(|whole| FileId::of(whole) == log),
    };
    let (mut logs, mut proven) = (Vec::new(), BTreeSet::from([base]));
    for file in listed.iter().copied() {
        match file {
            File::Numbered(log) if log.kind == Kind::Log && is_history(log) => logs.push(log),
            File::Header(_) | File::Record(_) if planted!(RecordIgnored) => {}
            File::Header(at) | File::Record(at) if is_history(FileId::of(at)) && (at.epoch == epoch || at <= base) => {
                proven.insert(at);
            }
            _ => {}
        }
    }
    // Any one rescue of the epoch stands in for the others.
    let is_replaced = |at: &Position| at.epoch == epoch && rescue.is_some();
    proven.extend(recorded.filter(|recorded| recorded.epoch.number >= epoch.number && !is_replaced(recorded)));
    let floor = proven.last().copied().unwrap_or(base);

    let mut search = Search { files, cache, disk, epoch, base, proven, lost: None, torn: BTreeSet::new() };
    let view = match search.latest(&logs, Some(floor)).await? {
        Some(view) => view,
        None => search.latest(&logs, None).await?.ok_or_else(|| Error::Damaged(FileId::of(floor).name()))?,
    };

    let is_rescued = view.position().is_rescue() && view.position().epoch == epoch;
    let lost = search.lost.filter(|lost| !(is_rescued && lost.epoch == epoch));
    let given_up = match lost {
        _ if planted!(NothingGivenUp) => Vec::new(),
        // What the lost position needs is unknown, and the next owner would delete it.
        Some(_) => with_content(listed),
        None => search.torn.into_iter().map(FileId::name).collect(),
    };
    Ok(End { view, lost, given_up })
}

struct Search<'a, I> {
    files: Files<'a, I>,
    cache: &'a PageCache,
    disk: DiskId,
    epoch: Epoch,
    base: Position,
    proven: BTreeSet<Position>,
    lost: Option<Position>,
    torn: BTreeSet<FileId>,
}

impl<I: Io> Search<'_, I> {
    /// Tries positions from the latest down to the floor, and looks into a segment only when it gets there.
    async fn latest(&mut self, logs: &[FileId], floor: Option<Position>) -> Result<Option<View>> {
        let mut unread: Vec<FileId> =
            logs.iter().copied().filter(|file| Some(*file) >= floor.map(FileId::of)).collect();
        let mut candidates = self.proven.clone();
        loop {
            let latest = candidates.last().copied();
            if let Some(file) = unread.pop_if(|file| Some(*file) >= latest.map(FileId::of)) {
                let from = floor.filter(|floor| FileId::of(*floor) == file).map_or(0, |floor| floor.bytes().end);
                let found = batch::find_all(self.files, file, from).await?;
                candidates.extend(found.into_iter().filter(|found| found.epoch == self.epoch || *found <= self.base));
                continue;
            }
            let Some(position) = candidates.pop_last().filter(|position| Some(*position) >= floor) else {
                return Ok(None);
            };
            let batch = unless_damaged(Batch::read(self.files, position).await)?;
            if let Some(view) = self.judge(position, batch.as_ref()).await? {
                return Ok(Some(view));
            }
            let trail = batch.map(|batch| batch.header.trail).unwrap_or_default();
            self.proven.extend(&trail);
            candidates.extend(trail);
        }
    }

    async fn judge(&mut self, position: Position, batch: Option<&Batch>) -> Result<Option<View>> {
        let is_proven = self.proven.contains(&position);
        let is_there = match batch {
            None => false,
            Some(batch) if is_proven => !batch.is_cut_short(self.files).await?,
            Some(batch) if batch.is_orphan(self.files).await? && !planted!(OrphanTakenForEnd) => false,
            Some(batch) => batch.is_whole(self.files).await? || planted!(TornTakenForWhole),
        };
        if is_there
            && let Some(view) = unless_damaged(View::open_in(self.files, self.cache, self.disk, position).await)?
        {
            // Its writer may have ended amid a write, and it is about to count. A folder that has lost a later
            // position may have gone back to such a moment, too.
            if !is_proven || self.lost.is_some() {
                match self.files.flush(FileId::of(position)).await {
                    // A checkpoint whose segment is gone has been opened from its header's own file.
                    Err(Error::Damaged(_)) if is_proven => {}
                    flushed => flushed?,
                }
                // It needs the headers before it, which may have gone back to the middle of their writes too.
                let earlier: BTreeSet<FileId> = view.0.trail.iter().copied().map(FileId::of).collect();
                for file in earlier.range(..FileId::of(position)) {
                    unless_damaged(self.files.flush(*file).await)?;
                }
            }
            return Ok(Some(view));
        }
        if is_there || is_proven {
            self.lost = self.lost.max(Some(position));
        } else {
            self.torn.insert(FileId::of(position));
        }
        Ok(None)
    }
}
