//! Notices as empty files, in folders below one hidden folder.

use super::directory::{Directory, if_present};
use super::requests;
use std::fs::{self, File};
use std::io;

pub const FOLDER: &str = ".blockpool/notices";

/// Durable once it returns.
pub fn post(directory: &Directory, folder: &str, name: &str) -> io::Result<()> {
    let folder = format!("{FOLDER}/{folder}");
    requests::count(requests::OPEN);
    let create = || File::create(directory.join(&folder).join(name));
    let durable_folders = || directory.durable_folders.lock().expect("not poisoned");
    // A folder is made and flushed only once, unless it has gone.
    let is_durable = durable_folders().contains(&folder);
    if is_durable && create().is_ok() {
        return directory.sync(&folder);
    }
    durable_folders().remove(&folder);
    fs::create_dir_all(directory.join(&folder))?;
    create()?;
    [&folder, FOLDER, ".blockpool"].into_iter().try_for_each(|folder| directory.sync(folder))?;
    durable_folders().insert(folder);
    Ok(())
}

/// Durable once it returns.
pub fn remove(directory: &Directory, folder: &str, name: &str) -> io::Result<()> {
    directory.remove(&format!("{FOLDER}/{folder}/{name}"))?;
    if_present(directory.sync(&format!("{FOLDER}/{folder}"))).map(drop)
}

pub fn list(directory: &Directory, folder: &str) -> io::Result<Vec<String>> {
    let folder = format!("{FOLDER}/{folder}");
    // Asking about a folder makes a client of NFS forget what it knew of the names in it.
    if directory.attributes(FOLDER)?.is_none() || directory.attributes(&folder)?.is_none() {
        return Ok(Vec::new());
    }
    requests::count(requests::LISTING);
    fs::read_dir(directory.join(folder))?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}
