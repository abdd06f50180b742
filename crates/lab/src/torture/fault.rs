//! The kinds of harm, and how often each is drawn.

use super::Draw;
use crate::cluster::{Backend, LabSpec};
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
    /// Every host at once, with no drain before.
    TerminateAll,
    /// `blockpool evacuate`, and a kill the moment that it returns.
    Evacuate,
    Pause,
    /// Pauses so many hosts that one is left with too few peers.
    PauseOthers,
    PauseEtcd,
    PauseArray,
    RestartEtcd,
    /// Loses what was not flushed.
    RestartArray,
    /// Pauses etcd until every lease has lapsed. The episode's next fault comes as the hosts join again.
    StallEtcd,
    /// The daemon alone, which comes back at once or stays down. Its writer and its machine run on.
    CrashDaemon,
    PauseDaemon,
    /// A disk's owner and all its peers, for longer than their leases.
    PauseCopies,
    /// This and the next three strike one host or all, and one volume or all.
    HangMount,
    FailMount,
    FillArray,
    VanishMount,
    RestartFileServer,
    /// This, the next two and `UnfencedCut` have a script, in `unfenced`. The owner loses power, and nobody reports that.
    UnfencedPowerOff,
    /// Its machine is killed, with writes on their way.
    UnfencedCrash,
    UnfencedPause,
    /// This, the next two and the last two have a script, in `ambush`.
    GhostWrite,
    HungWrite,
    DaemonCrashInWrite,
    /// From every other process.
    Isolate,
    /// The same, and from its mount, for longer than a takeover takes.
    Unplug,
    /// Leaves the host with too few peers.
    CutFromPeers,
    CutFromEtcd,
    /// For longer than other hosts bear with one that answers them but has no lease.
    LongCutFromEtcd,
    CutFromArray,
    /// Between two hosts only.
    CutLink,
    /// The hosts fall into two groups.
    Partition,
    UnfencedCut,
    StaleOwner,
    LateArrayWrite,
}

const WEIGHTS: [(Fault, u64); 18] = [
    (Fault::Kill, 4),
    (Fault::KillAndRestart, 4),
    (Fault::KillCopies, 2),
    (Fault::Terminate, 3),
    (Fault::TerminateAll, 1),
    (Fault::Evacuate, 1),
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

const CROWD_WEIGHTS: [(Fault, u64); 2] = [(Fault::StallEtcd, 4), (Fault::LongCutFromEtcd, 2)];

const MOUNT_WEIGHTS: [(Fault, u64); 9] = [
    (Fault::HangMount, 6),
    (Fault::FailMount, 4),
    (Fault::FillArray, 3),
    (Fault::VanishMount, 5),
    (Fault::RestartFileServer, 1),
    (Fault::CrashDaemon, 4),
    (Fault::PauseDaemon, 2),
    (Fault::PauseCopies, 2),
    (Fault::Unplug, 2),
];

impl Fault {
    pub fn crashes_a_host(self) -> bool {
        matches!(self, Fault::Kill | Fault::KillAndRestart | Fault::KillCopies | Fault::CrashDaemon)
    }

    pub fn is_possible(self, spec: &LabSpec) -> bool {
        let suits_backend = match self {
            Fault::PauseArray | Fault::RestartArray | Fault::CutFromArray | Fault::LateArrayWrite => {
                spec.backend == Backend::StandIn
            }
            Fault::GhostWrite => spec.backend != Backend::Files,
            Fault::HungWrite | Fault::DaemonCrashInWrite => spec.backend == Backend::Mount,
            Fault::UnfencedCrash | Fault::UnfencedCut => spec.backend == Backend::Mount,
            Fault::UnfencedPowerOff | Fault::UnfencedPause => spec.backend != Backend::StandIn,
            _ => true,
        };
        (spec.namespaces || self < Fault::Isolate) && suits_backend
    }
}

/// Deals faults like cards, so that even a short run sees many kinds.
pub struct Deck {
    full: Vec<Fault>,
    cards: Vec<Fault>,
    /// The mount's own faults that have not been dealt yet.
    owed: Vec<Fault>,
}

impl Deck {
    pub fn new(spec: &LabSpec, crowd: bool) -> Deck {
        let weights = WEIGHTS.into_iter().chain(CROWD_WEIGHTS.into_iter().filter(|_| crowd));
        let on_mount =
            MOUNT_WEIGHTS.into_iter().filter(|(it, _)| spec.backend == Backend::Mount && it.is_possible(spec));
        // One of each of the mount's own faults comes first.
        let owed: Vec<Fault> = on_mount.clone().map(|(fault, _)| fault).collect();
        let possible = weights.filter(|(fault, _)| fault.is_possible(spec)).chain(on_mount);
        Deck {
            full: possible.flat_map(|(fault, weight)| (0..weight).map(move |_| fault)).collect(),
            cards: owed.clone(),
            owed,
        }
    }

    pub fn owes_faults(&self) -> bool {
        !self.owed.is_empty()
    }

    /// An evacuation is waited for, so it can only come first, before anything that would hold it up.
    pub fn draw(&mut self, random: &mut Random, is_first: bool, may_crash: bool) -> Fault {
        let is_allowed =
            |fault: &Fault| (may_crash || !fault.crashes_a_host()) && (is_first || *fault != Fault::Evacuate);
        if !self.cards.iter().any(is_allowed) {
            self.cards.extend(&self.full);
        }
        loop {
            let index = random.index(self.cards.len());
            if is_allowed(&self.cards[index]) {
                self.owed.retain(|fault| *fault != self.cards[index]);
                return self.cards.swap_remove(index);
            }
        }
    }
}
