//! The marker, which says that a place is the array, and whose (R19).

use crate::Error;
use blockpool_block::ClusterId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The version of the marker, and of everything else that identifies volumes on the array.
const FORMAT_VERSION: u32 = 1;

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
    to_versioned(Marker { cluster, draft })
}

pub(crate) fn decode(bytes: &[u8]) -> Result<ClusterId, Error> {
    let is_newer = serde_json::from_slice::<Version>(bytes).is_ok_and(|found| found.version != FORMAT_VERSION);
    let advice = if is_newer { "" } else { "; remove .blockpool/marker there, and run `blockpool array init`" };
    let marker = from_versioned::<Marker>(bytes);
    marker.map(|marker| marker.cluster).map_err(|why| Error::NoMarker(format!("the array's marker {why}{advice}")))
}

pub(crate) fn draft_of(bytes: &[u8]) -> Result<u64, String> {
    from_versioned::<Marker>(bytes).map(|marker| marker.draft)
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
    let mut line = serde_json::to_vec(&Versioned { version: FORMAT_VERSION, content }).expect("it has a JSON form");
    line.push(b'\n');
    line
}

/// An error completes a sentence whose subject is the file.
pub(crate) fn from_versioned<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    let damaged = |error| format!("is damaged ({error})");
    match serde_json::from_slice::<Version>(bytes).map_err(damaged)?.version {
        FORMAT_VERSION => serde_json::from_slice(bytes).map_err(damaged),
        other => Err(format!("has format {other}, and this program knows only {FORMAT_VERSION}; upgrade blockpool")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With no daemon to refuse it, only the marker could stop a `recover` that knows nothing of saved logs.
    #[test]
    #[should_panic(expected = "an older recover takes this array")]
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
