//! A run's images and disks: making them, draining them, and checking what the array holds in the end.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use blockpool::commands::{Content, DiskRow, DiskState, Operator};
use blockpool::config::Config;
use blockpool_array::ArrayConfig;
use futures::{StreamExt, TryStreamExt};
use tokio::runtime::Runtime;

use crate::array::{Control, Written};
use crate::cluster::{Backend, Lab};
use crate::content::{BLOCK_BYTES, IMAGES, Image};
use crate::desktops::{Assignment, Ledger, disk_name, image_name};

const CHECKS_AT_ONCE: usize = 4;

pub struct Volumes {
    array_address: SocketAddr,
    array: Control,
    /// Absent when the desktops use the bare array.
    operator: Option<Operator>,
    backend: Backend,
    runtime: Runtime,
}

impl Volumes {
    /// Disks are made and drained by the operator's commands if the lab `has_hosts`.
    pub fn of_lab(lab: &Lab, has_hosts: bool) -> Result<Volumes> {
        let mut volumes = Volumes::of_array(lab.array().context("the lab has no array")?.address)?;
        if has_hosts {
            volumes.operator = Some(volumes.runtime.block_on(Operator::connect(&operators_config(lab)?))?);
            volumes.backend = lab.spec().backend;
        }
        Ok(volumes)
    }

    pub fn of_array(array_address: SocketAddr) -> Result<Volumes> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let array = runtime.block_on(Control::connect(array_address))?;
        Ok(Volumes { array_address, array, operator: None, backend: Backend::StandIn, runtime })
    }

    pub fn create_images(&self, seed: u64) -> Result<()> {
        self.runtime.block_on(async {
            for index in 0..IMAGES {
                self.array.create_image(&image_name(index), Image::new(seed, index)).await?;
                if let Some(operator) = &self.operator {
                    operator.adopt_image(&image_name(index), Content::AsItIs).await?;
                }
            }
            Ok(())
        })
    }

    pub fn create_disks(&self, desktops: &[Assignment]) -> Result<()> {
        let names = |desktop: &Assignment| (disk_name(desktop.desktop), image_name(desktop.image));
        let clones: Vec<(String, String)> = desktops.iter().map(names).collect();
        self.runtime.block_on(async {
            if let Some(operator) = &self.operator {
                operator.clone_disks(&clones).await?;
                if self.backend == Backend::StandIn {
                    return Ok(());
                }
            }
            for (disk, image) in &clones {
                self.array.clone_volume(disk, image).await?;
            }
            Ok(())
        })
    }

    /// Says whether there was a cache to drain.
    pub fn drain(&self) -> Result<bool> {
        let Some(operator) = &self.operator else { return Ok(false) };
        self.runtime.block_on(operator.drain(&[""; 0]))?;
        Ok(true)
    }

    /// Whether any disk has a client.
    pub fn is_in_use(&self) -> Result<bool> {
        let Some(operator) = &self.operator else { return Ok(false) };
        Ok(self.runtime.block_on(operator.list_disks())?.iter().any(|disk| disk.clients > 0))
    }

    /// Whether any disk lacks copies, or still counts on a host that has failed.
    pub fn any_disk_depends_on(&self, host: &str) -> Result<bool> {
        let Some(operator) = &self.operator else { return Ok(false) };
        let disks = self.runtime.block_on(operator.list_disks())?;
        // A disk without peers is clean, and needs nothing of its owner.
        let holds_log =
            |disk: &DiskRow| !disk.peers.is_empty() && disk.owner.iter().chain(&disk.peers).any(|name| name == host);
        let is_moving = |disk: &DiskRow| matches!(disk.state, DiskState::Recovering | DiskState::Waiting);
        Ok(disks
            .iter()
            .any(|disk| disk.short_of_copies || holds_log(disk) || is_moving(disk) && !disk.peers.is_empty()))
    }

    /// Checks the volume of every desktop that has a ledger in this folder.
    pub fn check(&self, ledgers: &Path) -> Result<()> {
        let checks = Ledger::desktops_in(ledgers)?.into_iter().map(|desktop| {
            let (address, path) = (self.array_address, Ledger::path(ledgers, desktop));
            async move {
                let volume = disk_name(desktop);
                let written = Control::connect(address).await?.written(&volume).await?;
                compare(&volume, &written, &Ledger::load(&path)?)
            }
        });
        self.runtime.block_on(futures::stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).try_collect())
    }
}

/// With mounts, disks are set up behind them. There an image's file is all holes, so its copies cost nothing, and the
/// array then gives them their content, as a file server with thin clones would have.
fn operators_config(lab: &Lab) -> Result<Config> {
    let mut config = Config::load(&lab.config_path())?;
    if let ArrayConfig::Files { directory, .. } = &mut config.array {
        *directory = lab.volumes_dir();
    }
    Ok(config)
}

/// Blocks that the array was never sent still hold the image, so only those that either side wrote can differ.
fn compare(volume: &str, written: &[(u64, Written)], ledger: &Ledger) -> Result<()> {
    let sent: BTreeSet<u64> = written.iter().map(|(block, _)| *block).collect();
    let never_sent = ledger.written_blocks().filter(|block| !sent.contains(block));
    let untouched: Vec<_> = never_sent.map(|block| (block, Written::Pattern(ledger.image().pattern(block)))).collect();
    let mut generated = [0; BLOCK_BYTES];
    for (block, content) in written.iter().chain(&untouched) {
        let bytes: &[u8] = match content {
            Written::Pattern(pattern) if ledger.whole_pattern(*block) == Some(*pattern) => continue,
            Written::Pattern(pattern) => {
                pattern.fill(0, &mut generated);
                &generated
            }
            Written::Bytes(bytes) => bytes,
        };
        let is_right = ledger.first_wrong(block * BLOCK_BYTES as u64, bytes, &[]).is_none();
        ensure!(is_right, "after the drain, block {block} of {volume} is wrong on the array");
    }
    Ok(())
}
