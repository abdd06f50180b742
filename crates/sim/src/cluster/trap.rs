//! Aims faults at the instants that chance would seldom hit, by watching what hosts put out.

use super::Cluster;
use blockpool_block::{ArrayOp, Incarnation};
use blockpool_host::{Message, Output};
use blockpool_log::{EtcdOp, Reply};

const MOST_TRAPS: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Bait {
    /// Whatever a host does while it recovers a disk, so that every step of R7 is hit.
    Takeover,
    /// Whatever an owner does while it replaces a peer (R3).
    Replacement,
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
            (Bait::Takeover, _) => {
                self.etcd.records().any(|record| record.owner == Some(host) && record.is_recovering())
            }
            (Bait::Replacement, _) => {
                self.etcd.records().any(|record| record.owner == Some(host) && record.segments.len() > 1)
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
