//! A spare copy: the log of a peer that is not sealed, in the form of a rescue (S16).
//!
//! The owner may go on afterwards, so it stands in for no holder. Only a reopen uses it.

use crate::cut::Cut;
use crate::error::{Error, Result};
use crate::file::File;
use crate::io::{Io, Purpose};
use crate::output::Numbers;
use crate::position::{Epoch, Position};
use crate::rescue::write_log;
use crate::rescued::{is_sound, open_whole};
use crate::settings::Settings;
use crate::view::View;
use blockpool_block::DiskId;

pub struct Spare {
    pub epoch: Epoch,
    /// The peer's index in the head.
    pub holder: u8,
    /// How many that peer has begun before in this epoch.
    pub serial: u32,
    pub mark: Position,
    /// All that the peer holds above the mark. Its sequence is the owner's number for the last of that.
    pub log: Cut,
}

impl Spare {
    /// After an error, call it again, which writes the same bytes (S3).
    pub async fn write(&self, io: &impl Io, disk: DiskId, settings: Settings) -> Result<Position> {
        let Some(numbers) = Numbers::for_spare(self.epoch, self.holder, self.serial) else {
            return Error::refused("this peer has used up its numbers for spare copies, and a takeover gives new ones");
        };
        write_log(io, disk, numbers, self.mark, &self.log, settings).await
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
    let (files, mut spares) = (end.files(io, Purpose::Takeover), Vec::new());
    for file in files.list().await? {
        if matches!(file, File::Header(at) if at.is_spare() && at.epoch == epoch)
            && let Some((batch, view)) = open_whole(files, file).await?
            && view.checkpoint() == end.checkpoint()
            // Each epoch has its own sequence, so that of a base says nothing.
            && (batch.header.trail == [last] || last.epoch == epoch && view.sequence() > end.sequence())
            && is_sound(files, &batch, &view).await
        {
            spares.push(view);
        }
    }
    Ok(spares.into_iter().max_by_key(View::sequence).unwrap_or(end))
}
