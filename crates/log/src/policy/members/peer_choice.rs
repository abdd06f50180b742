//! Chooses one disk's peers, and says when working peers should make way for better ones.

use super::peers::PeerSet;
use crate::interface::ids::SegmentId;
use crate::interface::io::Io;
use crate::policy::backpressure::limits::TICK;
use blockpool_block::{Incarnation, Time};

/// A recovered log of more pieces than this is first mirrored on hosts that hold it already, which is quick. Those
/// peers are *borrowed*: while the disk is served, its log is copied to this host's usual peers.
const BORROW_PIECES: usize = 4;
/// A disk leaves a full peer after this many ticks on average. If all disks left at once, they would fill the next.
const LEAVE_FULL_TICKS: u64 = 20;

/// Why peers that work should be replaced.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Drawback {
    /// One is borrowed, or no longer in this host's cell.
    Outside,
    /// One shares this host's failure domain, and need not.
    TooNear,
    TooSlow,
    TooFull,
}

pub(crate) struct PeerChoice {
    /// The hosts that held this log when it was taken over.
    earlier_replicas: Vec<Incarnation>,
    /// The segment whose peers are borrowed.
    borrowed: Option<SegmentId>,
    /// What the last review of the present peers found, and when the next is due.
    drawback: Option<Drawback>,
    review_at: Time,
}

impl PeerChoice {
    pub fn new(earlier_replicas: Vec<Incarnation>) -> PeerChoice {
        PeerChoice { earlier_replicas, borrowed: None, drawback: None, review_at: Time::default() }
    }

    /// Whether the host held this log when it was taken over, and so can be sent fingerprints instead of blocks.
    pub fn was_replica(&self, host: Incarnation) -> bool {
        self.earlier_replicas.contains(&host)
    }

    /// Whether a log of this size is worth borrowing peers for.
    pub fn is_long(log_bytes: usize, piece_bytes: usize) -> bool {
        log_bytes > BORROW_PIECES * piece_bytes
    }

    /// N peers for a new segment, if they can be had.
    pub fn choose(
        &mut self,
        now: Time,
        peers: &mut PeerSet,
        segment: SegmentId,
        log_bytes: usize,
        may_borrow: bool,
    ) -> Option<Vec<Incarnation>> {
        if may_borrow && let Some(borrowed) = peers.choose_among(now, &self.earlier_replicas) {
            self.borrowed = Some(segment);
            return Some(borrowed);
        }
        peers.choose(now, log_bytes as u64)
    }

    /// Writes go to another segment from now on, so the last review is void.
    pub fn segment_changed(&mut self) {
        self.review_at = Time::default();
    }

    /// Whether the segment's peers should be replaced if others can be had. The answer is renewed once a tick.
    pub fn wants_better(
        &mut self,
        io: &mut Io,
        peers: &PeerSet,
        segment: SegmentId,
        present: &[Incarnation],
        log_bytes: usize,
    ) -> bool {
        let now = io.now();
        if now < self.review_at {
            return self.drawback.is_some();
        }
        let is_borrowed = |peer| self.borrowed == Some(segment) && !peers.watched().any(|usual| usual == peer);
        let has_stranger = present.iter().any(|peer| !peers.is_member(*peer) || is_borrowed(*peer));
        self.drawback = if has_stranger {
            Some(Drawback::Outside)
        } else if peers.are_too_near(now, present) {
            Some(Drawback::TooNear)
        } else if peers.are_too_slow(now, present) {
            Some(Drawback::TooSlow)
        } else if peers.are_too_full(now, present, log_bytes as u64) && io.random().below(LEAVE_FULL_TICKS) == 0 {
            Some(Drawback::TooFull)
        } else {
            None
        };
        self.review_at = now + TICK;
        self.drawback.is_some()
    }

    /// What the last review found.
    pub fn drawback(&self) -> Option<Drawback> {
        self.drawback
    }
}
