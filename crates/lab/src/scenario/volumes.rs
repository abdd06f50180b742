//! A run's images and disks: making them, draining them, and checking what the array holds in the end.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use blockpool_admin::{CloneSource, Companions, Content, Indexing, Layout, Operator};
use blockpool_array::ArrayConfig;
use blockpool_block::{BlockRange, DiskId};
use blockpool_config::Config;
use tokio::runtime::Runtime;

use super::indexes::indexing;
use super::other_build::{adopt_by, is_early_lab};
use super::{Setup, boots};
use crate::array::{Control, Written};
use crate::cluster::{Backend, DiskStatus, Lab};
use crate::content::{BLOCK_BYTES, IMAGES, Image, REGION_BYTES};
use crate::desktops::{Assignment, Ledger, disk_name, image_name};
use crate::stored;

const CHECKS_AT_ONCE: usize = 8;
const CLEAN_LIMIT: Duration = Duration::from_secs(60);

pub struct Volumes {
    array_address: SocketAddr,
    array: Control,
    admin: Admin,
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
        volumes.admin = if lab.spec().programs.is_some() && lab.spec().backend != Backend::Mount {
            Admin::Commands(Box::new(Lab::open(lab.dir())?))
        } else {
            Admin::Library(Box::new(volumes.runtime.block_on(Operator::connect(&operators_config(lab)?))?))
        };
        Ok(volumes)
    }

    pub fn of_array(array_address: SocketAddr) -> Result<Volumes> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let array = runtime.block_on(Control::connect(array_address))?;
        Ok(Volumes { array_address, array, admin: Admin::Nobody, runtime })
    }

    pub fn create_images(&self, setup: &Setup) -> Result<()> {
        let seed = setup.seed;
        (0..IMAGES).try_for_each(|index| {
            self.runtime.block_on(self.array.create_image(&image_name(index), Image::new(seed, index)))?;
            self.adopt_image(setup, Image::new(seed, index))
        })
    }

    pub fn create_new_versions(&self, setup: &Setup) -> Result<()> {
        let (seed, regions) = (setup.seed, &boots::boot_regions(setup));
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
            Admin::Commands(lab) => {
                if let Some(programs) = setup.programs.as_deref().filter(|programs| !is_early_lab(programs))
                    && let Indexing::Given(pieces) = indexing(setup, image)
                {
                    return adopt_by(programs, &lab.config_path(), &name, &pieces);
                }
                // An early build would have to read all of the image for an index, if it knows of them at all.
                // Later builds leave the option out of their help.
                let knows_indexes = lab.run(&["image", "adopt", "--no-index", "--help"]).is_ok();
                let flags: &[&str] = if knows_indexes { &["--no-index"] } else { &[] };
                lab.run(&[&["image", "adopt", &name], flags].concat()).map(drop)
            }
        }
    }

    pub fn create_disks(&self, desktops: &[Assignment]) -> Result<()> {
        self.create_disks_as(desktops, Layout::Layered)
    }

    /// Another build's commands make their usual kind.
    pub fn create_disks_as(&self, desktops: &[Assignment], layout: Layout) -> Result<()> {
        let names = |desktop: &Assignment| (disk_name(desktop.desktop), image_name(desktop.image));
        let clones: Vec<(String, String)> = desktops.iter().map(names).collect();
        match &self.admin {
            Admin::Nobody => clones
                .iter()
                .try_for_each(|(disk, image)| self.runtime.block_on(self.array.clone_volume(disk, image)))?,
            Admin::Library(operator) => {
                self.runtime.block_on(operator.clone_disks(&clones, layout, CloneSource::Trusted))?
            }
            Admin::Commands(lab) => clone_by_command(lab, &clones)?,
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

    /// Waits until all disks are clean without a drain, or for this long.
    pub fn let_disks_close(&self, limit: Duration) -> Result<()> {
        let deadline = Instant::now() + limit;
        while Instant::now() < deadline && self.disks()?.iter().any(|disk| disk.state != "clean") {
            std::thread::sleep(Duration::from_millis(200));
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

    /// Checks what the array holds of every desktop that has a ledger in this folder.
    pub fn check(&self, ledgers: &Path) -> Result<()> {
        let (folders, desktops) = (self.folders()?, Ledger::desktops_in(ledgers)?);
        let check = async |desktop: u32| {
            let (disk, array) = (disk_name(desktop), Control::connect(self.array_address).await?);
            let written = match folders.get(&disk) {
                Some(id) => stored::written(&array, *id).await.with_context(|| disk.clone())?,
                None => written_to_volume(&array, &disk).await?,
            };
            compare(&disk, &written, &Ledger::load(&Ledger::path(ledgers, desktop))?)
        };
        let check_share = &|first: usize| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            desktops
                .iter()
                .skip(first)
                .step_by(CHECKS_AT_ONCE)
                .try_for_each(|desktop| runtime.block_on(check(*desktop)))
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..CHECKS_AT_ONCE).map(|first| scope.spawn(move || check_share(first))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("checking doesn't panic"))
        })
    }

    /// What a drained disk has written.
    pub fn written_to_folder(&self, disk: &str) -> Result<Vec<(BlockRange, Written)>> {
        let id = self.folders()?.remove(disk).with_context(|| format!("{disk} has no folder"))?;
        self.runtime.block_on(stored::written(&self.array, id))
    }

    /// Of the layered disks. A drained plain disk is checked by its volume.
    fn folders(&self) -> Result<BTreeMap<String, DiskId>> {
        let layered = self.disks()?.into_iter().filter(|disk| disk.layout != "plain");
        Ok(layered.filter_map(|disk| disk.id().map(|id| (disk.name, id))).collect())
    }
}

/// For the bare array and the programs of 0.2.0 or earlier, where a disk is a volume.
async fn written_to_volume(array: &Control, volume: &str) -> Result<Vec<(BlockRange, Written)>> {
    Ok(array.written(volume).await?.into_iter().map(|(block, content)| (block..block + 1, content)).collect())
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

/// Blocks that the array was never sent are still the image's, so only those that either side wrote can differ.
fn compare(disk: &str, written: &[(BlockRange, Written)], ledger: &Ledger) -> Result<()> {
    let never_sent = ledger.written_blocks().filter(|block| content_of(written, *block).is_none());
    let of_image = |block| (block..block + 1, Written::Pattern(ledger.image().pattern(block)));
    let untouched: Vec<_> = never_sent.map(of_image).collect();
    for (blocks, content) in written.iter().chain(&untouched) {
        for block in blocks.clone() {
            let is_right = ledger.whole_pattern(block).is_some_and(|pattern| *content == Written::Pattern(pattern))
                || ledger.first_wrong(block * BLOCK_BYTES as u64, &content.bytes(), &[]).is_none();
            ensure!(is_right, "after the drain, block {block} of {disk} is wrong on the array");
        }
    }
    Ok(())
}

/// `written` is in order.
pub(super) fn content_of(written: &[(BlockRange, Written)], block: u64) -> Option<&Written> {
    let (blocks, content) = written.get(written.partition_point(|(blocks, _)| blocks.end <= block))?;
    blocks.contains(&block).then_some(content)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::content::Pattern;
    use blockpool_workload::ledger::Write;

    #[test]
    fn a_missing_a_stale_and_a_stray_block_are_each_found() {
        let mut ledger = Ledger::new(Image::new(1, 0));
        ledger.acknowledge(&Write { offset: 4096, length: 4096, patterns: vec![Pattern(7)] });
        let right = (1..2, Written::Pattern(Pattern(7)));
        compare("disk", std::slice::from_ref(&right), &ledger).unwrap();
        for wrong in [vec![], vec![(1..2, Written::Pattern(Pattern(6)))], vec![right, (5..9, Written::Zeros)]] {
            assert!(compare("disk", &wrong, &ledger).is_err(), "{wrong:?}");
        }
    }
}
