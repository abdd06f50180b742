//! What a lab is made of.

use super::{Links, Node, Placement};
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LabSpec {
    /// With none, the lab is only the array.
    pub hosts: usize,
    pub memory_bytes: u64,
    pub replicas: usize,
    pub array: ArraySpec,
    pub backend: Backend,
    /// With files: a folder of mounts that all show the same empty storage. Each host has one, named as it is. The
    /// operator's commands use `operator`, and the lab's own checks `server`. Without it, all share `DIR/volumes`.
    pub mounts: Option<PathBuf>,
    pub etcd_members: usize,
    /// Hosts are dealt to this many racks in turn. Without it, each host is its own failure domain.
    pub failure_domains: Option<usize>,
    /// Off, each host's read cache is its own.
    pub sharing: bool,
    /// The hosts load images by themselves, as they do outside the lab (journal/prewarming.md). It is off so that a new
    /// lab is cold, and its array is read only for its clients. Turn it on to see the product as it is installed.
    #[serde(default)]
    pub prewarm: bool,
    /// The hosts trust their clocks even if this machine is a VM. It is for measurements, which stand for real hosts.
    #[serde(default)]
    pub is_bare_metal: bool,
    /// Each process in a network namespace, so that it can be cut off. Needs root.
    pub namespaces: bool,
    /// Needs namespaces. Delayed links last only as long as the program that starts the lab.
    #[serde(default)]
    pub links: Links,
    /// Each host's daemon is confined to so many cores, which no other host has.
    #[serde(default)]
    pub host_cores: Option<usize>,
    /// Lines of TOML such as `host.sharing=false`, laid over every host's configuration.
    pub settings: Vec<String>,
    /// The folder of `blockpool` and `blockpool-lab`, if they are not beside the running program.
    pub programs: Option<PathBuf>,
    /// Without one, everything is on this machine.
    pub placement: Option<Placement>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArraySpec {
    pub iops: u64,
    pub latency: Duration,
    /// In bytes a second.
    pub bandwidth: Option<u64>,
    /// How many ops a write costs, where a read costs one.
    pub write_cost: f64,
    /// More for `blockpool-lab array`.
    pub extra_args: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Backend {
    /// The stand-in array, as a process.
    #[default]
    StandIn,
    /// Raw files in `DIR/volumes`, as on a shared mount.
    Files,
    /// The same files, through a mount for each host that is as slow as the stand-in array and can be broken. Needs root.
    Mount,
}

impl Default for LabSpec {
    fn default() -> LabSpec {
        LabSpec {
            hosts: 4,
            memory_bytes: 256 << 20,
            replicas: 1,
            array: ArraySpec::default(),
            backend: Backend::StandIn,
            mounts: None,
            etcd_members: 1,
            failure_domains: None,
            sharing: true,
            prewarm: false,
            is_bare_metal: false,
            namespaces: false,
            links: Links::default(),
            host_cores: None,
            settings: Vec::new(),
            programs: None,
            placement: None,
        }
    }
}

impl Default for ArraySpec {
    fn default() -> ArraySpec {
        let latency = Duration::from_millis(5);
        ArraySpec { iops: 20_000, latency, bandwidth: None, write_cost: 1.0, extra_args: Vec::new() }
    }
}

impl LabSpec {
    pub(super) fn check(&self) -> Result<()> {
        let LabSpec { hosts, replicas, .. } = *self;
        ensure!(hosts > 0 || self.backend != Backend::Files, "with no hosts and no stand-in array, nothing would run");
        if let Some(mounts) = &self.mounts {
            ensure!(self.backend == Backend::Files, "--mounts needs --backend files");
            let last = mounts.join(Node::Host(hosts - 1).to_string());
            ensure!(last.is_absolute(), "--mounts must be an absolute path");
            ensure!(last.is_dir(), "{} is missing: each host needs a mount of its own", last.display());
        }
        ensure!(replicas > 0, "--replicas must be at least 1, or one crash would lose acknowledged writes");
        ensure!(
            hosts == 0 || replicas < hosts,
            "--replicas ({replicas}) must be less than --hosts ({hosts}): each write is mirrored to that many other hosts"
        );
        ensure!(matches!(self.etcd_members, 1 | 3 | 5), "--etcd-members must be 1, 3 or 5");
        ensure!(self.failure_domains != Some(0), "--failure-domains must be at least 1");
        ensure!(self.host_cores != Some(0), "--host-cores must be at least 1");
        ensure!(self.array.iops > 0, "--array-iops must be at least 1");
        Ok(())
    }
}
