//! The marker, which says that a place is the array, and whose (R19).

use crate::Error;
use blockpool_block::ClusterId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::{File, TryLockError};
use std::io::{self, Read};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// The version of everything that identifies volumes on the array, and of early markers.
const FORMAT_VERSION: u32 = 1;
/// The content is as in version 1. The number stops the programs that store disks in another way (D14).
const MARKER_VERSION: u32 = 5;
/// The last that a release without a floor has written.
const VERSION_OF_0_3_0: u32 = 4;
/// From this version on, a disk is a folder.
const FOLDERS_VERSION: u32 = 3;
pub(crate) const PATH: &str = ".blockpool/marker";
const MARKER_VERSIONS: RangeInclusive<u32> = FORMAT_VERSION..=MARKER_VERSION;

#[derive(Serialize, Deserialize)]
struct Marker {
    cluster: ClusterId,
    /// Random. It names the draft that this marker was written as.
    #[serde(default)]
    draft: u64,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    #[serde(flatten)]
    content: T,
}

#[derive(Deserialize)]
struct Version {
    version: u32,
}

pub(crate) fn encode(cluster: ClusterId, draft: u64) -> Vec<u8> {
    line_of(MARKER_VERSION, Marker { cluster, draft })
}

/// A folder's marker of any version, locked so that only one upgrade runs at a time.
pub struct MarkerFile {
    file: File,
    bytes: Vec<u8>,
    cluster: ClusterId,
}

impl MarkerFile {
    pub fn lock(folder: &Path) -> Result<MarkerFile, Error> {
        let (path, mut bytes) = (folder.join(PATH), Vec::new());
        let failed = |error| Error::NoMarker(format!("can't use {}: {error}; check the mount", path.display()));
        let mut file = File::options().read(true).write(true).open(&path).map_err(failed)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Failed("another `blockpool upgrade` is running".into()),
            TryLockError::Error(error) => failed(error),
        })?;
        file.read_to_end(&mut bytes).map_err(failed)?;
        Ok(MarkerFile { file, cluster: decode_any(&bytes)?, bytes })
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub fn is_raised(&self) -> bool {
        version_of(&self.bytes) == Some(MARKER_VERSION)
    }

    pub fn is_for_folders(&self) -> bool {
        version_of(&self.bytes) >= Some(FOLDERS_VERSION)
    }

    /// Whether the programs that it admitted noted which file a release had left (R33).
    pub fn has_noted_releases(&self) -> bool {
        version_of(&self.bytes) >= Some(VERSION_OF_0_3_0)
    }

    /// Gives it the present version. That changes one byte in place, so it can't be torn.
    pub fn raise(&self) -> io::Result<()> {
        const _: () = assert!(MARKER_VERSION < 10);
        let offset = self.bytes.iter().position(u8::is_ascii_digit).expect("a marker begins with its version");
        self.file.write_all_at(MARKER_VERSION.to_string().as_bytes(), offset as u64)?;
        self.file.sync_data()
    }
}

pub(crate) fn decode(bytes: &[u8]) -> Result<ClusterId, Error> {
    let cluster = decode_any(bytes)?;
    let step = match version_of(bytes) {
        Some(MARKER_VERSION) => return Ok(cluster),
        Some(VERSION_OF_0_3_0) => "blockpool 0.3.0; stop that on every host",
        Some(FOLDERS_VERSION) => "a preview of blockpool 0.3.0; stop that on every host",
        _ => "blockpool 0.2.0; drain and stop that",
    };
    Err(Error::NoMarker(format!("the array has the format of {step}, and run `blockpool upgrade` (docs/upgrading.md)")))
}

fn decode_any(bytes: &[u8]) -> Result<ClusterId, Error> {
    let is_newer = version_of(bytes).is_some_and(|version| !MARKER_VERSIONS.contains(&version));
    let advice = if is_newer { "" } else { "; remove .blockpool/marker there, and run `blockpool array init`" };
    let marker = parse::<Marker>(bytes, MARKER_VERSIONS);
    marker.map(|marker| marker.cluster).map_err(|why| Error::NoMarker(format!("the array's marker {why}{advice}")))
}

fn version_of(bytes: &[u8]) -> Option<u32> {
    serde_json::from_slice(bytes).ok().map(|found: Version| found.version)
}

pub(crate) fn draft_of(bytes: &[u8]) -> Result<u64, String> {
    parse::<Marker>(bytes, MARKER_VERSIONS).map(|marker| marker.draft)
}

/// Succeeds if what was found at `place` is the marker of the `wanted` cluster.
pub(crate) fn check(place: &str, found: Option<ClusterId>, wanted: Option<ClusterId>) -> Result<(), Error> {
    Err(Error::NoMarker(match (found, wanted) {
        (_, None) => "this cluster has no array yet; run `blockpool array init`".into(),
        (Some(found), Some(wanted)) if found == wanted => return Ok(()),
        (Some(_), _) => format!("{place} is another cluster's array; check the mount and the [array] section"),
        (None, _) => format!("{place} lacks the array's marker; check that the array is mounted there"),
    }))
}

/// Who uses the array.
#[derive(Clone, Copy)]
pub(crate) enum Role {
    Daemon,
    Command,
}

impl Role {
    pub fn of<Host>(host: &Option<Host>) -> Role {
        if host.is_some() { Role::Daemon } else { Role::Command }
    }

    /// A marker that a later cluster has replaced never comes back, so a command doesn't wait for it. A daemon's requests do
    /// wait until it has left, since its guests must get no errors.
    pub fn once_cluster_has_ended(self, no_marker: Error) -> Error {
        match self {
            Role::Daemon => no_marker,
            Role::Command => Error::Failed(no_marker.to_string()),
        }
    }
}

/// One line of JSON.
pub(crate) fn to_versioned(content: impl Serialize) -> Vec<u8> {
    line_of(FORMAT_VERSION, content)
}

fn line_of(version: u32, content: impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(&Versioned { version, content }).expect("it has a JSON form");
    line.push(b'\n');
    line
}

/// An error completes a sentence whose subject is the file.
pub(crate) fn from_versioned<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    parse(bytes, FORMAT_VERSION..=FORMAT_VERSION)
}

fn parse<T: DeserializeOwned>(bytes: &[u8], known: RangeInclusive<u32>) -> Result<T, String> {
    let damaged = |error| format!("is damaged ({error})");
    match serde_json::from_slice::<Version>(bytes).map_err(damaged)?.version {
        version if known.contains(&version) => serde_json::from_slice(bytes).map_err(damaged),
        other => {
            Err(format!("has format {other}, and this program knows none after {}; upgrade blockpool", known.end()))
        }
    }
}
