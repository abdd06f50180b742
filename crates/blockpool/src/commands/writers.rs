//! Finding the programs on this machine that have a file open for writing, such as a download that has stalled.
//!
//! A lease would tell that too. But NFS 4 refuses one for other reasons, and it would count the hosts' own handles.

use anyhow::{Result, bail};
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
use std::fs;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Only for a regular file. This command's callers don't count, since they know whether they have finished. Nor does
/// blockpool, which keeps a released volume open for a while.
pub(super) fn ensure_no_writer(start: impl AsFd, path: &Path, shown: &str) -> Result<()> {
    let Some(file) = identity(start, path) else { return Ok(()) };
    let own = fs::read_link("/proc/self").ok().map(|pid| Path::new("/proc").join(pid));
    let callers = Vec::from_iter(std::iter::successors(own, |process| parent_of(process)));
    let writing_descriptors = |process: &Path| {
        // The link's own mode says how the file was opened.
        let is_for_writing = |link: &Path| link.symlink_metadata().is_ok_and(|it| it.mode() & libc::S_IWUSR != 0);
        let links =
            entries(&process.join("fd")).filter(move |it| is_for_writing(it) && identity(CWD, it) == Some(file));
        links.filter_map(|link| Some(link.file_name()?.to_owned()))
    };
    // A shell passes its descriptors on to all that it starts, under the same numbers.
    let inherited = Vec::from_iter(callers.iter().skip(1).flat_map(|caller| writing_descriptors(caller)));
    let own_program = fs::read_link("/proc/self/exe").ok();
    for process in entries(Path::new("/proc")).filter(|it| !callers.contains(it) && !it.is_symlink()) {
        let Ok(program) = fs::read_link(process.join("exe")) else { continue };
        let (name, pid) = (program.file_name().unwrap_or_default(), process.file_name().unwrap_or_default());
        let is_ours = name.as_encoded_bytes().starts_with(b"blockpool") || Some(&program) == own_program.as_ref();
        if !is_ours && writing_descriptors(&process).any(|number| !inherited.contains(&number)) {
            let (name, pid) = (name.display(), pid.display());
            bail!("{name} (process {pid}) has {shown} open for writing; wait until it has ended");
        }
    }
    Ok(())
}

/// It asks no server, since another program's file may be on a mount that hangs.
fn identity(start: impl AsFd, path: &Path) -> Option<(u32, u32, u64)> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let found = statx(start, path, flags, StatxFlags::TYPE | StatxFlags::INO).ok()?;
    let is_file = FileType::from_raw_mode(found.stx_mode.into()).is_file();
    is_file.then_some((found.stx_dev_major, found.stx_dev_minor, found.stx_ino))
}

fn parent_of(process: &Path) -> Option<PathBuf> {
    let status = fs::read(process.join("status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    Some(Path::new("/proc").join(status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim()))
}

/// A process may end at any moment.
fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().map_while(Result::ok).map(|entry| entry.path())
}
