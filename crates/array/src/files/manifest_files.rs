//! Manifests as files. Each is written as a hidden draft and then linked, so it appears whole and never replaces another.
//!
//! The draft of an identity's first manifest lies in a folder of its own, which a retirement removes before anything else.
//!
//! The first manifest is removed by way of a *chute*, a folder that one retirement makes for itself before it reads the
//! marker. `blockpool recover` removes all chutes after it has taken the marker, so one that wakes later removes nothing.
//! A full array has no room for a chute, so a spare one is kept. A retirement picks that before it reads the marker.
//!
//! Each later manifest keeps a second link in the identity's bin, so that losing it doesn't make an older one count.

use super::directory::{Directory, if_present, make_folder, remove_folder};
use super::folders::{DISKS_FOLDER, name_of};
use super::pins::bin_of;
use crate::manifests::{ManifestName, read_file};
use blockpool_block::{DiskId, Folder, VolumeId};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

const CHUTE: &str = ".blockpool/chute.";
const SPARE_CHUTE: &str = ".blockpool/chute.spare.";
/// A file in each spare chute. Renaming another over it needs no room.
const SLOT: &str = "slot";

/// Does nothing if the identity has ended.
pub(super) fn prepare(directory: &Directory, volume: VolumeId) -> io::Result<()> {
    let folder = format!("{DISKS_FOLDER}/{}", name_of(Folder::Disk(DiskId(volume.0))));
    match if_present(directory.make_folder(&first_drafts(volume)))? {
        None if directory.attributes(&folder)?.is_some() => directory.make_folder(&drafts_without_bin(volume)),
        _ => Ok(()),
    }
}

/// False if the name is taken. Either way the name is flushed.
pub(super) fn add(directory: &Directory, name: ManifestName, content: &[u8]) -> io::Result<bool> {
    let folder = match bin_of(name.volume) {
        bin if name.number == 0 && directory.attributes(&bin)?.is_none() => drafts_without_bin(name.volume),
        _ if name.number == 0 => first_drafts(name.volume),
        bin if directory.attributes(&bin)?.is_some() => bin,
        // Some tools leave empty folders out of a copy of the array.
        _ => ".blockpool".into(),
    };
    let draft = format!("{folder}/manifest.{:016x}", rand::random::<u64>());
    let linked = directory.write_new(&draft, content).and_then(|()| directory.link(&draft, &name.to_string()));
    directory.sync(".")?;
    if linked.is_ok() && name.number > 0 {
        // The bin may be missing, or go just now with its identity.
        let keep = fs::rename(directory.join(&draft), directory.join(second_link(name)));
        _ = keep.and_then(|()| directory.sync(&folder));
    }
    directory.remove(&draft)?;
    match linked {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        Err(error) if error.kind() == ErrorKind::NotFound => Err(io::Error::other(format!("{folder} is missing"))),
        linked => linked.map(|()| true),
    }
}

pub(super) fn read(directory: &Directory, name: ManifestName) -> io::Result<Option<Vec<u8>>> {
    directory.refresh()?;
    match if_present(read_file(&directory.join(name.to_string())))? {
        None if name.number > 0 => if_present(read_file(&directory.join(second_link(name)))),
        found => Ok(found),
    }
}

/// `check_marker` fails if the array has passed to another cluster.
pub(super) fn remove(
    directory: &Directory,
    name: ManifestName,
    check_marker: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    if name.number > 0 {
        directory.refresh()?;
        return directory.remove(&name.to_string());
    }
    // Asking about the bin makes a client of NFS forget that the folder was missing.
    directory.attributes(&bin_of(name.volume))?;
    remove_folder(&directory.join(first_drafts(name.volume)))?;
    directory.attributes(".blockpool")?;
    remove_folder(&directory.join(drafts_without_bin(name.volume)))?;
    let (file, chutes) = (name.to_string(), format!("{CHUTE}{}.", name.volume));
    let is_there = || directory.refresh().and_then(|_| directory.attributes(&file)).map(|found| found.is_some());
    if is_there()? {
        let chute = directory.join(format!("{chutes}{:016x}", rand::random::<u64>()));
        let move_to = |place| check_marker().and_then(|()| fs::rename(directory.join(&file), place));
        let moved = make_folder(&chute).and_then(|()| move_to(chute.join(&file)));
        // A delete must work on a full array too.
        let moved = moved.or_else(|error| match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => move_to(spare_slot(directory)?.ok_or(error)?),
            _ => Err(error),
        });
        match if_present(moved) {
            Err(error) => return remove_folder(&chute).and(Err(error)),
            Ok(None) if is_there()? => return Err(io::Error::other("`blockpool recover` has run meanwhile")),
            Ok(_) => {}
        }
    }
    remove_chutes(directory, &chutes)
}

pub(super) fn remove_all_chutes(directory: &Directory) -> io::Result<()> {
    remove_chutes(directory, CHUTE)
}

/// A new one gets a new name, so it is never one that a paused retirement has picked.
pub(super) fn keep_spare_chute(directory: &Directory) -> io::Result<()> {
    if spare_slot(directory)?.is_some() {
        return Ok(());
    }
    let chute = format!("{SPARE_CHUTE}{:016x}", rand::random::<u64>());
    directory.make_folder(&chute)?;
    directory.write_new(&format!("{chute}/{SLOT}"), &[])?;
    directory.sync(&chute)?;
    directory.sync(".blockpool")
}

fn spare_slot(directory: &Directory) -> io::Result<Option<PathBuf>> {
    let mut slots = list_chutes(directory, SPARE_CHUTE)?.into_iter().map(|chute| directory.join(chute).join(SLOT));
    Ok(slots.find(|slot| slot.exists()))
}

fn remove_chutes(directory: &Directory, prefix: &str) -> io::Result<()> {
    list_chutes(directory, prefix)?.iter().try_for_each(|chute| remove_folder(&directory.join(chute)))?;
    directory.sync(".blockpool")
}

fn list_chutes(directory: &Directory, prefix: &str) -> io::Result<Vec<String>> {
    directory.attributes(".blockpool")?;
    let entries = fs::read_dir(directory.join(".blockpool"))?.collect::<io::Result<Vec<_>>>()?;
    let names = entries.iter().map(|entry| format!(".blockpool/{}", entry.file_name().display()));
    Ok(names.filter(|name| name.starts_with(prefix)).collect())
}

fn second_link(name: ManifestName) -> String {
    format!("{}/manifest-{}", bin_of(name.volume), name.number)
}

fn first_drafts(volume: VolumeId) -> String {
    format!("{}/drafts", bin_of(volume))
}

/// For a disk that has outlived its bin. That of a layered adoption ends when its source is set aside.
fn drafts_without_bin(volume: VolumeId) -> String {
    format!(".blockpool/drafts.{volume}")
}
