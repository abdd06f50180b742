//! The array, or a backup of its folder, as the store sees it.

use super::BLOCK;
use crate::bars::count_read;
use anyhow::{Context, Result, anyhow, ensure};
use blockpool_array::{Array, Error, Holes, LocalFolders, identity_link};
use blockpool_block::{
    ArrayError, Block, DiskId, FolderError, FolderOp, FolderReply, FolderResult, Map, Volume, VolumeId,
};
use blockpool_disk::Head;
use blockpool_store::{HomeOp, Io, Purpose};
use bytes::Bytes;
use rustix::fs::{AtFlags, StatxFlags};
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

/// Reading so much costs no more than asking whether it is a hole.
const OP_BYTES: u64 = 64 << 10;

#[derive(Clone)]
pub enum Storage {
    /// A home volume is written outside any session, so it must be one that no host uses yet.
    Array(Array),
    Backup(Arc<Backup>),
}

/// The array's folder, or a snapshot or a copy of it. It needs no marker, and is only read.
pub struct Backup {
    path: PathBuf,
    folders: LocalFolders,
    volumes: Mutex<Map<VolumeId, Arc<Placed>>>,
}

struct Placed {
    file: File,
    path: PathBuf,
    changed: (i64, u32),
    /// They are believed until they have been judged.
    holes: OnceLock<Holes>,
}

/// From the server, since NFS may answer from its cache for a minute.
fn time_of_change(file: &File) -> io::Result<(i64, u32)> {
    let found = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::MTIME)?;
    Ok((found.stx_mtime.tv_sec, found.stx_mtime.tv_nsec))
}

impl Backup {
    pub fn open(path: &Path) -> Result<Arc<Backup>> {
        let folders = LocalFolders::open_to_read(path).with_context(|| format!("can't read {}", path.display()))?;
        Ok(Arc::new(Backup { path: path.into(), folders, volumes: Mutex::default() }))
    }

    /// Says which file or device holds the volume, and gives its size.
    pub fn place(&self, volume: &Volume, path: &Path) -> Result<u64, Error> {
        let open = || {
            let kind = path.metadata()?.file_type();
            if !kind.is_file() && !kind.is_block_device() {
                return Err(io::Error::other("it is neither a file nor a block device"));
            }
            let mut file = File::open(path)?;
            // The kernel may have pages of it from before another machine wrote there.
            _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
            match file.seek(SeekFrom::End(0))? {
                size_bytes if size_bytes >= volume.size_bytes => Ok((size_bytes, time_of_change(&file)?, file)),
                _ => Err(io::Error::other(format!("it is smaller than the {} bytes that it had", volume.size_bytes))),
            }
        };
        let (size_bytes, changed, file) =
            open().map_err(|error| Error::Failed(format!("can't read {}: {error}", path.display())))?;
        self.volumes().insert(volume.id, Arc::new(Placed { file, path: path.into(), changed, holes: OnceLock::new() }));
        Ok(size_bytes)
    }

    /// By its identity if the backup has the hidden names, and otherwise by its name.
    pub fn path_of(&self, volume: &Volume) -> Result<PathBuf, Error> {
        match identity_link(&self.path, volume.id) {
            _ if volume.name.contains('/') => Err(Error::BadName(volume.to_string())),
            link if link.exists() => Ok(link),
            _ => Ok(self.path.join(&*volume.name)),
        }
    }

    pub fn ensure_unchanged(&self) -> Result<()> {
        for Placed { file, path, changed, .. } in self.volumes().values().map(Arc::as_ref) {
            let is_unchanged = time_of_change(file)? == *changed;
            ensure!(is_unchanged, "{} has changed while it was read, so it is no snapshot", path.display());
        }
        Ok(())
    }

    fn volumes(&self) -> MutexGuard<'_, Map<VolumeId, Arc<Placed>>> {
        self.volumes.lock().expect("not poisoned")
    }

    fn placed(&self, volume: &Volume) -> Result<Arc<Placed>, Error> {
        if !self.volumes().contains_key(&volume.id) {
            self.place(volume, &self.path_of(volume)?)?;
        }
        Ok(self.volumes()[&volume.id].clone())
    }

    fn read(&self, volume: &Volume, bytes: Range<u64>) -> Result<Bytes, Error> {
        let mut buffer = vec![0; (bytes.end - bytes.start) as usize];
        let within = bytes.end.min(volume.size_bytes).saturating_sub(bytes.start) as usize;
        let read = self.placed(volume)?.file.read_exact_at(&mut buffer[..within], bytes.start);
        read.map(|()| buffer.into()).map_err(|error| Error::Failed(format!("can't read {volume}: {error}")))
    }
}

impl Storage {
    pub fn of(array: &Array) -> Storage {
        Storage::Array(array.clone())
    }

    pub async fn head(&self, disk: DiskId) -> Result<Head> {
        match self.folder(FolderOp::ReadHead { disk }, Purpose::Takeover).await {
            Ok(FolderReply::Head(name)) => Ok(Head::try_from(name)?),
            Ok(_) => Err(anyhow!("asking for its head has got the wrong kind of answer")),
            Err(FolderError::Missing) => Err(anyhow!("its folder is missing, or has no head")),
            Err(error) => Err(error.into()),
        }
    }

    pub async fn block(&self, volume: &Volume, at: u64) -> Result<Block, Error> {
        Ok(self.blocks(volume, at..at + 1).await?.remove(0))
    }

    /// One block for each address. A hole isn't read.
    pub async fn blocks(&self, volume: &Volume, blocks: Range<u64>) -> Result<Vec<Block>, Error> {
        if self.next_data(volume, blocks.start * BLOCK).await?.is_none_or(|data| data >= blocks.end * BLOCK) {
            count_read((blocks.end - blocks.start) * BLOCK);
            return Ok(blocks.map(|_| Block::ZERO).collect());
        }
        self.read_blocks(volume, blocks).await
    }

    async fn read_blocks(&self, volume: &Volume, blocks: Range<u64>) -> Result<Vec<Block>, Error> {
        let bytes = blocks.start * BLOCK..blocks.end * BLOCK;
        count_read(bytes.end - bytes.start);
        let read = match self.clone() {
            Storage::Array(array) => array.read(volume, bytes.start, (bytes.end - bytes.start) as usize).await?,
            Storage::Backup(backup) => {
                let volume = volume.clone();
                self.compute(move || backup.read(&volume, bytes)).await?
            }
        };
        Ok(self.compute(move || Block::split(&read)).await)
    }

    /// The first byte from `offset` on that is not in a hole.
    pub async fn next_data(&self, volume: &Volume, offset: u64) -> Result<Option<u64>, Error> {
        Ok(match self {
            Storage::Array(array) => array.start_of_data(volume, offset).await?,
            Storage::Backup(backup) => {
                let placed = backup.placed(volume)?;
                let holes = placed.holes.get().unwrap_or(&Holes::Believed);
                holes.next_data(&placed.file, offset..volume.size_bytes).map(|it| it.start)
            }
        })
    }

    /// No fingerprint would show a false hole in what a disk has adopted (R33).
    async fn judge_holes(&self, volume: &Volume) -> Result<(), Error> {
        match self {
            Storage::Array(array) => array.judge_holes(volume).await,
            Storage::Backup(backup) => {
                let placed = backup.placed(volume)?;
                placed.holes.get_or_init(|| Holes::of(&placed.file).unwrap_or(Holes::Doubted));
                Ok(())
            }
        }
    }
}

impl Io for Storage {
    async fn folder(&self, op: FolderOp, _: Purpose) -> FolderResult {
        if let FolderOp::Read { bytes, .. } = &op {
            count_read(bytes.end - bytes.start);
        }
        match self.clone() {
            Storage::Array(array) => array.folder(op).await,
            Storage::Backup(backup) if op.only_looks() => self.compute(move || backup.folders.run(&op)).await,
            // The store flushes what is about to count, and nothing in a backup is.
            Storage::Backup(_) if matches!(op, FolderOp::Flush { .. }) => Ok(FolderReply::Done),
            Storage::Backup(_) => unreachable!("a backup is only read"),
        }
    }

    async fn home(&self, volume: &Volume, op: HomeOp, _: Purpose) -> Result<Vec<Block>, ArrayError> {
        match (op, self) {
            (HomeOp::Read(range), _) if (range.end - range.start) * BLOCK <= OP_BYTES => {
                return Ok(self.read_blocks(volume, range).await?);
            }
            (HomeOp::Read(range), _) => {
                self.judge_holes(volume).await?;
                return Ok(self.blocks(volume, range).await?);
            }
            (_, Storage::Backup(_)) => unreachable!("a backup is only read"),
            (HomeOp::Write(start, blocks), Storage::Array(array)) => {
                let bytes = blocks.iter().map(|block| &block[..]).collect::<Vec<_>>().concat();
                array.store(volume, start * BLOCK, bytes.into()).await?;
            }
            (HomeOp::Zero(range) | HomeOp::Allocate(range), Storage::Array(array)) => {
                array.erase(volume, range.start * BLOCK, (range.end - range.start) * BLOCK).await?;
            }
            (HomeOp::Flush, Storage::Array(array)) => array.sync(volume).await?,
        }
        Ok(Vec::new())
    }

    /// The read that follows reports any error.
    async fn end_of_hole(&self, volume: &Volume, start: u64) -> u64 {
        self.next_data(volume, start * BLOCK)
            .await
            .map_or(start, |data| data.map_or(u64::MAX, |at| start.max(at / BLOCK)))
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        tokio::task::spawn_blocking(work).await.expect("the work doesn't panic")
    }
}
