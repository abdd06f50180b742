//! A spare copy: the log of a peer that is not sealed, in the form of a rescue (S16).
//!
//! The owner may go on afterwards, so it stands in for no holder. Only a reopen uses it.

use crate::check::are_sound;
use crate::cut::Cut;
use crate::error::{Error, Result};
use crate::file::{File, FileId};
use crate::files::{Files, side_by_side};
use crate::io::{Io, Purpose};
use crate::map::Source;
use crate::output::{Numbers, spare_of};
use crate::position::{Epoch, Position};
use crate::rescue::write_log;
use crate::rescued::open_whole;
use crate::settings::Settings;
use crate::view::View;
use blockpool_block::{DiskId, Folder};

pub struct Spare {
    pub epoch: Epoch,
    /// The peer's index in the head.
    pub holder: u8,
    /// How many that peer has begun before in this epoch.
    pub serial: u32,
    /// The peer's mark, or an earlier copy of its own that rests on that.
    pub rests_on: Position,
    /// All that the peer holds above that. Its sequence is the owner's number for the last of that.
    pub log: Cut,
}

impl Spare {
    /// After an error, call it again, which writes the same bytes (S3).
    pub async fn write(&self, io: &impl Io, disk: DiskId, settings: Settings) -> Result<Position> {
        let Some(numbers) = Numbers::for_spare(self.epoch, self.holder, self.serial) else {
            return Error::refused("this peer has used up its numbers for spare copies, and a takeover gives new ones");
        };
        write_log(io, disk, numbers, self.rests_on, &self.log, settings).await
    }
}

/// Those of a peer's copies that no reopen would choose, since its later copies or the mark have all their writes.
#[derive(Clone, PartialEq, Eq)]
pub struct NeedlessSpares {
    pub epoch: Epoch,
    pub holder: u8,
    /// They are all whose serial numbers are below this, except the `kept` ones.
    pub below: u32,
    pub kept: Vec<u32>,
}

impl NeedlessSpares {
    /// Headers go first, since they show a copy as whole.
    pub async fn delete(&self, io: &impl Io, disk: DiskId) -> Result<()> {
        let files = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Logging };
        let is_needless = |file: FileId| {
            file.epoch == self.epoch
                && spare_of(file.number).is_some_and(|(holder, serial)| {
                    holder == u32::from(self.holder) && serial < self.below && !self.kept.contains(&serial)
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

/// The furthest sound spare copy of the epoch that has all of `end` and more, or else `end`.
///
/// It must rest on the same checkpoint. A later one may have made a snapshot, or freed files that the copy needs.
pub async fn extend_by_spare(io: &impl Io, end: View, epoch: Epoch) -> Result<View> {
    let last = end.position();
    if last.is_rescue() && last.epoch == epoch {
        return Ok(end);
    }
    let (files, mut spares) = (end.files(io, Purpose::Takeover), Vec::<View>::new());
    let holder_of = |spare: Position| spare_of(spare.segment).map(|(holder, _)| holder);
    // Each holder's newest comes first, and has all that its earlier ones have.
    for file in files.list().await?.into_iter().rev() {
        if let File::Header(at) = file
            && at.is_spare()
            && at.epoch == epoch
            && spares.last().is_none_or(|found| holder_of(found.position()) != holder_of(at))
            && let Some((_, view)) = open_whole(files, file).await?
            && view.checkpoint() == end.checkpoint()
            && let (mark, layers) = copies_in(&view)
            // Each epoch has its own sequence, so that of a base says nothing.
            && (mark == last || last.epoch == epoch && view.sequence() > end.sequence())
            && are_sound(files, &view, layers).await
        {
            spares.push(view);
        }
    }
    Ok(spares.into_iter().max_by_key(View::sequence).unwrap_or(end))
}

/// The mark under a spare copy, and the layers of all copies since.
fn copies_in(view: &View) -> (Position, Vec<Source>) {
    let (trail, rescues, epoch) = (&view.0.trail, &view.0.rescues, view.position().epoch);
    let copies = trail.iter().rev().take_while(|at| at.is_spare() && at.epoch == epoch).take(rescues.len()).count();
    let layers = rescues[rescues.len() - copies..].iter().filter_map(|copy| copy.layer.clone());
    (trail[trail.len() - copies - 1], layers.map(Source::Layer).collect())
}
