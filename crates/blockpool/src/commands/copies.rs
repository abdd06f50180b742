//! Which copies of a disk's log exist, by the word of the hosts that hold them.
//!
//! A record says only where copies should be, and a crashed host stays a member for seconds. So a copy counts only if
//! the very incarnation that the record names has just said that it holds it.

use super::contacts::Survey;
use blockpool_block::{DiskId, Incarnation};
use blockpool_log::{DiskStatus, HeldLog, Record, SegmentId};
use std::collections::{HashMap, HashSet};
use std::time::Duration;

/// What the hosts of one survey say that they hold.
pub(super) struct Holdings<'a> {
    owned: HashMap<(Incarnation, DiskId), &'a DiskStatus>,
    mirrored: HashSet<(Incarnation, DiskId, SegmentId)>,
    logs: HashMap<DiskId, Vec<&'a HeldLog>>,
}

/// What a power cut would lose of one disk.
pub(super) struct Unlogged {
    pub bytes: u64,
    pub oldest: Duration,
}

/// Of one disk's log. A clean disk has no log, and lacks nothing.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Copies {
    /// The peers that hold all of it.
    pub peers: Vec<Incarnation>,
    /// The record counts on these hosts, and they have not confirmed a whole copy.
    pub unconfirmed: Vec<Incarnation>,
    pub is_short: bool,
}

impl<'a> Holdings<'a> {
    pub fn of(survey: &'a Survey) -> Holdings<'a> {
        let mirrored = survey.answers().flat_map(|status| {
            status.host.mirrored_segments.iter().map(|(disk, segment)| (status.id, *disk, *segment))
        });
        let mut logs: HashMap<_, Vec<_>> = HashMap::new();
        for log in survey.answers().flat_map(|status| &status.host.held_logs) {
            logs.entry(log.disk).or_default().push(log);
        }
        Holdings { owned: survey.disks(), mirrored: mirrored.collect(), logs }
    }

    /// The disk as the record's owner sees it.
    pub fn by_owner(&self, record: &Record) -> Option<&'a DiskStatus> {
        self.owned.get(&(record.owner?, record.id)).copied()
    }

    /// None if no owner serves the disk, and the hosts that answer don't have its whole log between them.
    pub fn unlogged(&self, record: &Record, has_answered: impl Fn(Incarnation) -> bool) -> Option<Unlogged> {
        let by_owner = self.by_owner(record);
        let (owners_bytes, owners_age) = by_owner.map(|it| (it.unlogged_bytes, it.oldest_unlogged)).unwrap_or_default();
        if by_owner.is_some_and(|disk| disk.serving) || record.segments.is_empty() {
            return Some(Unlogged { bytes: owners_bytes, oldest: owners_age });
        }
        let logs = || self.logs.get(&record.id).into_iter().flatten();
        let largest = |segment| logs().filter(|log| log.segment == segment).map(|log| log.unlogged_bytes).max();
        // Segments may hold the same blocks, so their sum errs high.
        let by_peers = record.segments.iter().filter_map(|segment| largest(Some(segment.id))).sum();
        record.waits_for(has_answered).is_empty().then(|| Unlogged {
            bytes: largest(None).unwrap_or(by_peers).max(owners_bytes),
            oldest: logs().map(|log| log.oldest_unlogged).fold(owners_age, Duration::max),
        })
    }

    pub fn copies(&self, record: &Record) -> Copies {
        let Some(last) = record.segments.last() else { return Copies::default() };
        // A peer keeps all that was committed in a segment (R1, R4), and the record's segments make up the log (R3).
        let holds_whole_log = |peer: &Incarnation| {
            record.segments.iter().all(|segment| self.mirrored.contains(&(*peer, record.id, segment.id)))
        };
        let (peers, mut unconfirmed): (Vec<_>, Vec<_>) = last.peers.iter().copied().partition(holds_whole_log);

        let by_writer = self.by_owner(record).filter(|disk| disk.epoch == record.epoch && !record.is_recovering());
        if by_writer.is_none() {
            unconfirmed.extend(record.writer.map(|writer| writer.host));
        }
        // The owner may have moved on to other peers since the record was read.
        let owner_agrees = by_writer.is_some_and(|disk| disk.whole_segment == Some(last.id) && !disk.short_of_copies);
        Copies { is_short: !owner_agrees || !unconfirmed.is_empty(), peers, unconfirmed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::{HostId, Volume};
    use blockpool_log::{Epoch, Revision, Segment, Writer};

    const DISK: DiskId = DiskId(1);
    const OWNER: Incarnation = Incarnation { host: HostId(1), run: 1 };
    const PEER: Incarnation = Incarnation { host: HostId(2), run: 1 };
    const NEW_PEER: Incarnation = Incarnation { host: HostId(3), run: 1 };

    fn segment(index: u32) -> SegmentId {
        SegmentId { epoch: Epoch(1), index }
    }

    /// The record has a segment for each of `peers`, and `mirrors` is what hosts say that they hold.
    fn copies(peers: &[Incarnation], owners_segment: Option<u32>, mirrors: &[(Incarnation, u32)]) -> Copies {
        let segments = (0..).zip(peers).map(|(index, peer)| Segment {
            id: segment(index),
            stamp: Revision(1),
            peers: vec![*peer],
        });
        let record = Record {
            epoch: Epoch(1),
            owner: Some(OWNER),
            writer: Some(Writer { host: OWNER, epoch: Epoch(1) }),
            segments: segments.collect(),
            ..Record::new(DISK, Volume::new("vm", blockpool_block::VolumeId(1), 4096), None)
        };
        let by_owner = DiskStatus { whole_segment: owners_segment.map(segment), ..DiskStatus::new(DISK, Epoch(1)) };
        let mirrored = mirrors.iter().map(|(peer, index)| (*peer, DISK, segment(*index))).collect();
        let (owned, logs) = ([((OWNER, DISK), &by_owner)].into(), HashMap::new());
        Holdings { owned, mirrored, logs }.copies(&record)
    }

    #[test]
    fn only_the_named_incarnation_with_every_segment_is_a_copy() {
        let whole = Copies { peers: vec![PEER], unconfirmed: vec![], is_short: false };
        assert_eq!(copies(&[PEER], Some(0), &[(PEER, 0)]), whole);

        let lacks = |peer| Copies { peers: vec![], unconfirmed: vec![peer], is_short: true };
        assert_eq!(copies(&[PEER], Some(0), &[(Incarnation { run: 2, ..PEER }, 0)]), lacks(PEER));
        assert_eq!(copies(&[PEER], Some(0), &[(PEER, 7)]), lacks(PEER));
        assert_eq!(copies(&[PEER, NEW_PEER], None, &[(PEER, 0), (NEW_PEER, 1)]), lacks(NEW_PEER));
    }

    #[test]
    fn a_record_that_the_owner_has_left_behind_gives_no_all_clear() {
        assert!(copies(&[PEER], Some(1), &[(PEER, 0)]).is_short);
    }
}
