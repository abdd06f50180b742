//! Finding the disks and images that hold a qcow2 overlay on an image, so that the image is not taken from under them.

use crate::folders::{open_snapshot, own_first_block};
use crate::images::formats::backing_file;
use crate::names::left_out::LeftOut;
use crate::{Operator, some_of};
use anyhow::{Context, Result, ensure};
use blockpool_block::{BLOCK_BYTES, DiskId, DiskRecord, Image, Volume};
use blockpool_cluster::etcd::Named;
use blockpool_disk::Tenure;
use blockpool_store::Snapshot;
use futures::{StreamExt, TryStreamExt, stream};
use std::time::Duration;
use tokio::time::timeout;

const READS_IN_FLIGHT: usize = 64;
/// One LUN that hangs must not hold the command up for good.
const READ_WITHIN: Duration = Duration::from_secs(30);

/// What to do about an image on which disks or other images hold overlays.
#[derive(Clone, Copy)]
pub enum Overlays {
    Protect,
    /// The function tells the names of what is known to be raw, whatever its guest has written.
    ProtectUnlessRaw(fn(&str) -> bool),
    Ignore,
}

/// What may hold an overlay.
enum Suspect<'a> {
    Disk(&'a DiskRecord),
    Image(&'a Volume),
    LeftOut(&'a LeftOut),
}

/// Each with what its export adds to the suspect's name: nothing, or `/SNAPSHOT`.
type FirstBlocks = Vec<(String, Vec<u8>)>;

fn only(block: Vec<u8>) -> FirstBlocks {
    vec![(String::new(), block)]
}

impl Operator {
    /// Reads the first block of every disk, snapshot and other image, and fails if it can't. A volume that this machine
    /// doesn't see may be a LUN that the hosts do. Overlays that are kept elsewhere rely on [`Image::pinned_name`].
    pub(crate) async fn ensure_no_overlays(
        &self,
        image: &Image,
        left_out: &[LeftOut],
        overlays: Overlays,
    ) -> Result<()> {
        let is_raw = match overlays {
            Overlays::Protect => |_: &str| false,
            Overlays::ProtectUnlessRaw(is_raw) => is_raw,
            Overlays::Ignore => return Ok(()),
        };
        let (name, names) = (&image.volume.name, self.etcd.names().await?);
        let named = names.iter().filter(|it| !is_raw(&it.name)).filter_map(|name| match &name.named {
            Named::Image(other) if other.id != image.id => Some(Suspect::Image(&other.volume)),
            Named::Disk(disk) => Some(Suspect::Disk(disk)),
            _ => None,
        });
        let overlays_in = async |suspect| {
            let (suspect, blocks) = match suspect {
                Suspect::Disk(disk) => (disk.name.to_string(), self.first_blocks_of_disk(disk).await),
                Suspect::Image(volume) => (volume.to_string(), self.first_block_of_volume(volume).await.map(only)),
                Suspect::LeftOut(it) => (it.to_string(), self.first_blocks_of_left_out(it).await),
            };
            let blocks = blocks.with_context(|| {
                format!("can't tell whether {suspect} is an overlay on {name}; add --ignore-overlays if none is")
            })?;
            let overlays =
                blocks.iter().filter(|(_, block)| backing_file(block).is_some_and(|it| refers_to(it, image)));
            anyhow::Ok(Vec::from_iter(overlays.map(|(suffix, _)| format!("{suspect}{suffix}"))))
        };
        let reads = Vec::from_iter(named.chain(left_out.iter().map(Suspect::LeftOut)).map(overlays_in));
        let overlays: Vec<String> = stream::iter(reads).buffered(READS_IN_FLIGHT).try_concat().await?;
        // On a raw disk the guest has written the header, so nothing is advised that would act on that disk (R33).
        ensure!(
            overlays.is_empty(),
            "image {name} may be the backing file of qcow2 overlays in {}; if no VM uses those as qcow2 any more, add \
             --ignore-overlays",
            some_of(&overlays)
        );
        Ok(())
    }

    async fn first_blocks_of_disk(&self, disk: &DiskRecord) -> Result<FirstBlocks> {
        let read = async {
            // This waits out a failover, and fails with the reason if the disk can't be read.
            let (head, description) = self.look_up(disk).await?;
            self.with_those_of_snapshots(self.first_block(disk, &head).await?, disk.id, description.snapshots).await
        };
        match read.await {
            Err(_) if self.contacts.witnessed_head(disk.id).await?.is_some_and(|it| it.tenure == Tenure::Deleted) => {
                Ok(Vec::new())
            }
            blocks => blocks,
        }
    }

    async fn first_blocks_of_left_out(&self, left_out: &LeftOut) -> Result<FirstBlocks> {
        let own = self.first_block_of_left_out(left_out).await?;
        let snapshots = self.description_of(left_out).await?.map(|it| it.snapshots).unwrap_or_default();
        self.with_those_of_snapshots(own, left_out.disk(), snapshots).await
    }

    async fn with_those_of_snapshots(
        &self,
        own: Vec<u8>,
        disk: DiskId,
        snapshots: Vec<Snapshot>,
    ) -> Result<FirstBlocks> {
        let mut blocks = only(own);
        for snapshot in snapshots {
            let read =
                async { own_first_block(&self.array, &open_snapshot(&self.array, disk, &snapshot).await?).await };
            let block = read.await.with_context(|| format!("its snapshot {:?} can't be read", snapshot.name))?;
            blocks.push((format!("/{}", snapshot.name), block));
        }
        Ok(blocks)
    }

    pub(crate) async fn first_block_of_volume(&self, volume: &Volume) -> Result<Vec<u8>> {
        let read = timeout(READ_WITHIN, self.array.read(volume, 0, BLOCK_BYTES)).await;
        _ = self.array.close(&[volume.to_string()]).await;
        Ok(read.context("the array doesn't answer")??.into())
    }
}

/// Whether a backing file, in any of QEMU's notations, is the image's export or its file on the array.
pub(crate) fn refers_to(backing_file: &str, image: &Image) -> bool {
    let is_image = |export: &str| export == &*image.volume.name || export.replace("%40", "@") == image.pinned_name();
    if let Some(options) = backing_file.strip_prefix("json:") {
        return options.split('"').any(|value| refers_to(value, image));
    }
    match backing_file.split_once(":exportname=") {
        Some((_, export)) => is_image(export),
        None => backing_file.split('?').next().and_then(|path| path.rsplit('/').next()).is_some_and(is_image),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::{ImageId, Volume, VolumeId};

    #[test]
    fn each_notation_of_a_backing_file_is_understood() {
        let image = Image::new(ImageId(0xab), Volume::new("base", VolumeId(1), 4096));
        for file in [
            "nbd+unix:///base?socket=/run/nbd.sock",
            "nbd+unix:///base@00000000000000ab?socket=/run/nbd.sock",
            "nbd://hv1:10809/base%4000000000000000ab",
            "nbd:unix:/run/nbd.sock:exportname=base",
            r#"json:{"driver": "nbd", "export": "base"}"#,
            "/srv/blockpool/base",
        ] {
            assert!(refers_to(file, &image), "{file}");
        }
        for file in ["nbd+unix:///base2?socket=/run/base", "nbd://base/other", "nbd://hv1/base@00000000000000cd"] {
            assert!(!refers_to(file, &image), "{file}");
        }
    }
}
