//! Aims faults at the instants that chance would seldom hit, by watching what hosts put out.

use super::Cluster;
use blockpool_block::{ArrayOp, Incarnation};
use blockpool_host::{Message, Output};
use blockpool_log::{EtcdOp, Reply};

#[derive(Clone, Copy, Debug)]
enum Bait {
    /// Whatever a host does while it recovers a disk, so that every step of R7 is hit.
    Takeover,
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
    pub fn set_trap(&mut self) {
        use Bait::*;
        let (bait, most_to_let_pass) = self.dice.pick(&[
            (Takeover, 6),
            (Takeover, 16),
            (Swap, 3),
            (Swap, 1),
            (Session, 3),
            (ArrayWrite, 3),
            (ArrayFlush, 2),
            (Acknowledgement, 4),
            (LogMessage, 8),
        ]);
        let to_let_pass = self.dice.below(most_to_let_pass);
        self.trap = Some(Trap { bait, to_let_pass, stops_after: self.dice.percent(60) });
    }

    pub(super) fn spring_trap(&mut self, host: Incarnation, output: &Output) -> Option<Trap> {
        let trap = self.trap.as_mut()?;
        let is_bait = match (trap.bait, output) {
            (Bait::Takeover, Output::Send { message: Message::Pool(_), .. }) => false,
            (Bait::Takeover, _) => {
                self.etcd.records().any(|record| record.owner == Some(host) && record.is_recovering())
            }
            (Bait::Swap, Output::Etcd { op: EtcdOp::Swap { .. }, .. })
            | (Bait::Session, Output::Etcd { op: EtcdOp::RecordSession { .. } | EtcdOp::ListSessions { .. }, .. })
            | (Bait::Session, Output::Array { op: ArrayOp::OpenSession | ArrayOp::Fence { .. }, .. })
            | (Bait::ArrayWrite, Output::Array { op: ArrayOp::Write { .. } | ArrayOp::Discard { .. }, .. })
            | (Bait::ArrayFlush, Output::Array { op: ArrayOp::Flush { .. }, .. })
            | (Bait::Acknowledgement, Output::Reply { reply: Reply::Written, .. })
            | (Bait::LogMessage, Output::Send { message: Message::Log(_), .. }) => true,
            _ => false,
        };
        if is_bait && trap.to_let_pass == 0 {
            return self.trap.take();
        }
        trap.to_let_pass -= u64::from(is_bait);
        None
    }
}
