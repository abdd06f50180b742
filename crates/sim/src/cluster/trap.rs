//! Aims faults at the instants that chance would seldom hit, by watching what hosts put out.

use super::Cluster;
use blockpool_block::{ArrayOp, Incarnation};
use blockpool_host::{Message, Output};
use blockpool_log::{EtcdOp, Record, Reply};

const MOST_TRAPS: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Bait {
    /// Whatever a host does while it recovers a disk, so that every step of R7 is hit.
    Takeover,
    /// Whatever an owner does while it replaces a peer (R3).
    Replacement,
    /// A takeover's flush, which follows its fences.
    TakeoverFlush,
    /// A write before step 5.
    EarlyWrite,
    /// Each write, flush or swap of an owner that has opened a ring, until it has freed the others (R23).
    Opening,
    /// The same, but only its discards and its swaps.
    Freeing,
    /// A swap that removes earlier segments, of three or more.
    Shortening,
    Swap,
    Session,
    ArrayWrite,
    ArrayFlush,
    Acknowledgement,
    LogMessage,
}

/// Stops the host that takes the bait, just before or after that output.
#[derive(Clone, Copy, Debug)]
pub struct Trap {
    bait: Bait,
    to_let_pass: u64,
    pub(super) stops_after: bool,
}

impl Cluster {
    /// Several traps may wait at once, since the bait of one may never come.
    pub fn set_trap(&mut self) {
        use Bait::*;
        let (bait, most_to_let_pass) = self.dice.pick(&[
            (Takeover, 6),
            (Takeover, 16),
            (Replacement, 10),
            (Swap, 3),
            (Swap, 1),
            (Session, 3),
            (ArrayWrite, 3),
            (ArrayFlush, 2),
            (Acknowledgement, 4),
            (LogMessage, 8),
        ]);
        self.add_trap(bait, most_to_let_pass);
    }

    /// Stops a host in one of the steps of a takeover that opens a ring.
    pub fn set_trap_for_failover(&mut self) {
        use Bait::*;
        let (bait, most_to_let_pass) =
            self.dice.pick(&[(Takeover, 30), (EarlyWrite, 2), (Opening, 4), (Opening, 10), (Freeing, 3)]);
        self.add_trap(bait, most_to_let_pass);
    }

    pub fn set_trap_for_takeover_flush(&mut self) {
        self.add_trap(Bait::TakeoverFlush, 1);
    }

    /// Stops a host at one of its first few writes before step 5.
    pub fn set_trap_for_early_write(&mut self, most_to_let_pass: u64) {
        self.add_trap(Bait::EarlyWrite, most_to_let_pass);
    }

    fn add_trap(&mut self, bait: Bait, most_to_let_pass: u64) {
        let to_let_pass = self.dice.below(most_to_let_pass);
        self.traps.truncate(MOST_TRAPS - 1);
        self.traps.insert(0, Trap { bait, to_let_pass, stops_after: self.dice.percent(60) });
    }

    /// Stops an owner just as its record is left with fewer segments.
    pub fn set_trap_for_shortening(&mut self) {
        self.traps = vec![Trap { bait: Bait::Shortening, to_let_pass: 0, stops_after: true }];
    }

    pub(super) fn spring_trap(&mut self, host: Incarnation, output: &Output) -> Option<Trap> {
        let index = self.traps.iter().position(|trap| self.is_bait(trap.bait, host, output))?;
        let Some(fewer) = self.traps[index].to_let_pass.checked_sub(1) else { return Some(self.traps.remove(index)) };
        self.traps[index].to_let_pass = fewer;
        None
    }

    fn is_bait(&self, bait: Bait, host: Incarnation, output: &Output) -> bool {
        match (bait, output) {
            (Bait::Takeover | Bait::Replacement, Output::Send { message: Message::Pool(_), .. }) => false,
            (Bait::Takeover, _)
            | (Bait::TakeoverFlush, Output::Array { op: ArrayOp::Flush { .. }, .. })
            | (Bait::EarlyWrite, Output::Array { op: ArrayOp::Write { .. }, .. }) => {
                self.etcd.records().any(|record| record.owner == Some(host) && record.is_recovering())
            }
            (Bait::Replacement, _) => {
                self.etcd.records().any(|record| record.owner == Some(host) && record.segments.len() > 1)
            }
            (Bait::Opening, Output::Array { op: ArrayOp::Write { .. } | ArrayOp::Flush { .. }, .. })
            | (Bait::Opening | Bait::Freeing, Output::Array { op: ArrayOp::Discard { .. }, .. })
            | (Bait::Opening | Bait::Freeing, Output::Etcd { op: EtcdOp::Swap { .. }, .. }) => {
                let has_opened =
                    |record: &Record| !record.is_recovering() && record.rings.0.iter().flatten().count() > 1;
                self.etcd.records().any(|record| record.owner == Some(host) && has_opened(record))
            }
            (Bait::Shortening, Output::Etcd { op: EtcdOp::Swap { record, .. }, .. }) => {
                let before = self.etcd.get(record.id).record.segments.len();
                before > 2 && (1..before).contains(&record.segments.len())
            }
            (Bait::Swap, Output::Etcd { op: EtcdOp::Swap { .. }, .. })
            | (Bait::Session, Output::Etcd { op: EtcdOp::RecordSession { .. } | EtcdOp::ListSessions { .. }, .. })
            | (Bait::Session, Output::Array { op: ArrayOp::OpenSession | ArrayOp::Fence { .. }, .. })
            | (Bait::ArrayWrite, Output::Array { op: ArrayOp::Write { .. } | ArrayOp::Discard { .. }, .. })
            | (Bait::ArrayFlush, Output::Array { op: ArrayOp::Flush { .. }, .. })
            | (Bait::Acknowledgement, Output::Reply { reply: Reply::Written, .. })
            | (Bait::LogMessage, Output::Send { message: Message::Log(_), .. }) => true,
            _ => false,
        }
    }
}
