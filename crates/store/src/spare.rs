//! A spare copy: the log of a peer that is not sealed, in the form of a rescue (S16).
//!
//! The owner may go on afterwards, so it stands in for no holder. Only a reopen uses it. It holds only writes, and
//! needs no other file, so it fits every position of its epoch from the peer's mark up to its own last write.

use crate::batch::Batch;
use crate::check::are_sound;
use crate::cut::Cut;
use crate::error::{Error, Result, unless_damaged};
use crate::file::{File, FileId, Kind};
use crate::files::{Files, side_by_side};
use crate::header::Body;
use crate::io::{Io, Purpose};
use crate::map::{PageCache, Source};
use crate::output::{Numbers, spare_of};
use crate::position::{Epoch, Position};
use crate::rescue::{write_header, write_log};
use crate::settings::Settings;
use crate::view::View;
use blockpool_block::{DiskId, Folder};
use std::sync::Arc;

pub struct Spare {
    pub epoch: Epoch,
    /// The peer's index in the head.
    pub holder: u8,
    /// How many that peer has begun before in this epoch.
    pub serial: u32,
    pub mark: Position,
    /// All that the peer holds above its mark. Its sequence is the owner's number for the last of that.
    pub log: Cut,
}

impl Spare {
    /// After an error, call it again, which writes the same bytes (S3).
    pub async fn write(&self, io: &impl Io, disk: DiskId, settings: Settings) -> Result<Position> {
        write_log(io, disk, numbers(self.epoch, self.holder, self.serial)?, self.mark, &self.log, settings).await
    }

    /// Its files, once it is given up. Its serial number must not be used again, since a delete may land late.
    pub fn given_up(&self) -> NeedlessSpares {
        NeedlessSpares { epoch: self.epoch, holder: self.holder, from: self.serial, below: self.serial + 1 }
    }
}

/// Makes a rescue of a whole copy that has all of its peer's sealed log, with a header that names the copy's files (S9).
///
/// It reads the copy through, since the peer then lets its own go. `holder` is as for [`rescue`](crate::rescue()), which may follow if this fails.
pub async fn rescue_from_spare(
    io: &impl Io,
    pages: &PageCache,
    disk: DiskId,
    holder: u8,
    copy: Position,
    settings: Settings,
) -> Result<Position> {
    let files = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Logging };
    let header = Batch::read(files, copy).await?.header;
    let (Body::Rescue(rescued), [mark]) = (&header.body, &header.trail[..]) else {
        return Error::refused("that is no spare copy");
    };
    if lay_over(files, &View::open(io, pages, disk, *mark).await?, copy).await?.is_none() {
        return Error::refused("that spare copy is damaged");
    }
    let file = Numbers::for_rescue(copy.epoch, holder).last(Kind::Log);
    write_header(files, file, *mark, 0, rescued.clone(), settings).await
}

fn numbers(epoch: Epoch, holder: u8, serial: u32) -> Result<Numbers> {
    let used_up =
        || Error::refused("this peer has used up its numbers for spare copies, and a takeover gives new ones");
    Numbers::for_spare(epoch, holder, serial).map_or_else(used_up, Ok)
}

/// Those of a peer's copies that no reopen needs: its later copies or the mark have all their writes, or it has given them up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct NeedlessSpares {
    pub epoch: Epoch,
    pub holder: u8,
    /// Their serial numbers are `from..below`.
    pub from: u32,
    pub below: u32,
}

impl NeedlessSpares {
    /// Headers go first, since they show a copy as whole.
    pub async fn delete(&self, io: &impl Io, disk: DiskId) -> Result<()> {
        let files = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Logging };
        let is_needless = |file: FileId| {
            file.epoch == self.epoch
                && spare_of(file.number).is_some_and(|(holder, serial)| {
                    holder == u32::from(self.holder) && (self.from..self.below).contains(&serial)
                })
        };
        let listed = files.list().await?;
        let headers = listed.iter().filter(|file| matches!(file, File::Header(at) if is_needless(FileId::of(*at))));
        let others = listed.iter().filter(|file| matches!(file, File::Numbered(it) if is_needless(*it)));
        for group in [Vec::from_iter(headers), Vec::from_iter(others)] {
            side_by_side(group.into_iter().map(|file| files.delete(*file)))
                .await
                .into_iter()
                .collect::<Result<()>>()?;
        }
        Ok(())
    }
}

/// Lays the furthest sound spare copy of the epoch over `end`, if one reaches further.
///
/// Only [`store_extension`] gives a position at which the result can be opened again.
pub async fn extend_by_spare(io: &impl Io, end: View, epoch: Epoch) -> Result<View> {
    let last = end.position();
    if last.is_rescue() && last.epoch == epoch {
        return Ok(end);
    }
    let (files, mut extended) = (end.files(io, Purpose::Takeover), Vec::<View>::new());
    let holder_of = |spare: Position| spare_of(spare.segment).map(|(holder, _)| holder);
    // Each holder's newest comes first, and has all that its earlier ones have.
    for file in files.list().await?.into_iter().rev() {
        if let File::Header(at) = file
            && is_spare_of(at, epoch)
            && extended.last().is_none_or(|found| holder_of(found.position()) != holder_of(at))
            && let Some(view) = lay_over(files, &end, at).await?
        {
            extended.push(view);
        }
    }
    Ok(extended.into_iter().max_by_key(View::sequence).unwrap_or(end))
}

fn is_spare_of(position: Position, epoch: Epoch) -> bool {
    position.is_spare() && position.epoch == epoch
}

/// None if the copy is damaged, or `end` doesn't lie between its mark and its last write.
async fn lay_over(files: Files<'_, impl Io>, end: &View, copy: Position) -> Result<Option<View>> {
    // Version 0.3.0 wrote a copy in parts, each of which follows the one before it.
    let (mut newest_first, mut mark) = (Vec::new(), copy);
    while is_spare_of(mark, copy.epoch) {
        let Some(part) = unless_damaged(Batch::read(files, mark).await)? else { return Ok(None) };
        let (Body::Rescue(rescued), [before]) = (&part.header.body, &part.header.trail[..]) else { return Ok(None) };
        if !part.has_its_files(files).await? {
            return Ok(None);
        }
        newest_first.push((mark, part.header.sequence, rescued.clone()));
        mark = *before;
    }
    let (last, sequence) = (end.position(), newest_first[0].1);
    // Each epoch has its own sequence, so that of a base says nothing.
    if !(mark == last || mark < last && last.epoch == copy.epoch && sequence > end.sequence()) {
        return Ok(None);
    }
    let (mut state, mut layers) = ((*end.0).clone(), Vec::new());
    for (position, _, rescued) in newest_first.into_iter().rev() {
        layers.extend(rescued.layer.clone().map(Source::Layer));
        state.trail.push(position);
        state.rescues.push(rescued);
    }
    state.map.sources.extend(layers.iter().cloned());
    state.sequence = sequence;
    let view = View(Arc::new(state));
    Ok(are_sound(files, &view, layers).await.then_some(view))
}

/// A position that has the content of `view`, which [`extend_by_spare`] has given for `epoch`.
///
/// If the owner went on from the copy's mark, this writes a header that follows the folder's end and names the copy's
/// blocks. `unused` must be a later epoch, which nothing else writes in.
pub async fn store_extension(
    io: &impl Io,
    view: &View,
    epoch: Epoch,
    unused: Epoch,
    settings: Settings,
) -> Result<Position> {
    let (files, trail, rescues) = (view.files(io, Purpose::Takeover), &view.0.trail, &view.0.rescues);
    let parts = trail.iter().rev().take_while(|at| is_spare_of(**at, epoch)).count();
    let [mut last, first, ..] = trail[trail.len() - parts - 1..] else { return Ok(view.position()) };
    if Batch::read(files, first).await?.header.trail == [last] {
        return Ok(view.position());
    }
    for (serial, rescued) in (0..).zip(&rescues[rescues.len() - parts..]) {
        let file = numbers(unused, 0, serial)?.take(Kind::Log)?;
        last = write_header(files, file, last, view.sequence(), rescued.clone(), settings).await?;
    }
    Ok(last)
}
