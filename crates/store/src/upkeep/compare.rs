//! Whether a home volume still has what was written back (D13).
//!
//! Each round of write-back checks the last write of the round before, which every rollback loses. A mismatch is
//! committed before anything is written over it. From then on a drain compares all that the rounds have not.

use super::samples::{LISTED, Samples, Witness};
use crate::blocks::{self, HOME_BLOCKS, RANGE_OF_DAMAGE};
use crate::error::{Error, Result};
use crate::extent::{Content, Extent};
use crate::files::{Files, side_by_side};
use crate::io::{HomeOp, Io, Purpose};
use crate::map::Map;
use crate::view::View;
use blockpool_block::{BlockAddr, Volume};
use std::collections::VecDeque;

/// So many of the newest samples tell a bad spot from an old volume. They reach back beyond the last round.
const JUDGED_SAMPLES: usize = 24;

/// What one round compares of a volume that has differed. A write-through guest waits for it.
const BLOCKS_IN_PART: u64 = 2048;

pub(super) enum Verdict {
    /// With a sample that the volume has, and that the round won't write over.
    Sound(Vec<Extent>),
    /// These samples must be committed before the volume is written.
    Differs(Samples),
}

/// What the volume has in a witness's place.
#[derive(Clone, Copy, PartialEq)]
enum Found {
    Witness,
    /// It is unreadable or damaged, or release 0.4.0 has written the block again.
    NoEvidence,
    /// An old copy may have that.
    OtherContent,
}

/// Fails for a volume that may have gone back: the right one would lack whatever is written to this one.
/// One bad spot among sound blocks keeps no write from the volume, unless it looks like a lost witness.
pub(super) async fn judge(files: Files<'_, impl Io>, view: &View, volume: &Volume) -> Result<Verdict> {
    let mut samples = samples_of(view);
    let newest = earlier_samples(files, view, 1).await;
    let is_newest = |witness: &Witness| newest.iter().filter_map(Witness::of).any(|it| it == witness.replacing(None));
    let others = Vec::from_iter(samples.witnesses.iter().copied().filter(|witness| !is_newest(witness)));
    let (compared, has_others) = futures::join!(compare(files, volume, &newest), has_all(files, view, volume, &others));
    if compared.is_ok() && has_others {
        return Ok(Verdict::Sound(newest));
    }

    // One failed read is no damage, so this reads them all again.
    let read = blocks::read(files, Some(volume), &earlier_samples(files, view, JUDGED_SAMPLES).await).await;
    let bad = Vec::from_iter(read.iter().filter_map(|(address, block)| Some((*address, block.clone().err()?))));
    if let Some((first, failure)) = bad.first()
        && (bad.len() == read.len() || bad.iter().any(|(address, _)| address.abs_diff(*first) >= RANGE_OF_DAMAGE))
    {
        // The guest may write all these samples again, so an old volume is recorded too before it stops write-back.
        if matches!(failure, Error::HomeDiffers(_)) && samples.uncompared_from != Some(0) {
            return Ok(Verdict::Differs(Samples { uncompared_from: Some(0), ..samples }));
        }
        return Err(failure.clone());
    }
    let found = find_all(files, view, volume, &samples.witnesses).await;
    let has_witnesses = found.iter().all(|found| *found == Found::Witness);
    if has_witnesses && bad.is_empty() {
        return Ok(Verdict::Sound(newest));
    }
    if !samples.may_be_old && found.contains(&Found::OtherContent) {
        return Ok(Verdict::Differs(Samples { uncompared_from: Some(0), may_be_old: true, ..samples }));
    }
    if samples.may_be_old && !has_witnesses {
        // Only a volume that lacks nothing but what the guest has written again is as good as the right one.
        if let Some((_, failure)) = bad.first() {
            return Err(failure.clone());
        }
        compare_part(files, view, volume, &mut samples.uncompared_from).await?;
        if samples.uncompared_from.is_some() {
            return Ok(Verdict::Differs(samples));
        }
    }
    samples.addresses.retain(|address| bad.iter().all(|(bad, _)| bad != address));
    Ok(Verdict::Differs(Samples { witnesses: Vec::new(), uncompared_from: Some(0), may_be_old: false, ..samples }))
}

pub(super) fn samples_of(view: &View) -> Samples {
    Samples::decode(&view.0.checkpoint.home_samples)
}

async fn has_all(files: Files<'_, impl Io>, view: &View, volume: &Volume, witnesses: &[Witness]) -> bool {
    find_all(files, view, volume, witnesses).await.iter().all(|found| *found == Found::Witness)
}

async fn find_all(files: Files<'_, impl Io>, view: &View, volume: &Volume, witnesses: &[Witness]) -> Vec<Found> {
    if planted!(HomeNotSampled) {
        return Vec::new();
    }
    side_by_side(witnesses.iter().map(|witness| find(files, view, volume, *witness))).await
}

/// A round that is under way, or that has failed, may have put a later version in its place.
async fn find(files: Files<'_, impl Io>, view: &View, volume: &Volume, witness: Witness) -> Found {
    let range = witness.address..witness.address + 1;
    let read = files.io.home(volume, HomeOp::Read(range.clone()), files.purpose).await;
    let Some(found) = read.ok().and_then(|blocks| Some(blocks.first()?.fingerprint())) else {
        return Found::NoEvidence;
    };
    if witness.matches(found) {
        return Found::Witness;
    }
    for layer in view.0.checkpoint.layers.chunks(1).rev() {
        match Map::of_layers(layer, &view.0.map.cache).locate(files, range.clone()).await.pop().map(|it| it.content) {
            Some(content) if content.is_at_home() => break,
            Some(content) if content.fingerprint() == Some(found) => return Found::Witness,
            _ => {}
        }
    }
    let mapped = Map::of_layers(&view.0.checkpoint.layers, &view.0.map.cache).locate(files, range).await.pop();
    let is_mapped = mapped.is_some_and(|it| it.content.is_at_home() && it.content.fingerprint() == Some(found));
    if is_mapped || witness.is_damaged(found) { Found::NoEvidence } else { Found::OtherContent }
}

/// Blocks of earlier passes that haven't been written since, newest first. They show a volume that has gone back,
/// unless they had the same content then.
async fn earlier_samples(files: Files<'_, impl Io>, view: &View, count: usize) -> Vec<Extent> {
    let (map, mut samples) = (Map::of_layers(&view.0.checkpoint.layers, &view.0.map.cache), Vec::new());
    for address in samples_of(view).addresses {
        let extent = map.locate(files, address..address + 1).await.pop();
        samples.extend(extent.filter(|extent| extent.content.is_at_home()));
        if samples.len() == count {
            break;
        }
    }
    samples
}

pub(super) async fn compare(files: Files<'_, impl Io>, volume: &Volume, samples: &[Extent]) -> Result<()> {
    if planted!(HomeNotSampled) {
        return Ok(());
    }
    blocks::read(files, Some(volume), samples).await.into_iter().try_for_each(|(_, block)| block.map(drop))
}

/// Compares the next blocks that the view's checkpoint has at home. It moves `next` past the sound ones, and makes it
/// None at the disk's end.
pub(super) async fn compare_part(
    files: Files<'_, impl Io>,
    view: &View,
    volume: &Volume,
    next: &mut Option<BlockAddr>,
) -> Result<()> {
    let Some(from) = next else { return Ok(()) };
    let map = Map::of_layers(&view.0.checkpoint.layers, &view.0.map.cache);
    let (mut scan, mut compared) = (map.scan(*from..view.description().blocks()), 0);
    while let Some(mut extents) = scan.next_written(files).await? {
        extents.retain(|extent| extent.content.is_at_home() && extent.content != Content::Adopted);
        let mut extents = VecDeque::from(extents);
        while let Some(first) = extents.front_mut() {
            if compared >= BLOCKS_IN_PART {
                return Ok(());
            }
            if first.content == Content::ZEROS_AT_HOME && first.blocks() > HOME_BLOCKS as u64 {
                first.range.start = files.io.end_of_hole(volume, first.range.start).await.min(first.range.end - 1);
            }
            // The round before may have stopped at a bad block, so the first is read alone.
            let group = blocks::take_group(&mut extents, if compared == 0 { 1 } else { BLOCKS_IN_PART - compared });
            for (address, block) in blocks::read(files, Some(volume), &group).await {
                *from = address;
                block?;
                (*from, compared) = (address + 1, compared + 1);
            }
        }
    }
    *next = None;
    Ok(())
}

/// Fails if the view's position can't be opened now, or its home volume lacks a sample of the write-backs (D2, D13).
/// So it may also fail for a view that is no longer the newest.
pub async fn confirm(io: &impl Io, view: &View) -> Result<()> {
    let files = view.files(io, Purpose::Logging);
    confirm_trail(files, view).await.into_iter().collect::<Result<()>>()?;
    let Some(volume) = view.home() else { return Ok(()) };
    compare(files, volume, &earlier_samples(files, view, LISTED).await).await
}

/// What a drain needs beyond [`confirm`]: if the volume has differed, or lacks its last write, all of it must match.
///
/// `newest` gives the disk's newest view, since write-back may go on meanwhile.
pub async fn confirm_whole_volume(io: &impl Io, newest: impl Fn() -> View) -> Result<()> {
    let is_outdated = |view: &View| newest().checkpoint() != view.checkpoint();
    let Some(volume) = newest().home().cloned() else { return Ok(()) };
    let mut next = loop {
        let view = newest();
        let samples = samples_of(&view);
        if has_all(view.files(io, Purpose::Logging), &view, &volume, &samples.witnesses).await {
            break samples.uncompared_from;
        } else if !is_outdated(&view) {
            break Some(0);
        }
    };
    while next.is_some() {
        let view = newest();
        let compared = compare_part(view.files(io, Purpose::Upkeep), &view, &volume, &mut next).await;
        if !is_outdated(&view) {
            compared?;
        }
    }
    Ok(())
}

/// Whether the folder has the view's last batch, but not all headers before it. Its writer has those in memory, and a
/// checkpoint makes them needless.
pub async fn needs_checkpoint(io: &impl Io, view: &View) -> bool {
    let found = confirm_trail(view.files(io, Purpose::Logging), view).await;
    found.last().is_some_and(Result::is_ok) && found.iter().any(Result::is_err)
}

async fn confirm_trail(files: Files<'_, impl Io>, view: &View) -> Vec<Result<()>> {
    side_by_side(view.0.trail.iter().map(|position| crate::batch::confirm(files, *position, false))).await
}
