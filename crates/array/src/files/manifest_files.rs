//! Manifests as files. Each is written as a hidden draft and then linked, so it appears whole and never replaces another.
//!
//! The draft of an identity's first manifest lies in a folder of its own, which a retirement removes before anything else.

use super::directory::{Directory, remove_folder};
use super::pins::bin_of;
use crate::manifests::ManifestName;
use blockpool_block::VolumeId;
use std::fs;
use std::io::{self, ErrorKind};

/// Does nothing if the identity has ended.
pub(super) fn prepare(directory: &Directory, volume: VolumeId) -> io::Result<()> {
    match fs::create_dir(directory.join(first_drafts(volume))) {
        Err(error) if matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => Ok(()),
        made => made,
    }
}

/// False if the name is taken. Either way the name is flushed.
pub(super) fn add(directory: &Directory, name: ManifestName, content: &[u8]) -> io::Result<bool> {
    let folder = match bin_of(name.volume) {
        _ if name.number == 0 => first_drafts(name.volume),
        bin if directory.attributes(&bin)?.is_some() => bin,
        // Some tools leave empty folders out of a copy of the array.
        _ => ".blockpool".into(),
    };
    let draft = format!("{folder}/manifest.{:016x}", rand::random::<u64>());
    let link = || fs::hard_link(directory.join(&draft), directory.join(name.to_string()));
    let linked = directory.write_new(&draft, content).and_then(|()| link());
    directory.sync(".")?;
    directory.remove(&draft)?;
    match linked {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        Err(error) if error.kind() == ErrorKind::NotFound => Err(io::Error::other(format!("{folder} is missing"))),
        linked => linked.map(|()| true),
    }
}

pub(super) fn remove(directory: &Directory, name: ManifestName) -> io::Result<()> {
    if name.number == 0 {
        // Asking about the bin makes a client of NFS forget that the folder was missing.
        directory.attributes(&bin_of(name.volume))?;
        remove_folder(&directory.join(first_drafts(name.volume)))?;
    }
    directory.refresh()?;
    directory.remove(&name.to_string())
}

fn first_drafts(volume: VolumeId) -> String {
    format!("{}/drafts", bin_of(volume))
}
