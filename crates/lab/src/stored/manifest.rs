//! The part of a disk's manifest that says where its content is.

use anyhow::{Context, Result};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;

#[derive(Deserialize)]
pub struct DiskManifest {
    pub volume: NamedVolume,
    pub redo_log: NamedVolume,
    pub origin: Option<Origin>,
}

#[derive(Deserialize)]
pub struct NamedVolume {
    pub name: String,
    pub id: u64,
    /// A linked clone's file is longer than this, since a label follows the disk.
    pub size_bytes: u64,
}

#[derive(Deserialize)]
pub struct Origin {
    pub volume: NamedVolume,
    linked: bool,
}

/// The first line of a manifest's file.
#[derive(Deserialize)]
struct Line {
    manifest: Subject,
}

#[derive(Deserialize)]
struct Subject {
    /// An image's manifest has none.
    disk: Option<DiskManifest>,
}

impl DiskManifest {
    pub fn is_linked(&self) -> bool {
        self.origin.as_ref().is_some_and(|origin| origin.linked)
    }
}

/// The newest manifest of each disk. Files are called `_manifest.IDENTITY.NUMBER`, and count while number 0 is there.
pub(super) fn newest_in(folder: &Path) -> Result<Vec<DiskManifest>> {
    let mut numbers = BTreeMap::<String, Vec<u32>>::new();
    for entry in std::fs::read_dir(folder)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if let Some((identity, number)) = name.strip_prefix("_manifest.").and_then(|rest| rest.split_once('.')) {
            numbers.entry(identity.to_owned()).or_default().extend(number.parse::<u32>());
        }
    }
    let mut manifests = Vec::new();
    for (identity, numbers) in numbers.into_iter().filter(|(_, numbers)| numbers.contains(&0)) {
        let path = folder.join(format!("_manifest.{identity}.{}", numbers.into_iter().max().unwrap_or(0)));
        let bytes = match std::fs::read(&path) {
            // Another disk has just been deleted.
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            bytes => bytes?,
        };
        let first_line = bytes.split(|byte| *byte == b'\n').next().unwrap_or_default();
        let line: Line = serde_json::from_slice(first_line).with_context(|| format!("reading {}", path.display()))?;
        manifests.extend(line.manifest.disk);
    }
    Ok(manifests)
}
