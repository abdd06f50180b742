//! A batch in its segment: a header, blocks, and the header again.

mod echo;

pub(crate) use echo::Echo;

use crate::afresh::Afresh;
use crate::blocks;
use crate::error::{Error, Result, unless_damaged};
use crate::extent::Extent;
use crate::file::{File, FileId, Kind};
use crate::files::{Files, Freshness, OP_BYTES, READ_BYTES, Sample, Write, padding, side_by_side};
use crate::header::{Body, Header, Preamble};
use crate::io::Io;
use crate::named::Named;
use crate::position::Position;
use crate::settings::Settings;
use crate::staging::StagedBlocks;
use blockpool_block::{BLOCK_BYTES, Payload};
use bytes::Bytes;
use echo::APART_BYTES;
use futures::future::join;
use std::ops::Range;
use std::sync::Arc;

const PREAMBLE_BYTES: u64 = Preamble::BYTES as u64;

/// A batch whose header is known.
#[derive(Clone)]
pub(crate) struct Batch {
    pub position: Position,
    pub header: Header,
    /// What it has written. A checkpoint or a rescue has none.
    pub extents: Arc<[Extent]>,
    /// Its header, if the next batches must repeat it.
    pub echo: Option<Echo>,
    /// Where its blocks lie.
    data: Range<u64>,
}

/// Where a copy of a header is (D3).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    Front,
    Back,
    /// In a file of its own. The whole disk rests on a checkpoint or a rescue, so those have one.
    Apart,
}

impl Side {
    pub const ALL: [Side; 3] = [Side::Front, Side::Back, Side::Apart];

    pub fn file(self, position: Position) -> File {
        if self == Side::Apart { File::Header(position) } else { FileId::of(position).into() }
    }
}

impl Batch {
    fn new(preamble: &Preamble, header: Header, encoded: &[u8]) -> Option<Batch> {
        let Preamble { position, .. } = *preamble;
        let data = position.bytes().start + preamble.frame_bytes()..position.bytes().end - preamble.frame_bytes();
        let extents = match &header.body {
            Body::Batch(contents) => contents.extents(FileId::of(position), data.start)?.into(),
            Body::Checkpoint(_) | Body::Rescue(_) => Arc::default(),
        };
        let echo = matches!(header.body, Body::Batch(_)).then(|| Echo::of(preamble, encoded)).flatten();
        Some(Batch { position, header, extents, echo, data })
    }

    fn decode(preamble: &Preamble, encoded: &[u8]) -> Option<Batch> {
        Batch::new(preamble, Header::decode(preamble, encoded)?, encoded)
    }

    /// For a batch whose own headers are damaged. `later` are those that follow it, in order. A segment that is missing
    /// or ends before them is old, and echoes don't make up for that.
    pub async fn read_echo(files: Files<'_, impl Io>, position: Position, later: &[Position]) -> Result<Batch> {
        let (file, mut behind) = (FileId::of(position), position.length());
        let is_in_place = files.length(file).await? >= position.bytes().end;
        for holder in later {
            if behind > APART_BYTES || !is_in_place {
                break;
            }
            behind += holder.length();
            let Some(Batch { data, .. }) = unless_damaged(Batch::read(files, *holder).await)? else { continue };
            let last = data.end.saturating_sub(APART_BYTES).max(data.start)..holder.bytes().end;
            let bytes = files.read(FileId::of(*holder), last, Freshness::Current).await?;
            if let Some(batch) = Echo::find(&bytes, position).and_then(|(it, header)| Batch::decode(&it, header)) {
                return Ok(batch);
            }
        }
        Err(Error::Damaged(file.name()))
    }

    /// From any copy of the header (D3).
    pub async fn read(files: Files<'_, impl Io>, position: Position) -> Result<Batch> {
        Batch::read_any(files, position, if planted!(OneHeader) { &[Side::Front] } else { &Side::ALL }).await
    }

    /// It is damage only if every copy was seen.
    async fn read_any(files: Files<'_, impl Io>, position: Position, sides: &[Side]) -> Result<Batch> {
        let mut failure = Error::Damaged(FileId::of(position).name());
        for side in sides {
            match Batch::read_side(files, position, *side).await {
                Err(Error::Damaged(_)) => {}
                Err(error @ Error::Array(_)) => failure = error,
                result => return result,
            }
        }
        Err(failure)
    }

    pub async fn read_side(files: Files<'_, impl Io>, position: Position, side: Side) -> Result<Batch> {
        let (file, Range { start, end }) = (side.file(position), position.bytes());
        let damaged = || Error::Damaged(file.name());
        // The bytes at these distances from this side's end.
        let read = |from: u64, to: u64| {
            let bytes = match side {
                Side::Front => start + from..start + to,
                Side::Back => end - to..end - from,
                Side::Apart => from..to,
            };
            files.read(file, bytes, Freshness::Current)
        };
        let near = match read(0, OP_BYTES.min(end - start)).await {
            // A bad sector beside the header must not hide it.
            Err(Error::Array(_)) => read(0, PREAMBLE_BYTES.min(end - start)).await?,
            near => near?,
        };
        let preamble = if side == Side::Back { Preamble::at_end(&near) } else { Preamble::at_start(&near) };
        let preamble = preamble.filter(|preamble| preamble.position == position).ok_or_else(damaged)?;
        preamble.check_version()?;

        let (got, framed) = (near.len() as u64, PREAMBLE_BYTES + u64::from(preamble.header_bytes));
        let far = if framed > got { read(got, framed).await? } else { Bytes::new() };
        let bytes = if side == Side::Back { [far, near] } else { [near, far] }.concat();
        let header = match side {
            Side::Front | Side::Apart => bytes.get(Preamble::BYTES..framed as usize),
            Side::Back => bytes.len().checked_sub(framed as usize).map(|at| &bytes[at..bytes.len() - Preamble::BYTES]),
        };
        header.and_then(|header| Batch::decode(&preamble, header)).ok_or_else(damaged)
    }

    /// Whether all the files that it names are there.
    pub async fn has_its_files(&self, files: Files<'_, impl Io>) -> Result<bool> {
        are_there(files, &self.header.named()).await
    }

    /// Whether it was written to a folder that had gone back, or that has lost what it names since (D2).
    pub async fn is_orphan(&self, files: Files<'_, impl Io>) -> Result<bool> {
        if let (Body::Checkpoint(_), Some(before)) = (&self.header.body, self.header.trail.last()) {
            // A checkpoint doesn't need that segment. But if it is there, it must have no hole in that place.
            let is_kept = unless_damaged(files.length(FileId::of(*before)).await)?.is_some();
            if is_kept && unless_damaged(Batch::read(files, *before).await)?.is_none() {
                return Ok(true);
            }
        }
        Ok(!self.has_its_files(files).await?)
    }

    /// Whether all the blocks that lie between its headers are there.
    pub async fn is_whole(&self, files: Files<'_, impl Io>) -> Result<bool> {
        let read = blocks::read(files.through(&Afresh(files.io)), None, &self.extents).await;
        Ok(unless_damaged(read.into_iter().try_for_each(|(_, block)| block.map(drop)))?.is_some())
    }

    /// Whether its segment ends before its blocks do.
    pub async fn is_cut_short(&self, files: Files<'_, impl Io>) -> Result<bool> {
        Ok(!self.data.is_empty() && files.length(FileId::of(self.position)).await? < self.data.end)
    }
}

/// Whether the array has these files in their full length. A segment may lack the second header of its last batch, since
/// a reopen takes a batch that a power cut has torn there.
pub(crate) async fn are_there(files: Files<'_, impl Io>, named: &[Named]) -> Result<bool> {
    let confirmed = side_by_side(named.iter().map(|named| named.confirm(files))).await;
    for (named, confirmed) in named.iter().zip(confirmed) {
        if unless_damaged(confirmed)?.is_none() && !lacks_only_last_header(files, *named).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn lacks_only_last_header(files: Files<'_, impl Io>, Named { file, bytes }: Named) -> Result<bool> {
    let last = if file.kind == Kind::Log { find_all(files, file, 0).await?.pop() } else { None };
    let Some(last) = last.filter(|last| last.bytes().end == bytes) else { return Ok(false) };
    match unless_damaged(Batch::read(files, last).await)? {
        Some(batch) => batch.is_whole(files).await,
        None => Ok(false),
    }
}

/// A batch that is ready to be written, and has no place yet.
pub(crate) struct Draft {
    header: Header,
    encoded: Bytes,
    data: Vec<Payload>,
    data_bytes: usize,
    /// The samples of its blocks, if those are in their place already.
    staged: Option<Vec<Sample>>,
    /// The oldest first. The header's trail decides what they are.
    echoes: Vec<Payload>,
    /// The files that it is the first to name.
    new_files: Vec<Named>,
}

impl Draft {
    pub fn new(header: Header, data: Vec<Payload>, new_files: Vec<Named>) -> Draft {
        let data_bytes = data.iter().map(Payload::length).sum();
        Draft { encoded: header.encode().into(), header, data, data_bytes, staged: None, echoes: Vec::new(), new_files }
    }

    /// Zeros after the header make it end in the last block of the room that was left for it.
    pub fn for_staged(header: Header, blocks: StagedBlocks) -> Draft {
        let mut encoded = header.encode();
        encoded.resize(encoded.len().max((blocks.offset - BLOCK_BYTES + 1).saturating_sub(Preamble::BYTES)), 0);
        assert!(Preamble::BYTES + encoded.len() <= blocks.offset, "there is room for the longest trail");
        let (data, echoes, new_files) = Default::default();
        let (data_bytes, staged) = (blocks.bytes, Some(blocks.samples));
        Draft { encoded: encoded.into(), header, data, data_bytes, staged, echoes, new_files }
    }

    pub fn echoing(self, echoes: &[Echo]) -> Draft {
        Draft { echoes: echoes.iter().map(|echo| Payload::Bytes(echo.bytes.clone())).collect(), ..self }
    }

    /// Of the echoes, the second header and its preamble.
    fn back_bytes(&self) -> usize {
        self.echoes.iter().map(Payload::length).sum::<usize>() + self.encoded.len() + Preamble::BYTES
    }

    /// The position that it follows.
    pub fn before(&self) -> Option<Position> {
        self.header.trail.last().copied()
    }

    /// Its position stands for all of the batch's bytes: two drafts with the same one write the same.
    pub fn place(&self, file: FileId, offset: u64) -> Result<Preamble> {
        let [data, back, front] = [self.data_bytes, self.back_bytes(), self.encoded.len() + Preamble::BYTES]
            .map(|bytes| bytes.next_multiple_of(BLOCK_BYTES));
        Preamble::new(file, offset, &self.encoded, data + back - front)
    }

    fn frame(&self, preamble: &Preamble) -> [Payload; 3] {
        let padding = padding(Preamble::BYTES + self.encoded.len());
        [Payload::Bytes(preamble.to_bytes().into()), Payload::Bytes(self.encoded.clone()), padding]
    }

    /// Writes it durably. If that fails, any part of it may have landed, or may still.
    ///
    /// The array may go back meanwhile, and so lose any stretch of what was written. So afterwards samples of
    /// it must read back, as must the place where it meets the batch `before`, and its new files must be there (D2).
    pub async fn write(
        mut self,
        files: Files<'_, impl Io>,
        preamble: &Preamble,
        before: Option<Position>,
        settings: &Settings,
    ) -> Result<Batch> {
        let (position, frame) = (preamble.position, self.frame(preamble));
        let (file, offset) = (FileId::of(position), position.bytes().start);
        let (back_bytes, split) =
            (self.back_bytes(), |offset, parts| Write::split(offset, parts, settings.write_bytes));
        let back =
            [padding(back_bytes)].into_iter().chain(self.echoes.drain(..)).chain(frame[..2].iter().rev().cloned());
        // The first write is read back where it meets the batch before. The last write waits for all others, so a batch
        // that has its last bytes is whole.
        let samples: Vec<Sample> = match self.staged.take() {
            None => {
                let data = self.data.drain(..).chain([padding(self.data_bytes)]);
                let writes = split(offset, frame.iter().cloned().chain(data).chain(back).collect::<Vec<_>>());
                let (others, last) = writes.split_at(writes.len() - 1);
                if offset == 0 {
                    files.create(file).await?;
                }
                files.extend(file, others).await?;
                files.write(file, last).await?;
                Write::samples(&writes[1..]).collect()
            }
            Some(of_blocks) => {
                let front = split(offset, frame.to_vec());
                let back =
                    split(position.bytes().end - back_bytes.next_multiple_of(BLOCK_BYTES) as u64, back.collect());
                let (others, last) = back.split_at(back.len() - 1);
                let (wrote_front, wrote_others) = join(files.write(file, &front), files.write(file, others)).await;
                wrote_front.and(wrote_others)?;
                files.write(file, last).await?;
                let of_blocks = of_blocks.into_iter().filter(|_| !planted!(StagedNotSampled));
                Write::samples(&front[1..]).chain(of_blocks).chain(Write::samples(&back)).collect()
            }
        };
        let new_files = if planted!(NewFilesUnconfirmed) { &[] } else { &self.new_files[..] };
        let read_back = async {
            if planted!(NoReadBack) {
                return Ok(());
            }
            let (seam, samples) = join(read_back(files, before, position), files.compare(file, &samples)).await;
            seam.and(samples)
        };
        let (has_files, has_writes) = join(Named::confirm_all(files, new_files), read_back).await;
        has_files.and(has_writes)?;
        if !matches!(self.header.body, Body::Batch(_)) && !planted!(CheckpointInOneFile) {
            write_apart(files, position, &Write::split(0, frame, settings.write_bytes)).await?;
        }
        Ok(Batch::new(preamble, self.header, &self.encoded).expect("a batch's own contents make sense"))
    }
}

/// Writes the copy of a checkpoint's or a rescue's header that a power cut has kept out of its own file (D3).
pub(crate) async fn finish_apart(files: Files<'_, impl Io>, position: Position, settings: &Settings) -> Result<()> {
    let Batch { header, .. } = Batch::read(files, position).await?;
    if matches!(header.body, Body::Batch(_))
        || unless_damaged(Batch::read_side(files, position, Side::Apart).await)?.is_some()
    {
        return Ok(());
    }
    let draft = Draft::new(header, Vec::new(), Vec::new());
    let preamble = draft.place(FileId::of(position), position.bytes().start)?;
    if preamble.position != position {
        return Err(Error::Damaged(FileId::of(position).name()));
    }
    write_apart(files, position, &Write::split(0, draft.frame(&preamble), settings.write_bytes)).await
}

/// The file's name proves the position, so it must not stay in a folder that has just lost that.
async fn write_apart(files: Files<'_, impl Io>, position: Position, writes: &[Write]) -> Result<()> {
    let apart = File::Header(position);
    files.create(apart).await?;
    files.write(apart, writes).await?;
    let confirmed = confirm(files, position, true).await;
    if let Err(Error::Damaged(_)) = confirmed {
        _ = files.delete(apart).await;
        return Err(Error::Damaged(apart.name()));
    }
    confirmed
}

async fn read_back(files: Files<'_, impl Io>, before: Option<Position>, new: Position) -> Result<()> {
    let (file, start) = (FileId::of(new), new.bytes().start);
    let confirm_before = async |before: Option<Position>| match before {
        Some(before) => confirm(files, before, before.epoch == new.epoch).await,
        None => Ok(()),
    };
    let at_seam = async {
        let bytes = start.saturating_sub(PREAMBLE_BYTES)..start + PREAMBLE_BYTES;
        let seam = files.read(file, bytes, Freshness::Current).await?;
        if Preamble::at_end(&seam).is_none_or(|preamble| preamble.position != new) {
            return Err(Error::Damaged(file.name()));
        }
        let found = Preamble::at_start(&seam).map(|preamble| preamble.position);
        confirm_before(before.filter(|before| start > 0 && found != Some(*before))).await
    };
    let (at_seam, in_other_segment) = join(at_seam, confirm_before(before.filter(|_| start == 0))).await;
    at_seam.and(in_other_segment)
}

/// Fails unless the array has this position now (D2). An earlier epoch's needs only some copy of its header, since the
/// disk may have been reopened after damage. One that `is_own` must be whole in its segment, but for one such copy.
pub(crate) async fn confirm(files: Files<'_, impl Io>, position: Position, is_own: bool) -> Result<()> {
    let (file, end) = (FileId::of(position), position.bytes().end);
    let last_bytes = files.read(file, end.saturating_sub(PREAMBLE_BYTES)..end, Freshness::Current).await;
    if last_bytes.ok().and_then(|bytes| Preamble::at_end(&bytes)).is_some_and(|found| found.position == position) {
        return Ok(());
    }
    if !is_own {
        return Batch::read(files, position).await.map(drop);
    }
    let batch = Batch::read_any(files, position, &[Side::Front, Side::Back]).await?;
    if batch.is_whole(files).await? { Ok(()) } else { Err(Error::Damaged(file.name())) }
}

/// Whether this position fails [`confirm`] only for the epoch that wrote it, and only by one bad spot at its end. An
/// old or torn segment is shorter, or lacks more.
pub(crate) async fn has_bad_end(files: Files<'_, impl Io>, position: Position) -> Result<bool> {
    let fails = async || confirm(files, position, true).await.is_err();
    if files.length(FileId::of(position)).await? < position.bytes().end || !fails().await {
        return Ok(false);
    }
    let batch = Batch::read(files, position).await?;
    let read = blocks::read(files.through(&Afresh(files.io)), None, &batch.extents).await;
    let bad = read.iter().filter(|(_, block)| block.is_err()).count() as u64;
    Ok(bad <= blocks::RANGE_OF_DAMAGE && !batch.is_orphan(files).await? && fails().await)
}

/// The batches of a segment from this offset on, whole or not, of which either preamble is intact.
pub(crate) async fn find_all(files: Files<'_, impl Io>, file: FileId, mut offset: u64) -> Result<Vec<Position>> {
    let (mut positions, mut length) = (Vec::new(), OP_BYTES);
    loop {
        let bytes = unless_damaged(files.read(file, offset..offset + length, Freshness::Current).await)?;
        let (bytes, start) = (bytes.unwrap_or_default(), offset);
        let (blocks, _) = bytes.as_chunks::<BLOCK_BYTES>();
        // After a batch comes another. Anything else is torn or damaged, and is searched block by block.
        while let Some(block) = blocks.get((offset - start) as usize / BLOCK_BYTES) {
            let front = Preamble::at_start(block).filter(|it| it.position.bytes().start == offset);
            offset += BLOCK_BYTES as u64;
            let back = || Preamble::at_end(block).filter(|it| it.position.bytes().end == offset);
            length = READ_BYTES;
            if let Some(preamble) = front.or_else(back).filter(|it| FileId::of(it.position) == file) {
                preamble.check_version()?;
                positions.push(preamble.position);
                (offset, length) = (preamble.position.bytes().end, OP_BYTES);
            }
        }
        if blocks.is_empty() {
            return Ok(positions);
        }
    }
}
