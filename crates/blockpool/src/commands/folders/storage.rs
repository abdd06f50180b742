//! The array, or a backup of its folder, as the store sees it.

use super::BLOCK;
use anyhow::{Context, Result, anyhow};
use blockpool_array::{Array, Error, LocalFolders, identity_link};
use blockpool_block::{
    ArrayError, Block, DiskId, FolderError, FolderOp, FolderReply, FolderResult, Map, Volume, VolumeId,
};
use blockpool_disk::Head;
use blockpool_store::{HomeOp, Io, Purpose};
use bytes::Bytes;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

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
    volumes: Mutex<Map<VolumeId, Arc<File>>>,
}

impl Backup {
    pub fn open(path: &Path) -> Result<Arc<Backup>> {
        let folders = LocalFolders::open_to_read(path).with_context(|| format!("can't read {}", path.display()))?;
        Ok(Arc::new(Backup { path: path.into(), folders, volumes: Mutex::default() }))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// For a volume whose backup is elsewhere, as a LUN's is.
    pub fn place(&self, volume: &Volume, path: &Path) -> Result<Arc<File>, Error> {
        let open = || {
            let mut file = File::open(path)?;
            // While anything holds a device open, the kernel keeps its pages, whatever the array has done since.
            _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
            match file.seek(SeekFrom::End(0))? >= volume.size_bytes {
                true => Ok(Arc::new(file)),
                false => {
                    Err(io::Error::other(format!("it has fewer than the {} bytes that it had", volume.size_bytes)))
                }
            }
        };
        let file = open().map_err(|error| Error::Failed(format!("can't read {}: {error}", path.display())))?;
        self.volumes.lock().expect("not poisoned").insert(volume.id, file.clone());
        Ok(file)
    }

    /// By its identity if the backup has the hidden names, and otherwise by its name.
    pub fn path_of(&self, volume: &Volume) -> PathBuf {
        let link = identity_link(&self.path, volume.id);
        if link.exists() { link } else { self.path.join(&*volume.name) }
    }

    fn file(&self, volume: &Volume) -> Result<Arc<File>, Error> {
        blockpool_array::check_name(&volume.name)?;
        let open = self.volumes.lock().expect("not poisoned").get(&volume.id).cloned();
        open.map_or_else(|| self.place(volume, &self.path_of(volume)), Ok)
    }

    fn read(&self, volume: &Volume, bytes: Range<u64>) -> Result<Bytes, Error> {
        let mut buffer = vec![0; (bytes.end - bytes.start) as usize];
        let within = bytes.end.min(volume.size_bytes).saturating_sub(bytes.start) as usize;
        let read = self.file(volume)?.read_exact_at(&mut buffer[..within], bytes.start);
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

    /// One block for each address. A hole isn't read.
    pub async fn blocks(&self, volume: &Volume, blocks: Range<u64>) -> Result<Vec<Block>, Error> {
        let bytes = blocks.start * BLOCK..blocks.end * BLOCK;
        if self.next_data(volume, bytes.start).await?.is_none_or(|data| data >= bytes.end) {
            return Ok(blocks.map(|_| Block::ZERO).collect());
        }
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
        let data = match self {
            Storage::Array(array) => array.next_data(volume, offset).await?,
            Storage::Backup(backup) => blockpool_array::next_data(&*backup.file(volume)?, offset..volume.size_bytes),
        };
        Ok(data.map(|data| data.start))
    }
}

impl Io for Storage {
    async fn folder(&self, op: FolderOp, _: Purpose) -> FolderResult {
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
            (HomeOp::Read(range), _) => return Ok(self.blocks(volume, range).await?),
            (_, Storage::Backup(_)) => unreachable!("a backup is only read"),
            (HomeOp::Write(start, blocks), Storage::Array(array)) => {
                let bytes = blocks.iter().map(|block| &block[..]).collect::<Vec<_>>().concat();
                array.store(volume, start * BLOCK, bytes.into()).await?;
            }
            (HomeOp::Zero(range), Storage::Array(array)) => {
                array.erase(volume, range.start * BLOCK, (range.end - range.start) * BLOCK).await?;
            }
            (HomeOp::Flush, Storage::Array(array)) => array.sync(volume).await?,
        }
        Ok(Vec::new())
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        tokio::task::spawn_blocking(work).await.expect("the work doesn't panic")
    }
}
