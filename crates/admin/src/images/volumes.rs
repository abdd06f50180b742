//! Checking that a volume is where its identity says and that nothing writes it, and reading one that is given by its path.

use crate::Operator;
use anyhow::{Result, ensure};
use blockpool_array::Array;
use blockpool_block::Volume;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::time::Duration;
use tokio::time::timeout;

/// One LUN that hangs must not hold up a command's other disks.
const CHECK_WITHIN: Duration = Duration::from_secs(30);

/// Why this machine can't use the volume. A flush succeeds only if the volume's name and its identity lead to the same
/// file, and that is large enough (R19).
pub(crate) async fn trouble_with(array: &Array, volume: &Volume) -> Option<String> {
    let flushed = timeout(CHECK_WITHIN, array.sync(volume)).await;
    _ = array.close(&[volume.to_string()]).await;
    flushed.map_or(Some("it doesn't answer".into()), |flushed| flushed.err().map(|error| error.to_string()))
}

/// While anything on this machine holds a device open, the kernel keeps the pages that were read of it, whatever another
/// machine or the array has done to it since.
pub(crate) fn open_afresh(path: &Path) -> std::io::Result<File> {
    let file = File::open(path)?;
    if file.metadata()?.file_type().is_block_device() {
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(file)
}

/// Shows that a file has been written. A download or a copy takes no lock that would.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Stamp {
    pub size_bytes: u64,
    written_at: (i64, u32),
}

impl Stamp {
    /// None for a device or a pipe.
    pub fn of(file: &File) -> std::io::Result<Option<Stamp>> {
        Stamp::at(file, Path::new(""))
    }

    /// On NFS it asks the server.
    fn at(start: impl AsFd, path: &Path) -> std::io::Result<Option<Stamp>> {
        let found = statx(start, path, AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS)?;
        let stamp = Stamp { size_bytes: found.stx_size, written_at: (found.stx_mtime.tv_sec, found.stx_mtime.tv_nsec) };
        Ok(FileType::from_raw_mode(found.stx_mode.into()).is_file().then_some(stamp))
    }
}

impl Operator {
    /// For a volume that is being adopted. Fails if its file is written before `reading` has ended.
    pub(crate) async fn unless_written<T>(
        &self,
        volume: &Volume,
        reading: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Some(folder) = &self.folder else { return reading.await };
        let stamp = || Stamp::at(CWD, &folder.join(&*volume.name));
        let (before, read) = (stamp()?, reading.await?);
        let is_unchanged = stamp()? == before && before.is_none_or(|it| it.size_bytes == volume.size_bytes);
        ensure!(is_unchanged, "{volume} has changed while it was read; wait until whatever writes it has ended");
        Ok(read)
    }
}
