//! The array as a file server: one folder, mounted with FUSE once for each host, as slow as the stand-in array and on
//! the same budget.
//!
//! Each mount (`client`) costs and caches what a client of NFS would, and can be made to misbehave (`faults`), to
//! lose what wasn't flushed (`unflushed`), or to ask a test about each change (`supervisor`). The files are ordinary
//! ones in the exported folder, except for the lab's generated images: there the file only holds the
//! name and the size, and the content is in a volume of the stand-in array (`file`).

mod client;
mod file;
mod inodes;
mod metadata;
mod names;
mod protocol;
mod server;
mod supervisor;
mod unflushed;

pub use unflushed::{Loss, Lost};

use super::Options;
use super::budget::Budget;
use super::counters::Meter;
use super::faults::{MountFault, Scope, Target};
use super::patterns::Patterns;
use super::volumes::Shared;
use client::Client;
use rustix::mount::{MountFlags, UnmountFlags};
use server::Server;
use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

/// The exported folder and its mounts.
pub(super) struct Mounts {
    server: Arc<Server>,
    points: Mutex<Vec<MountPoint>>,
}

struct MountPoint {
    /// The last part of the path.
    name: String,
    path: PathBuf,
    /// Absent while the mount point is bare.
    client: Option<Arc<Client>>,
    /// Earlier mounts that live on for as long as a file is open through them.
    detached: Vec<Weak<Client>>,
}

impl Mounts {
    /// Mounts nothing until [`Mounts::heal`].
    pub fn new(
        folder: &Path,
        options: &Options,
        budget: Arc<Budget>,
        meter: Arc<Meter>,
        patterns: Option<Patterns>,
    ) -> io::Result<Mounts> {
        let (folder, runtime) = (folder.canonicalize()?, tokio::runtime::Handle::current());
        let (faults, generated, power, supervisors) = Default::default();
        let unflushed = options.volatile_cache.then(Mutex::default);
        let server =
            Server { folder, budget, meter, faults, patterns, generated, unflushed, power, supervisors, runtime };
        let point = |path: &PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            MountPoint { name, path: path.clone(), client: None, detached: Vec::new() }
        };
        Ok(Mounts { server: Arc::new(server), points: Mutex::new(options.mount_points.iter().map(point).collect()) })
    }

    /// From now on the file of this name has the content of `volume`. It is made if it is missing.
    pub fn show(&self, name: &str, volume: Arc<Shared>) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(self.server.folder.join(name))?;
        file.set_len(volume.size_bytes())?;
        self.server.generated.write().expect("not poisoned").insert(file.metadata()?.ino(), (file, volume));
        Ok(())
    }

    pub fn inject(&self, fault: MountFault, scope: &Scope) -> io::Result<()> {
        let mut points = self.points.lock().expect("not poisoned");
        let is_meant = |point: &MountPoint| scope.mount.as_ref().is_none_or(|name| *name == point.name);
        if !points.iter().any(is_meant) {
            return Err(io::Error::other("there is no mount of that name"));
        }
        match (fault, Target::resolved(&self.server.folder, scope)?) {
            (MountFault::Vanish | MountFault::Detach, Target::Everything) => {
                for point in points.iter_mut().filter(|point| is_meant(point)) {
                    unmount(&point.path);
                    match point.client.take() {
                        Some(client) if fault == MountFault::Vanish => client.sever(),
                        client => point.detached.extend(client.as_ref().map(Arc::downgrade)),
                    }
                }
            }
            (MountFault::Detach, _) => return Err(io::Error::other("only a whole mount can be detached")),
            (_, target) => self.server.faults.add(fault, scope.mount.clone(), target),
        }
        Ok(())
    }

    /// Undoes unflushed changes. Whatever was open through the mounts that `loss` means is stale afterwards, so no
    /// later flush can vouch for a write that is lost. Faults stay in force, and a bare mount point stays bare.
    pub fn cut_power(&self, loss: &Loss) -> io::Result<Lost> {
        let unflushed = self.server.unflushed.as_ref().ok_or_else(|| {
            io::Error::other("this array keeps every write; start its lab with --array-option=--volatile-cache")
        })?;
        let mut points = self.points.lock().expect("not poisoned");
        let is_meant = |name: &str| loss.mount.as_deref().is_none_or(|meant| meant == name);
        if !points.iter().any(|point| is_meant(&point.name)) {
            return Err(io::Error::other("there is no mount of that name"));
        }
        let lost = {
            let _no_requests = self.server.power.write().expect("not poisoned");
            points.iter_mut().filter(|point| is_meant(&point.name)).for_each(MountPoint::sever);
            unflushed.lock().expect("not poisoned").lose(loss)?
        };
        for point in points.iter_mut().filter(|point| is_meant(&point.name) && point.client.is_some()) {
            point.attach(&self.server)?;
        }
        Ok(lost)
    }

    /// From now on each change through this mount waits for the word of whoever listens on `socket`.
    pub fn supervise(&self, mount: String, socket: PathBuf) {
        self.server.supervisors.write().expect("not poisoned").insert(mount, socket);
    }

    /// Ends the faults that were injected for this mount alone, or all faults, and mounts what is missing.
    pub fn heal(&self, mount: Option<&str>) -> io::Result<()> {
        self.server.faults.clear(mount);
        let mut points = self.points.lock().expect("not poisoned");
        let is_meant = |point: &MountPoint| mount.is_none_or(|name| name == point.name);
        for point in points.iter_mut().filter(|point| is_meant(point) && point.client.is_none()) {
            point.attach(&self.server)?;
        }
        Ok(())
    }
}

impl MountPoint {
    fn sever(&mut self) {
        let detached = self.detached.drain(..).filter_map(|client| client.upgrade());
        detached.chain(self.client.clone()).for_each(|client| client.sever());
    }

    /// Mounts a new client, in the place of any that is there.
    fn attach(&mut self, server: &Arc<Server>) -> io::Result<()> {
        let client = Arc::new(Client::new(&self.name, server.clone())?);
        attach(&client, &self.path)?;
        self.client = Some(client);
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
    std::thread::spawn(move || session.run().inspect_err(|error| eprintln!("a mount has ended: {error}")));
    Ok(())
}

/// Leaves the mount point bare, even if the mount is in use or its server has ended.
pub fn unmount(path: &Path) {
    while rustix::mount::unmount(path, UnmountFlags::DETACH).is_ok() {}
}
