//! The files that carry logs from one cluster to the next (R27), or past their daemon's end (R29). Each is a new volume
//! that only its maker ever writes, so it needs no session and no fence. Its first block is written last, and until
//! then it is unfinished.

use anyhow::{Context, ensure};
use blockpool_array::notices::Notices;
use blockpool_array::{Array, Error, Mishap};
use blockpool_block::{
    BLOCK_BYTES, Block, BlockAddr, ClusterId, DiskId, HostId, Incarnation, OWN_VOLUME_PREFIX, Volume, VolumeId,
};
use blockpool_log::saved::{Content, Head, Holdings, Seen, pages};
use blockpool_log::{Epoch, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const BLOCK: u64 = BLOCK_BYTES as u64;
const BLOCKS_AT_ONCE: usize = 64;
/// Stands for the redo log of a disk that had no usable manifest.
pub const UNKNOWN: VolumeId = VolumeId(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// All that one daemon held, in answer to this request to stop. Only `blockpool recover` reads it.
    Host { stop: u64 },
    /// What this daemon held as it left without etcd, and could no longer change. It counts only with its notice.
    Parting { host: Incarnation },
    /// What the command has chosen from those for one disk, and its newest version.
    Disk { id: DiskId, redo_log: VolumeId, last: Version },
}

#[derive(Clone, Debug)]
pub struct SavedFile {
    /// The one whose etcd was lost.
    pub cluster: ClusterId,
    pub kind: Kind,
    pub volume: Volume,
}

/// Ends a host's file. The first block has its place, its length and its hash.
#[derive(Serialize, Deserialize)]
pub struct Index {
    pub host: String,
    pub replicas: usize,
    pub seen: Vec<Seen>,
    /// Each with its first page, if it has entries.
    pub logs: Vec<(Head, Option<BlockAddr>)>,
}

impl Index {
    /// Its first block, its length and its hash, from the file's first block.
    pub fn place(first: &[u8]) -> Option<(BlockAddr, u64, [u8; 32])> {
        postcard::from_bytes::<(_, _, _)>(first).ok().filter(|(start, ..)| *start > 0)
    }

    pub fn decode(bytes: &[u8], hash: [u8; 32]) -> Option<Index> {
        postcard::from_bytes(bytes).ok().filter(|_| blake3::hash(bytes) == hash)
    }
}

impl SavedFile {
    pub fn of_host(
        cluster: ClusterId,
        kind: Kind,
        (host, replicas): (&str, usize),
        holdings: Holdings,
    ) -> (SavedFile, Vec<Block>) {
        let (id, mut blocks) = (VolumeId(rand::random()), vec![Block::ZERO]);
        let logs = pages::append_all(id, &mut blocks, holdings.logs);
        let index = Index { host: host.into(), replicas, seen: holdings.seen, logs };
        let index = postcard::to_stdvec(&index).expect("it is plain data");
        let root = (blocks.len() as u64, index.len(), *blake3::hash(&index).as_bytes());
        blocks[0] = Block::split(&postcard::to_stdvec(&root).expect("it is plain data")).remove(0);
        blocks.extend(Block::split(&index));
        (SavedFile::new(cluster, kind, id, blocks.len() as u64), blocks)
    }

    pub fn of_disk(cluster: ClusterId, kind: Kind, log: &Content) -> (SavedFile, Vec<Block>) {
        let id = VolumeId(rand::random());
        let blocks = pages::twice(id, log);
        (SavedFile::new(cluster, kind, id, blocks.len() as u64), blocks)
    }

    /// The newest version in it, if it is the saved log of the disk with this id and this redo log.
    pub fn last_of(&self, disk: DiskId, own_redo_log: VolumeId) -> Option<Version> {
        let Kind::Disk { id, redo_log, last } = self.kind else { return None };
        (if redo_log == UNKNOWN { id == disk } else { redo_log == own_redo_log }).then_some(last)
    }

    /// The name that it would have, had it been known whose it is.
    pub fn name_with(&self, redo_log: VolumeId) -> String {
        let Kind::Disk { id, last, .. } = self.kind else { return self.volume.to_string() };
        let kind = Kind::Disk { id, redo_log, last };
        SavedFile::new(self.cluster, kind, self.volume.id, self.volume.size_bytes / BLOCK).volume.to_string()
    }

    fn new(cluster: ClusterId, kind: Kind, id: VolumeId, blocks: u64) -> SavedFile {
        let what = match kind {
            Kind::Host { stop } => format!("{stop:x}"),
            Kind::Parting { host } => format!("{:x}.{:x}", host.host.0, host.run),
            Kind::Disk { id, redo_log, last } => {
                format!("{:x}.{redo_log}-{:x}-{:x}", id.0, last.epoch.0, last.sequence)
            }
        };
        let name = format!("{OWN_VOLUME_PREFIX}saved-{cluster}-{id}-{blocks:x}-{what}");
        SavedFile { cluster, kind, volume: Volume::new(name, id, blocks.saturating_mul(BLOCK)) }
    }

    pub fn parse(name: &str) -> Option<SavedFile> {
        let numbers = name.strip_prefix(OWN_VOLUME_PREFIX)?.strip_prefix("saved-")?.split(['-', '.']);
        let numbers: Vec<u64> = numbers.map(|number| u64::from_str_radix(number, 16).ok()).collect::<Option<_>>()?;
        let (&[cluster, id, blocks], what) = numbers.split_first_chunk()?;
        let kind = match *what {
            [stop] => Kind::Host { stop },
            [host, run] => {
                Kind::Parting { host: Incarnation { host: HostId(host.try_into().ok()?), run: run.try_into().ok()? } }
            }
            [disk, redo_log, epoch, sequence] => {
                let last = Version { epoch: Epoch(epoch.try_into().ok()?), sequence };
                Kind::Disk { id: DiskId(disk), redo_log: VolumeId(redo_log), last }
            }
            _ => return None,
        };
        Some(SavedFile::new(ClusterId(cluster), kind, VolumeId(id), blocks))
    }

    pub async fn list(array: &Array) -> Result<Vec<SavedFile>, Error> {
        Ok(array.list_all().await?.iter().filter_map(|name| SavedFile::parse(name)).collect())
    }

    /// Also those that are half made or half deleted, and have no name.
    pub async fn list_with_remains(array: &Array) -> Result<Vec<SavedFile>, Error> {
        let names = [Notices::announced_files(array).await?, array.list_all().await?].concat();
        Ok(BTreeSet::from_iter(names).iter().filter_map(|name| SavedFile::parse(name)).collect())
    }

    /// Where each copy of its content begins, the file's own first block last.
    fn first_blocks(&self) -> Vec<BlockAddr> {
        match self.kind {
            Kind::Host { .. } | Kind::Parting { .. } => vec![0],
            Kind::Disk { .. } => vec![self.volume.size_bytes / BLOCK / pages::COPIES, 0],
        }
    }

    /// Writes and flushes all but the first blocks. `go_on` is told how many bytes are left, and may end that early.
    pub async fn write_body(
        &self,
        array: &Array,
        blocks: &[Block],
        go_on: impl Fn(u64) -> bool,
    ) -> Result<bool, Error> {
        // The writes are worth saving even if an older `blockpool recover` could overlook them.
        if let Err(error) = array.raise_marker().await {
            tracing::warn!(%error, "the array's marker may not stop an older `blockpool recover`");
        }
        Notices::announce_file(array, &self.volume.name).await?;
        array.create(&self.volume).await?;
        let mut body = blocks.to_vec();
        self.first_blocks().into_iter().for_each(|addr| body[addr as usize] = Block::ZERO);
        for (start, piece) in (1..).step_by(BLOCKS_AT_ONCE).zip(body[1..].chunks(BLOCKS_AT_ONCE)) {
            if !go_on(self.volume.size_bytes - start * BLOCK) {
                return Ok(false);
            }
            array
                .store(&self.volume, start * BLOCK, Vec::from_iter(piece.iter().map(|it| &it[..])).concat().into())
                .await?;
        }
        array.sync(&self.volume).await.map(|()| true)
    }

    pub async fn finish(&self, array: &Array, blocks: &[Block]) -> Result<(), Error> {
        for addr in self.first_blocks() {
            array.store(&self.volume, addr * BLOCK, blocks[addr as usize].to_vec().into()).await?;
        }
        array.sync(&self.volume).await?;
        array.close(&[self.volume.to_string()]).await
    }

    pub async fn delete(&self, array: &Array) -> Result<(), Error> {
        if let Kind::Parting { .. } = self.kind {
            Notices::remove_parting(array, &self.volume.name).await?;
        }
        array.delete(&self.volume.name, self.volume.id).await?;
        Notices::forget_file(array, &self.volume.name).await
    }

    pub async fn is_finished(&self, array: &Array) -> Result<bool, Error> {
        Ok(self.read(array, 0, BLOCK).await?.iter().any(|byte| *byte != 0))
    }

    /// Of a host's file. None if that is unfinished or damaged.
    pub async fn index(&self, array: &Array) -> Result<Option<Index>, Error> {
        let Some((start, length, hash)) = Index::place(&self.read(array, 0, BLOCK).await?) else { return Ok(None) };
        Ok(Index::decode(&self.read(array, start, length).await?, hash))
    }

    /// None if it is damaged. A disk's file has one log, at 0.
    pub async fn log_at(&self, array: &Array, start: BlockAddr) -> Result<Option<Content>, Error> {
        let mut reader = match self.kind {
            Kind::Host { .. } | Kind::Parting { .. } => pages::Reader::new(&self.volume, start),
            Kind::Disk { .. } => pages::Reader::of_disk(&self.volume),
        };
        while let Some(range) = reader.wanted() {
            reader.take(&Block::split(&self.read(array, range.start, (range.end - range.start) * BLOCK).await?));
        }
        Ok(reader.finish())
    }

    /// In a copy of the array without hard links, a sound file can't be read by its identity. `disk restore` goes by its name.
    pub async fn ensure_is_no_copy(&self, array: &Array) -> anyhow::Result<()> {
        let is_displaced = matches!(array.mishap(&self.volume).await, Ok(Some(Mishap::Displaced)));
        ensure!(
            !(is_displaced && array.has(&self.volume.name).await?),
            "{} holds writes that were saved without etcd, and has lost its hidden name, as in a copy without hard links; \
             keep it, and see \"A whole array from a snapshot or a backup\" in docs/power-cuts.md",
            self.volume
        );
        Ok(())
    }

    /// Says what to do about a failure to read it, which may pass.
    pub async fn with_advice<T>(&self, array: &Array, read: Result<T, Error>) -> anyhow::Result<T> {
        if read.is_err() {
            self.ensure_is_no_copy(array).await?;
        }
        read.with_context(|| {
            format!(
                "can't read {}, which holds writes that were saved without etcd; nothing is given up, so run this \
                 again, and if the file stays unreadable, give it up by removing it",
                self.volume
            )
        })
    }

    /// Gives nothing if the file is gone, or ends too soon.
    async fn read(&self, array: &Array, start: BlockAddr, length: u64) -> Result<Vec<u8>, Error> {
        let (mut bytes, offset) = (Vec::new(), start.saturating_mul(BLOCK));
        while (bytes.len() as u64) < length && offset.saturating_add(length) <= self.volume.size_bytes {
            let piece = (length as usize - bytes.len()).min(BLOCKS_AT_ONCE * BLOCK_BYTES);
            match array.read(&self.volume, offset + bytes.len() as u64, piece.next_multiple_of(BLOCK_BYTES)).await {
                Err(Error::Gone(_) | Error::NotFound(_)) => return Ok(Vec::new()),
                Err(_) if !array.has(&self.volume.name).await? => return Ok(Vec::new()),
                read => bytes.extend_from_slice(&read?[..piece]),
            }
        }
        Ok(bytes)
    }
}
