//! The array as a file server: one folder, mounted with FUSE once for each host, as slow as the stand-in array and on
//! the same budget.
//!
//! Each mount (`client`) costs and caches what a client of NFS would, and can be made to misbehave (`faults`). The
//! files are ordinary ones in the exported folder, except for the lab's generated images and their clones: there the
//! file only holds the name and the size, and the content is in a volume of the stand-in array (`file`).

mod client;
mod faults;
mod file;
mod inodes;
mod name_cache;
mod names;
mod protocol;

pub use faults::{MountFault, Scope};

use super::budget::Budget;
use super::counters::Meter;
use super::volumes::Shared;
use client::Client;
use faults::Faults;
use rustix::mount::{MountFlags, UnmountFlags};
use std::collections::HashMap;
use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock};

/// The exported folder and its mounts.
pub(super) struct Mounts {
    server: Arc<Server>,
    points: Mutex<Vec<MountPoint>>,
}

/// What all mounts share.
struct Server {
    folder: PathBuf,
    budget: Arc<Budget>,
    meter: Arc<Meter>,
    faults: Faults,
    /// By inode number. The file is kept open, so that its number is never given to another.
    generated: RwLock<HashMap<u64, (File, Arc<Shared>)>>,
    runtime: tokio::runtime::Handle,
}

struct MountPoint {
    /// The last part of the path.
    name: String,
    path: PathBuf,
    /// Absent while the mount point is bare.
    client: Option<Arc<Client>>,
}

impl Mounts {
    /// Mounts nothing until [`Mounts::heal`].
    pub fn new(folder: &Path, paths: &[PathBuf], budget: Arc<Budget>, meter: Arc<Meter>) -> io::Result<Mounts> {
        let (folder, runtime) = (folder.canonicalize()?, tokio::runtime::Handle::current());
        let server = Server { folder, budget, meter, faults: Faults::default(), generated: RwLock::default(), runtime };
        let point = |path: &PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            MountPoint { name, path: path.clone(), client: None }
        };
        Ok(Mounts { server: Arc::new(server), points: Mutex::new(paths.iter().map(point).collect()) })
    }

    /// From now on the file of this name has the content of `volume`. It is made if it is missing.
    pub fn show(&self, name: &str, volume: Arc<Shared>) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(self.server.folder.join(name))?;
        file.set_len(volume.size_bytes)?;
        self.server.generated.write().expect("not poisoned").insert(file.metadata()?.ino(), (file, volume));
        Ok(())
    }

    /// The exported file itself.
    pub fn open(&self, name: &str) -> io::Result<File> {
        File::open(self.server.folder.join(name))
    }

    pub fn inject(&self, fault: MountFault, scope: &Scope) -> io::Result<()> {
        let mut points = self.points.lock().expect("not poisoned");
        let is_meant = |point: &MountPoint| scope.mount.as_ref().is_none_or(|name| *name == point.name);
        if !points.iter().any(is_meant) {
            return Err(io::Error::other("there is no mount of that name"));
        }
        let inode_of = |name| self.server.folder.join(name).metadata().map(|metadata| metadata.ino());
        match (fault, scope.volume.as_ref().map(inode_of).transpose()?) {
            (MountFault::Vanish | MountFault::Detach, None) => {
                for point in points.iter_mut().filter(|point| is_meant(point)) {
                    unmount(&point.path);
                    if let Some(client) = point.client.take().filter(|_| fault == MountFault::Vanish) {
                        client.sever();
                    }
                }
            }
            (MountFault::Detach, Some(_)) => return Err(io::Error::other("only a whole mount can be detached")),
            (_, inode) => self.server.faults.add(fault, scope.mount.clone(), inode),
        }
        Ok(())
    }

    /// Ends the faults that were injected for this mount alone, or all faults, and mounts what is missing.
    pub fn heal(&self, mount: Option<&str>) -> io::Result<()> {
        self.server.faults.clear(mount);
        let mut points = self.points.lock().expect("not poisoned");
        let is_meant = |point: &MountPoint| mount.is_none_or(|name| name == point.name);
        for point in points.iter_mut().filter(|point| is_meant(point) && point.client.is_none()) {
            let client = Arc::new(Client::new(&point.name, self.server.clone())?);
            attach(&client, &point.path)?;
            point.client = Some(client);
        }
        Ok(())
    }
}

/// Serves the client's requests on a thread of its own, which ends when the kernel has let go of the mount.
fn attach(client: &Arc<Client>, path: &Path) -> io::Result<()> {
    // An array that was killed leaves its mounts behind.
    unmount(path);
    fs::create_dir_all(path)?;
    let device = File::options().read(true).write(true).open("/dev/fuse")?;
    let options = CString::new(format!("fd={},rootmode=40000,user_id=0,group_id=0,allow_other", device.as_raw_fd()))?;
    rustix::mount::mount("blockpool-lab", path, "fuse", MountFlags::NOSUID | MountFlags::NODEV, &*options)?;
    let protocol = protocol::Protocol(client.clone());
    let session = fuser::Session::from_fd(protocol, device.into(), fuser::SessionACL::All, fuser::Config::default())?;
    client.connect(session.notifier());
    std::thread::spawn(move || session.run());
    Ok(())
}

/// Leaves the mount point bare, even if the mount is in use or its server has ended.
pub fn unmount(path: &Path) {
    while rustix::mount::unmount(path, UnmountFlags::DETACH).is_ok() {}
}
