//! Writing a plain disk's blocks back to its home volume (S13), and sampling them there (D13).

use super::budget::Budget;
use super::compare::{Verdict, compare, compare_part, judge, samples_of};
use super::edit::{Edit, Finding, closed_segments};
use super::samples::{Samples, Witness};
use crate::blocks::{self, HOME_BLOCKS, RANGE_OF_DAMAGE};
use crate::checkpoint::{Pass, Segment};
use crate::description::Home;
use crate::error::{Error, Result};
use crate::extent::{Content, Extent};
use crate::file::FileId;
use crate::files::{Files, side_by_side};
use crate::io::{HomeOp, Io, Purpose};
use crate::map::{LayerBuilder, Map};
use crate::output::Output;
use crate::view::View;
use blockpool_block::{Block, BlockAddr, BlockRange, Fingerprint, Set, Volume, mix};
use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

/// After its flush a write-back is sampled at its first block, and at its last few groups' last ones.
const SAMPLES: usize = 4;

/// Each round adds up to so many blocks to the checkpoint's samples.
const NEW_SAMPLES: usize = 16;

/// Up to so many of them are each from another run of blocks. The guest may trim a long run, or have only rewritten it.
const SAMPLED_RUNS: usize = 8;

/// Each takes memory while it waits for its turn.
const OPS_AT_ONCE: usize = 512;

/// Of a group's zeroed ranges, so many of the longest are searched for a sample.
const ZEROED_SAMPLES: usize = 2;

/// What one op reads.
const SEARCHED_BLOCKS: u64 = 16;

/// Allocating 2 MiB counts as one run.
const ALLOCATED_BLOCKS_PER_RUN: u64 = 512;

/// Rewrites the pass's layers from the oldest that isn't all at home, so that they point there.
///
/// The volume may need room for each block while the segments still have theirs. If the array lacks that much, only the
/// oldest segments are emptied, which makes room for the next round. If not even one fits, only the trims are written.
///
/// If `next_runs` ends the round early, the extents that it has not reached go into the new layer as they are.
pub(super) async fn write_back<I: Io>(
    output: &Output<'_, I>,
    view: &View,
    home: &Home,
    pass: Pass,
    next_runs: impl Fn(bool) -> Option<usize>,
) -> Result<Edit> {
    match output.discard_on_error(write_round(output, view, home, pass, Scope::All, &next_runs).await).await {
        Err(Error::Full) if has_trims(output.files, view, pass).await? => {
            write_round(output, view, home, pass, Scope::Trims, &next_runs).await
        }
        written => written,
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Scope {
    All,
    Trims,
}

async fn has_trims(files: Files<'_, impl Io>, view: &View, pass: Pass) -> Result<bool> {
    let map = Map::of_layers(&view.0.checkpoint.layers[unwritten_layers(view, pass)], &view.0.map.cache);
    let mut scan = map.scan(0..BlockAddr::MAX);
    while let Some(extents) = scan.next_written(files).await? {
        if extents.iter().any(|extent| extent.content == Content::Zeros) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn unwritten_layers(view: &View, pass: Pass) -> Range<usize> {
    view.0.checkpoint.layers[..pass.layers].iter().take_while(|layer| layer.is_at_home).count()..pass.layers
}

async fn write_round<I: Io>(
    output: &Output<'_, I>,
    view: &View,
    home: &Home,
    pass: Pass,
    scope: Scope,
    next_runs: &impl Fn(bool) -> Option<usize>,
) -> Result<Edit> {
    let (files, volume, layers) = (output.files, &home.volume, &view.0.checkpoint.layers[..pass.layers]);
    let replaced = unwritten_layers(view, pass);
    let map = Map::of_layers(&layers[replaced.clone()], &view.0.map.cache);
    let earlier = match judge(files, view, volume).await? {
        Verdict::Sound(earlier) => earlier,
        Verdict::Differs(samples) => return Ok(Edit { samples: Some(samples), ..Edit::on_top(view, None) }),
    };

    let entries = layers[replaced.clone()].iter().map(|layer| layer.entries).sum();
    let segments = if scope == Scope::All { emptied_by(pass, view) } else { Vec::new() };
    let mut budget = match scope {
        Scope::All => Budget::new(output, volume, &view.0.checkpoint.segments, segments.clone(), &map, entries).await?,
        Scope::Trims => Budget::UNLIMITED,
    };
    let only = if scope == Scope::All { budget.only.take() } else { Some(Set::default()) };
    let (mut scan, mut layer) = (map.scan(0..BlockAddr::MAX), LayerBuilder::new(output, Some(&map)));
    let mut round = Round {
        files,
        volume,
        samples: Vec::new(),
        spread: Vec::new(),
        runs: Vec::new(),
        listed: Samples { may_be_old: false, ..samples_of(view) },
        kept: Set::default(),
        failure: None,
        has_written: false,
    };
    let mut is_unfinished = false;
    while let Some(mut extents) = scan.next_written(files).await? {
        if scope == Scope::Trims {
            extents.retain(|extent| extent.content == Content::Zeros);
        } else if let Some(only) = &only {
            extents.retain(|extent| extent.content.slot().is_some_and(|slot| only.contains(&slot.file)));
        }
        if extents.last().is_some_and(|last| last.range.end > view.description().blocks()) {
            return Error::refused("the map has blocks beyond the disk's end, which can't be written back");
        }
        let mut rest = &mut extents[..];
        while !is_unfinished && rest.iter().any(|extent| !extent.content.is_at_home()) {
            let Some(runs) = next_runs(round.has_written && only.is_none()) else {
                is_unfinished = true;
                break;
            };
            let most = rest.len().min(budget.next_step(files).await?);
            let most = files.io.job_blocks(most.min(output.settings.job_blocks as usize));
            // An allocation takes time by its length, so a round must be able to end inside a long one.
            let longest = (runs.max(1) as u64).saturating_mul(ALLOCATED_BLOCKS_PER_RUN);
            if rest[0].content == Content::KeptZeros && rest[0].blocks() > longest {
                let range = rest[0].range.start..rest[0].range.start + longest;
                rest[0].range.start = range.end;
                layer.extend(round.write(&[Extent { range, content: Content::KeptZeros }]).await?).await?;
                continue;
            }
            let length = group_length(&rest[..most], runs);
            let group;
            (group, rest) = rest.split_at_mut(length);
            budget.spend(group);
            layer.extend(round.write(group).await?).await?;
        }
        round.kept.extend(rest.iter().filter_map(|extent| Some(extent.content.slot()?.file)));
        layer.extend(rest.to_vec()).await?;
    }
    // A pass that has only bad blocks left must end, or later writes would never get theirs.
    let ends_pass = view.0.checkpoint.unfinished_pass.is_some() && only.is_none();
    if let Some(failure) = round.failure.filter(|_| !round.has_written && !ends_pass) {
        return Err(failure);
    }
    if !planted!(HomeNotFlushed) {
        files.io.home(volume, HomeOp::Flush, files.purpose).await?;
    }
    // If the array goes back after the last samples, it loses this layer, and the commit notices that.
    let layer = layer.finish().await?;
    compare(files, volume, &[earlier.as_slice(), &round.samples].concat()).await?;

    let mut samples = round.listed;
    samples.add(with_each_run(round.spread, &round.runs));
    // It stays at a bad block until that is written again, and the next drain says what is wrong there.
    _ = compare_part(files, view, volume, &mut samples.uncompared_from).await;

    let (layer, samples) = (layer.map(Arc::new), Some(samples));
    if let Some(only) = only {
        // The new layer lies above the pass's, so only a new pass sees what has been done.
        let (dropped, finding) = (&only - &round.kept, (scope == Scope::Trims).then_some(Finding::PassGivenUp));
        return Ok(Edit { replaced: pass.layers..pass.layers, layer, dropped, finding, samples, ..Edit::default() });
    }
    Ok(Edit {
        replaced,
        layer,
        dropped: segments.iter().map(|segment| segment.file).filter(|file| !round.kept.contains(file)).collect(),
        added: Vec::new(),
        finding: Some(Finding::Round { goal: pass.goal, is_unfinished }),
        samples,
    })
}

/// The segments to which no layer above the pass's points. What is written after its goal goes to no earlier file.
fn emptied_by(pass: Pass, view: &View) -> Vec<&Segment> {
    let is_last = view.0.checkpoint.layers[pass.layers..].iter().all(|layer| layer.is_at_home);
    closed_segments(view).filter(|segment| is_last || segment.file < FileId::of(pass.goal)).collect()
}

/// So many of the extents hold at most this many runs to write. Trims gain nothing from a large group, so it has few.
fn group_length(extents: &[Extent], most_runs: usize) -> usize {
    let (mut runs, mut trims, mut end) = (0, 0, None);
    let is_beyond = |extent: &Extent| {
        if !extent.content.is_at_home() {
            runs += usize::from(end.replace(extent.range.end) != Some(extent.range.start));
            if extent.content == Content::KeptZeros {
                runs += ((extent.blocks() - 1) / ALLOCATED_BLOCKS_PER_RUN) as usize;
            }
            trims += usize::from(extent.content.is_zeros());
        }
        runs > most_runs.max(1) || trims > OPS_AT_ONCE
    };
    extents.iter().position(is_beyond).unwrap_or(extents.len())
}

impl View {
    /// Whether the home volume holds these blocks as the view has them. All must have been written.
    pub async fn has_at_home(&self, io: &impl Io, range: BlockRange) -> bool {
        let mut scan = self.0.map.scan(range);
        while let Some(extents) = scan.next(self.files(io, Purpose::GuestRead)).await {
            if !extents.iter().all(|extent| extent.content.is_at_home()) {
                return false;
            }
        }
        true
    }
}

struct Round<'a, I> {
    files: Files<'a, I>,
    volume: &'a Volume,
    samples: Vec<Extent>,
    /// Some of the blocks that it has written, chosen by a hash of the address.
    spread: Vec<BlockAddr>,
    /// The last run of blocks that it has written, and before it some of the others, chosen by a hash of their starts.
    runs: Vec<BlockRange>,
    /// The samples of earlier rounds that it has not written over, and the witnesses as they are now.
    listed: Samples,
    /// Segments with a live block that has failed (D1), and why the last one did.
    kept: Set<FileId>,
    failure: Option<Error>,
    has_written: bool,
}

impl<I: Io> Round<'_, I> {
    /// Gives the extents as they will be once the volume is flushed.
    async fn write(&mut self, group: &[Extent]) -> Result<Vec<Extent>> {
        let stored: Vec<Extent> = group.iter().filter(|extent| extent.content.slot().is_some()).cloned().collect();
        let (read, former) = futures::join!(blocks::read_to_copy(self.files, None, &stored), self.read_former(&stored));
        let mut read = read.into_iter();
        let before = self.samples.last().cloned();
        let (mut after, mut ops, mut last) = (group.to_vec(), Vec::new(), None);
        for extent in &mut after {
            if extent.content.is_zeros() {
                let op = if extent.content == Content::Zeros { HomeOp::Zero } else { HomeOp::Allocate };
                ops.push(op(extent.range.clone()));
                extent.content = Content::ZEROS_AT_HOME;
            } else if let Some(slot) = extent.content.slot() {
                match read.next().expect("each stored block has a result") {
                    (address, Ok(block)) => {
                        extent.content = Content::at_home(block.fingerprint());
                        push_write(&mut ops, address, block);
                        self.spread.push(address);
                        add_to_runs(&mut self.runs, address);
                        self.listed.addresses.retain(|older| *older != address);
                        if self.samples.is_empty() {
                            self.samples.push(extent.clone());
                        } else {
                            last = Some(extent.clone());
                        }
                    }
                    (_, Err(error)) => {
                        self.kept.insert(slot.file);
                        self.failure = Some(error);
                    }
                }
            }
        }
        let zeroed = self.zeroed_samples(group).await;
        self.spread.extend(zeroed.iter().map(|sample| sample.range.start));
        let last = last.or(zeroed.first().cloned());
        self.move_witnesses(&ops, zeroed.first(), former);
        let written = [first_blocks(&ops), zeroed].concat();
        self.spread.sort_by_cached_key(|address| mix(*address));
        self.spread.truncate(NEW_SAMPLES);
        self.samples.extend(last);
        if self.samples.len() > SAMPLES {
            self.samples.remove(1);
        }
        self.has_written |= !ops.is_empty();
        // The last write lands last, so its sample stands for the whole group from then on.
        let last = ops.split_off(ops.iter().rposition(|op| matches!(op, HomeOp::Write(..))).unwrap_or(0));
        for ops in ops.chunks(OPS_AT_ONCE).chain(last.chunks(OPS_AT_ONCE)) {
            let results =
                side_by_side(ops.iter().cloned().map(|op| self.files.io.home(self.volume, op, self.files.purpose)));
            results.await.into_iter().try_for_each(|result| result.map(drop))?;
        }
        compare(self.files, self.volume, &[before.as_slice(), &written].concat()).await?;
        Ok(after)
    }

    /// What the volume has where the next witness will be, which tells its loss from damage. That costs a read, so only a
    /// round's first group has it. It is of no use near the last witness, where an old copy may have any earlier version.
    async fn read_former(&self, stored: &[Extent]) -> Option<(BlockAddr, Fingerprint)> {
        let run = stored.chunk_by(|before, next| before.range.end == next.range.start).next_back()?;
        let address = run.chunks(HOME_BLOCKS).next_back()?[0].range.start;
        let is_far = |earlier: &Witness| earlier.address.abs_diff(address) >= 2 * RANGE_OF_DAMAGE;
        if self.has_written || self.listed.witnesses.is_empty() || !self.listed.witnesses.iter().all(is_far) {
            return None;
        }
        let read = self.files.io.home(self.volume, HomeOp::Read(address..address + 1), self.files.purpose).await;
        Some((address, read.ok()?.first()?.fingerprint()))
    }

    fn move_witnesses(&mut self, ops: &[HomeOp], zeroed: Option<&Extent>, former: Option<(BlockAddr, Fingerprint)>) {
        let zeroes =
            |op: &HomeOp, at| matches!(op, HomeOp::Zero(range) | HomeOp::Allocate(range) if range.contains(&at));
        let mut witnesses = self.listed.witnesses.clone().into_iter();
        let erased = witnesses.find(|it| !it.is_zeros() && ops.iter().any(|op| zeroes(op, it.address)));
        self.listed.witnesses.retain(|witness| Some(*witness) != erased);
        let erased = erased.map(|witness| Extent::one(witness.address, Content::ZEROS_AT_HOME));
        let last = first_blocks(ops).pop().or(zeroed.cloned()).or(erased);
        let Some(witness) = last.and_then(|last| Witness::of(&last)) else { return };
        let former = former.filter(|(address, _)| *address == witness.address);
        self.listed.add_witness(witness.replacing(former.map(|(_, fingerprint)| fingerprint)));
    }

    /// Blocks that the group is about to zero. Only one that has data now can show that the volume has lost that.
    async fn zeroed_samples(&self, group: &[Extent]) -> Vec<Extent> {
        let mut zeroed = Vec::from_iter(group.iter().filter(|extent| extent.content.is_zeros()));
        zeroed.sort_by_key(|extent| Reverse(extent.blocks()));
        let search = async |BlockRange { start, end }| {
            let start = Some(self.files.io.end_of_hole(self.volume, start).await).filter(|start| *start < end)?;
            let read = HomeOp::Read(start..end.min(start + SEARCHED_BLOCKS));
            let blocks = self.files.io.home(self.volume, read, self.files.purpose).await.ok()?;
            let address = start + blocks.iter().position(|block| !block.is_zero())? as u64;
            Some(Extent::one(address, Content::ZEROS_AT_HOME))
        };
        let searches = Vec::from_iter(zeroed.iter().take(ZEROED_SAMPLES).map(|extent| search(extent.range.clone())));
        side_by_side(searches).await.into_iter().flatten().collect()
    }
}

fn add_to_runs(runs: &mut Vec<BlockRange>, address: BlockAddr) {
    match runs.last_mut() {
        Some(last) if last.end == address => last.end += 1,
        _ => {
            runs.sort_by_key(|run| mix(run.start));
            runs.truncate(SAMPLED_RUNS - 1);
            runs.push(address..address + 1);
        }
    }
}

/// Gives each of these runs that has no sample one, in the place of the last sample that its own run can spare.
/// If none can, the samples lie in other runs, and most of them in long ones.
fn with_each_run(mut spread: Vec<BlockAddr>, runs: &[BlockRange]) -> Vec<BlockAddr> {
    for run in runs {
        let count_in = |run: &BlockRange| spread.iter().filter(|address| run.contains(address)).count();
        let is_spare = |address: &BlockAddr| runs.iter().any(|run| run.contains(address) && count_in(run) > 1);
        let is_in_other = |address: &BlockAddr| !runs.iter().any(|run| run.contains(address));
        let spare = spread.iter().rposition(is_spare).or_else(|| spread.iter().rposition(is_in_other));
        if let (0, Some(spare)) = (count_in(run), spare) {
            spread[spare] = run.start;
        }
    }
    spread
}

/// One of each write, since a volume that goes back meanwhile may lose any of them (D13).
fn first_blocks(ops: &[HomeOp]) -> Vec<Extent> {
    ops.iter()
        .filter_map(|op| match op {
            HomeOp::Write(start, run) => Some(Extent::one(*start, Content::at_home(run[0].fingerprint()))),
            _ => None,
        })
        .collect()
}

fn push_write(ops: &mut Vec<HomeOp>, address: BlockAddr, block: Block) {
    match ops.last_mut() {
        Some(HomeOp::Write(start, run)) if *start + run.len() as u64 == address && run.len() < HOME_BLOCKS => {
            run.push(block);
        }
        _ => ops.push(HomeOp::Write(address, vec![block])),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_runs_get_samples_from_a_long_one_that_is_not_listed() {
        let samples = with_each_run(Vec::from_iter(1000..1016), &[1..2, 5..7]);
        assert_eq!(samples, Vec::from_iter((1000..1014).chain([5, 1])));
    }
}
