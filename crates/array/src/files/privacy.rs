//! Keeps the hosts' other users out of the folders that hold guests' data, whatever the mode of the array's own folder.

use super::directory::{Directory, if_present};
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;

/// Like a volume's, it leaves the group what the umask allows. The daemon's group may use every disk anyway.
pub(super) const FOLDER_MODE: u32 = 0o770;
const OTHER_USERS: u32 = 0o007;

/// For a folder that an earlier version or a restore has made. That covers all that lies in it.
pub(super) fn close_to_others(directory: &Directory, folder: &str) -> io::Result<()> {
    let path = directory.join(folder);
    match if_present(fs::metadata(&path))?.map(|found| found.permissions().mode()) {
        Some(mode) if mode & OTHER_USERS != 0 => fs::set_permissions(path, Permissions::from_mode(mode & !OTHER_USERS)),
        _ => Ok(()),
    }
}
