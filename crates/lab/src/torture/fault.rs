//! The kinds of harm, and how often each is drawn.

use super::Draw;
use blockpool_block::Random;
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// The host stays down until its disks have their copies again.
    Kill,
    /// The host comes back at once, empty.
    KillAndRestart,
    /// A disk's owner and its peers, as many as N allows, at the same moment.
    KillCopies,
    Terminate,
    Pause,
    /// Pauses so many hosts that one is left with too few peers.
    PauseOthers,
    PauseEtcd,
    PauseArray,
    RestartEtcd,
    /// Loses what was not flushed.
    RestartArray,
    /// From every other process.
    Isolate,
    /// Leaves the host with too few peers.
    CutFromPeers,
    CutFromEtcd,
    CutFromArray,
    /// Between two hosts only.
    CutLink,
    /// The hosts fall into two groups.
    Partition,
}

const WEIGHTS: [(Fault, u64); 16] = [
    (Fault::Kill, 4),
    (Fault::KillAndRestart, 4),
    (Fault::KillCopies, 2),
    (Fault::Terminate, 3),
    (Fault::Pause, 5),
    (Fault::PauseOthers, 1),
    (Fault::PauseEtcd, 1),
    (Fault::PauseArray, 1),
    (Fault::RestartEtcd, 2),
    (Fault::RestartArray, 3),
    (Fault::Isolate, 2),
    (Fault::CutFromPeers, 3),
    (Fault::CutFromEtcd, 2),
    (Fault::CutFromArray, 3),
    (Fault::CutLink, 1),
    (Fault::Partition, 1),
];

impl Fault {
    pub fn crashes_a_host(self) -> bool {
        matches!(self, Fault::Kill | Fault::KillAndRestart | Fault::KillCopies)
    }

    fn needs_namespaces(self) -> bool {
        self >= Fault::Isolate
    }
}

/// Deals faults like cards, so that even a short run sees many kinds.
pub struct Deck {
    can_cut: bool,
    cards: Vec<Fault>,
}

impl Deck {
    pub fn new(can_cut: bool) -> Deck {
        Deck { can_cut, cards: Vec::new() }
    }

    pub fn draw(&mut self, random: &mut Random, may_crash: bool) -> Fault {
        let is_allowed = |fault: &Fault| may_crash || !fault.crashes_a_host();
        if !self.cards.iter().any(is_allowed) {
            let possible = WEIGHTS.into_iter().filter(|(fault, _)| self.can_cut || !fault.needs_namespaces());
            self.cards.extend(possible.flat_map(|(fault, weight)| (0..weight).map(move |_| fault)));
        }
        loop {
            let index = random.index(self.cards.len());
            if is_allowed(&self.cards[index]) {
                return self.cards.swap_remove(index);
            }
        }
    }
}
