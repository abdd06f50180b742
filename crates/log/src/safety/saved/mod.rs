//! Saved logs (R27): what hosts held in memory when etcd was lost, and which of that makes a state that the disk had.
//!
//! A peer need never have seen its disk's record, so the choice can't rest on one. Instead each mirror knows whether it
//! is whole, and otherwise which segment it follows. No I/O.

pub mod pages;

use crate::interface::ids::{Epoch, Revision, SegmentId, Version};
use crate::policy::backpressure::usage::Usage;
use crate::safety::contents::entries::{Entries, Entry};
use crate::safety::metadata::record::{PartingLog, Record, Revised};
use blockpool_block::{Block, BlockAddr, BlockRange, DiskId, Store, Volume};
use serde::{Deserialize, Serialize};

/// All that one host holds.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    pub seen: Vec<Seen>,
    pub logs: Vec<(Head, Content)>,
}

/// What the newest record that a host has seen of a disk says of its logs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seen {
    pub disk: DiskId,
    /// The logs of earlier epochs have been replaced or given up.
    pub oldest_epoch: Epoch,
    /// If the record has no segments: its revision. Earlier mirrors are then of no use (R4).
    pub clean_at: Revision,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub disk: DiskId,
    pub epoch: Epoch,
    /// None for the log of an owner, of a former writer, or of a takeover that has sealed enough. Those are whole.
    pub mirror: Option<MirrorHead>,
    /// The newest entry's version. None if it has no entries.
    pub last: Option<Version>,
    pub watermark: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorHead {
    pub index: u32,
    pub stamp: Revision,
    /// The index of the segment that has the older writes. None if this one has them too.
    pub follows: Option<u32>,
    pub is_whole: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Content {
    pub watermark: Version,
    /// In order of address.
    pub entries: Vec<(BlockRange, Version, Block)>,
}

/// Of one disk's logs.
#[derive(Debug, Default)]
pub struct Choice {
    /// By their places among the heads.
    pub logs: Vec<usize>,
    /// Newer writes were saved too, but without those before them. More than N holders are gone.
    pub has_gap: bool,
}

impl Seen {
    pub(crate) fn of(Revised { revision, record }: &Revised) -> Seen {
        let oldest_epoch = record.writer.map_or(record.epoch, |writer| writer.epoch);
        let oldest_epoch = if record.deleted { Epoch(u32::MAX) } else { oldest_epoch };
        let clean_at = if record.segments.is_empty() { *revision } else { Revision::default() };
        Seen { disk: record.id, oldest_epoch, clean_at }
    }
}

impl Head {
    /// Names this log in its disk's record, if that has a use for it and lacks it. Call only for a file that its
    /// host has posted (R29).
    pub fn name_in(&self, record: &mut Record, file: &Volume, start: Option<BlockAddr>) -> bool {
        let segment = self.mirror.map(|mirror| SegmentId { epoch: self.epoch, index: mirror.index });
        let log = PartingLog { epoch: self.epoch, segment, watermark: self.watermark, file: file.clone(), start };
        let is_new = self.disk == record.id && record.has_use_for(&log) && !record.parting_logs.contains(&log);
        record.parting_logs.extend(is_new.then_some(log));
        is_new
    }
}

impl Holdings {
    pub(crate) fn add(&mut self, disk: DiskId, epoch: Epoch, mirror: Option<MirrorHead>, content: Content) {
        self.logs.push((Head { disk, epoch, mirror, last: content.last(), watermark: content.watermark }, content));
    }
}

impl Content {
    pub(crate) fn of(log: &Entries) -> Content {
        let entries = log.starting_at(0).map(|(range, version, block)| (range, version, (**block).clone()));
        Content { watermark: log.watermark(), entries: entries.collect() }
    }

    pub fn last(&self) -> Option<Version> {
        self.entries.iter().map(|(_, version, _)| *version).max()
    }

    /// As step 4 of a takeover does: the highest watermark, and above it the newest version of each block.
    pub fn merge(logs: impl IntoIterator<Item = Content>) -> Content {
        let (store, mut merged) = (Store::new(1 << 20), Entries::new(&Usage::default()));
        for Content { watermark, entries } in logs {
            merged.raise_watermark(watermark);
            for (range, version, block) in entries {
                merged.insert(Entry { range, version, block: store.pin(block) });
            }
        }
        Content::of(&merged)
    }
}

/// Takes the newest whole log, and the mirrors that follow it without a gap. Both arguments are of one disk.
///
/// An older log adds no acknowledged write. But it may have an unanswered one, which a read has since shown to be gone.
pub fn choose(seen: &[Seen], heads: &[Head]) -> Choice {
    choose_among(seen, heads, |_| true)
}

/// The same where `may_be_outdated` says, by its place, that an owner may have gone on after it saved that log.
///
/// Mirrors that reach further then count too. They never replace it, since a mirror that is no longer used may have a later
/// write and lack one that has been acknowledged since. Otherwise they would add only writes that were never answered.
pub fn choose_beyond(seen: &[Seen], heads: &[Head], may_be_outdated: impl Fn(usize) -> bool) -> Choice {
    let choice = choose(seen, heads);
    let outdated = choice.logs.first().filter(|number| may_be_outdated(**number));
    let Some(own) = outdated.map(|number| heads[*number]).filter(|head| head.mirror.is_none()) else { return choice };
    let mirrors = choose_among(seen, heads, |head| head.mirror.is_some() && head.epoch == own.epoch);
    let end = own.last.max(Some(own.watermark));
    let goes_further = |number: &usize| heads[*number].last.filter(|last| last.epoch == own.epoch) > end;
    if mirrors.logs.iter().any(goes_further) {
        Choice { logs: [choice.logs, mirrors.logs].concat(), has_gap: choice.has_gap || mirrors.has_gap }
    } else {
        choice
    }
}

fn choose_among(seen: &[Seen], heads: &[Head], is_offered: impl Fn(&Head) -> bool) -> Choice {
    let oldest_epoch = seen.iter().map(|seen| seen.oldest_epoch).max().unwrap_or_default();
    let clean_at = seen.iter().map(|seen| seen.clean_at).max().unwrap_or_default();
    let counts = |head: &Head| head.epoch >= oldest_epoch && head.mirror.is_none_or(|it| it.stamp >= clean_at);
    let place = |head: &Head| (head.epoch, head.mirror.map_or(u32::MAX, |mirror| mirror.index));
    let mut heads = Vec::from_iter(heads.iter().enumerate().filter(|(_, head)| counts(head) && is_offered(head)));
    heads.sort_by_key(|(_, head)| place(head));

    let Some(base) = heads
        .iter()
        .rposition(|(_, head)| head.mirror.is_none_or(|mirror| mirror.is_whole || planted!(PartialMirrorIsWhole)))
    else {
        return Choice { logs: Vec::new(), has_gap: heads.iter().any(|(_, head)| head.last.is_some()) };
    };
    let (mut choice, mut reached) = (Choice { logs: vec![heads[base].0], has_gap: false }, vec![place(heads[base].1)]);
    for (number, head) in &heads[base + 1..] {
        let follows = head.mirror.and_then(|mirror| mirror.follows);
        if follows.is_some_and(|index| reached.contains(&(head.epoch, index)) || planted!(GapIgnored)) {
            choice.logs.push(*number);
            reached.push(place(head));
        } else if !reached.contains(&place(head)) {
            // What a takeover had begun to copy is older than its epoch, and is no sign of a loss.
            choice.has_gap |= head.last.is_some_and(|last| last.epoch == head.epoch);
        }
    }
    choice
}

#[cfg(test)]
mod tests {
    use super::*;

    fn head(epoch: u32, mirror: Option<(u32, Option<u32>, bool)>) -> Head {
        let mirror =
            mirror.map(|(index, follows, is_whole)| MirrorHead { index, stamp: Revision(1), follows, is_whole });
        let last = Some(Version { epoch: Epoch(1), sequence: 9 });
        Head { disk: DiskId(0), epoch: Epoch(epoch), mirror, last, watermark: Version::default() }
    }

    #[test]
    fn a_deposed_writers_log_counts_only_until_a_later_mirror_is_whole() {
        assert_eq!(choose(&[], &[head(1, None), head(2, Some((1, None, false)))]).logs, [0]);
        assert_eq!(choose(&[], &[head(1, None), head(2, Some((1, None, true)))]).logs, [1]);
    }

    #[test]
    fn an_outdated_owners_log_counts_with_whole_mirrors_that_reach_further() {
        let further = |mirror| Head { last: Some(Version { epoch: Epoch(1), sequence: 10 }), ..head(1, Some(mirror)) };
        let (own, whole) = (head(1, None), head(1, Some((1, None, true))));
        let beyond = |heads: &[Head]| choose_beyond(&[], heads, |_| true).logs;
        assert_eq!(beyond(&[own, whole]), [0]);
        assert_eq!(beyond(&[own, further((1, None, true))]), [0, 1]);
        assert_eq!(beyond(&[own, whole, further((2, Some(1), false))]), [0, 1, 2]);
        assert_eq!(beyond(&[own, further((2, Some(1), false))]), [0]);
        assert_eq!(choose_beyond(&[], &[own, further((1, None, true))], |_| false).logs, [0]);
    }

    #[test]
    fn no_mirror_counts_beyond_a_segment_that_nobody_has_saved() {
        let mirrors = [(1, None, true), (2, Some(1), false), (5, Some(4), false)].map(|it| head(1, Some(it)));
        let choice = choose(&[], &mirrors);
        assert_eq!((choice.logs, choice.has_gap), (vec![0, 1], true));
    }
}
