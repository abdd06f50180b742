//! Looking names up past the caches of an NFS client, which keeps both names and their absence for up to a minute.

use super::super::directory::{Attributes, Directory, if_present};
use super::super::mount_table;
use super::super::renames::Renames;
use crate::files::privacy::FOLDER_MODE;
use crate::files::requests;
use rustix::fs::{Advice, AtFlags, CWD, Dir};
use rustix::io::Errno;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

pub(super) const HEAD: &str = "head";
const LONGEST_NAME: usize = 255;
/// Made and removed before a listing.
const STIRRER: &str = ".listing";

/// What kind of file system the folders are on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Medium {
    Nfs,
    /// Any other that hosts share.
    Shared,
    /// Only this process uses it, and it needn't outlast this machine.
    Private,
    /// It is only read, and may have no direct I/O.
    Backup,
}

/// A file or a folder that may exist.
#[derive(Clone)]
pub(super) struct Place<'a> {
    array: &'a Directory,
    medium: Medium,
    path: PathBuf,
    /// How far below the array's own folder it is.
    depth: usize,
}

impl Medium {
    /// Refuses a mount on which a rename is no compare-and-swap (D9).
    pub fn of(array: &Directory) -> io::Result<Medium> {
        let renames = match array.renames.get() {
            Some(renames) => *renames,
            None => mount_table::renames_of(array.file()).inspect(|renames| _ = array.renames.set(*renames))?,
        };
        match renames {
            Renames::OnNfs => Ok(Medium::Nfs),
            Renames::Atomic => Ok(Medium::Shared),
            Renames::Unsafe(why) => Err(io::Error::new(ErrorKind::Unsupported, why)),
        }
    }
}

/// Such a name can't leave its folder, and is none of those that the procedures here use.
pub(super) fn is_valid(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let begins_well = name.starts_with(|first: char| first.is_ascii_alphanumeric());
    begins_well && name.len() <= LONGEST_NAME && name.bytes().all(is_allowed) && name != HEAD
}

impl<'a> Place<'a> {
    pub fn new(array: &'a Directory, medium: Medium) -> Place<'a> {
        Place { array, medium, path: array.path(), depth: 0 }
    }

    /// For a name of our own.
    pub fn inside(&self, name: &str) -> Place<'a> {
        Place { path: self.path.join(name), depth: self.depth + 1, ..*self }
    }

    /// For a name that the caller has chosen.
    pub fn entry(&self, name: &str) -> io::Result<Place<'a>> {
        match is_valid(name) {
            true => Ok(self.inside(name)),
            false => Err(io::Error::new(ErrorKind::InvalidInput, format!("{name:?} can't name a disk's file"))),
        }
    }

    pub fn parent(&self) -> Place<'a> {
        assert!(self.depth > 0, "nothing outside the array is used");
        Place { path: self.path.parent().expect("it has depth").into(), depth: self.depth - 1, ..*self }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn name(&self) -> &str {
        self.path.file_name().and_then(|name| name.to_str()).expect("it was made of a string")
    }

    pub fn medium(&self) -> Medium {
        self.medium
    }

    /// Differs for each mount of the array.
    pub fn generation(&self) -> u64 {
        self.array.generation
    }

    /// Makes this folder's entries durable.
    pub fn sync(&self) -> io::Result<()> {
        match self.medium {
            Medium::Shared => {
                requests::count(1);
                File::open(&self.path)?.sync_all()
            }
            // An NFS server commits a change of names before it answers.
            Medium::Nfs | Medium::Private | Medium::Backup => Ok(()),
        }
    }

    /// Durably, if it isn't there.
    pub fn make_folder(&self) -> io::Result<()> {
        requests::count(1);
        match fs::DirBuilder::new().mode(FOLDER_MODE).create(&self.path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => self.parent().sync(),
        }
    }

    /// Whether the server had this name at some moment during the call. False may come from a cache.
    ///
    /// Linux asks the server again before it refuses to make a name that it has cached. The link can never be made,
    /// because its source is a folder.
    pub fn confirm(&self) -> io::Result<bool> {
        // An NFS client doesn't ask about a name that it hasn't cached.
        Ok(self.refuses_link().unwrap_or(false)
            || if_present(Attributes::cached_at(&self.path))?.is_some() && self.refuses_link()?)
    }

    fn refuses_link(&self) -> io::Result<bool> {
        requests::count(1);
        match rustix::fs::linkat(CWD, self.parent().path.join("."), CWD, &self.path, AtFlags::empty()) {
            Err(Errno::EXIST) => Ok(true),
            Ok(()) | Err(Errno::PERM | Errno::NOENT | Errno::ROFS | Errno::ACCESS) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Which file the server has under this name now.
    pub fn look_up(&self) -> io::Result<Attributes> {
        if self.confirm()? { Attributes::cached_at(&self.path) } else { Err(ErrorKind::NotFound.into()) }
    }

    /// Every name that was there throughout the call.
    ///
    /// An NFS 3 client keeps a listing while the folder's time is unchanged, and two changes may have the same time.
    /// A change of its own makes it drop the listing, even if the server refuses that.
    pub fn list(&self) -> io::Result<Vec<String>> {
        if self.medium == Medium::Nfs {
            requests::count(requests::OPEN + 1);
            let stirrer = self.path.join(STIRRER);
            _ = File::create_new(&stirrer);
            _ = fs::remove_file(&stirrer);
        }
        self.list_cheaply()
    }

    /// On NFS 3 this may be stale.
    pub fn list_cheaply(&self) -> io::Result<Vec<String>> {
        requests::count(requests::LISTING);
        let folder = File::open(&self.path)?;
        if self.medium == Medium::Nfs {
            rustix::fs::fadvise(&folder, 0, None, Advice::DontNeed)?;
        }
        let entries = Dir::new(folder)?.collect::<Result<Vec<_>, _>>()?;
        Ok(entries.iter().filter_map(|entry| entry.file_name().to_str().ok()).map(str::to_owned).collect())
    }

    pub fn is_listed(&self) -> io::Result<bool> {
        let parent = self.parent();
        let names = if parent.depth == 0 { Some(parent.list()?) } else { if_present(parent.if_there(Place::list))? };
        Ok(names.is_some_and(|names| names.iter().any(|name| name == self.name())))
    }

    /// Runs `work`, which must change nothing if this place is missing. Only a listing may then prove that it is, and
    /// a listing also makes the client forget an absence that is no longer true.
    pub fn if_there<T>(&self, work: impl Fn(&Self) -> io::Result<T>) -> io::Result<T> {
        if let Some(result) = if_present(work(self))? {
            return Ok(result);
        }
        if !self.is_listed()? {
            return Err(ErrorKind::NotFound.into());
        }
        if_present(work(self))?.ok_or_else(|| io::Error::other("it is listed, but can't be found"))
    }
}
