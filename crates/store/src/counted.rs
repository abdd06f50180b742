//! How far a folder that is in use is known to have counted (S4).
//!
//! A takeover may go on from before the folder's end, and log the later writes again. It never goes back behind what
//! has counted, so a reader that stops there never gives an older state than an earlier reader did.

use crate::PageCache;
use crate::batch::{self, Batch, Side};
use crate::blocks::{self, HOME_BLOCKS};
use crate::check::has_its_files;
use crate::end::find_end;
use crate::error::{Result, unless_damaged};
use crate::extent::{Content, Extent};
use crate::file::{File, FileId, Kind};
use crate::files::Files;
use crate::header::Body;
use crate::io::{Io, Purpose};
use crate::map::Map;
use crate::position::{Epoch, Position};
use crate::rescue::is_of_last_rescue;
use crate::settings::Settings;
use crate::view::View;
use blockpool_block::{DiskId, Fingerprint, Folder};
use std::collections::{BTreeSet, VecDeque};

/// What an epoch's records say (D3).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Records {
    NoneYet,
    /// No file says whether it has had any. That is as in an epoch of 0.3.0 that has had none, or in a copy that was so
    /// slow that all of the epoch's files had gone.
    NoSign,
    Newest(Position),
    /// It has had some. They are replaced all the time, so a copy that is made file by file may get none.
    Lost,
}

pub async fn find_records(io: &impl Io, end: &View, epoch: Epoch) -> Result<Records> {
    let listed = end.files(io, Purpose::Takeover).list().await?;
    let records = listed.iter().filter_map(|file| if let File::Record(at) = file { Some(*at) } else { None });
    Ok(match records.filter(|at| at.epoch == epoch).max() {
        Some(newest) => Records::Newest(newest),
        None if listed.contains(&File::Epoch(epoch)) => Records::Lost,
        None if listed.contains(&File::Begun(epoch)) => Records::NoneYet,
        None => Records::NoSign,
    })
}

/// For an end that is a rescue: whether a holder has stopped, and left the disk to a rescue. One that had written an
/// interim rescue by then has made a record of it.
pub async fn has_holder_stopped(io: &impl Io, end: &View) -> Result<bool> {
    let listed = end.files(io, Purpose::Takeover).list().await?;
    Ok(listed.into_iter().filter_map(stopped_holders_rescue).any(|rescue| rescue.epoch == end.position().epoch))
}

/// The rescue's own file, if this one shows that an export may end there.
fn stopped_holders_rescue(file: File) -> Option<FileId> {
    match file {
        File::Numbered(file) => (file.kind == Kind::Log && is_of_last_rescue(file)).then_some(file),
        File::Header(at) => Some(FileId::of(at)).filter(|file| is_of_last_rescue(*file)),
        File::Record(at) => at.is_rescue().then(|| FileId::of(at)),
        _ => None,
    }
}

/// Whether this epoch has no record yet, and its base may lack writes of a rescue at which an export may have ended. That
/// happens if a holder stops while a takeover's rename is on its way, or if the taker can't list the folder. It lasts
/// through later takeovers, until some owner has made a record.
pub async fn has_passed_rescue(io: &impl Io, disk: DiskId, epoch: Epoch, base: Position) -> Result<bool> {
    let listed = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Takeover }.list().await?;
    if listed.iter().copied().filter_map(recorded_epoch).any(|recorded| recorded == epoch) {
        return Ok(false);
    }
    let Some(rescue) = signs_of_passed_rescues(&listed, epoch, base).filter_map(stopped_holders_rescue).max() else {
        return Ok(false);
    };
    if rescue > FileId::of(base) {
        return Ok(true);
    }
    // The owners in between may have gone on from it.
    let view = unless_damaged(View::open(io, &PageCache::new(0), disk, base).await)?;
    let is_rescued = |file| matches!(file, File::Numbered(it) if it.epoch == rescue.epoch && is_of_last_rescue(it));
    Ok(!view.is_some_and(|view| view.own_files().any(is_rescued)))
}

/// The files of stopped holders' rescues that lie beyond the base, or before an epoch that has ended with no record.
pub(crate) fn signs_of_passed_rescues(
    listed: &BTreeSet<File>,
    epoch: Epoch,
    base: Position,
) -> impl Iterator<Item = File> {
    let recorded = listed.iter().copied().filter_map(recorded_epoch).map(|epoch| epoch.number).max();
    let is_passed = move |rescue: FileId| {
        let is_replaced = rescue.epoch.number >= base.epoch.number || recorded > Some(rescue.epoch.number);
        rescue.epoch.number < epoch.number && (rescue > FileId::of(base) || !is_replaced)
    };
    listed.iter().copied().filter(move |file| stopped_holders_rescue(*file).is_some_and(is_passed))
}

/// The epoch whose owner has made a record, if this file shows that.
fn recorded_epoch(file: File) -> Option<Epoch> {
    match file {
        File::Record(at) => Some(at.epoch),
        File::Epoch(epoch) => Some(epoch),
        _ => None,
    }
}

/// Whether an export gets as far as the folder's end. An owner that has died may have left a batch unrecorded, and a
/// holder that runs on leaves only an interim rescue.
pub async fn is_end_exported(io: &impl Io, disk: DiskId, epoch: Epoch, base: Position) -> Result<bool> {
    let end = find_end(io, &PageCache::new(0), disk, epoch, base, None).await?.view;
    Ok(match end.position() {
        position if position == base => true,
        position if position.is_rescue() => has_holder_stopped(io, &end).await?,
        position => find_records(io, &end, epoch).await? == Records::Newest(position),
    })
}

/// The disk at `counted`, which is the base of the epoch of `end` or one of its positions.
///
/// Deletes and write-back don't wait for a record. If they have taken something of that state, the next checkpoint has
/// counted, and this gives that. If damage leaves no such state, it gives `end`.
pub async fn open_counted(io: &impl Io, end: &View, counted: Position) -> Result<View> {
    if counted >= end.position() {
        return Ok(end.clone());
    }
    let later = if end.checkpoint() > counted { checkpoints_after(io, end, counted).await? } else { Vec::new() };
    let mut views = Vec::new();
    for position in [counted].into_iter().chain(later) {
        views.extend(unless_damaged(View::open(io, &end.0.map.cache, end.disk(), position).await)?);
    }
    for (index, view) in views.iter().enumerate() {
        if view.checkpoint() == end.checkpoint()
            || has_its_files(io, view).await && !is_written_over(io, view, &views[index + 1..]).await
        {
            return Ok(view.clone());
        }
    }
    Ok(end.clone())
}

/// Whether the write-back of these later checkpoints may have changed a block that the view has in its home volume.
async fn is_written_over(io: &impl Io, view: &View, later: &[View]) -> bool {
    let (files, mut before) = (view.files(io, Purpose::Takeover), &view.0.checkpoint);
    for checkpoint in later.iter().filter(|it| it.home().is_some()).map(|it| &it.0.checkpoint) {
        if checkpoint.written_back.max(checkpoint.unfinished_pass.map(|pass| pass.goal)) > Some(view.position()) {
            return true;
        }
        let mut new = checkpoint.layers.clone();
        new.retain(|layer| !layer.is_at_home && before.layers.iter().all(|old| old.file != layer.file));
        let map = Map::of_layers(&new, &view.0.map.cache);
        let mut scan = map.scan(0..view.description().blocks());
        while let Some(written) = scan.next(files).await {
            for extent in written {
                if has_landed(io, view, extent).await {
                    return true;
                }
            }
        }
        before = checkpoint;
    }
    false
}

/// What can't be told counts as landed.
async fn has_landed(io: &impl Io, view: &View, later: Extent) -> bool {
    match later.content {
        Content::Unreadable => return true,
        content if content == Content::Unwritten || content.is_at_home() => return false,
        _ => {}
    }
    let (files, mut scan) = (view.files(io, Purpose::Takeover), view.0.map.scan(later.range));
    let new = later.content.fingerprint().unwrap_or(Fingerprint::ZERO);
    while let Some(located) = scan.next(files).await {
        let mut at_home = VecDeque::from_iter(view.present(located).into_iter().filter(|it| it.content.is_at_home()));
        while !at_home.is_empty() {
            let group = blocks::take_group(&mut at_home, HOME_BLOCKS as u64);
            let (unchecked, checked): (Vec<_>, Vec<_>) =
                group.into_iter().partition(|it| it.content == Content::Adopted);
            let read = async |extents| view.read(io, extents, Purpose::Takeover).await.into_iter().map(|(_, it)| it);
            if read(&checked).await.any(|block| block.is_err())
                || read(&unchecked).await.any(|block| !block.is_ok_and(|block| block.fingerprint() != new))
            {
                return true;
            }
        }
    }
    false
}

impl View {
    /// Of its checkpoints after `counted`, the last whose write-back may have begun: one that is still being written is not.
    pub async fn last_finished_checkpoint(&self, io: &impl Io, counted: Position) -> Result<Option<Position>> {
        let later = if self.checkpoint() > counted { checkpoints_after(io, self, counted).await? } else { Vec::new() };
        for position in later.into_iter().rev() {
            if unless_damaged(Batch::read_side(self.files(io, Purpose::Takeover), position, Side::Apart).await)?
                .is_some()
            {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }

    /// For the end of a copy whose records say nothing: whether its owner had yet to go on to other files. It had not
    /// filled this segment, and no later checkpoint had made it delete this one's header.
    pub async fn is_before_any_sweep(&self, io: &impl Io, settings: Settings) -> Result<bool> {
        let listed = self.files(io, Purpose::Takeover).list().await?;
        let has_room = self.position().bytes().end < settings.segment_bytes.into();
        Ok(has_room && listed.contains(&File::Header(self.checkpoint())))
    }
}

/// In order, up to `end`.
async fn checkpoints_after(io: &impl Io, end: &View, after: Position) -> Result<Vec<Position>> {
    let (files, last, mut checkpoints) = (end.files(io, Purpose::Takeover), end.checkpoint(), Vec::new());
    for file in files.list().await? {
        let File::Numbered(log) = file else { continue };
        if log.kind != Kind::Log || log.epoch != last.epoch || log < FileId::of(after) {
            continue;
        }
        let from = if log == FileId::of(after) { after.bytes().end } else { 0 };
        for position in batch::find_all(files, log, from).await?.into_iter().filter(|position| *position <= last) {
            let batch = unless_damaged(Batch::read(files, position).await)?;
            checkpoints.extend(batch.filter(|it| matches!(it.header.body, Body::Checkpoint(_))).map(|it| it.position));
        }
    }
    Ok(checkpoints)
}
