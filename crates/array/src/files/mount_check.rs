//! Tries on a mount what the promises rest on, at `array init` and when a daemon starts (journal/refusing-mounts.md).
//!
//! No client can test that a server keeps what it has answered. Heads and positions show such a loss afterwards (D3, S7).

use super::directory::Directory;
use super::mount_table::renames_of;
use super::renames::Renames;
use rustix::io::Errno;
use std::fs::{self, File};
use std::io;
use std::path::Path;

/// How the folder of each trial begins.
const TRIAL: &str = ".trial-";

const EXPORTED_BTRFS: &str = "its NFS server keeps it on Btrfs, which loses answered creates and renames in a power \
                              cut; export ext4 or XFS";
const SHORT_NAMES: &str = "it doesn't take names of 255 bytes; use another file system";
const NO_LINKS: &str = "it has no hard links; use another file system";
const NOT_EXCLUSIVE: &str = "a name can be made twice there; use another file system";
const NO_SWAP: &str = "a name can be renamed twice there, so two hosts could own one disk; use another file system";

/// Why the mount must not be used. An error, as from a full array, says nothing either way.
pub(super) fn flaw_of(directory: &Directory) -> io::Result<Option<&'static str>> {
    // NFS doesn't name the server's file system. Btrfs counts neither its inodes nor the links to a folder.
    if renames_of(directory.file())? == Renames::OnNfs
        && rustix::fs::fstatvfs(directory)?.f_files == 0
        && directory.refresh()?.links() == 1
    {
        return Ok(Some(EXPORTED_BTRFS));
    }
    let trial = directory.join(format!("{TRIAL}{:016x}", rand::random::<u64>()));
    fs::create_dir(&trial)?;
    let [first, link, renamed] = [1, 2, 3].map(|number| trial.join(format!("{number:_<255}")));
    let flaw = try_names(&first, &link, &renamed);
    _ = fs::remove_dir_all(trial);
    flaw
}

/// Removes what killed processes have left. Each folder is renamed first, so a trial that still runs only gets an error.
pub(super) fn remove_trials(directory: &Directory) -> io::Result<()> {
    directory.refresh()?;
    for entry in fs::read_dir(directory.path())?.collect::<io::Result<Vec<_>>>()? {
        if entry.file_name().as_encoded_bytes().starts_with(TRIAL.as_bytes()) {
            let aside = directory.join(format!("{TRIAL}{:016x}", rand::random::<u64>()));
            _ = fs::rename(entry.path(), &aside).and_then(|()| fs::remove_dir_all(aside));
        }
    }
    Ok(())
}

fn try_names(first: &Path, link: &Path, renamed: &Path) -> io::Result<Option<&'static str>> {
    let is = |error: &io::Error, errno: Errno| error.raw_os_error() == Some(errno.raw_os_error());
    match File::create_new(first) {
        Err(error) if is(&error, Errno::NAMETOOLONG) => return Ok(Some(SHORT_NAMES)),
        made => drop(made?),
    }
    match fs::hard_link(first, link) {
        Err(error) if is(&error, Errno::PERM) || is(&error, Errno::OPNOTSUPP) => return Ok(Some(NO_LINKS)),
        linked => linked?,
    }
    if File::create_new(first).is_ok() || fs::hard_link(first, link).is_ok() {
        return Ok(Some(NOT_EXCLUSIVE));
    }
    fs::rename(first, renamed)?;
    Ok(fs::rename(first, renamed).is_ok().then_some(NO_SWAP))
}
