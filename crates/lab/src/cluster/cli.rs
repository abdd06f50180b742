//! `blockpool-lab up`, `restart`, `power-off`, `mount-fault`, `mount-heal`, `mount-power-cut` and `down`.

use super::{ArraySpec, Backend, Lab, LabSpec};
use crate::array::{self, Loss, Lost, Scope};
use anyhow::Result;
use bytesize::ByteSize;
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Up {
    /// Where the lab keeps its configuration, logs and volumes
    dir: PathBuf,
    /// How many hosts; 0 starts only the array
    #[arg(long, default_value_t = 4)]
    hosts: usize,
    /// Each host's memory
    #[arg(long, default_value = "256MiB")]
    memory: ByteSize,
    /// How many peers mirror each write
    #[arg(long, default_value_t = 1)]
    replicas: usize,
    /// The array's ops a second
    #[arg(long, default_value_t = 20_000)]
    array_iops: u64,
    /// The least that a request to the array takes
    #[arg(long, default_value = "5ms", value_parser = humantime::parse_duration)]
    array_latency: Duration,
    /// The array's bytes a second [default: no limit]
    #[arg(long)]
    array_bandwidth: Option<ByteSize>,
    /// How many ops a write costs the array
    #[arg(long, default_value_t = 1.0)]
    array_write_cost: f64,
    /// Another option for `blockpool-lab array`
    #[arg(long, value_name = "OPTION", allow_hyphen_values = true)]
    array_option: Vec<String>,
    /// What holds the volumes
    #[arg(long, value_enum, default_value_t = Backend::StandIn)]
    backend: Backend,
    /// With files: use the mounts DIR/host-N, DIR/operator and DIR/server, as `scripts/nfs-machine` makes in /nfs
    #[arg(long, value_name = "DIR")]
    mounts: Option<PathBuf>,
    /// 1, 3 or 5
    #[arg(long, default_value_t = 1)]
    etcd_members: usize,
    /// Deal the hosts to this many racks [default: one each]
    #[arg(long)]
    failure_domains: Option<usize>,
    /// Keep each host's read cache to itself
    #[arg(long)]
    no_sharing: bool,
    /// Let the hosts load images by themselves, as they do outside the lab
    #[arg(long)]
    prewarm: bool,
    /// Let the hosts trust their clocks, as they do outside a VM
    #[arg(long)]
    bare_metal: bool,
    /// Put each process in a network namespace, so that it can be cut off (needs root)
    #[arg(long)]
    namespaces: bool,
    /// A line of TOML for every host's configuration, such as host.sharing=false
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// The folder of the two programs to run [default: this one's]
    #[arg(long)]
    programs: Option<PathBuf>,
}

impl Up {
    pub fn run(self) -> Result<()> {
        let spec = LabSpec {
            hosts: self.hosts,
            memory_bytes: self.memory.0,
            replicas: self.replicas,
            array: ArraySpec {
                iops: self.array_iops,
                latency: self.array_latency,
                bandwidth: self.array_bandwidth.map(|bandwidth| bandwidth.0),
                write_cost: self.array_write_cost,
                extra_args: self.array_option,
            },
            backend: self.backend,
            mounts: self.mounts,
            etcd_members: self.etcd_members,
            failure_domains: self.failure_domains,
            sharing: !self.no_sharing,
            prewarm: self.prewarm,
            is_bare_metal: self.bare_metal,
            namespaces: self.namespaces,
            settings: self.settings,
            programs: self.programs,
            ..LabSpec::default()
        };
        let lab = Lab::up(&self.dir, &spec)?;
        let (dir, config) = (lab.dir().to_owned(), lab.config_path());
        lab.leave_running();
        println!(
            "Up with {} hosts. Addresses are in {}/lab.json. For the operator's commands:",
            spec.hosts,
            dir.display()
        );
        println!("export BLOCKPOOL_CONFIG={}", config.display());
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Restart {
    /// The lab's folder
    dir: PathBuf,
    /// Such as host-0; or array, or etcd-0
    host: String,
    /// End it as a crash would, and not by asking it to hand over
    #[arg(long)]
    kill: bool,
    /// With --kill, spare the host's writer process, as when only the daemon crashes
    #[arg(long, requires = "kill")]
    daemon_only: bool,
}

impl Restart {
    pub fn run(self) -> Result<()> {
        let lab = Lab::open(&self.dir)?;
        let node = lab.node(&self.host)?;
        lab.follow_moved_array(node)?;
        if self.daemon_only {
            return lab.restart_daemon(node);
        }
        if !self.kill
            && let Err(error) = lab.terminate(node)
        {
            eprintln!("killing it, because {error:#}");
        }
        lab.restart(node)
    }
}

#[derive(clap::Args)]
pub struct MountFault {
    /// The lab's folder
    dir: PathBuf,
    #[arg(value_enum)]
    fault: array::MountFault,
    /// Only this host's mount, such as host-0, or the operator's [default: all]
    #[arg(long)]
    host: Option<String>,
    /// Only this in DIR/volumes: a file's content, a folder with all in it, or as FOLDER/* the content of its files
    #[arg(long, value_name = "PATH")]
    volume: Option<String>,
    /// Only this disk's folder and home volume
    #[arg(long, conflicts_with = "volume")]
    disk: Option<String>,
}

impl MountFault {
    pub fn run(self) -> Result<()> {
        let lab = Lab::open(&self.dir)?;
        match self.disk {
            Some(disk) => lab.break_disk(self.fault, &disk, self.host.as_deref()),
            None => lab.break_mount(self.fault, Scope { mount: self.host, volume: self.volume }),
        }
    }
}

#[derive(clap::Args)]
pub struct MountHeal {
    /// The lab's folder
    dir: PathBuf,
    /// Only the faults that were given for this host [default: all faults]
    #[arg(long)]
    host: Option<String>,
}

impl MountHeal {
    pub fn run(self) -> Result<()> {
        Lab::open(&self.dir)?.heal_mounts(self.host.as_deref())
    }
}

#[derive(clap::Args)]
pub struct MountPowerCut {
    /// The lab's folder
    dir: PathBuf,
    /// Only what came through this host's mount, such as host-0, or the operator's [default: all]
    #[arg(long)]
    host: Option<String>,
    /// Lose only a part, drawn from this seed [default: all that wasn't flushed]
    #[arg(long)]
    seed: Option<u64>,
}

impl MountPowerCut {
    pub fn run(self) -> Result<()> {
        let Lost { written_blocks, freed_blocks, sizes, names } =
            Lab::open(&self.dir)?.cut_mounts_power(Loss { mount: self.host, seed: self.seed })?;
        println!("undone: {written_blocks} blocks written, {freed_blocks} freed, {sizes} sizes and {names} names");
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct PowerOff {
    /// The lab's folder
    dir: PathBuf,
    /// Such as host-0
    host: String,
}

impl PowerOff {
    pub fn run(self) -> Result<()> {
        let lab = Lab::open(&self.dir)?;
        lab.kill(lab.node(&self.host)?)
    }
}

#[derive(clap::Args)]
pub struct Down {
    /// The lab's folder
    dir: PathBuf,
}

impl Down {
    pub fn run(self) -> Result<()> {
        Lab::open(&self.dir)?.down()
    }
}
