//! The notices that daemons and commands leave for each other, as empty files in a hidden folder.

use super::volumes::failed;
use blockpool_array::{Error, check_name};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// As many names of 200 bytes as surely fit the 8 KiB of an answer to an NBD option.
const PAGE_NAMES: usize = 32;

pub struct Notices(PathBuf);

impl Notices {
    pub fn new(array_folder: &Path) -> Notices {
        Notices(array_folder.join(".notices"))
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
        let folder = if folder.is_empty() { self.0.clone() } else { self.folder(folder)? };
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        let names = entries.map(|entry| entry.file_name().to_string_lossy().into_owned());
        let mut names: Vec<String> = names.filter(|name| name.as_str() > after).collect();
        names.sort();
        names.truncate(PAGE_NAMES);
        Ok(names)
    }

    fn folder(&self, folder: &str) -> Result<PathBuf, Error> {
        check_name(folder).map(|()| self.0.join(folder))
    }

    fn file(&self, folder: &str, name: &str) -> Result<PathBuf, Error> {
        check_name(name)?;
        Ok(self.folder(folder)?.join(name))
    }
}
