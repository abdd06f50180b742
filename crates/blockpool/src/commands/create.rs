//! Making images and disks: claim the name, prepare the volume, and only then publish.

use super::{Operator, first_failure};
use anyhow::{Context, Result, anyhow, bail, ensure};
use blockpool_block::{BLOCK_BYTES, BlockRange, DiskId, Image, METADATA_SLOTS, METADATA_VOLUME};
use blockpool_cluster::etcd::{Claimed, Named};
use blockpool_log::{Origin, Record, bitmap};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;

pub(super) const CHUNK_BYTES: usize = 1 << 20;
pub(super) const CHUNKS_IN_FLIGHT: usize = 16;
const CLONES_IN_FLIGHT: usize = 128;
/// Addresses of blocks then fit 32 bits.
const MAX_DISK_BYTES: u64 = 16 << 40;

/// The slots that were free when the command began, each given out once.
struct FreeSlots(Mutex<Box<dyn Iterator<Item = u32> + Send>>);

impl Operator {
    pub async fn import_image(&self, name: &str, path: &Path) -> Result<()> {
        check_name(name)?;
        let (file, size_bytes) = open_raw(path).with_context(|| format!("can't read {}", path.display()))?;
        check_size(size_bytes).with_context(|| path.display().to_string())?;
        self.ensure_unused(name).await?;
        let claimed = self.claim(name, true).await?;
        let fill = async {
            self.array.create(name, size_bytes).await?;
            self.copy_in(&file, name, size_bytes).await
        };
        self.or_undo(&claimed, fill).await?;
        self.publish_image(&claimed, size_bytes).await
    }

    /// Nothing may write to the volume ever again.
    pub async fn adopt_image(&self, name: &str) -> Result<()> {
        check_name(name)?;
        let claimed = self.claim(name, false).await?;
        let size_bytes = self.or_undo(&claimed, self.adopt_volume(name)).await?;
        self.publish_image(&claimed, size_bytes).await
    }

    pub async fn create_disk(&self, name: &str, size_bytes: u64) -> Result<()> {
        check_name(name)?;
        check_size(size_bytes)?;
        self.ensure_enough_hosts().await?;
        self.ensure_unused(name).await?;
        let claimed = self.claim(name, true).await?;
        self.or_undo(&claimed, async { Ok(self.array.create(name, size_bytes).await?) }).await?;
        self.publish_disk(&claimed, Record::new(claimed.new_disk_id(), claimed.volume(size_bytes), None)).await
    }

    /// Nothing else may be using the volume. With an image, gives how many of the disk's bytes it shares with it.
    pub async fn adopt_disk(&self, name: &str, scan_against: Option<&str>) -> Result<u64> {
        check_name(name)?;
        self.ensure_enough_hosts().await?;
        let Some(image) = scan_against else {
            let claimed = self.claim(name, false).await?;
            let size_bytes = self.or_undo(&claimed, self.adopt_volume(name)).await?;
            self.publish_disk(&claimed, Record::new(claimed.new_disk_id(), claimed.volume(size_bytes), None)).await?;
            return Ok(0);
        };
        let image = self.image(image).await?;
        let (claimed, origin) = self.claim_with_slot(name, false, &image, &self.free_slots().await?).await?;
        let id = claimed.new_disk_id();
        let scan = async {
            let size_bytes = self.adopt_volume(name).await?;
            let diverged = self.scan(name, size_bytes, &image).await?;
            self.write_bitmap(id, origin.bitmap_slot, &diverged).await?;
            let diverged_blocks: u64 = diverged.iter().map(|range| range.end - range.start).sum();
            Ok((size_bytes, size_bytes.saturating_sub(diverged_blocks * BLOCK_BYTES as u64)))
        };
        let (size_bytes, shared_bytes) = self.or_undo(&claimed, scan).await?;
        self.publish_disk(&claimed, Record::new(id, claimed.volume(size_bytes), Some(origin))).await?;
        Ok(shared_bytes)
    }

    /// Each pair is a new disk's name and an image's.
    pub async fn clone_disks(&self, clones: &[(impl AsRef<str>, impl AsRef<str>)]) -> Result<()> {
        let clones: Vec<(&str, &str)> = clones.iter().map(|(name, image)| (name.as_ref(), image.as_ref())).collect();
        clones.iter().try_for_each(|(name, _)| check_name(name))?;
        let mut images = BTreeMap::new();
        for name in clones.iter().map(|(_, image)| *image).collect::<BTreeSet<_>>() {
            images.insert(name, self.image(name).await?);
        }
        self.ensure_enough_hosts().await?;
        let (slots, volumes) = (self.free_slots().await?, self.array.list().await?);
        let bar = self.disk_bar("cloning", clones.len());
        let make = async |(name, image): (&str, &str)| {
            if volumes.binary_search_by(|volume| volume.as_str().cmp(name)).is_ok() {
                self.ensure_unused(name).await?;
            }
            self.make_clone(name, &images[image], &slots).await.inspect(|()| bar.inc(1))
        };
        let makes: Vec<_> = clones.iter().copied().map(make).collect();
        first_failure(stream::iter(makes).buffer_unordered(CLONES_IN_FLIGHT).collect().await)
    }

    async fn make_clone(&self, name: &str, image: &Image, slots: &FreeSlots) -> Result<()> {
        let (claimed, origin) = self.claim_with_slot(name, true, image, slots).await?;
        let id = claimed.new_disk_id();
        let prepare = async {
            self.array.clone_volume(name, &image.volume.name).await?;
            self.write_bitmap(id, origin.bitmap_slot, &[]).await
        };
        self.or_undo(&claimed, prepare).await?;
        self.publish_disk(&claimed, Record::new(id, claimed.volume(image.volume.size_bytes), Some(origin))).await
    }

    /// Gives its size.
    async fn adopt_volume(&self, name: &str) -> Result<u64> {
        let size_bytes = self.array.size(name).await?;
        check_size(size_bytes).with_context(|| format!("volume {name}"))?;
        // Hosts will take what they read there for durable.
        self.array.sync(name).await?;
        Ok(size_bytes)
    }

    async fn copy_in(&self, file: &File, volume: &str, size_bytes: u64) -> Result<()> {
        let bar = &self.byte_bar("importing", size_bytes);
        let copy = |offset: u64| async move {
            let mut chunk = vec![0; CHUNK_BYTES.min((size_bytes - offset) as usize)];
            file.read_exact_at(&mut chunk, offset).context("can't read the file")?;
            let length = chunk.len() as u64;
            // A new volume reads as zeros already, and stays thin.
            if chunk.iter().any(|byte| *byte != 0) {
                self.array.store(volume, offset, chunk.into()).await?;
            }
            bar.inc(length);
            anyhow::Ok(())
        };
        let offsets = stream::iter((0..size_bytes).step_by(CHUNK_BYTES));
        offsets.map(Ok).try_for_each_concurrent(CHUNKS_IN_FLIGHT, copy).await?;
        Ok(self.array.sync(volume).await?)
    }

    async fn write_bitmap(&self, disk: DiskId, slot: u32, diverged: &[BlockRange]) -> Result<()> {
        self.write_slot(slot, bitmap::encode(disk, diverged.iter().cloned().flatten())).await
    }

    pub(super) async fn write_slot(&self, slot: u32, bytes: Vec<u8>) -> Result<()> {
        let offset = u64::from(slot) * bitmap::SLOT_BLOCKS * BLOCK_BYTES as u64;
        self.array.store(METADATA_VOLUME, offset, bytes.into()).await?;
        Ok(self.array.sync(METADATA_VOLUME).await?)
    }

    /// Hosts start one at a time, so they can't be the ones to refuse.
    async fn ensure_enough_hosts(&self) -> Result<()> {
        let hosts = self.etcd.hosts().await?.iter().filter(|host| !host.entry.retired).count();
        let replicas = self.agreed_replicas().await?;
        ensure!(
            replicas < hosts,
            "replicas is {replicas}, which needs at least {} hosts, and the cluster has {hosts}; start more first",
            replicas + 1
        );
        Ok(())
    }

    /// Comes before a claim that would condemn the volume, so that clearing it never deletes somebody's data.
    async fn ensure_unused(&self, name: &str) -> Result<()> {
        match self.array.size(name).await {
            Err(blockpool_array::Error::NotFound(_)) => Ok(()),
            Err(error) => Err(error.into()),
            Ok(_) => {
                self.ensure_name_is_free(name).await?;
                bail!("a volume named {name} already exists on the array; adopt it, or choose another name")
            }
        }
    }

    async fn ensure_name_is_free(&self, name: &str) -> Result<()> {
        match self.etcd.name(name).await?.map(|name| name.named) {
            None => Ok(()),
            Some(Named::Image(_)) => bail!("an image named {name} already exists; choose another name"),
            Some(Named::Disk(_)) => bail!("a disk named {name} already exists; choose another name"),
            Some(Named::Claimed(_)) => bail!(
                "another command is working on the name {name}; if it was interrupted, run `blockpool disk delete {name}`"
            ),
        }
    }

    async fn claim(&self, name: &str, delete_volume: bool) -> Result<Claimed> {
        loop {
            match self.etcd.claim(name, delete_volume).await? {
                Some(claimed) => return Ok(claimed),
                None => self.ensure_name_is_free(name).await?,
            }
        }
    }

    async fn free_slots(&self) -> Result<FreeSlots> {
        let used = self.etcd.slots().await?.used;
        let free = (0..METADATA_SLOTS as u32).filter(move |slot| !used.contains_key(slot));
        Ok(FreeSlots(Mutex::new(Box::new(free))))
    }

    async fn claim_with_slot(
        &self,
        name: &str,
        delete_volume: bool,
        image: &Image,
        slots: &FreeSlots,
    ) -> Result<(Claimed, Origin)> {
        loop {
            let slot = slots.0.lock().expect("nothing panics under this lock").next();
            let slot = slot.context("the metadata volume has no room for another clone; delete some")?;
            if let Some(claimed) = self.etcd.claim_with_slot(name, delete_volume, slot, image).await? {
                return Ok((claimed, Origin { image: image.clone(), bitmap_slot: slot }));
            }
            self.ensure_name_is_free(name).await?;
            ensure!(self.image(&image.volume.name).await? == *image, "image {} has just been replaced", image.volume);
        }
    }

    /// Gives the name back if `work` fails. If that fails too, the claim stays for `disk delete`.
    async fn or_undo<T>(&self, claimed: &Claimed, work: impl Future<Output = Result<T>>) -> Result<T> {
        let result = work.await;
        if let Err(error) = &result {
            let _ = match error.downcast_ref() {
                Some(blockpool_array::Error::Exists(_)) => self.etcd.free(claimed).await.map_err(Into::into),
                _ => self.clear(claimed).await,
            };
        }
        result
    }

    async fn publish_image(&self, claimed: &Claimed, size_bytes: u64) -> Result<()> {
        let image = Image { id: claimed.new_image_id(), volume: claimed.volume(size_bytes) };
        self.etcd.publish_image(claimed, image).await?.then_some(()).ok_or_else(|| lost(claimed))
    }

    async fn publish_disk(&self, claimed: &Claimed, record: Record) -> Result<()> {
        self.etcd.publish_disk(claimed, &record).await?.then_some(()).ok_or_else(|| lost(claimed))
    }
}

fn lost(claimed: &Claimed) -> anyhow::Error {
    anyhow!("{} was deleted by another command before it was finished", claimed.name)
}

fn check_name(name: &str) -> Result<()> {
    blockpool_array::check_name(name)?;
    ensure!(!name.starts_with('_'), "names that begin with '_' are blockpool's own; choose another than {name}");
    Ok(())
}

fn check_size(size_bytes: u64) -> Result<()> {
    ensure!(
        (1..=MAX_DISK_BYTES).contains(&size_bytes),
        "the size must be from 1 byte to 16 TiB, not {size_bytes} bytes"
    );
    Ok(())
}

/// Seeking finds the size of a block device too.
fn open_raw(path: &Path) -> Result<(File, u64)> {
    let mut file = File::open(path)?;
    ensure!(!file.metadata()?.is_dir(), "it is a folder");
    let size_bytes = file.seek(SeekFrom::End(0))?;
    Ok((file, size_bytes))
}
