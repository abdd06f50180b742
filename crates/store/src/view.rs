//! The disk at one position.

use crate::batch::{self, Batch, Echo};
use crate::blocks;
use crate::checkpoint::{Checkpoint, Logged};
use crate::description::Description;
use crate::error::{Error, Result, unless_damaged};
use crate::extent::{Content, Extent, overlap};
use crate::file::{File, FileId};
use crate::files::{Files, side_by_side};
use crate::header::{Body, Rescued};
use crate::io::{Io, Purpose};
use crate::map::{Map, PageCache, Source};
use crate::position::Position;
use crate::settings::Settings;
use crate::snapshot::{Pinned, Snapshot};
use blockpool_block::{Block, BlockAddr, BlockRange, DiskId, Folder, Volume};
use std::fmt;
use std::sync::Arc;

/// The disk at one position. Immutable, and cheap to clone.
///
/// It holds its last checkpoint and the headers since. Files that a later position doesn't need may be deleted under
/// it, and reads of those then fail.
#[derive(Clone)]
pub struct View(pub(crate) Arc<State>);

#[derive(Clone)]
pub(crate) struct State {
    pub disk: DiskId,
    pub sequence: u64,
    /// The last checkpoint's position, and all since.
    pub trail: Vec<Position>,
    pub checkpoint: Arc<Checkpoint>,
    /// The batches since. What they have written is in `map`.
    pub tail: Vec<Logged>,
    /// The headers that the next batch must repeat.
    pub echoes: Vec<Echo>,
    /// These come last, since no batch follows a rescue without a checkpoint between them.
    pub rescues: Vec<Rescued>,
    pub map: Map,
    /// A file of this position's epoch with a lower number is needed by this position, or by no later one (S11). Only
    /// the writer knows this, so it is 0 in a view that was opened.
    pub settled_below: u32,
}

impl State {
    pub fn at_checkpoint(disk: DiskId, cache: &PageCache, batch: Batch) -> Option<State> {
        let Body::Checkpoint(checkpoint) = batch.header.body else { return None };
        let (map, trail) = (Map::of_layers(&checkpoint.layers, cache), vec![batch.position]);
        let (sequence, (tail, echoes, rescues)) = (batch.header.sequence, Default::default());
        Some(State { disk, sequence, trail, checkpoint, tail, echoes, rescues, map, settled_below: 0 })
    }

    /// None unless the batch follows this state.
    pub fn then(mut self, batch: Batch) -> Option<State> {
        match batch.header.body {
            _ if batch.header.trail.last() != self.trail.last() => return None,
            Body::Batch(_) if self.rescues.is_empty() => {
                self.tail.push(Logged::new(batch.position, &batch.extents));
                Echo::pass_on(&mut self.echoes, batch.position, batch.echo);
                self.map.push_batch(batch.extents);
            }
            Body::Rescue(rescued) => {
                self.map.sources.extend(rescued.layer.clone().map(Source::Layer));
                self.rescues.push(rescued);
            }
            Body::Batch(_) => return None,
            Body::Checkpoint(_) => return State::at_checkpoint(self.disk, &self.map.cache, batch),
        }
        self.trail.push(batch.position);
        Some(State { sequence: batch.header.sequence, ..self })
    }
}

impl View {
    /// Reads the position's header, and then its checkpoint's and those between, side by side.
    pub async fn open(io: &impl Io, cache: &PageCache, disk: DiskId, position: Position) -> Result<View> {
        View::open_in(Files { io, folder: Folder::Disk(disk), purpose: Purpose::Takeover }, cache, disk, position).await
    }

    pub(crate) async fn open_in(
        files: Files<'_, impl Io>,
        cache: &PageCache,
        disk: DiskId,
        at: Position,
    ) -> Result<View> {
        let damaged = || Error::Damaged(FileId::of(at).name());
        let mut newest_first = vec![Batch::read(files, at).await?];
        while let Some(oldest) = newest_first.last().filter(|it| !matches!(it.header.body, Body::Checkpoint(_))) {
            let trail = [&oldest.header.trail[..], &[oldest.position]].concat();
            let before = side_by_side(oldest.header.trail.iter().rev().map(|position| Batch::read(files, *position)));
            for (index, read) in (0..trail.len() - 1).rev().zip(before.await) {
                newest_first.push(match read {
                    Err(Error::Damaged(_)) if !planted!(OneHeader) => {
                        Batch::read_echo(files, trail[index], &trail[index + 1..]).await?
                    }
                    read => read?,
                });
            }
        }
        let first =
            newest_first.pop().and_then(|batch| State::at_checkpoint(disk, cache, batch)).ok_or_else(damaged)?;
        let state = newest_first.into_iter().rev().try_fold(first, State::then).ok_or_else(damaged)?;
        Ok(View(Arc::new(state)))
    }

    /// For a reopen, which makes the folder's end count: writes the copy of its header that a power cut has left out (D3).
    pub async fn finish_header(io: &impl Io, disk: DiskId, end: Position, settings: Settings) -> Result<()> {
        batch::finish_apart(Files { io, folder: Folder::Disk(disk), purpose: Purpose::Takeover }, end, &settings).await
    }

    pub fn disk(&self) -> DiskId {
        self.0.disk
    }

    pub fn position(&self) -> Position {
        self.0.trail[self.0.trail.len() - 1]
    }

    /// The position of its last checkpoint.
    pub fn checkpoint(&self) -> Position {
        self.0.trail[0]
    }

    /// That of the last cut, change or rescue file.
    pub fn sequence(&self) -> u64 {
        self.0.sequence
    }

    pub fn description(&self) -> &Description {
        &self.0.checkpoint.description
    }

    /// Grows with every write and trim that the folder takes, and not with its upkeep.
    pub fn logged_bytes(&self) -> u64 {
        let batches = self.0.tail.iter().map(Logged::bytes);
        let rescues = self.0.rescues.iter().map(Rescued::logged_bytes);
        batches.chain(rescues).fold(self.0.checkpoint.logged_bytes, u64::saturating_add)
    }

    /// About how much its segments take, without those that only snapshots need.
    pub fn stored_bytes(&self) -> u64 {
        self.segments().map(|(_, bytes)| bytes).fold(0, u64::saturating_add)
    }

    /// Each with its bytes. One that has batches since the checkpoint comes in several parts.
    pub(crate) fn segments(&self) -> impl Iterator<Item = (FileId, u64)> {
        let rescued = self.0.rescues.iter().flat_map(|rescued| &rescued.segments);
        let segments = self.0.checkpoint.segments.iter().chain(rescued).map(|segment| (segment.file, segment.bytes));
        segments.chain(self.0.trail.iter().map(|position| (FileId::of(*position), position.length())))
    }

    /// Whether it is a plain disk whose home volume holds all that was written.
    pub fn is_written_back(&self) -> bool {
        let is_at_home = |source: &Source| match source {
            Source::Layer(layer) => layer.is_at_home,
            Source::Batches(extents) => extents.is_empty(),
        };
        self.home().is_some() && self.0.map.sources.iter().all(is_at_home)
    }

    /// Whether its home volume holds all writes up to that position, or later versions of their blocks.
    pub fn is_written_back_to(&self, position: Position) -> bool {
        self.0.checkpoint.written_back >= Some(position) || self.position() >= position && self.is_written_back()
    }

    /// Extents that cover the range exactly, in order. There is one for each stored block, so keep the range to what a
    /// request may have.
    pub async fn locate(&self, io: &impl Io, range: BlockRange, purpose: Purpose) -> Vec<Extent> {
        self.present(self.0.map.locate(self.files(io, purpose), range).await)
    }

    /// The same for the first part of a range of any length, in bounded memory.
    pub async fn locate_first(&self, io: &impl Io, range: BlockRange, purpose: Purpose) -> Vec<Extent> {
        self.present(self.0.map.locate_first(self.files(io, purpose), range).await)
    }

    /// None if that needs I/O.
    pub fn locate_cached(&self, range: BlockRange) -> Option<Vec<Extent>> {
        self.0.map.locate_cached(range).map(|extents| self.present(extents))
    }

    /// The memory that the map's entries since the last checkpoint take.
    pub fn tail_bytes(&self) -> usize {
        self.0.map.batches().map(|extents| size_of_val(&**extents)).sum()
    }

    /// Whether the map has an entry for the range in memory. If not, `locate_cached` is quick, however long the range.
    pub fn has_in_memory(&self, range: &BlockRange) -> bool {
        self.0.map.has_in_memory(range)
    }

    /// One result for each block of the `Block` and `Adopted` extents, in their order. Other extents are skipped. After
    /// an error, locate the block again in the newest view, since it may have moved (D1).
    pub async fn read(&self, io: &impl Io, extents: &[Extent], purpose: Purpose) -> Vec<(BlockAddr, Result<Block>)> {
        blocks::read(self.files(io, purpose), self.home(), extents).await
    }

    /// Turns what the map says into what a reader needs to know.
    pub(crate) fn present(&self, mut extents: Vec<Extent>) -> Vec<Extent> {
        for extent in
            extents.iter_mut().filter(|extent| matches!(extent.content, Content::ZEROS_AT_HOME | Content::KeptZeros))
        {
            extent.content = Content::Zeros;
        }
        self.mark_adopted(extents)
    }

    /// For a reopen that gives up writes which may have been written back. Where an adopted volume has no fingerprints,
    /// nothing tells those from its content, so that part is lost. The next checkpoint says so. None if there is no such part.
    pub fn without_unchecked(&self) -> Option<View> {
        let mut state = (*self.0).clone();
        let home =
            Arc::make_mut(&mut state.checkpoint).description.home.as_mut().filter(|it| !it.adopted.is_empty())?;
        home.adopted = home.adopted.end..home.adopted.start;
        Some(View(Arc::new(state)))
    }

    pub(crate) fn mark_adopted(&self, extents: Vec<Extent>) -> Vec<Extent> {
        let (adopted, unchecked) = match &self.description().home {
            Some(home) if !home.adopted.is_empty() => (home.adopted.clone(), Content::Adopted),
            Some(home) if !home.lost().is_empty() => (home.lost(), Content::Unreadable),
            _ => return extents,
        };
        let mut shown = Vec::with_capacity(extents.len());
        for Extent { range, content } in extents {
            let content = if content == Content::Adopted { unchecked } else { content };
            let inside = overlap(&range, &adopted);
            if content != Content::Unwritten || inside.is_empty() {
                shown.push(Extent { range, content });
                continue;
            }
            let parts =
                [(range.start..inside.start, content), (inside.clone(), unchecked), (inside.end..range.end, content)];
            shown.extend(
                parts.into_iter().filter(|part| !part.0.is_empty()).map(|(range, content)| Extent { range, content }),
            );
        }
        shown
    }

    pub(crate) fn home(&self) -> Option<&Volume> {
        self.description().home.as_ref().map(|home| &home.volume)
    }

    pub(crate) fn files<'a, I>(&self, io: &'a I, purpose: Purpose) -> Files<'a, I> {
        Files { io, folder: Folder::Disk(self.0.disk), purpose }
    }

    /// The files that it needs, apart from its snapshots'.
    pub(crate) fn own_files(&self) -> impl Iterator<Item = File> {
        let State { trail, checkpoint, rescues, .. } = &*self.0;
        let rescued_maps = rescues.iter().flat_map(|it| &it.layer).flat_map(|layer| layer.file.map_copies());
        let rescued_segments = rescues.iter().flat_map(|it| &it.segments).map(|segment| segment.file);
        let numbered = trail.iter().copied().map(FileId::of).chain(checkpoint.files());
        let numbered = numbered.chain(rescued_maps).chain(rescued_segments).map(File::Numbered);
        numbered.chain(trail.iter().copied().map(File::Header))
    }

    pub(crate) async fn open_snapshot(&self, files: Files<'_, impl Io>, snapshot: &Snapshot) -> Result<View> {
        View::open_in(files, &self.0.map.cache, self.0.disk, snapshot.position).await
    }

    /// The files that its snapshots need (S12).
    pub(crate) async fn snapshots_files(&self, files: Files<'_, impl Io>) -> Result<Pinned> {
        let mut needed = Pinned::default();
        for snapshot in &self.description().snapshots {
            match unless_damaged(self.open_snapshot(files, snapshot).await)? {
                Some(view) => needed.files.extend(view.own_files()),
                None => needed.lost.push(snapshot.clone()),
            }
        }
        Ok(needed)
    }
}

impl fmt::Debug for View {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "View({:?})", self.position())
    }
}
