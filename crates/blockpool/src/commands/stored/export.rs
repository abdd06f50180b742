//! `disk export`: a disk as a sparse raw file, which gets its name only once it is whole and flushed.

use super::disk::{Source, StoredDisk, Tolerance};
use super::{BLOCK, READINGS};
use crate::commands::Bars;
use crate::commands::folders::runs_of;
use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{AtFlags, CWD, OFlags};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use tempfile::TempPath;

pub async fn export_disk(source: Source<'_>, name: &str, path: &Path, tolerance: Tolerance, bars: Bars) -> Result<()> {
    ensure!(path.symlink_metadata().is_err(), "{} exists already, and is left as it is", path.display());
    let cant_write = || format!("can't write {}", path.display());
    let export = async {
        let mut disk = source.open(name, tolerance).await?;
        if let Source::Cluster(operator) = source
            && disk.is_open()
        {
            operator.drain_disk(&operator.disk(name).await?).await?;
            disk = source.open(name, tolerance).await?;
        }
        for _ in 0..READINGS {
            let output = Output::beside(path).with_context(cant_write)?;
            let write = |offset, bytes: &[u8]| output.file.write_all_at(bytes, offset).with_context(cant_write);
            let read = read(source, &disk, tolerance, bars, write).await;
            let is_proven = read.is_ok() && !disk.has_unchecked_blocks() && !tolerance.skips_bad_blocks;
            if !is_proven
                && let now = source.open(name, tolerance).await?
                && now.position() != disk.position()
                && !is_read_alike(source, &now, &read, bars).await
            {
                disk = now;
                continue;
            }
            read.and_then(|_| disk.ensure_is_at_rest())?;
            output.finish(path, disk.description.size_bytes).with_context(cant_write)?;
            if let Source::Folder(_) = source {
                disk.say_if_in_use(name);
            }
            return Ok(());
        }
        bail!("it keeps changing while it is read; stop its VM, or export it from a snapshot of the array")
    };
    export.await.with_context(|| format!("can't export {name}"))
}

/// Two readings that agree give the disk as it was between them, whatever upkeep has moved meanwhile.
async fn is_read_alike(source: Source<'_>, disk: &StoredDisk, first: &Result<blake3::Hash>, bars: Bars) -> bool {
    let Ok(first) = first else { return false };
    read(source, disk, Tolerance::default(), bars, |_, _| Ok(())).await.is_ok_and(|second| second == *first)
}

/// Gives a digest of the content.
async fn read(
    source: Source<'_>,
    disk: &StoredDisk,
    tolerance: Tolerance,
    bars: Bars,
    write: impl Fn(u64, &[u8]) -> Result<()>,
) -> Result<blake3::Hash> {
    let (mut reader, mut digest) = (disk.reader(source.image_of(disk).await?), blake3::Hasher::new());
    let bar = bars.bytes("exporting", disk.description.size_bytes);
    while let Some(blocks) = reader.next().await {
        let blocks = tolerance.apply(blocks)?;
        for (range, block) in blocks.iter().filter(|(_, block)| !block.is_zero()) {
            digest.update(&range.start.to_le_bytes()).update(&block.fingerprint().0);
        }
        blocks.last().inspect(|(range, _)| bar.set_position(range.end * BLOCK));
        runs_of(blocks).into_iter().try_for_each(|(offset, bytes)| write(offset, &bytes))?;
    }
    Ok(digest.finalize())
}

/// Only its owner may read it, since it holds a guest's data.
struct Output {
    file: File,
    /// Only where a file can't be made without a name, as on NFS. A killed export leaves it behind.
    hidden_name: Option<TempPath>,
}

impl Output {
    fn beside(path: &Path) -> io::Result<Output> {
        let nameless = OFlags::TMPFILE.bits().cast_signed();
        if let Ok(file) = File::options().write(true).mode(0o600).custom_flags(nameless).open(folder_of(path)) {
            return Ok(Output { file, hidden_name: None });
        }
        let (file, name) =
            tempfile::Builder::new().prefix(".blockpool-export").tempfile_in(folder_of(path))?.into_parts();
        Ok(Output { file, hidden_name: Some(name) })
    }

    /// Fails if the name has been taken meanwhile.
    fn finish(self, path: &Path, size_bytes: u64) -> io::Result<()> {
        self.file.set_len(size_bytes)?;
        self.file.sync_all()?;
        match self.hidden_name {
            Some(name) => name.persist_noclobber(path)?,
            None => {
                let open = format!("/proc/self/fd/{}", self.file.as_raw_fd());
                rustix::fs::linkat(CWD, open, CWD, path, AtFlags::SYMLINK_FOLLOW)?;
            }
        }
        File::open(folder_of(path))?.sync_all()
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
