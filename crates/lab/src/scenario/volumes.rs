//! A run's images and disks: making them, draining them, and checking what the array holds in the end.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use blockpool::commands::{CloneSource, Companions, Content, Operator};
use blockpool_config::Config;
use blockpool_array::ArrayConfig;
use futures::{StreamExt, TryStreamExt};
use tokio::runtime::Runtime;

use super::indexes::indexing;
use super::{Setup, start};
use crate::array::{Control, Written};
use crate::cluster::{Backend, DiskStatus, Lab};
use crate::content::{BLOCK_BYTES, IMAGE_BYTES, IMAGES, Image, REGION_BYTES};
use crate::desktops::{Assignment, Ledger, disk_name, image_name};
use crate::stored::{Blocks, DiskManifest, Storage, StoredDisk};

const CHECKS_AT_ONCE: usize = 4;
const CLEAN_LIMIT: Duration = Duration::from_secs(60);

pub struct Volumes {
    array_address: SocketAddr,
    array: Control,
    admin: Admin,
    /// The hosts reach the array through mounts.
    has_mounts: bool,
    /// Set if the hosts are of this build, whose manifests and block maps the lab can read.
    storage: Option<Storage>,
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
        volumes.has_mounts = lab.spec().backend == Backend::Mount;
        volumes.admin = if lab.spec().programs.is_some() && !volumes.has_mounts {
            Admin::Commands(Box::new(Lab::open(lab.dir())?))
        } else {
            volumes.storage = Some(Storage::of_thin_volumes(&lab.volumes_dir(), volumes.array_address));
            Admin::Library(Box::new(volumes.runtime.block_on(Operator::connect(&operators_config(lab)?))?))
        };
        Ok(volumes)
    }

    pub fn of_array(array_address: SocketAddr) -> Result<Volumes> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let array = runtime.block_on(Control::connect(array_address))?;
        Ok(Volumes { array_address, array, admin: Admin::Nobody, has_mounts: false, storage: None, runtime })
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
                // Later builds leave the option out of their help.
                let knows_indexes = lab.run(&["image", "adopt", "--no-index", "--help"]).is_ok();
                let flags: &[&str] = if knows_indexes { &["--no-index"] } else { &[] };
                lab.run(&[&["image", "adopt", &name], flags].concat()).map(drop)
            }
        }
    }

    pub fn create_disks(&self, desktops: &[Assignment]) -> Result<()> {
        let names = |desktop: &Assignment| (disk_name(desktop.desktop), image_name(desktop.image));
        let clones: Vec<(String, String)> = desktops.iter().map(names).collect();
        match &self.admin {
            Admin::Nobody => clones
                .iter()
                .try_for_each(|(disk, image)| self.runtime.block_on(self.array.clone_volume(disk, image)))?,
            Admin::Library(operator) => self.runtime.block_on(operator.clone_disks(&clones, CloneSource::Trusted))?,
            Admin::Commands(lab) => clone_by_command(lab, &clones)?,
        }
        if self.has_mounts { self.make_thin(&clones) } else { Ok(()) }
    }

    /// Moves the disks' content to thin volumes. As files they would take as much space as the desktops write.
    fn make_thin(&self, clones: &[(String, String)]) -> Result<()> {
        let manifests = self.manifests()?;
        self.runtime.block_on(async {
            for (disk, image) in clones {
                let manifest = manifests.get(disk).with_context(|| format!("{disk} has no manifest"))?;
                if manifest.is_linked() {
                    self.array.make_thin(disk).await?;
                } else {
                    self.array.clone_volume(disk, image).await?;
                }
                self.array.make_thin(&manifest.redo_log.name).await?;
            }
            Ok(())
        })
    }

    fn manifests(&self) -> Result<BTreeMap<String, DiskManifest>> {
        self.storage.as_ref().map_or_else(|| Ok(BTreeMap::new()), Storage::manifests)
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

    /// Checks the volume and the block map of every desktop that has a ledger in this folder.
    pub fn check(&self, ledgers: &Path) -> Result<()> {
        let manifests = &self.manifests()?;
        let checks = Ledger::desktops_in(ledgers)?.into_iter().map(|desktop| {
            let (address, path) = (self.array_address, Ledger::path(ledgers, desktop));
            async move {
                let volume = disk_name(desktop);
                let mut written = Control::connect(address).await?.written(&volume).await?;
                let ledger = Ledger::load(&path)?;
                if let Some(storage) = &self.storage {
                    let manifest = manifests.get(&volume).with_context(|| format!("{volume} has no manifest"))?;
                    let disk = StoredDisk::described_by(storage, manifest).await?;
                    // A linked clone's label follows the disk.
                    written.pop_if(|(block, _)| disk.is_linked && *block == IMAGE_BYTES / BLOCK_BYTES as u64);
                    check_block_map(&volume, &disk, &written, &ledger)?;
                }
                compare(&volume, &written, &ledger)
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

/// With mounts, disks are set up behind them, where that takes no time.
fn operators_config(lab: &Lab) -> Result<Config> {
    let mut config = Config::load(&lab.config_path())?;
    if let ArrayConfig::Files { directory, .. } = &mut config.array {
        *directory = lab.volumes_dir();
    }
    Ok(config)
}

/// A block that the map doesn't list must be right as the image has it. A listed block of a linked clone must have been
/// sent to its volume, which began empty.
fn check_block_map(volume: &str, disk: &StoredDisk, written: &[(u64, Written)], ledger: &Ledger) -> Result<()> {
    let mut of_image = [0; BLOCK_BYTES];
    for block in ledger.written_blocks().filter(|block| !disk.on_volume.contains(*block)) {
        ledger.image().pattern(block).fill(0, &mut of_image);
        let is_right = ledger.first_wrong(block * BLOCK_BYTES as u64, &of_image, &[]).is_none();
        ensure!(is_right, "after the drain, block {block} of {volume} is missing from its block map");
    }
    let never_sent = &disk.on_volume - written.iter().map(|(block, _)| *block).collect::<Blocks>();
    match never_sent.min().filter(|_| disk.is_linked) {
        Some(block) => bail!("after the drain, block {block} of {volume} is listed, and was never sent to its volume"),
        None => Ok(()),
    }
}

/// Blocks that the array was never sent are still the image's, so only those that either side wrote can differ.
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
