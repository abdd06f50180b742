//! Finding the rescue that stands in for an epoch's holders (S6), and keeping rescues beside a folder that can't be
//! trusted with them (D4).

use crate::batch::{self, Batch};
use crate::check::are_sound;
use crate::error::{Result, unless_damaged};
use crate::file::{File, FileId, Kind};
use crate::files::{Files, Freshness, READ_BYTES, Write, padding};
use crate::header::Body;
use crate::io::{Io, Purpose};
use crate::map::{PageCache, Source};
use crate::position::{Epoch, FIRST_RESCUE_NUMBER, FIRST_SPARE_NUMBER, Position};
use crate::settings::Settings;
use crate::view::View;
use blockpool_block::{DiskId, Folder, Payload};
use std::collections::BTreeSet;

/// Whether [`find_rescue`] would find one. This reads none of their blocks.
pub async fn has_rescue(io: &impl Io, disk: DiskId, epoch: Epoch) -> Result<bool> {
    let files = folder_of(io, disk);
    Ok(!all_whole(files, epoch, &files.list().await?).await?.is_empty())
}

/// A whole rescue file of this epoch, and a sound one if there is a choice. One whose files or mark are gone stands in
/// for no holder.
pub async fn find_rescue(io: &impl Io, disk: DiskId, epoch: Epoch) -> Result<Option<Position>> {
    let files = folder_of(io, disk);
    Ok(choose(files, epoch, &files.list().await?).await?.map(|choice| choice.position))
}

/// Like [`find_rescue`], but only one all of whose blocks can be read.
pub async fn find_sound_rescue(io: &impl Io, disk: DiskId, epoch: Epoch) -> Result<Option<Position>> {
    let files = folder_of(io, disk);
    for (batch, view) in all_whole(files, epoch, &files.list().await?).await? {
        if is_sound(files, &batch, &view).await {
            return Ok(Some(batch.position));
        }
    }
    Ok(None)
}

/// Like [`find_rescue`], for a takeover (S6, step 1). It also finds a rescue that was kept beside the folder. If each
/// of several is damaged, it keeps them all there, since the others may have what the chosen one lacks.
pub async fn take_rescue(io: &impl Io, disk: DiskId, epoch: Epoch, settings: Settings) -> Result<Option<Position>> {
    let files = folder_of(io, disk);
    let mut choice = choose(files, epoch, &files.list().await?).await?;
    if choice.is_none() && bring_back(files, epoch, settings).await? {
        choice = choose(files, epoch, &files.list().await?).await?;
    }
    if choice.as_ref().is_some_and(|choice| choice.has_damaged_rivals) {
        keep_rescues(io, disk, epoch).await?;
    }
    Ok(choice.map(|choice| choice.position))
}

/// Links this epoch's rescue files into [`Folder::GivenUp`], where they outlast a replacement of the disk's folder.
pub async fn keep_rescues(io: &impl Io, disk: DiskId, epoch: Epoch) -> Result<()> {
    let files = folder_of(io, disk);
    for file in rescue_files(&files.list().await?, epoch) {
        files.keep_given_up(file).await?;
    }
    Ok(())
}

pub(crate) struct Choice {
    pub position: Position,
    /// There are several, and none is sound.
    has_damaged_rivals: bool,
}

pub(crate) async fn choose(files: Files<'_, impl Io>, epoch: Epoch, listed: &BTreeSet<File>) -> Result<Option<Choice>> {
    let whole = all_whole(files, epoch, listed).await?;
    let has_rivals = whole.len() > 1;
    for (batch, view) in whole.iter().filter(|_| has_rivals) {
        if is_sound(files, batch, view).await {
            return Ok(Some(Choice { position: batch.position, has_damaged_rivals: false }));
        }
    }
    Ok(whole.first().map(|(batch, _)| Choice { position: batch.position, has_damaged_rivals: has_rivals }))
}

/// Whether it is a rescue, and all its own blocks can be read.
async fn is_sound(files: Files<'_, impl Io>, batch: &Batch, view: &View) -> bool {
    let Body::Rescue(rescued) = &batch.header.body else { return false };
    are_sound(files, view, Vec::from_iter(rescued.layer.clone().map(Source::Layer))).await
}

/// The greatest first. One that can't be read is an error only if no other is whole.
async fn all_whole(files: Files<'_, impl Io>, epoch: Epoch, listed: &BTreeSet<File>) -> Result<Vec<(Batch, View)>> {
    let (mut whole, mut failure) = (Vec::<(Batch, View)>::new(), None);
    for file in rescue_files(listed, epoch).rev() {
        if whole.iter().all(|(batch, _)| File::from(FileId::of(batch.position)) != file) {
            whole.extend(open_whole(files, file).await.unwrap_or_else(|error| failure.replace(error).and(None)));
        }
    }
    failure.filter(|_| whole.is_empty()).map_or(Ok(whole), Err)
}

async fn open_whole(files: Files<'_, impl Io>, file: File) -> Result<Option<(Batch, View)>> {
    let positions = match file {
        File::Header(position) => vec![position],
        File::Numbered(log) if log.kind == Kind::Log => batch::find_all(files, log, 0).await?,
        _ => Vec::new(),
    };
    let (cache, disk) = (PageCache::new(0), files.folder.disk());
    for position in positions {
        if let Some(batch) = unless_damaged(Batch::read(files, position).await)?
            && batch.has_its_files(files).await?
            && let Some(view) = unless_damaged(View::open_in(files, &cache, disk, position).await)?
        {
            // Unless it is proven, its holder may have ended amid a write.
            if let File::Numbered(log) = file {
                files.flush(log).await?;
            }
            return Ok(Some((batch, view)));
        }
    }
    Ok(None)
}

/// Copies the kept files that the folder lacks, and says whether there were any. A file's length shows that it is
/// whole, so each write is answered before the next.
async fn bring_back(files: Files<'_, impl Io>, epoch: Epoch, settings: Settings) -> Result<bool> {
    let (beside, mut has_copied) = (Files { folder: Folder::GivenUp(files.folder.disk()), ..files }, false);
    for file in rescue_files(&unless_damaged(beside.list().await)?.unwrap_or_default(), epoch) {
        let length = beside.length(file).await?;
        if unless_damaged(files.length(file).await)? >= Some(length) {
            continue;
        }
        files.create(file).await?;
        for start in (0..length).step_by(READ_BYTES as usize) {
            let bytes = beside.read(file, start..length.min(start + READ_BYTES), Freshness::Current).await?;
            let parts = [Payload::Bytes(bytes.clone()), padding(bytes.len())];
            for write in Write::split(start, parts, settings.write_bytes) {
                files.write(file, &[write]).await?;
            }
        }
        has_copied = true;
    }
    if has_copied {
        beside.close().await?;
    }
    Ok(has_copied)
}

/// The headers come last.
fn rescue_files(listed: &BTreeSet<File>, epoch: Epoch) -> impl DoubleEndedIterator<Item = File> {
    listed.iter().copied().filter(move |file| match *file {
        File::Numbered(file) => is_rescue_of(file, epoch),
        File::Header(position) => is_rescue_of(FileId::of(position), epoch),
        File::Record(_) | File::Epoch(_) | File::Begun(_) => false,
    })
}

fn is_rescue_of(file: FileId, epoch: Epoch) -> bool {
    (FIRST_RESCUE_NUMBER..FIRST_SPARE_NUMBER).contains(&file.number)
        && (file.epoch == epoch || planted!(OldRescueStandsIn))
}

fn folder_of<I>(io: &I, disk: DiskId) -> Files<'_, I> {
    Files { io, folder: Folder::Disk(disk), purpose: Purpose::Takeover }
}
