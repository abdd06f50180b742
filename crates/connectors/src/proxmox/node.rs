//! What Proxmox's files say of the VMs on this node. A VM belongs to the node whose folder has its configuration.

use super::monitor::Monitor;
use super::volume::{VmId, Volume};
use crate::manager::ledger::unless_missing;
use anyhow::{Context, Result};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};
use serde_json::json;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

const CONFIGURATIONS: &str = "etc/pve/qemu-server";
/// The first is a link to this node's folder in here.
const NODES: &str = "etc/pve/nodes";
const RUNNING: &str = "run/qemu-server";

pub struct Node(PathBuf);

pub struct Configuration(String);

impl Node {
    pub fn at(root: PathBuf) -> Node {
        Node(root)
    }

    pub fn root(&self) -> &Path {
        &self.0
    }

    /// Fails while /etc/pve is not mounted, which must not look as if all VMs had left.
    pub fn vms(&self) -> Result<BTreeSet<VmId>> {
        vms_in(&self.0.join(CONFIGURATIONS))
    }

    /// It is empty if the VM has left.
    pub fn configuration(&self, vm: VmId) -> Result<Configuration> {
        Configuration::read(&self.0.join(CONFIGURATIONS), vm)
    }

    /// Whether a VM of another node has it as a drive. That one may be running.
    pub fn is_drive_elsewhere(&self, volume: &Volume) -> Result<bool> {
        Ok(!self.with_drive_elsewhere(volume)?.is_empty())
    }

    fn with_drive_elsewhere(&self, volume: &Volume) -> Result<Vec<Configuration>> {
        let (nodes, own, mut found) = (self.0.join(NODES), self.vms()?, Vec::new());
        for node in unless_missing(&nodes, fs::read_dir(&nodes))?.into_iter().flatten() {
            let folder = node?.path().join("qemu-server");
            if folder.try_exists()? {
                for vm in vms_in(&folder)?.difference(&own) {
                    let present = Configuration::read(&folder, *vm)?.without_snapshots();
                    found.extend(present.uses(volume).then_some(present));
                }
            }
        }
        Ok(found)
    }

    /// They need not be the VM that the volume is named after.
    pub fn users_of(&self, volume: &Volume) -> Result<Vec<VmId>> {
        let mut users = Vec::new();
        for vm in self.vms()? {
            users.extend(self.configuration(vm)?.uses(volume).then_some(vm));
        }
        Ok(users)
    }

    /// Whether some VM has it now, and not only in a snapshot.
    pub fn has_as_drive(&self, volume: &Volume) -> Result<bool> {
        for vm in self.vms()? {
            if self.configuration(vm)?.without_snapshots().uses(volume) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a VM whose memory is saved has it as a drive. Other nodes' VMs count only if none here has it, and if none
    /// of them may be running on it.
    pub fn is_hibernated(&self, volume: &Volume) -> Result<bool> {
        if !self.has_as_drive(volume)? {
            let others = self.with_drive_elsewhere(volume)?;
            return Ok(!others.is_empty() && others.iter().all(Configuration::has_saved_memory));
        }
        for vm in self.vms()? {
            let present = self.configuration(vm)?.without_snapshots();
            if present.uses(volume) && present.has_saved_memory() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn running_users_of(&self, volume: &Volume) -> Result<Vec<VmId>> {
        let mut running = Vec::new();
        for vm in self.users_of(volume)? {
            running.extend(self.is_running(vm)?.then_some(vm));
        }
        Ok(running)
    }

    /// The running VM that has the volume open, and QEMU's name for that connection.
    pub fn client_of(&self, volume: &Volume) -> Result<Option<(VmId, String)>> {
        for vm in self.running_users_of(volume)? {
            if let Some(name) = self.connection_of(vm, volume)? {
                return Ok(Some((vm, name)));
            }
        }
        Ok(None)
    }

    pub fn connection_of(&self, vm: VmId, volume: &Volume) -> Result<Option<String>> {
        let in_uri = format!("/{}?", volume.export(None));
        let all = Monitor::connect(&self.monitor_of(vm))?.run("query-named-block-nodes", json!({}))?;
        let mut clients = all.as_array().into_iter().flatten().filter(|it| it["drv"] == "nbd");
        let ours = clients.find(|it| it["file"].as_str().is_some_and(|uri| uri.contains(&in_uri)));
        Ok(ours.and_then(|it| it["node-name"].as_str()).map(Into::into))
    }

    pub fn monitor_of(&self, vm: VmId) -> PathBuf {
        self.0.join(RUNNING).join(format!("{vm}.qmp"))
    }

    pub fn is_running(&self, vm: VmId) -> Result<bool> {
        Ok(self.lock_of(vm)?.is_some())
    }

    /// Whether that process is the QEMU of a VM whose configuration is here.
    pub fn is_own_vm(&self, pid: i32) -> Result<bool> {
        Ok(self.vm_with_process(pid)?.is_some())
    }

    pub fn vm_with_process(&self, pid: i32) -> Result<Option<VmId>> {
        for vm in self.vms()? {
            if self.lock_of(vm)?.is_some_and(|lock| lock.pid == Pid::from_raw(pid)) {
                return Ok(Some(vm));
            }
        }
        Ok(None)
    }

    /// QEMU locks its PID file for as long as it lives.
    fn lock_of(&self, vm: VmId) -> Result<Option<Flock>> {
        let path = self.0.join(RUNNING).join(format!("{vm}.pid"));
        let lock = File::open(&path).and_then(|file| Ok(fcntl_getlk(file, &Flock::from(FlockType::WriteLock))?));
        Ok(unless_missing(&path, lock)?.flatten())
    }
}

fn vms_in(folder: &Path) -> Result<BTreeSet<VmId>> {
    let entries = fs::read_dir(folder).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.with_context(|| format!("can't list the VMs in {}", folder.display()))?;
    Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.strip_suffix(".conf")?.parse().ok()).collect())
}

impl Configuration {
    fn read(folder: &Path, vm: VmId) -> Result<Configuration> {
        let path = folder.join(format!("{vm}.conf"));
        let bytes = unless_missing(&path, fs::read(&path))?.unwrap_or_default();
        Ok(Configuration(String::from_utf8_lossy(&bytes).into()))
    }

    pub fn uses(&self, volume: &Volume) -> bool {
        let settings = self.0.lines().filter(|line| !line.starts_with('#') && !line.starts_with("unused"));
        let mut options = settings.filter_map(|line| line.split_once(':')).flat_map(|(_, value)| value.split(','));
        options.any(|option| volume.has_id(option.split_once('=').map_or(option, |(_, value)| value).trim()))
    }

    fn without_snapshots(mut self) -> Configuration {
        self.0.truncate(self.0.find("\n[").unwrap_or(self.0.len()));
        self
    }

    fn has_saved_memory(&self) -> bool {
        self.0.lines().any(|line| line.starts_with("vmstate:"))
    }

    pub fn is_migrating(&self) -> bool {
        self.0.lines().any(|line| line == "lock: migrate")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_that_only_a_snapshot_names_is_no_drive() {
        let volume = Volume { storage: "pool".parse().unwrap(), name: "vm-7-disk-1".parse().unwrap() };
        let configuration = Configuration("cores: 2\n\n[old]\nscsi0: pool:vm-7-disk-1\n".into());
        assert!(configuration.uses(&volume) && !configuration.without_snapshots().uses(&volume));
    }

    #[test]
    fn a_vm_uses_only_the_volumes_of_its_drives() {
        let volume = Volume { storage: "pool".parse().unwrap(), name: "vm-7-disk-1".parse().unwrap() };
        for (line, is_used) in [
            ("scsi0: pool:vm-7-disk-1,size=1G", true),
            ("virtio3: cache=none,file=pool:base-1-disk-0/vm-7-disk-1", true),
            ("scsi0: pool:vm-7-disk-10", false),
            ("scsi0: spool:vm-7-disk-1", false),
            ("unused0: pool:vm-7-disk-1", false),
            ("#was: pool:vm-7-disk-1", false),
        ] {
            assert_eq!(Configuration(format!("cores: 2\n{line}\n")).uses(&volume), is_used, "{line}");
        }
    }
}
