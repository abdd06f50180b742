//! Disks' folders in a directory, by procedures that hold on NFS (journal/folder-operations.md). Every method blocks.
//!
//! ```text
//! _blockpool-disks/ID/FILE          a disk's files
//! _blockpool-disks/ID/head/NAME     its head
//! _blockpool-disks/ID.draft/        a disk that is being made
//! _blockpool-disks/ID.given-up/     what a reopen has given up
//! ```

mod contents;
mod head;
mod names;

use super::directory::{Attributes, Directory, if_present, remove_folder, room_around};
use super::requests;
use blockpool_block::{DiskId, FileName, Folder, FolderError, FolderOp, FolderReply, FolderResult, ReserveOp};
use contents::Contents;
use names::{Medium, Place};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

/// Inside the array's folder.
pub const DISKS_FOLDER: &str = "_blockpool-disks";
const DRAFT: &str = ".draft";
const GIVEN_UP: &str = ".given-up";

/// One machine's use of the folders.
pub(super) struct Folders {
    contents: Contents,
}

/// The folders in a directory that needs no marker.
pub struct LocalFolders {
    directory: Directory,
    medium: Medium,
    folders: Folders,
}

impl LocalFolders {
    /// For the stand-in array, which is the only user of its directory. Nothing is synced to the disk.
    pub fn open(path: &Path) -> io::Result<LocalFolders> {
        Ok(LocalFolders { directory: Directory::open(path, 0)?, medium: Medium::Private, folders: Folders::new() })
    }

    /// For the operations that only look, in a backup of the array's folder or in that folder itself.
    pub fn open_to_read(path: &Path) -> io::Result<LocalFolders> {
        let folders = LocalFolders::open(path)?;
        let medium = Medium::of(&folders.directory).ok().filter(|medium| *medium == Medium::Nfs);
        Ok(LocalFolders { medium: medium.unwrap_or(Medium::Backup), ..folders })
    }

    pub fn run(&self, op: &FolderOp) -> FolderResult {
        self.folders.run(&Place::new(&self.directory, self.medium), op).map_err(folder_error)
    }

    /// Like [`LocalFolders::run`], but what is about a file's content goes to `contents`.
    pub fn run_with(&self, contents: &impl LocalContents, op: &FolderOp) -> FolderResult {
        let open = |folder: &Folder, file: &FileName| {
            let folder = Place::new(&self.directory, Medium::Private).inside(DISKS_FOLDER).inside(&name_of(*folder));
            File::options().read(true).write(true).open(folder.entry(file)?.path())
        };
        let run = || match op {
            FolderOp::Write { folder, file, offset, payload } => {
                let bytes = contents::whole_blocks(*offset, payload)?;
                contents.write(open(folder, file)?, *offset, &bytes).map(|()| FolderReply::Done)
            }
            FolderOp::Flush { folder, file } => open(folder, file).map(|_| FolderReply::Done),
            FolderOp::Read { folder, file, bytes } | FolderOp::ReadBack { folder, file, bytes } => {
                let bytes = contents.read(open(folder, file)?, bytes.start, contents::checked_length(bytes)?)?;
                Ok(FolderReply::Bytes(bytes.into()))
            }
            FolderOp::Length { folder, file } => Ok(FolderReply::Length(open(folder, file)?.metadata()?.len())),
            _ => self.folders.run(&Place::new(&self.directory, Medium::Private), op),
        };
        run().map_err(folder_error)
    }
}

/// How the stand-in array keeps the content of files. Requests have been checked.
pub trait LocalContents {
    fn write(&self, file: File, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Gives fewer bytes only where the file ends.
    fn read(&self, file: File, offset: u64, length: usize) -> io::Result<Vec<u8>>;
}

fn folder_error(error: io::Error) -> FolderError {
    match error.kind() {
        ErrorKind::NotFound => FolderError::Missing,
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => FolderError::Full,
        _ => FolderError::Failed(error.to_string()),
    }
}

impl Folders {
    pub fn new() -> Folders {
        Folders { contents: Contents::new() }
    }

    pub fn run_on_mount(&self, array: &Directory, op: &FolderOp) -> io::Result<FolderReply> {
        self.run(&Place::new(array, Medium::of(array)?), op)
    }

    /// Needs no array, and so works while that is away.
    pub fn close(&self, folder: Folder) {
        self.contents.close(folder, None);
    }

    fn run(&self, array: &Place, op: &FolderOp) -> io::Result<FolderReply> {
        let (disks, contents, done) = (array.inside(DISKS_FOLDER), &self.contents, |()| FolderReply::Done);
        let place_of = |folder: Folder| disks.inside(&name_of(folder));
        let place_of_disk = |disk: &DiskId| place_of(Folder::Disk(*disk));
        let find = |folder: &Folder, file: &FileName| {
            place_of(*folder).entry(file).map(|place| contents.file(*folder, file, place))
        };
        match op {
            FolderOp::ListFolders => {
                let names = if_present(disks.if_there(Place::list))?.unwrap_or_default();
                Ok(FolderReply::Folders(names.iter().filter_map(|name| folder_named(name)).collect()))
            }
            FolderOp::MakeDraft { disk } => {
                disks.make_folder().and_then(|()| place_of(Folder::Draft(*disk)).make_folder()).map(done)
            }
            FolderOp::Publish { disk, head } => {
                publish(&place_of(Folder::Draft(*disk)), &place_of_disk(disk), head).map(done)
            }
            FolderOp::RemoveFolder { folder } => {
                self.close(*folder);
                if_present(place_of(*folder).if_there(remove))?;
                // Also if it was gone, since an earlier removal may have ended before this.
                if_present(disks.sync()).map(drop).map(done)
            }
            FolderOp::ReadHead { disk } => head::read(&place_of_disk(disk)).map(FolderReply::Head),
            FolderOp::ConfirmHead { disk, head } => {
                head::confirm(&place_of_disk(disk), head).map(FolderReply::Confirmed)
            }
            FolderOp::SwapHead { disk, from, to } => head::swap(&place_of_disk(disk), from, to).map(done),
            FolderOp::ListFiles { folder } => {
                let names = place_of(*folder).if_there(Place::list)?;
                Ok(FolderReply::Files(names.into_iter().filter(|name| names::is_valid(name)).map(Into::into).collect()))
            }
            FolderOp::Find { folder } => place_of(*folder).if_there(|it| Attributes::at(it.path()).map(drop)).map(done),
            FolderOp::Create { folder, file } => find(folder, file)?.create().map(done),
            FolderOp::CreateFrom { folder, file, old } => {
                find(folder, file)?.create_from(&place_of(*folder).entry(old)?).map(done)
            }
            FolderOp::Write { folder, file, offset, payload } => find(folder, file)?.write(*offset, payload).map(done),
            FolderOp::Flush { folder, file } => find(folder, file)?.flush().map(done),
            FolderOp::Read { folder, file, bytes } => find(folder, file)?.read(bytes).map(FolderReply::Bytes),
            FolderOp::ReadBack { folder, file, bytes } => find(folder, file)?.read_back(bytes).map(FolderReply::Bytes),
            FolderOp::Length { folder, file } => find(folder, file)?.length().map(FolderReply::Length),
            FolderOp::Delete { folder, file } => find(folder, file)?.delete().map(done),
            FolderOp::Rename { folder, file, to } => {
                find(folder, file)?.rename(&place_of(*folder).entry(to)?).map(done)
            }
            FolderOp::KeepGivenUp { disk, file } => {
                keep_given_up(&place_of_disk(disk).entry(file)?, &place_of(Folder::GivenUp(*disk))).map(done)
            }
            FolderOp::Close { folder } => {
                self.close(*folder);
                Ok(FolderReply::Done)
            }
            // Only an array with a marker has a reserve.
            FolderOp::Reserve(ReserveOp::Spend) => Err(ErrorKind::StorageFull.into()),
            FolderOp::Reserve(_) => Ok(FolderReply::Reserve(Default::default())),
            FolderOp::Room => Ok(FolderReply::Room(room_around(array.path())?)),
        }
    }
}

/// A server that has restarted may report an error for a rename that worked, so the result decides and not the error.
fn publish(draft: &Place, disk: &Place, head: &str) -> io::Result<()> {
    match head::create(draft, head).and_then(|()| fs::rename(draft.path(), disk.path())) {
        Err(error) if !disk.is_listed()? => Err(error),
        _ => disk.parent().sync(),
    }
}

/// While the head is there, an interrupted removal is known for what it is (D11).
fn remove(folder: &Place) -> io::Result<()> {
    for name in folder.list()?.iter().filter(|name| names::is_valid(name)) {
        requests::count(1);
        if_present(fs::remove_file(folder.inside(name).path()))?;
    }
    folder.sync()?;
    head::remove(folder)?;
    remove_folder(folder.path())
}

/// An array that has gone back may bring another file of the same name. That is kept too, under a numbered name.
fn keep_given_up(file: &Place, given_up: &Place) -> io::Result<()> {
    let ours = file.if_there(Place::look_up)?;
    given_up.make_folder()?;
    for number in 0.. {
        let link = given_up.inside(&if number == 0 { file.name().into() } else { format!("{}.{number}", file.name()) });
        match fs::hard_link(file.path(), link.path()) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ if Attributes::at(link.path())?.is_same_file(&ours) => break,
            _ => {}
        }
    }
    given_up.sync()
}

/// Relative to the array.
pub fn path_of_folder(folder: Folder) -> String {
    format!("{DISKS_FOLDER}/{}", name_of(folder))
}

pub(super) fn name_of(folder: Folder) -> String {
    let (disk, suffix) = match folder {
        Folder::Disk(disk) => (disk, ""),
        Folder::Draft(disk) => (disk, DRAFT),
        Folder::GivenUp(disk) => (disk, GIVEN_UP),
    };
    format!("{:016x}{suffix}", disk.0)
}

fn folder_named(name: &str) -> Option<Folder> {
    let disk = DiskId(u64::from_str_radix(name.get(..16)?, 16).ok()?);
    [Folder::Disk(disk), Folder::Draft(disk), Folder::GivenUp(disk)].into_iter().find(|folder| name_of(*folder) == name)
}
