//! Notices as empty files, in folders below one hidden folder.

use super::directory::{Attributes, Directory, if_present};
use std::fs::{self, File};
use std::{io, thread};

pub const FOLDER: &str = ".blockpool/notices";

/// Durable once it returns.
pub fn post(directory: &Directory, folder: &str, name: &str) -> io::Result<()> {
    let folder = format!("{FOLDER}/{folder}");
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

/// Does what `post` and then `list` do, in four round trips, since each swap waits for it (R35). Fails unless the folder
/// is there.
pub fn post_and_list(directory: &Directory, folder: &str, name: &str) -> io::Result<Vec<String>> {
    let folder = format!("{FOLDER}/{folder}");
    let durable_folders = || directory.durable_folders.lock().expect("not poisoned");
    let (path, is_durable) = (directory.join(&folder), durable_folders().contains(&folder));
    let (_, opened) = at_once(|| File::create(path.join(name)), || File::open(&path))?;
    // Whoever has made the folder may not have flushed its name yet.
    let flush_parents = || match is_durable {
        true => Ok(()),
        false => at_once(|| directory.sync(FOLDER), || directory.sync(".blockpool")).map(drop),
    };
    let (names, ()) = at_once(|| flush_and_list(opened), flush_parents)?;
    if !names.iter().any(|listed| listed == name) {
        return Err(io::Error::other("the folder has been replaced meanwhile"));
    }
    durable_folders().insert(folder);
    Ok(names)
}

fn flush_and_list(folder: File) -> io::Result<Vec<String>> {
    // Asking about the folder makes a client of NFS forget what it knew of the names in it.
    at_once(|| folder.sync_all(), || Attributes::fresh(&folder))?;
    let entries = rustix::fs::Dir::new(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = entries.collect::<io::Result<Vec<_>>>()?;
    names.retain(|name| name != "." && name != "..");
    Ok(names)
}

fn at_once<A, B: Send>(
    first: impl FnOnce() -> io::Result<A>,
    second: impl FnOnce() -> io::Result<B> + Send,
) -> io::Result<(A, B)> {
    thread::scope(|scope| {
        let second = thread::Builder::new().spawn_scoped(scope, second)?;
        Ok((first()?, second.join().expect("it doesn't panic")?))
    })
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
    fs::read_dir(directory.join(folder))?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}
