//! The cleaner, which keeps a disk within 1.5 times its live data and the slack (D6).
//!
//! A round reads the map once to learn what is live in each segment, and once more to copy its victims' live blocks,
//! in the order of their addresses. Victims are chosen by cost and benefit, as in Rosenblum and Ousterhout's
//! log-structured file system: an old segment is worth cleaning while fuller, since what is left in it will stay.

use super::edit::{Edit, Finding, closed_segments};
use crate::blocks;
use crate::checkpoint::{Checkpoint, Logged, Segment};
use crate::error::{Error, Result};
use crate::extent::{Extent, Slot};
use crate::file::FileId;
use crate::io::Io;
use crate::map::{LayerBuilder, Map};
use crate::output::Output;
use crate::position::{Epoch, Position};
use crate::segments::SegmentBuilder;
use crate::settings::Settings;
use crate::view::View;
use blockpool_block::{BLOCK_BYTES, BlockAddr, FolderOp, FolderReply, Set};

/// A segment counts as at least this fraction of a full one, so that small files are cleaned before they are many.
const SMALLEST_SEGMENT: u64 = 64;

/// However little is copied, two layers are stored twice and a header three times, each in whole blocks.
const LEAST_ROOM_FOR_COMMIT: u64 = 8 * BLOCK_BYTES as u64;

/// A round copies one segment's worth, so that little is lost with it. Reading the map twice costs as much as this
/// fraction of the live data, so a large disk's round copies that much.
const ROUND_SHARE: u64 = 50;

fn allowance(live_bytes: u64) -> u64 {
    live_bytes.saturating_add(live_bytes / 2)
}

fn charge(segment: &Segment, settings: &Settings) -> u64 {
    segment.bytes.max(u64::from(settings.segment_bytes) / SMALLEST_SEGMENT)
}

fn total<'a>(segments: impl IntoIterator<Item = &'a Segment>, settings: &Settings) -> u64 {
    segments.into_iter().map(|segment| charge(segment, settings)).fold(0, u64::saturating_add)
}

pub(crate) fn is_due(checkpoint: &Checkpoint, settings: &Settings) -> bool {
    is_due_after(checkpoint, 0, 0, settings)
}

/// The same once the batches after the view's checkpoint are in the next one.
pub(super) fn will_be_due(view: &View, settings: &Settings) -> bool {
    let logged = view.0.trail[1..].iter().map(Position::length).sum();
    let freed = view.0.tail.iter().map(Logged::zeroed_bytes).fold(0, u64::saturating_add);
    // A rescue may hold trims.
    is_due_after(&view.0.checkpoint, logged, if view.0.rescues.is_empty() { freed } else { u64::MAX }, settings)
}

fn is_due_after(checkpoint: &Checkpoint, logged: u64, freed: u64, settings: &Settings) -> bool {
    let allowed = checkpoint.allowed_bytes.saturating_sub(allowance(checkpoint.freed_bytes.saturating_add(freed)));
    let limit = allowed.saturating_add(settings.slack_bytes);
    total(&checkpoint.segments, settings).saturating_add(logged) > limit && !planted!(NeverCleans)
}

pub(super) async fn clean<I: Io>(output: &Output<'_, I>, view: &View, epoch: Epoch) -> Result<Edit> {
    let (checkpoint, settings) = (&view.0.checkpoint, &output.settings);
    let map = Map::of_layers(&checkpoint.layers, &view.0.map.cache);
    let live = sum_by_segment(output, &map, |slot| slot.encoding.bytes().max(1).into()).await?;
    let live_in = |segment: &Segment| live.get(&segment.file).copied().unwrap_or(0);
    // Cleaning a segment that a snapshot needs frees nothing, and the bound leaves those out.
    let pinned = view.snapshots_files(output.files).await?;
    let is_pinned = |segment: &Segment| pinned.contains(&segment.file.into());

    let dead: Set<FileId> = closed_segments(view).filter(|it| live_in(it) == 0).map(|it| it.file).collect();
    let own = || checkpoint.segments.iter().filter(|it| !dead.contains(&it.file) && !is_pinned(it));
    let own_live: u64 = own().map(live_in).sum();
    // A round goes this far below the bound, so that reading the map again is a small part of the next one's cost.
    let margin = (own_live / 10).max(settings.slack_bytes / 2);
    let goal = allowance(own_live).saturating_add(settings.slack_bytes) - margin;

    let mut candidates: Vec<&Segment> = closed_segments(view).filter(|it| live_in(it) > 0 && !is_pinned(it)).collect();
    let worth = |segment: &Segment| {
        let (live, age) = (live_in(segment) as f64, checkpoint.logged_bytes.saturating_sub(segment.born) as f64);
        (charge(segment, settings) as f64 - live) / live * (age + 1.0).sqrt()
    };
    candidates.sort_by(|a, b| worth(b).total_cmp(&worth(a)));
    let (mut victims, mut excess) = (Vec::new(), total(own(), settings).saturating_sub(goal));
    for segment in candidates.into_iter().filter(|segment| charge(segment, settings) > live_in(segment)) {
        if excess > 0 {
            excess = excess.saturating_sub(charge(segment, settings) - live_in(segment));
            victims.push(segment);
        }
    }

    let wanted = victims.len();
    keep_those_that_fit(output, &mut victims, live_in).await;
    // On a nearly full array, dead segments make room before any copy takes some.
    let drops_first = settings.slack_bytes == 0 && wanted > 0 && !dead.is_empty();
    let is_cut_short = victims.len() < wanted || drops_first;
    if is_cut_short && !dead.is_empty() {
        victims.clear();
    }
    let (round_bytes, mut later) = ((own_live / ROUND_SHARE).max(settings.segment_bytes.into()), &victims[..]);
    let evacuated = loop {
        let mut copied = 0;
        let is_enough = |victim: &&Segment| {
            copied += live_in(victim);
            copied >= round_bytes
        };
        let now;
        (now, later) = later.split_at(later.iter().position(is_enough).map_or(later.len(), |last| last + 1));
        match evacuate(output, view, &map, now).await {
            // Segments that can't be read must not keep the others from their turn.
            Ok(edit) if edit.layer.is_none() && !later.is_empty() => {}
            // Even an empty round's commit is a checkpoint, which shows the next round what later batches have freed.
            Ok(edit) if view.position() != view.checkpoint() => break Ok(edit),
            Ok(edit) if is_cut_short && edit.layer.is_none() => break Err(Error::Full),
            result => break result,
        }
    };
    let mut edit = match output.discard_on_error(evacuated).await {
        // Dropping dead segments needs no room for copies, and makes some. Cleaning stays due.
        Err(Error::Full) if !dead.is_empty() => return Ok(Edit { dropped: dead, ..Edit::on_top(view, None) }),
        result => result?,
    };
    edit.dropped.extend(&dead);
    if is_cut_short {
        // Cleaning stays due, and the next round has more room.
        return Ok(edit);
    }

    let left = || checkpoint.segments.iter().filter(|it| !edit.dropped.contains(&it.file)).chain(&edit.added);
    let bound = total(left().filter(|it| is_pinned(it)), settings).saturating_add(allowance(own_live));
    // If damage has kept this round from its goal, another would do no better until more is written.
    let reached = total(left(), settings).saturating_add(margin / 2).saturating_sub(settings.slack_bytes);
    // This round's commit closes the last segment of an earlier epoch.
    let open = FileId::of(view.checkpoint());
    let closes_one = excess > 0 && open.epoch != epoch && own().any(|it| it.file == open);
    // Cleaning stays due until the goal is reached.
    let allowed_bytes = if later.is_empty() && !closes_one { bound.max(reached) } else { bound.saturating_sub(margin) };
    let finding = Finding::Allowance { allowed_bytes, freed_bytes: checkpoint.freed_bytes };
    Ok(Edit { finding: Some(finding), ..edit })
}

/// The copies may take half of the array's free room. The rest is for their layer, the commit and other disks.
async fn keep_those_that_fit<I: Io>(
    output: &Output<'_, I>,
    victims: &mut Vec<&Segment>,
    live_in: impl Fn(&Segment) -> u64,
) {
    if !victims.is_empty()
        && let Ok(FolderReply::Room(room)) = output.files.io.folder(FolderOp::Room, output.files.purpose).await
    {
        let mut left = room.usable_bytes().saturating_sub(LEAST_ROOM_FOR_COMMIT) / 2;
        victims.retain(|victim| left.checked_sub(live_in(victim)).inspect(|rest| left = *rest).is_some());
    }
}

/// Adds up the sizes of each segment's live blocks.
pub(super) async fn sum_by_segment<I: Io>(
    output: &Output<'_, I>,
    map: &Map,
    size: impl Fn(&Slot) -> u64,
) -> Result<blockpool_block::Map<FileId, u64>> {
    let (mut live, mut scan) = (blockpool_block::Map::default(), map.scan(0..BlockAddr::MAX));
    while let Some(extents) = scan.next_written(output.files).await? {
        for slot in extents.iter().filter_map(|extent| extent.content.slot()) {
            *live.entry(slot.file).or_default() += size(&slot);
        }
    }
    Ok(live)
}

/// Copies the victims' live blocks. A victim with one that fails is kept (D1).
async fn evacuate<I: Io>(output: &Output<'_, I>, view: &View, map: &Map, victims: &[&Segment]) -> Result<Edit> {
    let Some(born) = victims.iter().map(|victim| victim.born).max() else { return Ok(Edit::on_top(view, None)) };
    let victims: Set<FileId> = victims.iter().map(|victim| victim.file).collect();
    let mut dropped = victims.clone();
    let (mut segments, mut layer) = (SegmentBuilder::new(output, born), LayerBuilder::new(output, Some(map)));
    let (mut scan, mut moving, mut has_more) = (map.scan(0..BlockAddr::MAX), Vec::<Extent>::new(), true);
    while has_more || !moving.is_empty() {
        let at_once = output.files.io.job_blocks(output.settings.job_blocks as usize);
        if has_more && moving.len() < at_once {
            let extents = scan.next_written(output.files).await?;
            has_more = extents.is_some();
            let is_moving = |extent: &Extent| extent.content.slot().is_some_and(|slot| victims.contains(&slot.file));
            moving.extend(extents.into_iter().flatten().filter(is_moving));
            continue;
        }
        let group: Vec<Extent> = moving.drain(..at_once.min(moving.len())).collect();
        let mut copies = Vec::with_capacity(group.len());
        for (extent, (_, block)) in group.iter().zip(blocks::read_to_copy(output.files, None, &group).await) {
            match (block, extent.content.slot()) {
                (Ok(block), _) => copies.push((extent.range.clone(), block)),
                (Err(_), Some(slot)) if !planted!(DamagedSegmentDropped) => _ = dropped.remove(&slot.file),
                (Err(_), _) => {}
            }
        }
        if !copies.is_empty() {
            layer.extend(segments.put(&copies).await?).await?;
        }
    }
    let (added, layer) = futures::join!(segments.finish(), layer.finish());
    Ok(Edit { dropped, added: added?, ..Edit::on_top(view, layer?) })
}
