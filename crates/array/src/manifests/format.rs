//! What a manifest says, and how it is written and named.

use blockpool_block::{DiskId, Fingerprint, Image, ImageId, Volume, VolumeId};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Raise it with any change that an older program must not overlook.
const FORMAT_VERSION: u32 = 1;
const PREFIX: &str = "_manifest.";
/// No manifest is longer, so a reader need not take in a file of any size.
pub const MAX_MANIFEST_BYTES: usize = 4096;

/// All that is needed to give an image or a disk its entry in etcd again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Manifest {
    Image(Image),
    Disk(DiskManifest),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskManifest {
    pub id: DiskId,
    /// It has the disk's name and size.
    pub volume: Volume,
    pub redo_log: Volume,
    pub origin: Option<Origin>,
    /// The digest of the origin's index, so that a clone's reads are checked whatever else its image loses (R13).
    #[serde(default)]
    pub origin_index: Option<Fingerprint>,
    pub write_through: bool,
    /// Write-through is still being switched on, so the volume may lack writes that were acknowledged before (R18).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unfinished_switch: bool,
    pub durable_flush: bool,
}

/// The image that a clone began as.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub image: ImageId,
    pub volume: Volume,
    /// The clone's volume began empty, so it holds only the blocks that the block map lists (R24).
    pub linked: bool,
}

/// Why a manifest can't be used. Each message completes a sentence whose subject is the file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("is damaged ({0})")]
    Damaged(String),
    #[error("has format {0}, and this program knows only {FORMAT_VERSION}; upgrade blockpool")]
    UnknownFormat(u32),
}

/// `_manifest.VOLUME.NUMBER`: the identity of the image's or the disk's volume, and how many manifests came before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ManifestName {
    pub volume: VolumeId,
    pub number: u32,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    manifest: T,
}

impl Manifest {
    pub fn volume(&self) -> &Volume {
        match self {
            Manifest::Image(image) => &image.volume,
            Manifest::Disk(disk) => &disk.volume,
        }
    }

    /// One line of JSON, and one with that line's BLAKE3 hash. Every format keeps this frame, so that damage can be
    /// told from a newer format.
    pub fn encode(&self) -> Vec<u8> {
        let versioned = Versioned { version: FORMAT_VERSION, manifest: self };
        let line = serde_json::to_string(&versioned).expect("it has a JSON form");
        format!("{line}\n{}\n", blake3::hash(line.as_bytes())).into_bytes()
    }

    /// `volume` is the identity in the file's name. The names in a decoded manifest can't lead out of a folder.
    pub fn decode(volume: VolumeId, bytes: &[u8]) -> Result<Manifest, Unreadable> {
        let damaged = |why: &dyn fmt::Display| Unreadable::Damaged(why.to_string());
        let (line, rest) = bytes.split_at(bytes.iter().position(|byte| *byte == b'\n').unwrap_or(0));
        if rest != format!("\n{}\n", blake3::hash(line)).as_bytes() {
            return Err(damaged(&"its checksum is wrong"));
        }
        let Versioned::<serde_json::Value> { version, manifest } =
            serde_json::from_slice(line).map_err(|error| damaged(&error))?;
        if version != FORMAT_VERSION {
            return Err(Unreadable::UnknownFormat(version));
        }
        let manifest: Manifest = serde_json::from_value(manifest).map_err(|error| damaged(&error))?;
        if manifest.volume().id != volume {
            return Err(damaged(&"it describes another volume than its name says"));
        }
        let mut volumes = vec![manifest.volume()];
        if let Manifest::Disk(disk) = &manifest {
            volumes.push(&disk.redo_log);
            volumes.extend(disk.origin.as_ref().map(|origin| &origin.volume));
        }
        volumes.iter().try_for_each(|volume| crate::check_name(&volume.name)).map_err(|error| damaged(&error))?;
        Ok(manifest)
    }
}

impl ManifestName {
    pub fn first(volume: VolumeId) -> ManifestName {
        ManifestName { volume, number: 0 }
    }

    pub fn next(self) -> ManifestName {
        ManifestName { number: self.number.saturating_add(1), ..self }
    }

    /// None if this is not the name of a manifest.
    pub fn parse(name: &str) -> Option<ManifestName> {
        let (volume, number) = name.strip_prefix(PREFIX)?.split_once('.')?;
        let volume = VolumeId(u64::from_str_radix(volume, 16).ok()?);
        Some(ManifestName { volume, number: number.parse().ok()? }).filter(|parsed| parsed.to_string() == name)
    }
}

impl fmt::Display for ManifestName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{PREFIX}{}.{}", self.volume, self.number)
    }
}
