//! The notices that daemons and commands leave for each other, as empty files in a hidden folder.

use super::volumes::failed;
use blockpool_array::{Error, check_name};
use std::collections::HashMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// As many names of 200 bytes as surely fit the 8 KiB of an answer to an NBD option.
const PAGE_NAMES: usize = 32;

pub struct Notices {
    root: PathBuf,
    /// Each folder's names in order, as they were when a listing last began. Its later pages come from these.
    listings: Mutex<HashMap<PathBuf, Vec<String>>>,
}

impl Notices {
    pub fn new(array_folder: &Path) -> Notices {
        Notices { root: array_folder.join(".notices"), listings: Mutex::default() }
    }

    pub fn post(&self, folder: &str, name: &str) -> Result<(), Error> {
        fs::create_dir_all(self.folder(folder)?).map_err(failed)?;
        fs::write(self.file(folder, name)?, []).map_err(failed)
    }

    pub fn remove(&self, folder: &str, name: &str) -> Result<(), Error> {
        match fs::remove_file(self.file(folder, name)?) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(failed(error)),
            _ => Ok(()),
        }
    }

    /// The first names that sort after this one. With no folder, they are the folders' names.
    pub fn page(&self, folder: &str, after: &str) -> Result<Vec<String>, Error> {
        let folder = if folder.is_empty() { self.root.clone() } else { self.folder(folder)? };
        let mut listings = self.listings.lock().expect("nothing panics under this lock");
        if after.is_empty() || !listings.contains_key(&folder) {
            let entries = fs::read_dir(&folder).into_iter().flatten().flatten();
            let mut names = Vec::from_iter(entries.map(|entry| entry.file_name().to_string_lossy().into_owned()));
            names.sort();
            listings.insert(folder.clone(), names);
        }
        let names = &listings[&folder];
        Ok(names[names.partition_point(|name| name.as_str() <= after)..].iter().take(PAGE_NAMES).cloned().collect())
    }

    fn folder(&self, folder: &str) -> Result<PathBuf, Error> {
        check_name(folder).map(|()| self.root.join(folder))
    }

    fn file(&self, folder: &str, name: &str) -> Result<PathBuf, Error> {
        check_name(name)?;
        Ok(self.folder(folder)?.join(name))
    }
}
