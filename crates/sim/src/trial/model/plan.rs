//! What a seed decides before its trial begins.

use super::content::Kind;
use super::dice::Dice;
use blockpool_block::{Cell, HostId};
use blockpool_disk::Switches;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scene {
    /// Any faults and commands.
    Chaos,
    /// Owners are cut off, and their disks are at once attached elsewhere, while readers stay behind.
    Deposed,
    /// The array is rolled back under running hosts. etcd stays as it is.
    GoingBack,
    /// All is calm at first. Then etcd fails, each peer pauses in turn, the owner dies, and later all hosts do.
    NoEtcd,
    /// All hosts are stopped in good order and started again, several times.
    Shutdown,
    /// Plain disks on an array that can't fence. Sessions end by the file back end's own protocol (R12).
    SharedMount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Crash,
    PowerCut,
    Stop,
    Pause,
    Partition,
    LossyNetwork,
    EtcdDown,
    EtcdLost,
    EtcdGoesBack,
    ArraySilent,
    ArraySlow,
    /// Single requests take seconds, and others overtake them.
    ArrayHangs,
    ArrayFlaky,
    /// No folder is there for a while.
    FoldersAway,
    ArrayFull,
    ArrayRestart,
    /// A host has a bare mount point.
    Unmounted,
    /// For a while, the volumes' names lead to other volumes.
    NamesReused,
    /// On a shared mount, a daemon outlives its writer process.
    WriterKilled,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub scene: Scene,
    pub hosts: usize,
    /// How often the cluster is halved into cells.
    pub splits: u32,
    pub replicas: usize,
    pub memory_bytes: usize,
    pub log_interval: Duration,
    pub disks: Vec<(Kind, Switches)>,
    /// A trial has only some kinds of fault, so that each gets a chance to go deep.
    pub faults: Vec<Fault>,
    pub fault_gap_millis: f64,
    pub command_gap_millis: f64,
    pub request_gap_millis: f64,
    /// How often a rename brings on a fault.
    pub ambush_percent: u64,
    /// Without a cache, nearly every read reaches the array.
    pub has_cache: bool,
    pub sharing: bool,
    /// Besides the one that clones rest on.
    pub images: u64,
    pub length: Duration,
}

impl Scene {
    pub fn of(seed: u64) -> Scene {
        match seed % 10 {
            0 | 5 => Scene::Deposed,
            1 => Scene::GoingBack,
            2 => Scene::NoEtcd,
            3 => Scene::Shutdown,
            9 => Scene::SharedMount,
            _ => Scene::Chaos,
        }
    }
}

pub(crate) fn draw_switches(dice: &mut Dice) -> Switches {
    Switches { durable_flush: dice.percent(50), write_through: dice.percent(20), auto_reset: false }
}

impl Plan {
    pub(crate) fn draw(scene: Scene, dice: &mut Dice) -> Plan {
        use Fault::*;
        let replicas = dice.one_of(if scene == Scene::NoEtcd { &[1, 2] } else { &[0, 1, 1, 1, 1, 2, 2, 3] });
        // What an adopted volume holds has no fingerprints, so nothing could show that it has gone back.
        let kinds = [Kind::Blank, Kind::Clone, Kind::Clone, Kind::Plain, Kind::Adopted];
        let kinds = match scene {
            Scene::GoingBack => &kinds[..4],
            Scene::SharedMount => &kinds[3..],
            _ => &kinds,
        };
        let disk = |dice: &mut Dice| (dice.one_of(kinds), draw_switches(dice));
        let mut faults = vec![Crash, PowerCut, Stop, Pause, Partition, LossyNetwork, EtcdDown, EtcdLost, EtcdGoesBack];
        faults.extend([ArraySilent, ArraySlow, ArrayHangs, ArrayFlaky, FoldersAway, ArrayFull, ArrayRestart]);
        faults.extend([Unmounted, NamesReused, WriterKilled]);
        faults.retain(|fault| match (scene, fault) {
            (Scene::NoEtcd, _) | (Scene::GoingBack, EtcdLost | EtcdGoesBack) | (Scene::Shutdown, Crash | PowerCut) => {
                false
            }
            (Scene::SharedMount, ArrayHangs) => true,
            (Scene::SharedMount, Crash | WriterKilled | ArrayFlaky) => dice.percent(60),
            (_, WriterKilled) => false,
            (Scene::Chaos, _) => dice.percent(45),
            _ => dice.percent(15),
        });
        // Enough for a taker to find peers on its side of a partition, and for each cell to provide its own.
        let mut hosts = replicas + if scene == Scene::Deposed { replicas + 1 } else { 1 } + dice.within(0..3) as usize;
        let splits = u32::from(replicas <= 2 && dice.percent(15));
        let hosts_in = |cell: Cell, hosts| (0..hosts).filter(|host| cell.contains(HostId(*host as u32))).count();
        while Cell::all(splits).any(|cell| hosts_in(cell, hosts) <= replicas) {
            hosts += 1;
        }
        Plan {
            scene,
            hosts,
            splits,
            replicas,
            memory_bytes: dice.one_of(&[256 << 10, 1 << 20, 1 << 20, 4 << 20]),
            log_interval: Duration::from_millis(dice.one_of(&[100, 1000, 5000])),
            disks: (0..dice.one_of(if scene == Scene::SharedMount { &[2, 5] } else { &[1, 1, 2, 3] }))
                .map(|_| disk(dice))
                .collect(),
            faults,
            fault_gap_millis: dice.one_of(&[500.0, 1500.0, 4000.0]),
            command_gap_millis: dice.one_of(&[300.0, 1500.0, 5000.0]),
            request_gap_millis: dice.one_of(&[20.0, 100.0, 300.0]),
            ambush_percent: dice.one_of(&[0, 5, 25]),
            has_cache: dice.percent(50),
            sharing: dice.percent(90),
            images: dice.one_of(&[0, 2]),
            // etcd must stay away until that scene has ended, which takes longer for each host.
            length: Duration::from_secs(if scene == Scene::NoEtcd {
                30 + 2 * hosts as u64
            } else {
                dice.within(10..40)
            }),
        }
    }
}
