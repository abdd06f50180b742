//! A run's images and disks: making them, draining them, and checking what the array holds in the end.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use blockpool::commands::{Companions, Content, Operator};
use blockpool::config::Config;
use blockpool_array::{ArrayConfig, RedoLogName};
use futures::{StreamExt, TryStreamExt};
use tokio::runtime::Runtime;

use super::indexes::indexing;
use super::{Setup, start};
use crate::array::{Control, Written};
use crate::cluster::{Backend, DiskStatus, Lab};
use crate::content::{BLOCK_BYTES, IMAGES, Image, REGION_BYTES};
use crate::desktops::{Assignment, Ledger, disk_name, image_name};

const CHECKS_AT_ONCE: usize = 4;
const CLEAN_LIMIT: Duration = Duration::from_secs(60);

pub struct Volumes {
    array_address: SocketAddr,
    array: Control,
    admin: Admin,
    /// Where the files are, if the hosts reach the array through mounts.
    exported_folder: Option<PathBuf>,
    runtime: Runtime,
}

/// How the cluster is told about images and disks.
enum Admin {
    /// The desktops use the bare array.
    Nobody,
    Library(Box<Operator>),
    /// Another build's records and messages may differ from this one's, so it gets its own commands.
    Commands(Box<Lab>),
}

impl Volumes {
    /// Disks are made and drained by the operator's commands if the lab `has_hosts`.
    pub fn of_lab(lab: &Lab, has_hosts: bool) -> Result<Volumes> {
        let mut volumes = Volumes::of_array(lab.array().context("the lab has no array")?.address)?;
        if !has_hosts {
            return Ok(volumes);
        }
        volumes.exported_folder = (lab.spec().backend == Backend::Mount).then(|| lab.volumes_dir());
        volumes.admin = if lab.spec().programs.is_some() && volumes.exported_folder.is_none() {
            Admin::Commands(Box::new(Lab::open(lab.dir())?))
        } else {
            Admin::Library(Box::new(volumes.runtime.block_on(Operator::connect(&operators_config(lab)?))?))
        };
        Ok(volumes)
    }

    pub fn of_array(array_address: SocketAddr) -> Result<Volumes> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let array = runtime.block_on(Control::connect(array_address))?;
        Ok(Volumes { array_address, array, admin: Admin::Nobody, exported_folder: None, runtime })
    }

    pub fn create_images(&self, setup: &Setup) -> Result<()> {
        let seed = setup.seed;
        (0..IMAGES).try_for_each(|index| {
            self.runtime.block_on(self.array.create_image(&image_name(index), Image::new(seed, index)))?;
            self.adopt_image(setup, Image::new(seed, index))
        })
    }

    pub fn create_new_versions(&self, setup: &Setup) -> Result<()> {
        let (seed, regions) = (setup.seed, &start::boot_regions(setup));
        let versions = (IMAGES..2 * IMAGES).map(|index| Image::new(seed, index));
        let must_write = matches!(&self.admin, Admin::Commands(lab) if lab.has_early_programs());
        let create = |image: Image| {
            self.runtime.block_on(async {
                self.array.create_image(&image_name(image.index), image).await?;
                if must_write { self.write_regions(image, regions).await } else { Ok(()) }
            })
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = versions.clone().map(|image| scope.spawn(move || create(image))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("creating an image doesn't panic"))
        })?;
        versions.into_iter().try_for_each(|image| self.adopt_image(setup, image))
    }

    /// For an array that would generate other content. What it generates outside these regions is never asked for.
    async fn write_regions(&self, image: Image, regions: &BTreeSet<u64>) -> Result<()> {
        let client = self.array.open(&image_name(image.index)).await?;
        let mut bytes = vec![0; REGION_BYTES as usize];
        for offset in regions.iter().map(|region| image.place(region * REGION_BYTES)) {
            image.fill(offset, &mut bytes);
            client.write(offset, &bytes).await?;
        }
        Ok(())
    }

    fn adopt_image(&self, setup: &Setup, image: Image) -> Result<()> {
        let name = image_name(image.index);
        match &self.admin {
            Admin::Nobody => Ok(()),
            Admin::Library(operator) => self.runtime.block_on(operator.adopt_image(
                &name,
                Content::AsItIs,
                indexing(setup, image),
                Companions::Respect,
            )),
            // Another build would have to read all of the image for an index, if it knows of them at all.
            Admin::Commands(lab) => {
                let knows_indexes = lab.run(&["image", "adopt", "--help"])?.contains("--no-index");
                let flags: &[&str] = if knows_indexes { &["--no-index"] } else { &[] };
                lab.run(&[&["image", "adopt", &name], flags].concat()).map(drop)
            }
        }
    }

    pub fn create_disks(&self, desktops: &[Assignment]) -> Result<()> {
        let names = |desktop: &Assignment| (disk_name(desktop.desktop), image_name(desktop.image));
        let clones: Vec<(String, String)> = desktops.iter().map(names).collect();
        match &self.admin {
            Admin::Nobody => {}
            Admin::Library(operator) => self.runtime.block_on(operator.clone_disks(&clones))?,
            Admin::Commands(lab) => clone_by_command(lab, &clones)?,
        }
        let lack_content = matches!(self.admin, Admin::Nobody) || self.exported_folder.is_some();
        if lack_content {
            clones.iter().try_for_each(|(disk, image)| self.runtime.block_on(self.array.clone_volume(disk, image)))?;
        }
        self.make_redo_logs_thin(&clones.iter().map(|(disk, _)| disk.as_str()).collect())
    }

    /// As files they would take as much of this machine's disk as the desktops write.
    fn make_redo_logs_thin(&self, disks: &BTreeSet<&str>) -> Result<()> {
        let Some(folder) = &self.exported_folder else { return Ok(()) };
        for entry in std::fs::read_dir(folder)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if RedoLogName::parse(&name).is_some_and(|log| disks.contains(log.disk.as_str())) {
                self.runtime.block_on(self.array.make_thin(&name))?;
            }
        }
        Ok(())
    }

    /// Says whether there was a cache to drain.
    pub fn drain(&self) -> Result<bool> {
        match &self.admin {
            Admin::Nobody => return Ok(false),
            Admin::Library(operator) => self.runtime.block_on(operator.drain(&[""; 0]))?,
            Admin::Commands(lab) => drop(lab.run(&["drain"])?),
        }
        Ok(true)
    }

    /// Until every disk would outlive all hosts. A drain leaves a disk dirty if its client's hang-up is still under way.
    pub fn drain_until_clean(&self) -> Result<()> {
        let deadline = Instant::now() + CLEAN_LIMIT;
        while let Some(disk) = self.disks()?.into_iter().find(|disk| disk.state != "clean") {
            ensure!(Instant::now() < deadline, "{} is still {} after a drain", disk.name, disk.state);
            self.drain()?;
        }
        Ok(())
    }

    /// Whether any disk has a client.
    pub fn is_in_use(&self) -> Result<bool> {
        Ok(self.disks()?.iter().any(|disk| disk.clients > 0))
    }

    /// Whether any disk lacks copies, or still counts on a host that has failed.
    pub fn any_disk_depends_on(&self, host: &str) -> Result<bool> {
        // A disk without peers is clean, and needs nothing of its owner.
        let holds_log =
            |disk: &DiskStatus| !disk.peers.is_empty() && disk.owner.iter().chain(&disk.peers).any(|name| name == host);
        let is_moving = |disk: &DiskStatus| matches!(disk.state.as_str(), "recovering" | "waiting");
        let depends =
            |disk: &DiskStatus| disk.short_of_copies || holds_log(disk) || is_moving(disk) && !disk.peers.is_empty();
        Ok(self.disks()?.iter().any(depends))
    }

    fn disks(&self) -> Result<Vec<DiskStatus>> {
        match &self.admin {
            Admin::Nobody => Ok(Vec::new()),
            Admin::Library(operator) => {
                Ok(serde_json::from_value(serde_json::to_value(self.runtime.block_on(operator.list_disks())?)?)?)
            }
            Admin::Commands(lab) => lab.disks(),
        }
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

fn clone_by_command(lab: &Lab, clones: &[(String, String)]) -> Result<()> {
    let mut by_image = BTreeMap::<&str, Vec<&str>>::new();
    clones.iter().for_each(|(disk, image)| by_image.entry(image).or_default().push(disk));
    let clone =
        |(image, disks): (&str, Vec<&str>)| lab.run(&[&["disk", "clone", "--from", image], &disks[..]].concat());
    by_image.into_iter().map(clone).try_for_each(|printed| printed.map(drop))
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
