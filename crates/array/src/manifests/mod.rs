//! The manifests, by which the array describes its own images and disks.
//!
//! The manifests of one volume identity are numbered from 0. Each appears whole, is created exclusively and is never
//! rewritten, so of two commands that build on the same manifest only one succeeds. They count only while number 0 is
//! there. Retiring them is therefore one removal, which needs no room and which no later number can undo.

mod format;

pub use format::{MAX_MANIFEST_BYTES, Manifest, ManifestName, Unreadable};

use crate::{Array, Error};
use blockpool_block::VolumeId;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;

const READS_IN_FLIGHT: usize = 128;

/// The newest manifest of an identity that is not retired. An older one never stands in for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Newest {
    pub name: ManifestName,
    pub content: Result<Manifest, Unreadable>,
}

impl Newest {
    fn decode(name: ManifestName, bytes: &[u8]) -> Newest {
        Newest { name, content: Manifest::decode(name.volume, bytes) }
    }
}

/// Allows manifest 0 to be written, until the identity is retired. Call this before asking etcd whether the identity is
/// still wanted. A command that is then paused can't describe a volume that has been deleted or released since.
pub async fn prepare_first(array: &Array, volume: VolumeId) -> Result<ManifestName, Error> {
    array.prepare_manifest(volume).await.map(|()| ManifestName::first(volume))
}

/// Flushed once it returns. False if another manifest has this name, which is then left as it is.
pub async fn write(array: &Array, name: ManifestName, manifest: &Manifest) -> Result<bool, Error> {
    let bytes = manifest.encode();
    // NFS may report a link as existing when it has only repeated the request that made it.
    Ok(array.add_manifest(name, bytes.clone()).await? || array.read_manifest(name).await? == Some(bytes))
}

/// None if the identity has no manifest, or is retired.
pub async fn newest(array: &Array, volume: VolumeId) -> Result<Option<Newest>, Error> {
    newest_from(array, ManifestName::first(volume)).await
}

async fn newest_from(array: &Array, mut name: ManifestName) -> Result<Option<Newest>, Error> {
    let mut newest = None;
    while let Some(bytes) = array.read_manifest(name).await? {
        newest = Some(Newest::decode(name, &bytes));
        if name == name.next() {
            break;
        }
        name = name.next();
    }
    Ok(newest)
}

/// The newest manifest of every identity that is not retired, in the order of the identities. The folder is flushed
/// after it is listed, so a power cut can't undo what an interrupted command was seen to have added or retired.
pub async fn all(array: &Array) -> Result<Vec<Newest>, Error> {
    let names = list(array).await?;
    array.flush_names().await?;
    read(array, names).await
}

/// The name of the newest manifest of every identity that is not retired.
pub async fn list(array: &Array) -> Result<Vec<ManifestName>, Error> {
    Ok(newest_names(&array.list_all().await?))
}

/// Reads manifests that [`list`] has named, or later ones that have only their second links left. It leaves out those
/// that have been retired since.
pub async fn read(array: &Array, names: Vec<ManifestName>) -> Result<Vec<Newest>, Error> {
    let reads: Vec<_> = names.into_iter().map(|name| newest_from(array, name)).collect();
    let found: Vec<Option<Newest>> = stream::iter(reads).buffered(READS_IN_FLIGHT).try_collect::<Vec<_>>().await?;
    Ok(found.into_iter().flatten().collect())
}

/// Like [`all`], for a snapshot of the array's folder. It needs no hidden names, and changes nothing.
pub fn all_in(folder: &Path) -> io::Result<Vec<Newest>> {
    let names = std::fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let read = |name: ManifestName| match read_file(&folder.join(name.to_string())) {
        Ok(bytes) => Some(Ok(Newest::decode(name, &bytes))),
        // The folder may be the array's own, where a disk can be deleted after the listing.
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => None,
        Err(error) => Some(Err(io::Error::new(error.kind(), format!("{name}: {error}")))),
    };
    newest_names(&names.collect::<io::Result<Vec<_>>>()?).into_iter().filter_map(read).collect()
}

/// Ends the identity's manifests for good, and flushes that even if an earlier attempt has removed them.
pub async fn retire(array: &Array, volume: VolumeId) -> Result<(), Error> {
    let first = ManifestName::first(volume);
    array.remove_manifest(first).await?;
    array.flush_names().await?;
    let mut last = first;
    while array.read_manifest(last.next()).await?.is_some() {
        last = last.next();
    }
    // The newest goes first, so that a repeat after an interruption finds the rest.
    for number in (1..=last.number).rev() {
        array.remove_manifest(ManifestName { volume, number }).await?;
    }
    Ok(())
}

/// Whether the identity has a manifest that counts, even after a power cut. It must have been seen before the call.
pub async fn is_durable(array: &Array, volume: VolumeId) -> Result<bool, Error> {
    array.flush_names().await?;
    array.has_manifest(ManifestName::first(volume)).await
}

/// Whether the identity has no manifest that counts, even after a power cut.
pub async fn is_retired(array: &Array, volume: VolumeId) -> Result<bool, Error> {
    let is_there = || array.has_manifest(ManifestName::first(volume));
    if is_there().await? {
        return Ok(false);
    }
    array.flush_names().await?;
    // A power cut just before the flush would have undone the removal.
    Ok(!is_there().await?)
}

pub(crate) fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(MAX_MANIFEST_BYTES);
    File::open(path)?.take(MAX_MANIFEST_BYTES as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn newest_names(files: &[String]) -> Vec<ManifestName> {
    let names: BTreeSet<ManifestName> = files.iter().filter_map(|name| ManifestName::parse(name)).collect();
    let live = names.iter().filter(|name| names.contains(&ManifestName::first(name.volume)));
    live.map(|name| (name.volume, *name)).collect::<BTreeMap<_, _>>().into_values().collect()
}
