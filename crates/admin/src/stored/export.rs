//! `disk export`: a disk as a sparse raw file, which gets its name only once it is whole and flushed.

use super::disk::Source;
use super::moment::{Moment, Overtaken};
use super::{READINGS, catch_up};
use crate::folders::runs_of;
use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{AtFlags, CWD, OFlags};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use tempfile::TempPath;

pub async fn export_disk(moment: Moment<'_>, path: &Path) -> Result<()> {
    ensure!(path.symlink_metadata().is_err(), "{} exists already, and is left as it is", path.display());
    let cant_write = || format!("can't write {}", path.display());
    let export = async {
        let mut disk = moment.open().await?;
        for _ in 0..READINGS {
            let output = Output::beside(path).with_context(cant_write)?;
            let write = async |blocks| {
                let mut runs = runs_of(blocks).into_iter();
                runs.try_for_each(|(offset, bytes)| output.file.write_all_at(&bytes, offset)).with_context(cant_write)
            };
            let read = match catch_up::view_to_follow(&disk) {
                Some(_) => catch_up::export(moment, &mut disk, &output.file).await,
                None => moment.read(&disk, "exporting", write).await,
            };
            match read {
                Err(error) if error.is::<Overtaken>() => {
                    disk = moment.open_again(&disk).await?;
                    continue;
                }
                read => read?,
            }
            output.finish(path, disk.description.size_bytes).with_context(cant_write)?;
            if let Source::Folder(..) = moment.source {
                disk.say_if_in_use(moment.name);
            }
            return Ok(());
        }
        bail!("{Overtaken}; stop its VM, or export a snapshot of it or of the array")
    };
    export.await.with_context(|| format!("can't export {}", moment.name))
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
        if let Ok(file) =
            File::options().read(true).write(true).mode(0o600).custom_flags(nameless).open(folder_of(path))
        {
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
