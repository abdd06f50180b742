//! The scenarios and the rivals, by name.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// 4,000 desktops boot on 120 hosts. Needs separate machines
    Storm,
    /// 533 desktops boot on 16 hosts, each replaying a 16th of the trace
    StormSmall,
    /// 4,000 desktops boot on 120 hosts, each replaying a 64th of the trace
    StormWide,
    /// As storm-small, with a quarter of the Debian desktop's trace
    StormDebian,
    /// 12 desktops replay the whole boot within 3 s, as the full storm's first and slowest do
    StormHead,
    /// As storm-small, with all 51 s of the trace, which write 3.7 times as much
    Login,
    /// The full storm, powering on within 60 s. Needs separate machines
    Rush,
    /// 12,000 desktops boot on the storm's hosts and array. Needs separate machines
    Pod,
    /// 1,600 desktops boot on storm-small's hosts and array
    PodSmall,
    /// For five minutes every desktop makes 3 reads and 7 writes a second
    Workday,
    /// 16 desktops write twice the pool's size, from front to back
    Stream,
    /// After a restart, desktops read files that only they have, while their neighbours download
    OwnFiles,
    /// On hosts that keep the images' boots, desktops read files of their own that take half of the pool
    WarmFiles,
    /// Office work in partitions that start at sector 63, so that hardly a write is aligned to 4 KiB
    Unaligned,
    /// Servers that share nothing trickle small writes, and one in fifteen is busy. Hardly a request is aligned
    Servers,
    /// The same on plain disks
    ServersPlain,
    /// Persistent desktops boot after a restart of all hosts
    Persistent,
    /// The same after an update, which each has written at addresses of its own
    Updated,
    /// One desktop of storm-small at a time, on a warm cache
    Alone,
    /// 33 desktops replay the whole boot at once on one host, on a warm cache
    WarmBoots,
    /// After a storm, every desktop boots on another host and reads what it wrote
    Morning,
    /// Every desktop writes the same content at addresses of its own, and reads it
    Patch,
    /// A steady load, while a tenth of the desktops read twice the pool's size
    Scan,
    /// 4,000 desktops read the same 3,000 blocks at once
    HotBlocks,
    /// Three quarters of all memory is read through one host, and then through another
    OnePool,
    /// A host leaves a warm pool, and joins it again
    LeaveAndJoin,
    /// Half the desktops offer ten times the writes that the array can take
    Burst,
    /// The same burst from 120 hosts
    BurstWide,
    /// The same burst, with the array stopped for half of it
    BurstArrayStopped,
    /// Hosts are killed during storm-small
    StormKill,
    /// Hosts are paused during storm-small
    StormPause,
    /// Hosts are cut off during storm-small. Needs root
    StormCut,
    /// Hosts run for 20 ms in every 520 during storm-small
    StormSlow,
    /// Disks with 64 MiB dirty move to another host
    Handover,
    /// One warm boot's reads through QEMU's block layer, beside QEMU on the page cache
    Qemu,
    /// What a bad volume, a greedy guest or a troubled host costs the other disks. Needs root
    Isolation,
    /// VMs migrate between hosts, and back, while their blocks are overwritten and read
    Move,
    /// With buffers full, an owner is killed and then its successor; with N = 1, then N = 2
    BacklogCrash,
    /// For ten minutes, one disk makes as many random 4 KiB writes as are taken
    Scatter,
    /// A full disk makes 2,000 random 8 KiB writes a second, until 150% of it has been overwritten
    Database,
}

impl Scenario {
    /// Whether it is a boot storm and nothing else.
    pub fn is_plain_storm(self) -> bool {
        use Scenario::{Login, Pod, PodSmall, Rush, Storm, StormDebian, StormHead, StormSmall, StormWide};
        matches!(self, Storm | StormSmall | StormWide | StormDebian | StormHead | Login | Rush | Pod | PodSmall)
    }

    pub fn is_storm(self) -> bool {
        use Scenario::{StormCut, StormKill, StormPause, StormSlow};
        self.is_plain_storm() || matches!(self, StormKill | StormPause | StormCut | StormSlow)
    }
}

/// What the desktops' disks are served by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Rival {
    Blockpool,
    /// The array itself, with no cache
    Array,
    /// blockpool, with each host's read cache kept to itself
    PerHost,
}

/// The name of a scenario or a rival on the command line.
pub fn name(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().to_owned()
}
