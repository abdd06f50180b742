//! A copy of each set of desktops, kept on the array so that it outlives etcd (R27).
//!
//! Each is a notice `VERSION.STATE.NAME` that belongs to no cluster. A set's highest version counts, so a command that
//! posts an older one late changes nothing.

use crate::{Array, Error};
use std::collections::BTreeMap;

const FOLDER: &str = "desktop-sets";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SetCopy {
    pub name: String,
    pub version: u64,
    /// Letters, digits and dashes, whose meaning is the caller's.
    pub state: String,
}

impl SetCopy {
    fn notice(&self) -> String {
        format!("{}.{}.{}", self.version, self.state, self.name)
    }

    fn parse(notice: &str) -> Option<SetCopy> {
        let [version, state, name] = Vec::from_iter(notice.splitn(3, '.'))[..] else { return None };
        Some(SetCopy { name: name.into(), version: version.parse().ok()?, state: state.into() })
    }
}

/// Durable once it returns. The set's earlier versions are removed.
pub async fn keep(array: &Array, copy: &SetCopy) -> Result<(), Error> {
    array.post_notice(FOLDER, &copy.notice()).await?;
    for earlier in all(array).await?.iter().filter(|it| it.name == copy.name && it.version < copy.version) {
        array.remove_notice(FOLDER, &earlier.notice()).await?;
    }
    Ok(())
}

/// The highest version of each set.
pub async fn newest(array: &Array) -> Result<Vec<SetCopy>, Error> {
    let mut copies = all(array).await?;
    copies.sort_by_key(|copy| copy.version);
    Ok(BTreeMap::from_iter(copies.into_iter().map(|copy| (copy.name.clone(), copy))).into_values().collect())
}

async fn all(array: &Array) -> Result<Vec<SetCopy>, Error> {
    Ok(array.list_notices(FOLDER).await?.iter().filter_map(|notice| SetCopy::parse(notice)).collect())
}
