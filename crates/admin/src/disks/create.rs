//! Making disks: claim the name, make the volume and the folder, flush the manifest, and only then publish (D10).

use crate::folders::make_folder;
use crate::names::claims::AlreadyExists;
use crate::names::disk_names::Heir;
use crate::names::limits::{SECTOR_BYTES, check_name, check_size};
use crate::names::places::Place;
use crate::{Layout, Operator, first_failure, names::image_names};
use anyhow::{Result, ensure};
use blockpool_array::manifests::Manifest;
use blockpool_block::{DiskRecord, Image, Volume};
use blockpool_cluster::etcd::{Claim, Claimed};
use blockpool_disk::{Head, Switches, Witness};
use blockpool_store::{Description, Home};
use futures::{StreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};

const LAYERED_CLONES_AT_ONCE: usize = 128;
/// Each is copied and read through, with many requests of its own.
const PLAIN_CLONES_AT_ONCE: usize = 4;

/// Whether the volumes of plain clones are compared with their image's index before they are published (R13).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CloneSource {
    Checked,
    /// For an image whose index was [given](crate::Indexing::Given), and may leave pages out.
    Trusted,
}

impl Layout {
    /// As it is added to the command line of a command that has this default.
    pub(crate) fn option(self, default: Layout) -> &'static str {
        match self {
            _ if self == default => "",
            Layout::Plain => " --plain",
            Layout::Layered => " --layered",
        }
    }
}

impl Operator {
    /// The size is rounded up to whole sectors.
    pub async fn create_disk(&self, name: &str, size_bytes: u64, layout: Layout) -> Result<()> {
        check_name(name)?;
        check_size(size_bytes)?;
        let size_bytes = size_bytes.next_multiple_of(SECTOR_BYTES);
        self.ensure_enough_hosts().await?;
        let command = format!("disk create NAME --size {size_bytes}{}", layout.option(Layout::Plain));
        let (claims, claim) = (self.claims(), Claim::to_make(command));
        claims.make_way_for_volume(name, &claim).await?;
        let claimed = claims.take(name, &claim).await?;
        self.ensure_no_reader_awaits(&claimed, Heir::New).await?;
        let home = match layout {
            Layout::Plain => Some(claims.or_undo(&claimed, claims.make_volume(&claimed, size_bytes)).await?),
            Layout::Layered => None,
        };
        self.make_disk(&claimed, Description { home: home.map(new_home), ..Description::blank(size_bytes) }).await
    }

    /// Each pair is a new disk's name and an image's.
    pub async fn clone_disks(
        &self,
        clones: &[(impl AsRef<str>, impl AsRef<str>)],
        layout: Layout,
        source: CloneSource,
    ) -> Result<()> {
        self.clone_with_switches(clones, layout, source, Switches::default(), None).await
    }

    pub async fn clone_with_auto_reset(&self, clones: &[(impl AsRef<str>, impl AsRef<str>)]) -> Result<()> {
        let switches = Switches { auto_reset: true, ..Switches::default() };
        self.clone_with_switches(clones, Layout::Layered, CloneSource::Checked, switches, None).await
    }

    pub(crate) async fn clone_into_set(
        &self,
        clones: &[(&String, &str)],
        set: &str,
        is_persistent: bool,
    ) -> Result<()> {
        let switches = Switches { auto_reset: !is_persistent, ..Switches::default() };
        self.clone_with_switches(clones, Layout::Layered, CloneSource::Checked, switches, Some(set)).await
    }

    async fn clone_with_switches(
        &self,
        clones: &[(impl AsRef<str>, impl AsRef<str>)],
        layout: Layout,
        source: CloneSource,
        switches: Switches,
        set: Option<&str>,
    ) -> Result<()> {
        let clones: Vec<(&str, &str)> = clones.iter().map(|(name, image)| (name.as_ref(), image.as_ref())).collect();
        let mut names = BTreeSet::new();
        for (name, _) in &clones {
            check_name(name)?;
            ensure!(names.insert(name), "{name} is named twice");
        }
        self.array.probe().await?;
        let mut images = BTreeMap::new();
        for name in clones.iter().map(|(_, image)| *image).collect::<BTreeSet<_>>() {
            images.insert(name, self.image_to_clone(name).await?);
        }
        self.ensure_enough_hosts().await?;
        let volumes = self.array.list().await?;
        for image in images.values() {
            self.prepare_for_clones(image).await;
        }
        let bar = self.disk_bar("cloning", clones.len());
        let option = if switches.auto_reset { " --auto-reset" } else { layout.option(Layout::Layered) };
        let make = async |(name, image): (&str, &str)| {
            let claim = Claim::to_make(format!("disk clone NAME --from {image}{option}"));
            if volumes.binary_search_by(|volume| volume.as_str().cmp(name)).is_ok() {
                self.claims().make_way_for_volume(name, &claim).await?;
            }
            let place = set.map(|set| Place { set, disk: name, is_persistent: !switches.auto_reset });
            let claimed = self.claims().take_for_clone(name, &claim, &images[image], place).await?;
            self.make_clone(&claimed, &images[image], layout, source, switches).await.inspect(|()| bar.inc(1))
        };
        let at_once = if layout == Layout::Plain { PLAIN_CLONES_AT_ONCE } else { LAYERED_CLONES_AT_ONCE };
        let makes: Vec<_> = clones.iter().copied().map(make).collect();
        let mut results: Vec<_> = stream::iter(makes).buffer_unordered(at_once).collect().await;
        // A repeated command must not report the disks that its first run has made in the place of a real failure.
        results.sort_by_key(|result| result.as_ref().is_err_and(anyhow::Error::is::<AlreadyExists>));
        first_failure(results)
    }

    pub(crate) async fn image_to_clone(&self, name: &str) -> Result<Image> {
        let image = self.image(name).await?;
        self.ensure_has_digest(&image)?;
        // An etcd that has gone back may name an image that has been deleted.
        if let Some(mishap) = self.array.mishap(&image.volume).await? {
            anyhow::bail!("can't clone {name}: {mishap}; put its volume back on the array");
        }
        Ok(image)
    }

    async fn make_clone(
        &self,
        claimed: &Claimed,
        image: &Image,
        layout: Layout,
        source: CloneSource,
        switches: Switches,
    ) -> Result<()> {
        let (claims, size_bytes) = (self.claims(), image.volume.size_bytes.next_multiple_of(SECTOR_BYTES));
        self.ensure_no_reader_awaits(claimed, Heir::New).await?;
        let copy = async {
            let volume = claims.make_copy(claimed, size_bytes, image).await?;
            if source == CloneSource::Checked {
                self.ensure_is_true_copy(image, &volume).await?;
            }
            Ok(volume)
        };
        let home = if layout == Layout::Plain { Some(new_home(claims.or_undo(claimed, copy).await?)) } else { None };
        let description = Description { origin: Some(image.clone()), home, ..Description::blank(size_bytes) };
        self.make_disk_with(claimed, description, switches).await
    }

    /// Makes the folder of a disk with no written blocks, and publishes it.
    pub(crate) async fn make_disk(&self, claimed: &Claimed, description: Description) -> Result<()> {
        self.make_disk_with(claimed, description, Switches::default()).await
    }

    async fn make_disk_with(&self, claimed: &Claimed, description: Description, switches: Switches) -> Result<()> {
        let make = make_folder(&self.array, claimed.disk_id(), description.clone(), switches);
        let head = self.claims().or_undo(claimed, make).await?;
        self.publish_disk(claimed, &description, head).await
    }

    /// For a disk whose folder has been made, with this description and first head. It clears the claim if it fails.
    pub(crate) async fn publish_disk(&self, claimed: &Claimed, description: &Description, head: Head) -> Result<()> {
        let (id, name, size_bytes) = (claimed.disk_id(), claimed.name.as_str().into(), description.size_bytes);
        let (origin, home) = (description.origin.clone(), description.home.clone().map(|home| home.volume));
        let prepare = async {
            image_names::give_to_disk(&self.array, &claimed.name, self.name_reuse).await?;
            Ok(self.etcd.raise_witness(id, Witness::new(head, None)).await?)
        };
        self.claims().or_undo(claimed, prepare).await?;
        self.claims().finish(claimed, Manifest::Disk(DiskRecord::new(id, name, size_bytes, origin, home))).await
    }

    /// Hosts start one at a time, so they can't be the ones to refuse.
    pub(crate) async fn ensure_enough_hosts(&self) -> Result<()> {
        let hosts = self.etcd.hosts().await?.iter().filter(|host| !host.retired).count();
        let replicas = self.agreed_replicas().await?;
        ensure!(
            replicas < hosts,
            "replicas is {replicas}, which needs at least {} hosts, and the cluster has {hosts}; start more first",
            replicas + 1
        );
        Ok(())
    }
}

fn new_home(volume: Volume) -> Home {
    Home { volume, adopted: 0..0 }
}
