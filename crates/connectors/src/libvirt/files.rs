//! What the hook learns from libvirt's own files, since it can't ask libvirt.

use super::stamp::NAMESPACE;
use crate::manager::ledger::unless_missing;
use anyhow::Result;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

pub const RUNNING: &str = "run/libvirt/qemu";

/// Those of one VM.
pub struct Files {
    root: PathBuf,
    definition: PathBuf,
    status: PathBuf,
    pid: PathBuf,
    snapshots: PathBuf,
    pub managed_save: PathBuf,
}

impl Files {
    pub fn of(root: &Path, name: &str) -> Files {
        Files {
            definition: root.join(format!("etc/libvirt/qemu/{name}.xml")),
            root: root.into(),
            status: root.join(format!("{RUNNING}/{name}.xml")),
            pid: root.join(format!("{RUNNING}/{name}.pid")),
            snapshots: root.join(format!("var/lib/libvirt/qemu/snapshot/{name}")),
            managed_save: root.join(format!("var/lib/libvirt/qemu/save/{name}.save")),
        }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// When libvirt last stored the running VM's XML.
    pub fn last_change(&self) -> Option<SystemTime> {
        self.status.metadata().and_then(|it| it.modified()).ok()
    }

    /// Whether the VM's definition has the stamp with this serial number.
    pub fn is_defined_with(&self, serial: u64) -> Result<bool> {
        Ok(text_of(&self.definition)?.contains(&serial.to_string()))
    }

    pub fn is_defined_with_stamp(&self) -> Result<bool> {
        Ok(text_of(&self.definition)?.contains(NAMESPACE))
    }

    pub fn has_snapshot_with(&self, serial: Option<u64>) -> Result<bool> {
        Ok(!self.snapshots_with(serial)?.is_empty())
    }

    /// Whether a snapshot with the VM's memory has this stamp. libvirt reverts to an external one if each disk has an overlay.
    pub fn has_memory_with(&self, serial: Option<u64>) -> Result<bool> {
        Ok(!self.find_snapshots(serial, |snapshot| !has_memory_in(snapshot, "no"))?.is_empty())
    }

    /// The names of the internal snapshots that have the stamp with this serial number, or have none either.
    pub fn snapshots_with(&self, serial: Option<u64>) -> Result<Vec<String>> {
        self.find_snapshots(serial, |snapshot| !has_memory_in(snapshot, "no") && !has_memory_in(snapshot, "external"))
    }

    fn find_snapshots(&self, serial: Option<u64>, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in unless_missing(&self.snapshots, fs::read_dir(&self.snapshots))?.into_iter().flatten() {
            let path = entry?.path();
            let snapshot = text_of(&path)?;
            let is_alike = serial.map_or(!snapshot.contains(NAMESPACE), |it| snapshot.contains(&it.to_string()));
            if is_alike && is_wanted(&snapshot) {
                names.extend(path.file_stem().map(|name| name.to_string_lossy().into_owned()));
            }
        }
        Ok(names)
    }

    /// Whether its QEMU was started to load memory that was kept apart from the disks.
    pub fn loads_memory(&self) -> Result<bool> {
        self.qemu_has("-incoming")
    }

    /// Whether libvirt is starting the VM, and not reverting it. It stores that only once QEMU runs. Older versions call
    /// both jobs a start, and tell QEMU of the snapshot by an argument.
    pub fn is_booting(&self) -> Result<bool> {
        Ok(text_of(&self.status)?.contains(" async='start'") && !self.qemu_has("-loadvm")?)
    }

    pub fn is_saving(&self) -> Result<bool> {
        Ok(text_of(&self.status)?.contains(" async='save'"))
    }

    fn qemu_has(&self, argument: &str) -> Result<bool> {
        let Ok(pid) = text_of(&self.pid)?.trim().parse() else { return Ok(false) };
        has_argument(pid, argument)
    }
}

fn has_memory_in(snapshot: &str, place: &str) -> bool {
    snapshot.contains(&format!("<memory snapshot='{place}'"))
}

/// The VM's living process.
pub fn qemu_of(root: &Path, uuid: &str) -> Option<i32> {
    of_running_vms(root, "pid").filter_map(|(_, text)| text.trim().parse().ok()).find(|pid| is_qemu_of(*pid, uuid))
}

/// The name of a running VM that has this export.
pub fn vm_with_export(root: &Path, export: &str) -> Option<String> {
    let marks = [format!("name='{export}'"), format!(".vhost/{export}'")];
    of_running_vms(root, "xml").find(|(_, xml)| marks.iter().any(|mark| xml.contains(mark))).map(|(name, _)| name)
}

/// Each VM's name, and the text of its file with this ending.
fn of_running_vms(root: &Path, ending: &str) -> impl Iterator<Item = (String, String)> {
    let paths = fs::read_dir(root.join(RUNNING)).into_iter().flatten().flatten().map(|entry| entry.path());
    let files = paths.filter(move |path| path.extension().is_some_and(|it| it == ending));
    files.filter_map(|path| Some((path.file_stem()?.to_str()?.to_owned(), text_of(&path).ok()?)))
}

pub fn is_qemu_of(pid: i32, uuid: &str) -> bool {
    has_argument(pid, uuid).unwrap_or(false)
}

fn has_argument(pid: i32, argument: &str) -> Result<bool> {
    Ok(text_of(Path::new(&format!("/proc/{pid}/cmdline")))?.split('\0').any(|word| word == argument))
}

fn text_of(path: &Path) -> Result<String> {
    Ok(String::from_utf8_lossy(&unless_missing(path, fs::read(path))?.unwrap_or_default()).into_owned())
}
