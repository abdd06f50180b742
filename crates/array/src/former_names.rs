//! The names that disks have had, and those by which snapshots were read, kept on the array so that they outlive etcd (R33).
//!
//! Each is a notice that belongs to no cluster and is never removed. They are spread over 256 folders, so that looking
//! one up lists few others.

use crate::{Array, Error};
use blockpool_block::VolumeId;
use futures::future::try_join_all;
use std::collections::HashMap;

const FOLDERS: &str = "former-disks-";
const SNAPSHOTS_FOLDERS: &str = "read-snapshots-";
const RELEASED: &str = "released";
const DELETED: &str = "deleted";

pub async fn remember(array: &Array, name: &str, was_released: bool) -> Result<(), Error> {
    let (folder, hash) = place_of(name);
    array.post_notice(&folder, &format!("{hash}.{}", if was_released { RELEASED } else { DELETED })).await
}

/// Notes which file or LUN a release leaves, in the place of any that an earlier release of the name has left.
pub async fn remember_heir(array: &Array, name: &str, volume: VolumeId) -> Result<(), Error> {
    let Some(backing) = array.backing_of(name, volume).await? else { return Ok(()) };
    let (folder, heir) = (place_of(name).0, heir_notice(name, &backing));
    for earlier in heirs_of(array, name).await?.iter().filter(|earlier| **earlier != heir) {
        array.remove_notice(&folder, earlier).await?;
    }
    array.post_notice(&folder, &heir).await
}

/// For a release that has made no such note: whatever has the name now is taken for what it has left.
pub async fn presume_heir(array: &Array, name: &str) -> Result<(), Error> {
    match array.backing_of_name(name).await? {
        Some(backing) if heirs_of(array, name).await?.is_empty() => {
            array.post_notice(&place_of(name).0, &heir_notice(name, &backing)).await
        }
        _ => Ok(()),
    }
}

/// Whether what has the name now is known to be what its last release has left.
pub async fn has_its_heir(array: &Array, name: &str) -> Result<bool, Error> {
    let Some(backing) = array.backing_of_name(name).await? else { return Ok(true) };
    Ok(heirs_of(array, name).await? == [heir_notice(name, &backing)])
}

async fn heirs_of(array: &Array, name: &str) -> Result<Vec<String>, Error> {
    let (folder, hash) = place_of(name);
    let mut notices = array.list_notices(&folder).await?;
    notices.retain(|notice| notice.strip_prefix(&hash).is_some_and(|rest| rest.starts_with('-')));
    Ok(notices)
}

fn heir_notice(name: &str, backing: &str) -> String {
    format!("{}-{}", place_of(name).1, &blake3::hash(backing.as_bytes()).to_hex()[..32])
}

/// None if no disk has had the name. Otherwise whether every disk that had it was released.
pub async fn were_all_released(array: &Array, name: &str) -> Result<Option<bool>, Error> {
    let (folder, hash) = place_of(name);
    Ok(verdict(&array.list_notices(&folder).await?, &hash))
}

/// `export` is DISK/SNAPSHOT.
pub async fn remember_reader(array: &Array, export: &str) -> Result<(), Error> {
    let (folder, hash) = place_in(SNAPSHOTS_FOLDERS, export);
    array.post_notice(&folder, &hash).await
}

pub async fn has_had_reader(array: &Array, export: &str) -> Result<bool, Error> {
    let (folder, hash) = place_in(SNAPSHOTS_FOLDERS, export);
    Ok(array.list_notices(&folder).await?.contains(&hash))
}

/// The notices of every folder, for looking many names up.
pub struct All(HashMap<String, Vec<String>>);

impl All {
    pub async fn read(array: &Array) -> Result<All, Error> {
        let list = async |folder: String| array.list_notices(&folder).await.map(|notices| (folder, notices));
        let mut folders = array.list_notices("").await?;
        folders.retain(|folder| folder.starts_with(FOLDERS));
        Ok(All(try_join_all(Vec::from_iter(folders.into_iter().map(list))).await?.into_iter().collect()))
    }

    /// Like [`were_all_released`].
    pub fn were_all_released(&self, name: &str) -> Option<bool> {
        let (folder, hash) = place_of(name);
        verdict(self.0.get(&folder)?, &hash)
    }

    pub fn was_any_released(&self, name: &str) -> bool {
        let (folder, hash) = place_of(name);
        self.0.get(&folder).is_some_and(|notices| notices.contains(&format!("{hash}.{RELEASED}")))
    }
}

fn verdict(notices: &[String], hash: &str) -> Option<bool> {
    let fates = notices.iter().filter_map(|notice| notice.strip_prefix(hash)?.strip_prefix('.'));
    fates.map(|fate| fate == RELEASED).reduce(|a, b| a && b)
}

fn place_of(name: &str) -> (String, String) {
    place_in(FOLDERS, name)
}

/// A disk's name may be too long to be part of another, so a hash stands for it.
fn place_in(folders: &str, name: &str) -> (String, String) {
    let hash = blake3::hash(name.as_bytes()).to_hex();
    (format!("{folders}{}", &hash[..2]), hash[..32].to_owned())
}
