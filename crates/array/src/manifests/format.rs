//! What a manifest says, and how it is written and named.

use blockpool_block::{DiskRecord, Image, Volume, VolumeId};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Raise it with any change that an older program must not overlook.
const FORMAT_VERSION: u32 = 2;
/// That of version 0.2.0. It describes an image in the same way.
const FIRST_FORMAT: u32 = 1;
const PREFIX: &str = "_manifest.";
/// No manifest is longer, so a reader need not take in a file of any size.
pub const MAX_MANIFEST_BYTES: usize = 4096;

/// All that is needed to give an image or a disk its entry in etcd again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Manifest {
    Image(Image),
    Disk(DiskRecord),
}

/// Why a manifest can't be used. Each message completes a sentence whose subject is the file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("is damaged ({0})")]
    Damaged(String),
    #[error("has format {0}, and this program knows only {FORMAT_VERSION}; upgrade blockpool")]
    UnknownFormat(u32),
    /// With what it says of the disk, which only the upgrade understands.
    #[error("describes a disk of version 0.2.0; run `blockpool upgrade`")]
    NotUpgraded(serde_json::Value),
}

/// `_manifest.VOLUME.NUMBER`: the identity of the image's volume or of the disk, and how many manifests came before.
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
    pub fn identity(&self) -> VolumeId {
        match self {
            Manifest::Image(image) => image.volume.id,
            Manifest::Disk(disk) => disk.identity(),
        }
    }

    pub fn name(&self) -> &str {
        match self {
            Manifest::Image(image) => &image.volume.name,
            Manifest::Disk(disk) => &disk.name,
        }
    }

    /// A layered disk has none.
    pub fn volume(&self) -> Option<&Volume> {
        match self {
            Manifest::Image(image) => Some(&image.volume),
            Manifest::Disk(disk) => disk.home.as_ref(),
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
        match (version, manifest.get("disk")) {
            (FIRST_FORMAT, Some(disk)) => return Err(Unreadable::NotUpgraded(disk.clone())),
            (FIRST_FORMAT | FORMAT_VERSION, _) => {}
            _ => return Err(Unreadable::UnknownFormat(version)),
        }
        let manifest: Manifest = serde_json::from_value(manifest).map_err(|error| damaged(&error))?;
        if manifest.identity() != volume || manifest.volume().is_some_and(|its| its.id != volume) {
            return Err(damaged(&"it describes another identity than its name says"));
        }
        let origin = if let Manifest::Disk(disk) = &manifest { disk.origin.as_ref() } else { None };
        let volumes = manifest.volume().into_iter().chain(origin.map(|image| &image.volume));
        let checked = volumes.map(|volume| &*volume.name).chain([manifest.name()]).try_for_each(crate::check_name);
        checked.map_err(|error| damaged(&error))?;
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
