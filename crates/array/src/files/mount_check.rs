//! Tries on a mount what the promises rest on, at `array init` and when a daemon starts (journal/refusing-mounts.md).
//!
//! No client can test that a server keeps what it has answered. Heads and positions show such a loss afterwards (D3, S7).

use super::directory::Directory;
use super::mount_table::renames_of;
use super::renames::Renames;
use rustix::io::Errno;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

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
    in_own_folder(directory, |trial| {
        let [first, link, renamed] = [1, 2, 3].map(|number| trial.join(format!("{number:_<255}")));
        try_names(&first, &link, &renamed)
    })
}

/// Fails if another process has taken the folder meanwhile. A call that had found the folder by then may have seen it
/// half emptied, so what `trial` says of the mount doesn't count.
fn in_own_folder<T>(directory: &Directory, trial: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let folder = new_name(directory);
    fs::create_dir(&folder)?;
    let found = trial(&folder);
    take_and_remove(directory, &folder).and(found)
}

fn new_name(directory: &Directory) -> PathBuf {
    directory.join(format!("{TRIAL}{:016x}", rand::random::<u64>()))
}

/// Only one process wins the rename, and none removes a file before it has.
fn take_and_remove(directory: &Directory, folder: &Path) -> io::Result<()> {
    let aside = new_name(directory);
    fs::rename(folder, &aside)?;
    _ = fs::remove_dir_all(aside);
    Ok(())
}

/// Removes what killed processes have left. A trial that still runs only gets an error.
pub(super) fn remove_trials(directory: &Directory) -> io::Result<()> {
    directory.refresh()?;
    for entry in fs::read_dir(directory.path())?.collect::<io::Result<Vec<_>>>()? {
        if entry.file_name().as_encoded_bytes().starts_with(TRIAL.as_bytes()) {
            _ = take_and_remove(directory, &entry.path());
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flaw_counts_only_if_nobody_has_removed_the_trial_meanwhile() {
        let folder = tempfile::tempdir().unwrap();
        let directory = Directory::open(folder.path(), 0).unwrap();
        assert_eq!(in_own_folder(&directory, |_| Ok(NOT_EXCLUSIVE)).unwrap(), NOT_EXCLUSIVE);
        let disturbed = in_own_folder(&directory, |_| remove_trials(&directory).map(|()| NOT_EXCLUSIVE));
        assert_eq!(disturbed.unwrap_err().kind(), io::ErrorKind::NotFound);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}
