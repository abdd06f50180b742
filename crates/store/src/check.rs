//! Reading and verifying all that a view needs.

use crate::afresh::Afresh;
use crate::batch::{Batch, Side, are_there};
use crate::blocks::{self, HOME_BLOCKS};
use crate::error::{Error, Result, unless_damaged};
use crate::export::BLOCKS_AT_ONCE;
use crate::extent::{Content, Extent};
use crate::failed_reads::FailedReads;
use crate::file::{File, FileId};
use crate::files::{Files, side_by_side};
use crate::io::{Io, Purpose};
use crate::map::{Map, PageCache, Scan, Source, damaged_copies};
use crate::named::Named;
use crate::snapshot::Snapshot;
use crate::view::View;
use blockpool_block::{BlockAddr, BlockRange, FileName, Volume};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::{Ready, ready};

/// A report lists no more ranges than this.
const LISTED_RANGES: usize = 1000;

/// If reads fail in so many passes, and never alike in two that follow each other, the array is blamed.
const PASSES: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// Those that were read and matched their fingerprints. Snapshots' blocks aren't counted.
    pub checked_blocks: u64,
    /// Those of an adopted volume that have no fingerprints.
    pub unchecked_blocks: u64,
    /// Reads of these fail until they are written again (D4).
    pub unreadable_blocks: u64,
    /// The first thousand ranges of them.
    pub unreadable: Vec<BlockRange>,
    /// The first thousand ranges that read as zeros, but have data on the home volume. They fail drains until they are
    /// written or trimmed again.
    pub not_zeroed: Vec<BlockRange>,
    /// Those of which something needed is missing or wrong, also if another copy is intact. A power cut can leave
    /// the last batch so, until the next checkpoint.
    pub damaged_files: BTreeSet<FileName>,
    /// Those that can't be read in full.
    pub damaged_snapshots: Vec<String>,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        *self
            == Report {
                checked_blocks: self.checked_blocks,
                unchecked_blocks: self.unchecked_blocks,
                ..Report::default()
            }
    }

    fn add_failed(&mut self, view: &View, address: BlockAddr, content: Content) {
        let volume = || view.home().map(|volume| volume.name.clone());
        self.damaged_files.extend(content.slot().map(|slot| slot.file.name()).or_else(volume));
        // Zeros are served without a read, whatever the volume holds.
        match content {
            Content::ZEROS_AT_HOME => list(&mut self.not_zeroed, address..address + 1),
            _ => self.add_unreadable(address..address + 1),
        }
    }

    fn add_unreadable(&mut self, range: BlockRange) {
        self.unreadable_blocks += range.end - range.start;
        list(&mut self.unreadable, range);
    }
}

fn list(ranges: &mut Vec<BlockRange>, range: BlockRange) {
    let has_room = ranges.len() < LISTED_RANGES;
    match ranges.last_mut() {
        Some(last) if last.end == range.start => last.end = range.end,
        _ => ranges.extend(has_room.then_some(range)),
    }
}

/// A bad sector and an array that fails for a moment look the same. So a pass in which a read has failed is believed
/// only if the one before has found the same, and the array has answered after each.
async fn settled<F: Future<Output = Option<View>>>(
    io: &impl Io,
    view: &View,
    snapshots: &[Snapshot],
    latest: impl Fn() -> F,
) -> Result<Report> {
    let mut earlier = None;
    for _ in 0..PASSES {
        let watched = FailedReads::on(io);
        let report = check_with_snapshots(view.files(&watched, Purpose::Upkeep), view, snapshots, &latest).await?;
        view.files(io, Purpose::Upkeep).list().await?;
        if report.is_clean() || !watched.has_any() || earlier.as_ref() == Some(&report) {
            return Ok(report);
        }
        earlier = Some(report);
    }
    Err(Error::Array("other reads fail each time, so it can't be told whether anything is damaged".into()))
}

/// Reads all copies of the headers and of the map, and every live block, of the view and of its snapshots. It also
/// compares a home volume with the map (D13). A read that keeps failing counts as damage, as a bad sector must.
pub async fn check(io: &impl Io, view: &View) -> Result<Report> {
    check_in_use(io, view, at_rest).await
}

fn at_rest() -> Ready<Option<View>> {
    ready(None)
}

/// Like [`check`], for a disk whose owner may go on. After a read has failed, `latest` gives its state then. A block that
/// this has overwritten, or has in a sound place, is no damage.
pub async fn check_in_use<F: Future<Output = Option<View>>>(
    io: &impl Io,
    view: &View,
    latest: impl Fn() -> F,
) -> Result<Report> {
    settled(io, view, &view.description().snapshots, latest).await
}

/// An owner deletes a checkpoint's header, and its batches' segments, as soon as a later checkpoint counts. That may be
/// seconds before it records the later one.
async fn excuse_swept_files(files: Files<'_, impl Io>, view: &View, report: &mut Report) -> Result<()> {
    if report.damaged_files.is_empty() || report.unreadable_blocks > 0 {
        return Ok(());
    }
    let listed = files.list().await?;
    if listed.iter().any(|file| matches!(file, File::Header(later) if *later > view.position() && !later.is_rescue())) {
        view.own_files().filter(|it| !listed.contains(it)).for_each(|it| _ = report.damaged_files.remove(&it.name()));
    }
    Ok(())
}

async fn check_with_snapshots<F: Future<Output = Option<View>>>(
    files: Files<'_, impl Io>,
    view: &View,
    snapshots: &[Snapshot],
    latest: impl Fn() -> F,
) -> Result<Report> {
    let mut report = check_one(files, view, None, latest).await;
    excuse_swept_files(files, view, &mut report).await?;
    let mut sound = (report.unreadable_blocks == 0).then(|| view.clone());
    // Each has most in common with the next later one.
    for snapshot in snapshots.iter().rev() {
        let mut own = match unless_damaged(view.open_snapshot(files, snapshot).await)? {
            Some(view) => {
                let own = check_one(files, &view, sound.as_ref(), at_rest).await;
                sound = (own.unreadable_blocks == 0).then_some(view).or(sound);
                own
            }
            None => {
                let damaged_files = [FileId::of(snapshot.position).name()].into();
                Report { unreadable_blocks: 1, damaged_files, ..Report::default() }
            }
        };
        report.damaged_files.append(&mut own.damaged_files);
        report.damaged_snapshots.extend((own.unreadable_blocks > 0).then(|| snapshot.name.clone()));
    }
    report.damaged_snapshots.reverse();
    Ok(report)
}

/// Like [`check`], for the view alone. Gives the number of its blocks that can't be read.
pub async fn count_unreadable(io: &impl Io, view: &View) -> Result<u64> {
    Ok(settled(io, view, &[], at_rest).await?.unreadable_blocks)
}

/// Whether the files that the view needs have their lengths. Of each segment since its checkpoint, one block is read.
pub async fn has_its_files(io: &impl Io, view: &View) -> bool {
    let afresh = Afresh(io);
    let files = view.files(&afresh, Purpose::Upkeep);
    let (map, mut furthest) = (tail_of(view), BTreeMap::new());
    let mut scan = map.scan(0..view.description().blocks());
    while let Some(located) = scan.next(files).await {
        for (slot, extent) in located.into_iter().filter_map(|extent| Some((extent.content.slot()?, extent))) {
            if furthest.get(&slot.file).is_none_or(|(offset, _)| *offset < slot.offset) {
                furthest.insert(slot.file, (slot.offset, extent));
            }
        }
    }
    let mut last = Vec::from_iter(furthest.into_values().map(|(_, extent)| extent));
    last.sort_by_key(|extent| extent.range.start);
    has_checkpoints_files(files, view).await && blocks::read(files, None, &last).await.iter().all(|(_, it)| it.is_ok())
}

async fn has_checkpoints_files(files: Files<'_, impl Io>, view: &View) -> bool {
    are_there(files, &Named::all(&view.0.checkpoint.layers, &view.0.checkpoint.segments)).await == Ok(true)
}

fn tail_of(view: &View) -> Map {
    Map { sources: view.0.map.batches().cloned().map(Source::Batches).collect(), cache: PageCache::new(0) }
}

/// Whether the last checkpoint's files have their lengths, and the blocks of the batches since can be read, and all
/// others that await write-back. Unlike [`check`], this is quick however large the disk.
pub async fn is_tail_sound(io: &impl Io, view: &View) -> bool {
    let files = view.files(io, Purpose::Upkeep);
    let is_at_home = |source: &&Source| matches!(source, Source::Layer(layer) if layer.is_at_home);
    let sources = match view.home() {
        Some(_) => view.0.map.sources.iter().skip_while(is_at_home).cloned().collect(),
        None => tail_of(view).sources,
    };
    has_checkpoints_files(files, view).await && are_sound(files, view, sources).await
}

/// Whether these sources of the view's map can be read, and all the blocks that they have in segments.
pub(crate) async fn are_sound(files: Files<'_, impl Io>, view: &View, sources: Vec<Source>) -> bool {
    let afresh = Afresh(files.io);
    let files = files.through(&afresh);
    let map = Map { sources, cache: PageCache::new(0) };
    let mut scan = map.scan(0..view.description().blocks());
    while let Some(mut located) = scan.next(files).await {
        if located.iter().any(|extent| extent.content == Content::Unreadable) {
            return false;
        }
        located.retain(|extent| extent.content.slot().is_some());
        for group in located.chunks(BLOCKS_AT_ONCE as usize) {
            if blocks::read(files, None, group).await.iter().any(|(_, block)| block.is_err()) {
                return false;
            }
        }
    }
    true
}

/// A pass over a view whose blocks have all been read, which keeps pace with a pass over another.
struct Sound<'a> {
    scan: Scan<'a>,
    ahead: VecDeque<Extent>,
}

impl Sound<'_> {
    /// Leaves out the blocks that it has too, in the same place.
    async fn lacking(&mut self, files: Files<'_, impl Io>, extents: VecDeque<Extent>) -> VecDeque<Extent> {
        let mut lacking = VecDeque::new();
        for extent in extents {
            loop {
                self.ahead.drain(..self.ahead.partition_point(|own| own.range.end <= extent.range.start));
                let next = if self.ahead.is_empty() { self.scan.next(files).await } else { None };
                let Some(next) = next else { break };
                self.ahead = next.into();
            }
            if extent.content.slot().is_none() || self.ahead.front() != Some(&extent) {
                lacking.push_back(extent);
            }
        }
        lacking
    }
}

/// Shortens each long run of zeros by the hole that it begins with, and gives the number of those blocks.
async fn leave_out_holes(io: &impl Io, volume: &Volume, located: &mut VecDeque<Extent>) -> u64 {
    let is_blank = |extent: &Extent| extent.content == Content::ZEROS_AT_HOME;
    let mut extents = Vec::from(std::mem::take(located));
    extents.dedup_by(|next, run| {
        let joins = is_blank(run) && is_blank(next) && run.range.end == next.range.start;
        joins.then(|| run.range.end = next.range.end).is_some()
    });
    let long = Vec::from_iter(extents.iter_mut().filter(|run| is_blank(run) && run.blocks() > HOME_BLOCKS as u64));
    let ends = side_by_side(Vec::from_iter(long.iter().map(|run| io.end_of_hole(volume, run.range.start)))).await;
    let mut left_out = 0;
    for (run, end) in long.into_iter().zip(ends) {
        let end = end.min(run.range.end);
        left_out += end - std::mem::replace(&mut run.range.start, end);
    }
    located.extend(extents.into_iter().filter(|extent| !extent.range.is_empty()));
    left_out
}

/// Whether a later state of the disk no longer needs this extent, which has failed.
async fn is_outdated(files: Files<'_, impl Io>, later: Option<&View>, Extent { range, content }: Extent) -> bool {
    let Some(later) = later else { return false };
    let mut scan = later.0.map.scan(range);
    while let Some(located) = scan.next(files).await {
        let mut now = later.mark_adopted(located);
        let is_as_before = |it: &Extent| match it.content {
            Content::Unwritten => content == Content::ZEROS_AT_HOME,
            other => other == content || other == Content::Unreadable,
        };
        if now.iter().any(is_as_before) {
            return false;
        }
        // What has only been moved is read in its new place.
        now.retain(|it| it.content != Content::ZEROS_AT_HOME && it.content != Content::Adopted);
        now.retain(|it| content.fingerprint().is_none_or(|old| it.content.fingerprint() == Some(old)));
        for group in now.chunks(BLOCKS_AT_ONCE as usize) {
            if blocks::read(files, later.home(), group).await.iter().any(|(_, block)| block.is_err()) {
                return false;
            }
        }
    }
    true
}

/// It doesn't read the blocks again that it shares with a `sound` view.
async fn check_one<F: Future<Output = Option<View>>>(
    files: Files<'_, impl Io>,
    view: &View,
    sound: Option<&View>,
    latest: impl Fn() -> F,
) -> Report {
    let afresh = Afresh(files.io);
    let files = files.through(&afresh);
    let mut sound = sound.map(|it| Sound { scan: it.0.map.scan(0..it.description().blocks()), ahead: VecDeque::new() });
    let mut report = Report::default();
    for position in &view.0.trail {
        let is_batch = *position != view.checkpoint() && !position.is_rescue();
        for side in Side::ALL.into_iter().filter(|side| !(is_batch && *side == Side::Apart)) {
            let is_damaged = Batch::read_side(files, *position, side).await.is_err();
            report.damaged_files.extend(is_damaged.then(|| side.file(*position).name()));
        }
    }
    for source in &view.0.map.sources {
        if let Source::Layer(layer) = source {
            report.damaged_files.extend(damaged_copies(files, layer).await.into_iter().map(FileId::name));
        }
    }

    // Cached pages would hide what the next host to open the disk will meet.
    let map = Map { sources: view.0.map.sources.clone(), cache: PageCache::new(0) };
    let mut scan = map.scan(0..view.description().blocks());
    let image_end = view.description().origin_blocks();
    while let Some(located) = scan.next(files).await {
        let passed = located.iter().filter(|extent| extent.content == Content::Adopted);
        let passed = Vec::from_iter(passed.map(|extent| extent.range.start));
        let mut located = VecDeque::from(view.mark_adopted(located));
        located.retain_mut(|extent| match extent.content {
            // Beyond its origin a plain disk is zeros where it is unwritten, and its volume must be too.
            Content::Unwritten if view.home().is_some() && extent.range.end > image_end => {
                (extent.range.start, extent.content) = (extent.range.start.max(image_end), Content::ZEROS_AT_HOME);
                true
            }
            // Those that the fingerprinting has passed over could not be read then, so they are tried.
            Content::Adopted => {
                report.unchecked_blocks += extent.blocks();
                passed.binary_search(&extent.range.start).is_ok()
            }
            content => matches!(content, Content::Block { .. } | Content::Unreadable),
        });
        if let Some(sound) = &mut sound {
            located = sound.lacking(files, located).await;
        }
        if let Some(volume) = view.home() {
            report.checked_blocks += leave_out_holes(files.io, volume, &mut located).await;
        }
        while let Some(first) = located.front_mut() {
            let is_blank = first.content == Content::ZEROS_AT_HOME && first.blocks() > BLOCKS_AT_ONCE;
            if let Some(volume) = view.home().filter(|_| is_blank) {
                // Its last block is left to read, so that the extent isn't empty.
                let end = files.io.end_of_hole(volume, first.range.start).await.min(first.range.end - 1);
                report.checked_blocks += end - first.range.start;
                first.range.start = end;
            }
            let extents = blocks::take_group(&mut located, BLOCKS_AT_ONCE);
            let read = blocks::read(files, view.home(), &extents).await;
            let has_failed =
                read.iter().any(|it| it.1.is_err()) || extents.iter().any(|it| it.content == Content::Unreadable);
            let later = if has_failed { latest().await.filter(|it| it.checkpoint() > view.checkpoint()) } else { None };
            let mut read = read.into_iter();
            for extent in extents {
                if extent.content == Content::Unreadable {
                    if !is_outdated(files, later.as_ref(), extent.clone()).await {
                        report.add_unreadable(extent.range);
                    }
                    continue;
                }
                for (address, block) in read.by_ref().take(extent.blocks() as usize) {
                    match block {
                        Ok(_) => report.checked_blocks += 1,
                        Err(_) if is_outdated(files, later.as_ref(), Extent::one(address, extent.content)).await => {}
                        Err(_) => report.add_failed(view, address, extent.content),
                    }
                }
            }
        }
    }
    report
}
