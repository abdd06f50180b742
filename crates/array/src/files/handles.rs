//! Open volumes, and the checks that each is still what its record says (R19).

use super::direct::DirectFile;
use super::directory::{Attributes, Directory};
use super::kept_open::KeptOpen;
use super::pins::{Pin, PinKind, why_unfenceable};
use blockpool_block::{Volume, VolumeId};
use rustix::fs::FileType;
use std::io;
use std::sync::Arc;

const MAX_OPEN_VOLUMES: usize = 256;

pub(super) struct Handle {
    file: DirectFile,
    volume: Volume,
    pinned_by: PinKind,
    why_unfenceable: Option<&'static str>,
    directory: Arc<Directory>,
}

pub(super) struct Handles(Arc<KeptOpen<VolumeId, Handle>>);

impl Handle {
    fn open(directory: &Arc<Directory>, volume: &Volume) -> io::Result<Handle> {
        let (file, pinned_by) = Pin::new(directory, &volume.name, volume.id).open()?;
        // A linked file is on the folder's own mount, which was checked when the folder was found.
        let why_unfenceable = match pinned_by {
            PinKind::Link => None,
            PinKind::Description => why_unfenceable(directory, file.file())?,
        };
        let (volume, directory) = (volume.clone(), directory.clone());
        let handle = Handle { file, volume, pinned_by, why_unfenceable, directory };
        handle.check_cheaply().map(|()| handle)
    }

    pub fn file(&self) -> &DirectFile {
        &self.file
    }

    pub fn volume(&self) -> &Volume {
        &self.volume
    }

    pub fn generation(&self) -> u64 {
        self.directory.generation
    }

    /// A volume that fails this may be read, but not changed (R31).
    pub fn check_can_be_fenced(&self) -> io::Result<()> {
        self.why_unfenceable.map_or(Ok(()), |why| Err(io::Error::new(io::ErrorKind::ReadOnlyFilesystem, why)))
    }

    /// Sends no request while all looks well, so on NFS it sees only what this machine has already heard.
    pub fn check_cheaply(&self) -> io::Result<()> {
        let file = self.file.file();
        self.check(&Attributes::cached(file)?).or_else(|_| self.check(&Attributes::fresh(file)?))
    }

    /// Asks the server whether the volume's name still leads to this file, and the file still has its size. The
    /// directory must have been refreshed.
    pub fn check_fully(&self) -> io::Result<()> {
        let pin = self.pin();
        let named = pin.name_leads_to(&Attributes::cached(self.file.file())?)?;
        self.check(&named.ok_or_else(|| self.lost_its_name())?)
    }

    /// A volume that has grown is still whole, and the disk is its beginning. Refusing it would strand the disk's
    /// writes, since a LUN can't be shrunk again.
    fn check(&self, attributes: &Attributes) -> io::Result<()> {
        if self.pinned_by == PinKind::Link && attributes.links() < 2 {
            return Err(self.lost_its_name());
        }
        let is_device = attributes.kind() == FileType::BlockDevice;
        match if is_device { self.file.size_bytes()? } else { attributes.size_bytes() } {
            size_bytes if size_bytes >= self.volume.size_bytes => Ok(()),
            size_bytes => {
                Err(io::Error::other(format!("it has shrunk from {} to {size_bytes} bytes", self.volume.size_bytes)))
            }
        }
    }

    fn lost_its_name(&self) -> io::Error {
        let remedy = match self.pinned_by {
            PinKind::Link => format!("link {} to that name again", self.pin().link()),
            PinKind::Description => "make that name lead to it again".into(),
        };
        io::Error::other(format!("it has been removed or replaced; if that was a mistake, {remedy}"))
    }

    fn pin(&self) -> Pin<'_> {
        Pin::new(&self.directory, &self.volume.name, self.volume.id)
    }
}

impl Handles {
    pub fn start() -> Handles {
        Handles(KeptOpen::start(MAX_OPEN_VOLUMES))
    }

    pub fn get(&self, directory: &Arc<Directory>, volume: &Volume) -> io::Result<Arc<Handle>> {
        let is_usable = |handle: &Handle| handle.generation() == directory.generation && handle.volume == *volume;
        if let Some(handle) = self.0.get(&volume.id, is_usable) {
            return Ok(handle);
        }
        let handle = Arc::new(Handle::open(directory, volume)?);
        // A trace is used seldom, and may be saved after its image has been withdrawn, when nothing would close it.
        if !volume.is_boot_trace() {
            self.0.keep(volume.id, handle.clone());
        }
        Ok(handle)
    }

    /// Requests that are under way finish first.
    pub fn close(&self, is_chosen: impl Fn(&Volume) -> bool) {
        self.0.close(|_, handle| is_chosen(&handle.volume));
    }
}
