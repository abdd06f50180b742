//! A holder's log, written to files of its own (S9).

use crate::batch::Draft;
use crate::cut::Cut;
use crate::error::{Error, Result};
use crate::file::{FileId, Kind};
use crate::files::Files;
use crate::header::{Body, Header, Rescued};
use crate::io::{Io, Purpose};
use crate::map::LayerBuilder;
use crate::output::{Numbers, Output, RESCUE_NUMBERS};
use crate::position::{Epoch, FIRST_RESCUE_NUMBER, Position};
use crate::segments::SegmentBuilder;
use crate::settings::Settings;
use blockpool_block::{BLOCK_BYTES, DiskId, Folder};
use std::sync::Arc;

/// A holder that goes on running adds this to its index. A takeover may be under way that has its log already, and that
/// goes on from the mark. So exports leave such an *interim* rescue out (P7).
pub const INTERIM_HOLDER: u8 = 8;

/// With this much, a file has as many writes side by side as it ever does.
const WANTED_BYTES: usize = 16 << 20;

/// Whether it belongs to the rescue of a holder that was stopping, or of a version that didn't say.
pub(crate) fn is_of_last_rescue(file: FileId) -> bool {
    (FIRST_RESCUE_NUMBER..FIRST_RESCUE_NUMBER + u32::from(INTERIM_HOLDER) * RESCUE_NUMBERS).contains(&file.number)
}

/// Writes a sealed holder's log: its mark, and all its writes above that. `holder` is its index in the head.
///
/// The blocks and a layer go first, and then a header that names them, so the rescue is whole once that header exists.
/// Nothing of the disk is read, so damage elsewhere can't lose the log. After an error, call it again with the same
/// arguments, which writes the same bytes (S3), or with a `holder` that nobody else uses, which writes new files.
pub async fn rescue(
    io: &impl Io,
    disk: DiskId,
    epoch: Epoch,
    holder: u8,
    mark: Position,
    log: &Cut,
    settings: Settings,
) -> Result<Position> {
    write_log(io, disk, Numbers::for_rescue(epoch, holder), mark, log, settings).await
}

pub(crate) async fn write_log(
    io: &impl Io,
    disk: DiskId,
    numbers: Numbers,
    mark: Position,
    log: &Cut,
    settings: Settings,
) -> Result<Position> {
    let epoch = numbers.epoch;
    if mark.epoch.number >= epoch.number && (mark.epoch != epoch || mark.is_rescue()) {
        return Error::refused("the mark is no position that this epoch's log can have");
    }
    let files = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Logging };
    let file = numbers.take(Kind::Log)?;

    let output = Output::new(files, &numbers, settings);
    let (mut segments, mut layer) = (SegmentBuilder::new(&output, 0), LayerBuilder::new(&output, None));
    let mut entries = log.iter().peekable();
    // Each try may be given other amounts of room. So a segment ends only after a whole group, and the bytes are the same.
    while entries.peek().is_some() {
        let mut group = entries.by_ref().take(settings.job_blocks as usize).peekable();
        while group.peek().is_some() {
            // The blocks that wait to be written, the next ones and the layer's pages each have a part of the room.
            let room_bytes = io.rescue_bytes(WANTED_BYTES);
            let (waiting_bytes, pages_bytes) = (room_bytes / 2, room_bytes / 8);
            let next = Vec::from_iter(group.by_ref().take((room_bytes * 3 / 8).div_ceil(BLOCK_BYTES)));
            layer.extend(segments.add(&next).await?).await?;
            segments.hold_less_than(waiting_bytes).await?;
            layer.hold_less_than(pages_bytes).await?;
        }
        segments.end_if_full().await?;
    }
    let (segments, layer) = futures::join!(segments.finish(), layer.finish());
    let rescued = Rescued { layer: layer?.map(Arc::new), segments: segments? };
    write_header(files, file, mark, log.sequence, rescued, settings).await
}

/// The files that it names must be durable.
pub(crate) async fn write_header(
    files: Files<'_, impl Io>,
    file: FileId,
    before: Position,
    sequence: u64,
    rescued: Rescued,
    settings: Settings,
) -> Result<Position> {
    let header = Header { sequence, trail: vec![before], body: Body::Rescue(rescued) };
    let new_files = header.named();
    let draft = Draft::new(header, Vec::new(), new_files);
    let preamble = draft.place(file, 0)?;
    Ok(draft.write(files, &preamble, None, &settings).await?.position)
}
