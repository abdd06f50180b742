//! The mounts of a lab with [`Backend::Mount`], and doing harm to them.

use super::layout::Layout;
use super::{Backend, Lab, Node, folder_of};
use crate::array::{Control, Loss, Lost, MountFault, Scope};
use anyhow::{Result, ensure};
use std::path::{Path, PathBuf};

/// The name of the mount that the operator's commands use. The others are named as their hosts.
pub const OPERATORS_MOUNT: &str = "operator";

impl Layout {
    /// Where a host, or else the operator, finds the array's files.
    pub fn mount_of(&self, host: Option<Node>) -> PathBuf {
        let name = host.map_or_else(|| OPERATORS_MOUNT.to_owned(), |host| host.to_string());
        let own_mounts = (self.spec.backend == Backend::Mount).then(|| self.dir.join("mounts"));
        own_mounts.or(self.spec.mounts.clone()).map_or_else(|| self.volumes(), |mounts| mounts.join(name))
    }

    /// Those that the lab's array mounts.
    pub fn mount_points(&self) -> Vec<PathBuf> {
        let users = self.hosts().map(Some).chain([None]).filter(|_| self.spec.backend == Backend::Mount);
        users.map(|host| self.mount_of(host)).collect()
    }
}

impl Lab {
    /// Where a host, or the operator, finds the volumes. [`Lab::volumes_dir`] has them with no delay and no faults.
    pub fn mount_point(&self, host: Option<Node>) -> PathBuf {
        self.layout.mount_of(host)
    }

    /// In force when this returns, on top of any others, until it is healed.
    pub fn break_mount(&self, fault: MountFault, scope: Scope) -> Result<()> {
        self.control_array(async |array| array.break_mount(fault, scope).await)
    }

    /// The same for all of one disk: its folder, and its home volume if it has one.
    pub fn break_disk(&self, fault: MountFault, disk: &str, mount: Option<&str>) -> Result<()> {
        let record = self.disk_record(disk)?;
        let mut paths = std::iter::once(folder_of(&record)).chain(record.home.map(|home| home.name.to_string()));
        paths
            .try_for_each(|path| self.break_mount(fault, Scope { mount: mount.map(str::to_owned), volume: Some(path) }))
    }

    /// Ends the faults whose scope names this mount, or all faults, and mounts again what is missing.
    pub fn heal_mounts(&self, mount: Option<&str>) -> Result<()> {
        self.control_array(async |array| array.heal_mounts(mount).await)
    }

    /// The file server loses what wasn't flushed, and is back at once. The array must have `--volatile-cache`.
    pub fn cut_mounts_power(&self, loss: Loss) -> Result<Lost> {
        self.control_array(async |array| array.cut_mounts_power(loss).await)
    }

    /// Before each change or flush, the mount connects to `socket` and describes it in one line. It goes ahead once it
    /// gets a byte, and fails with `EREMOTEIO` if the connection is closed instead.
    pub fn supervise_mount(&self, mount: &str, socket: &Path) -> Result<()> {
        self.control_array(async |array| array.supervise_mount(mount, socket).await)
    }

    pub(super) fn control_array<T: Send>(&self, order: impl AsyncFnOnce(Control) -> Result<T> + Send) -> Result<T> {
        ensure!(self.spec().backend != Backend::Files, "this needs a lab that was started with --backend mount");
        let address = self.layout.address(Node::Array);
        let run = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async { order(Control::connect(address).await?).await })
        };
        // On a thread of its own, since the caller may be inside a runtime.
        std::thread::scope(|scope| scope.spawn(|| self.within_network(run)).join().expect("an order doesn't panic"))
    }
}
