//! What the hook learns from libvirt's own files, since it can't ask libvirt.

use crate::manager::ledger::unless_missing;
use anyhow::Result;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// Those of one VM.
pub struct Files {
    root: PathBuf,
    definition: PathBuf,
    status: PathBuf,
    pid: PathBuf,
}

impl Files {
    pub fn of(root: &Path, name: &str) -> Files {
        Files {
            definition: root.join(format!("etc/libvirt/qemu/{name}.xml")),
            root: root.into(),
            status: root.join(format!("run/libvirt/qemu/{name}.xml")),
            pid: root.join(format!("run/libvirt/qemu/{name}.pid")),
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

    /// Whether its QEMU was started to load memory that was kept apart from the disks.
    pub fn loads_memory(&self) -> Result<bool> {
        let Ok(pid) = text_of(&self.pid)?.trim().parse::<u32>() else { return Ok(false) };
        Ok(text_of(Path::new(&format!("/proc/{pid}/cmdline")))?.split('\0').any(|word| word == "-incoming"))
    }
}

fn text_of(path: &Path) -> Result<String> {
    Ok(String::from_utf8_lossy(&unless_missing(path, fs::read(path))?.unwrap_or_default()).into_owned())
}
