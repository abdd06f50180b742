//! The names that disks have had, kept on the array so that they outlive etcd (R33).
//!
//! Each is a notice that belongs to no cluster and is never removed. They are spread over 256 folders, so that looking
//! one up lists few others.

use crate::{Array, Error};

const RELEASED: &str = "released";
const DELETED: &str = "deleted";

pub async fn remember(array: &Array, name: &str, was_released: bool) -> Result<(), Error> {
    let (folder, hash) = place_of(name);
    array.post_notice(&folder, &format!("{hash}.{}", if was_released { RELEASED } else { DELETED })).await
}

/// None if no disk has had the name. Otherwise whether every disk that had it was released.
pub async fn were_all_released(array: &Array, name: &str) -> Result<Option<bool>, Error> {
    let (folder, hash) = place_of(name);
    let notices = array.list_notices(&folder).await?;
    let fates = notices.iter().filter_map(|notice| notice.strip_prefix(&hash)?.strip_prefix('.'));
    Ok(fates.map(|fate| fate == RELEASED).reduce(|a, b| a && b))
}

/// A disk's name may be too long to be part of another, so a hash stands for it.
fn place_of(name: &str) -> (String, String) {
    let hash = blake3::hash(name.as_bytes()).to_hex();
    (format!("former-disks-{}", &hash[..2]), hash[..32].to_owned())
}
