//! The marker, which says that a place is the array, and whose (R19).

use crate::Error;
use blockpool_block::ClusterId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// The version of everything that identifies volumes on the array, and of early markers.
const FORMAT_VERSION: u32 = 1;
/// The content is as in version 1. The number stops a `blockpool recover` that knows nothing of saved logs (R27).
const MARKER_VERSION: u32 = 2;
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

/// The one byte, with its offset, that gives this cluster's early marker the present version. None for any other file.
pub(crate) fn raising(bytes: &[u8], cluster: ClusterId) -> Option<(u64, u8)> {
    let draft = from_versioned::<Marker>(bytes).ok().filter(|marker| marker.cluster == cluster)?.draft;
    let raised = encode(cluster, draft);
    let offset = raised.iter().position(u8::is_ascii_digit)?;
    bytes.starts_with(&raised[..offset]).then_some((offset as u64, raised[offset]))
}

pub(crate) fn decode(bytes: &[u8]) -> Result<ClusterId, Error> {
    let is_newer =
        serde_json::from_slice::<Version>(bytes).is_ok_and(|found| !MARKER_VERSIONS.contains(&found.version));
    let advice = if is_newer { "" } else { "; remove .blockpool/marker there, and run `blockpool array init`" };
    let marker = parse::<Marker>(bytes, MARKER_VERSIONS);
    marker.map(|marker| marker.cluster).map_err(|why| Error::NoMarker(format!("the array's marker {why}{advice}")))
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

#[cfg(test)]
mod tests {
    use super::*;

    /// With no daemon to refuse it, only the marker could stop a `recover` that knows nothing of saved logs.
    #[test]
    fn an_older_recover_cannot_read_the_marker() {
        #[derive(Deserialize)]
        struct OlderMarker {
            version: u32,
            cluster: ClusterId,
        }
        let read = serde_json::from_slice::<OlderMarker>(&encode(ClusterId(7), 1));
        assert!(
            !read.is_ok_and(|it| it.version == 1 && it.cluster == ClusterId(7)),
            "an older recover takes this array"
        );
    }
}
