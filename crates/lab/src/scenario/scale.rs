//! The sizes of the scenarios, and the options that change them.

use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use super::Scenario;
use crate::cluster::ArraySpec;
use crate::desktops::Load;
use crate::desktops::trace::Trace;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scale {
    pub hosts: usize,
    pub memory_bytes: u64,
    pub replicas: usize,
    pub desktops: u32,
    pub array_iops: u64,
    pub array_latency_ms: f64,
    pub array_bandwidth: Option<u64>,
    pub array_write_cost: f64,
    pub trace: Trace,
    /// One in this many of the trace's regions is replayed.
    pub sample: u32,
    /// Over how long the desktops power on; in a burst or a workday, how long it lasts.
    pub spread_s: f64,
    /// How many hosts fail, one after another, in a scenario with faults.
    pub faults: usize,
    /// Hosts are dealt to so many racks in turn, and a fault strikes a whole one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub racks: Option<usize>,
}

impl Scale {
    pub fn of(scenario: Scenario) -> Scale {
        let small = Scale {
            hosts: 16,
            memory_bytes: 512 << 20,
            replicas: 1,
            desktops: 533,
            array_iops: 2_667,
            array_latency_ms: 5.0,
            array_bandwidth: None,
            array_write_cost: 1.0,
            trace: Trace::Windows,
            sample: 16,
            spread_s: 56.0,
            faults: 1,
            racks: None,
        };
        let wide = Scale { hosts: 120, memory_bytes: 128 << 20, ..small };
        match scenario {
            Scenario::Storm => Scale {
                memory_bytes: 8_000_000_000,
                desktops: 4_000,
                array_iops: 20_000,
                sample: 1,
                spread_s: 900.0,
                ..wide
            },
            Scenario::Rush => Scale { spread_s: 60.0, ..Scale::of(Scenario::Storm) },
            Scenario::Pod => Scale { desktops: 12_000, ..Scale::of(Scenario::Storm) },
            Scenario::PodSmall => Scale { desktops: 1_600, ..small },
            Scenario::StormHead => Scale { hosts: 6, desktops: 12, spread_s: 3.0, ..Scale::of(Scenario::Storm) },
            Scenario::Qemu => {
                // The array only warms the cache.
                let (array_iops, array_latency_ms) = (1_000_000, 0.0);
                Scale { hosts: 2, desktops: 2, array_iops, array_latency_ms, ..Scale::of(Scenario::StormHead) }
            }
            Scenario::WarmBoots => Scale { desktops: 33, ..Scale::of(Scenario::Qemu) },
            Scenario::Login => Scale { trace: Trace::WindowsLogin, ..small },
            Scenario::Workday => Scale { spread_s: 300.0, ..small },
            Scenario::Stream => Scale { desktops: 16, ..small },
            Scenario::OwnFiles => Scale { desktops: 256, array_iops: 20_000, spread_s: 4.0, ..small },
            Scenario::WarmFiles => Scale { hosts: 6, desktops: 24, spread_s: 40.0, ..small },
            Scenario::Servers | Scenario::ServersPlain => {
                Scale { hosts: 8, desktops: 120, array_iops: 20_000, spread_s: 30.0, ..small }
            }
            Scenario::Persistent | Scenario::Updated => Scale {
                hosts: 4,
                memory_bytes: 1 << 30,
                desktops: 64,
                array_iops: 20_000,
                ..Scale::of(Scenario::Login)
            },
            Scenario::Unaligned => Scale { desktops: 528, ..Scale::of(Scenario::OwnFiles) },
            Scenario::StormWide | Scenario::HotBlocks => {
                Scale { desktops: 4_000, array_iops: 5_000, sample: 64, spread_s: 60.0, ..wide }
            }
            Scenario::StormDebian => Scale { trace: Trace::Debian, sample: 4, ..small },
            Scenario::Burst | Scenario::BurstArrayStopped | Scenario::BacklogCrash => {
                Scale { spread_s: 120.0, ..small }
            }
            Scenario::Scatter => Scale { hosts: 4, spread_s: 600.0, ..small },
            Scenario::Database => Scale { array_iops: 20_000, ..Scale::of(Scenario::Scatter) },
            Scenario::BurstWide => Scale { spread_s: 120.0, ..wide },
            Scenario::Isolation => Scale { hosts: 4, desktops: 12, array_iops: 20_000, spread_s: 20.0, ..small },
            _ => small,
        }
    }

    pub fn spread(&self) -> Duration {
        Duration::from_secs_f64(self.spread_s)
    }

    pub fn array_latency(&self) -> Duration {
        Duration::from_secs_f64(self.array_latency_ms / 1e3)
    }

    /// The stand-in array at this scale, started with one more option.
    pub fn array_spec(&self, option: &str) -> ArraySpec {
        ArraySpec {
            iops: self.array_iops,
            latency: self.array_latency(),
            bandwidth: self.array_bandwidth,
            write_cost: self.array_write_cost,
            extra_args: vec![option.to_owned()],
        }
    }

    /// All hosts' memory.
    pub fn pool_bytes(&self) -> u64 {
        self.hosts as u64 * self.memory_bytes
    }

    pub fn boot(&self) -> Load {
        Load::Boot { trace: self.trace, sample: self.sample }
    }
}

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Changes to the scenario, with which the run is labelled as scaled")]
pub struct Overrides {
    /// How many hosts
    #[arg(long)]
    hosts: Option<usize>,
    /// Each host's memory
    #[arg(long)]
    memory: Option<ByteSize>,
    /// How many peers mirror each write
    #[arg(long)]
    replicas: Option<usize>,
    /// How many desktops
    #[arg(long)]
    desktops: Option<u32>,
    /// The array's ops a second
    #[arg(long)]
    array_iops: Option<u64>,
    /// The least that a request to the array takes
    #[arg(long)]
    array_latency: Option<humantime::Duration>,
    /// The array's bytes a second
    #[arg(long)]
    array_bandwidth: Option<ByteSize>,
    /// How many ops a write costs the array
    #[arg(long)]
    array_write_cost: Option<f64>,
    /// The boot to replay
    #[arg(long, value_enum)]
    trace: Option<Trace>,
    /// Replay one in this many of the trace's regions
    #[arg(long)]
    sample: Option<u32>,
    /// Over how long the desktops power on; in a burst or a workday, how long it lasts
    #[arg(long)]
    spread: Option<humantime::Duration>,
    /// How many hosts fail, one after another, in a scenario with faults
    #[arg(long)]
    faults: Option<usize>,
    /// Deal the hosts to so many racks. Each fault then strikes a whole rack
    #[arg(long)]
    racks: Option<usize>,
}

impl Overrides {
    pub fn scale(&self, scenario: Scenario) -> anyhow::Result<Scale> {
        let standard = Scale::of(scenario);
        let scale = Scale {
            hosts: self.hosts.unwrap_or(standard.hosts),
            memory_bytes: self.memory.map_or(standard.memory_bytes, |memory| memory.0),
            replicas: self.replicas.unwrap_or(standard.replicas),
            desktops: self.desktops.unwrap_or(standard.desktops),
            array_iops: self.array_iops.unwrap_or(standard.array_iops),
            array_latency_ms: self
                .array_latency
                .map_or(standard.array_latency_ms, |latency| latency.as_secs_f64() * 1e3),
            array_bandwidth: self.array_bandwidth.map(|bandwidth| bandwidth.0),
            array_write_cost: self.array_write_cost.unwrap_or(standard.array_write_cost),
            trace: self.trace.unwrap_or(standard.trace),
            sample: self.sample.unwrap_or(standard.sample),
            spread_s: self.spread.map_or(standard.spread_s, |spread| spread.as_secs_f64()),
            faults: self.faults.unwrap_or(standard.faults),
            racks: self.racks,
        };
        ensure!(scale.hosts > 1, "--hosts must be at least 2");
        let fewest = if scenario == Scenario::WarmBoots { 1 } else { 2 };
        ensure!(scale.desktops >= fewest, "--desktops must be at least {fewest}");
        ensure!(scale.sample > 0, "--sample must be at least 1");
        ensure!((1..scale.hosts).contains(&scale.faults), "--faults must be at least 1, and less than --hosts");
        ensure!(
            scale.racks.is_none_or(|racks| (3..=scale.hosts).contains(&racks)),
            "--racks must be at least 3, and at most --hosts"
        );
        Ok(scale)
    }
}
