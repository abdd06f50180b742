//! `image create --from-disk`: an image that is a copy of one moment of a disk (D12).
//!
//! A layered disk is read from a snapshot, so its VM may go on writing. A plain disk is read as for an export.

use super::READINGS;
use super::disk::{Source, Tolerance};
use super::moment::{Moment, Overtaken};
use crate::Operator;
use crate::folders::Filling;
use crate::names::disk_names::Heir;
use crate::names::limits::check_name;
use anyhow::{Context, Result, bail};
use blockpool_block::{Block, BlockRange, DiskRecord, Fingerprint, Volume};
use blockpool_cluster::etcd::{Claim, Claimed};
use blockpool_pool::index::{self, ENTRIES};
use blockpool_store::Snapshot;
use futures::channel::mpsc;
use futures::{SinkExt, StreamExt};

/// So many pieces of the index, of 4 KiB each, may wait while earlier ones are written.
const QUEUED_PIECES: usize = 1024;

pub struct FromDisk {
    pub disk: String,
    pub snapshot: Option<String>,
    pub tolerance: Tolerance,
}

impl Operator {
    pub async fn create_image(&self, name: &str, from: &FromDisk) -> Result<()> {
        check_name(name)?;
        let (claims, disk) = (self.claims(), self.disk(&from.disk).await?);
        let snapshot = from.snapshot.as_ref().map(|name| format!(" --snapshot {name}")).unwrap_or_default();
        let command = format!("image create NAME --from-disk {}{snapshot}{}", disk.name, from.tolerance.options());
        if from.snapshot.is_some() {
            self.moment_of(from, from.snapshot.as_deref()).open().await.with_context(|| cant_copy(&disk))?;
        }
        for _ in 0..READINGS {
            let claim = Claim::to_make(command.clone());
            claims.make_way_for_volume(name, &claim).await?;
            let claimed = claims.take(name, &claim).await?;
            self.ensure_no_reader_awaits(&claimed, Heir::New).await?;
            let make = async {
                let (volume, digest) = self.hold_and_copy(&claimed, &disk, from).await?;
                self.inherit_trace(volume.id, &disk).await.map(|()| (volume, digest))
            };
            match claims.or_undo(&claimed, make).await {
                Ok((volume, digest)) => {
                    return self.publish_image(&claimed, volume, Some(digest), self.name_reuse).await;
                }
                Err(error) if error.is::<Overtaken>() => {}
                Err(error) => return Err(error.context(cant_copy(&disk))),
            }
        }
        bail!("{}: {Overtaken}, and a plain disk has no snapshots; stop its VM", cant_copy(&disk))
    }

    /// The command's own snapshot exists only under the image's claim, so the next run finds one that this has left.
    async fn hold_and_copy(
        &self,
        claimed: &Claimed,
        disk: &DiskRecord,
        from: &FromDisk,
    ) -> Result<(Volume, Fingerprint)> {
        if from.snapshot.is_some() || disk.home.is_some() {
            return self.copy(claimed, self.moment_of(from, from.snapshot.as_deref())).await;
        }
        let name = own_snapshot_for(&claimed.name);
        let left = self.find_snapshot(disk, &name).await?;
        self.claims().ensure_held(claimed).await?;
        if let Some(left) = left {
            self.remove_snapshot(disk, left).await?;
        }
        let id = rand::random();
        let copied = async {
            self.add_snapshot(disk, &name, id).await?;
            self.copy(claimed, self.moment_of(from, Some(&Snapshot::pin(&name, id)))).await
        };
        let copied = copied.await;
        let removed = self.remove_snapshot(disk, Snapshot::pin(&name, id)).await;
        copied.and_then(|copied| removed.map(|()| copied))
    }

    fn moment_of<'a>(&'a self, from: &'a FromDisk, snapshot: Option<&'a str>) -> Moment<'a> {
        Moment { source: Source::Cluster(self), name: &from.disk, snapshot, tolerance: from.tolerance, bars: self.bars }
    }

    /// The index is made of the disk's own fingerprints, so it would show a copy that has gone wrong.
    async fn copy(&self, claimed: &Claimed, moment: Moment<'_>) -> Result<(Volume, Fingerprint)> {
        let disk = moment.open().await?;
        let volume = self.claims().make_unfilled(claimed, disk.description.size_bytes).await?;
        let (sender, pieces) = mpsc::channel(QUEUED_PIECES);
        let fill = async {
            let (mut sender, mut pages, filling) = (sender, Pages::default(), Filling::of(&self.array, &volume));
            let take = async |blocks: Vec<(BlockRange, Block)>| {
                for piece in pages.add(&blocks) {
                    sender.send(piece).await?;
                }
                filling.store_blocks(blocks).await
            };
            moment.read(&disk, "copying", take).await?;
            if let Some(piece) = pages.finish() {
                sender.send(piece).await?;
            }
            filling.prove().await
        };
        let (digest, ()) = tokio::try_join!(self.write_index(&volume, pieces.map(Ok)), fill)?;
        self.claims().finish_filling(&volume).await.map(|()| (volume, digest))
    }
}

/// No operator's snapshot has a colon in its name.
pub fn own_snapshot_for(image: &str) -> String {
    format!("image:{image}")
}

fn cant_copy(disk: &DiskRecord) -> String {
    format!("can't copy disk {}", disk.name)
}

/// Gathers the fingerprints of blocks that come in order. It has the number of the page that is not yet whole.
#[derive(Default)]
struct Pages(Option<(u64, Vec<Fingerprint>)>);

impl Pages {
    /// Gives the pieces of the pages that these blocks leave behind. Those with only zeros have none.
    fn add(&mut self, blocks: &[(BlockRange, Block)]) -> Vec<(u64, Option<Block>)> {
        let mut pieces = Vec::new();
        for (range, block) in blocks.iter().filter(|(_, block)| !block.is_zero()) {
            let page = range.start / ENTRIES;
            if self.0.as_ref().is_some_and(|(open, _)| *open != page) {
                pieces.extend(self.finish());
            }
            let (_, fingerprints) = self.0.get_or_insert_with(|| (page, vec![Fingerprint::ZERO; ENTRIES as usize]));
            fingerprints[(range.start % ENTRIES) as usize] = block.fingerprint();
        }
        pieces
    }

    fn finish(&mut self) -> Option<(u64, Option<Block>)> {
        self.0.take().map(|(page, fingerprints)| (page, Some(index::listing(fingerprints))))
    }
}
