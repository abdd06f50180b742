//! Finds the stamp of the file that libvirt is restoring. With `virsh restore --xml` the hook is given other XML, whose
//! stamp may be that of later memory.

use super::domain::{Access, Domain};
use super::stamp::Stamp;
use blockpool_block::Token;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const MAGIC: &[u8] = b"LibvirtQemudSave";
/// The XML follows, and ends with a zero byte.
const HEADER_BYTES: usize = 92;
/// libvirt's own limit.
const LONGEST_XML_BYTES: u64 = 10 << 20;

/// A save may come before a booting VM's first stamp. A managed one is then known by its file, in the place of a token.
pub fn stamp_for_unstamped(domain: &Domain, managed_save: &Path) -> Option<Stamp> {
    let token = identity_of(managed_save).filter(|_| domain.stamp.tokens.is_empty())?;
    let disks = domain.sources.iter().filter(|source| source.access != Access::Plain);
    Some(Stamp { serial: Some(1), ..Stamp::new(disks.map(|source| (source.disk.clone(), token)).collect()) })
}

pub fn identity_of(path: &Path) -> Option<Token> {
    let file = path.metadata().ok()?;
    let hash = blake3::hash(format!("{} {} {}.{}", file.ino(), file.len(), file.mtime(), file.mtime_nsec()).as_bytes());
    Some(Token(u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])))
}

/// libvirt has the file open throughout a restore. With `--bypass-cache` a child of libvirt has.
fn open_files() -> Vec<PathBuf> {
    let libvirt = std::os::unix::process::parent_id().to_string();
    let threads = entries(format!("/proc/{libvirt}/task"));
    let children = String::from_iter(threads.filter_map(|thread| fs::read_to_string(thread.join("children")).ok()));
    Vec::from_iter(children.split_whitespace().chain([&*libvirt]).flat_map(|pid| entries(format!("/proc/{pid}/fd"))))
}

pub fn identity_if_restored(path: &Path) -> Option<Token> {
    identity_of(path).filter(|identity| open_files().iter().any(|open| identity_of(open) == Some(*identity)))
}

pub fn stamp_of(domain: &Domain, managed_save: &Path) -> Stamp {
    let stamp_in = |path: PathBuf| {
        let saved = read(&path).filter(|saved| saved.uuid == domain.uuid)?;
        let is_managed = identity_of(&path) == identity_of(managed_save);
        Some(stamp_for_unstamped(&saved, managed_save).filter(|_| is_managed).unwrap_or(saved.stamp))
    };
    let mut stamps = Vec::from_iter(open_files().into_iter().filter_map(stamp_in));
    // Several files of one VM may be being restored at once.
    if stamps.contains(&domain.stamp) {
        stamps.clear();
    }
    stamps.pop().unwrap_or_else(|| domain.stamp.clone())
}

fn entries(folder: String) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn read(path: &Path) -> Option<Domain> {
    let mut file = BufReader::new(path.is_file().then(|| File::open(path))?.ok()?.take(LONGEST_XML_BYTES));
    let (mut header, mut xml) = ([0; HEADER_BYTES], Vec::new());
    file.read_exact(&mut header).ok().filter(|()| header.starts_with(MAGIC))?;
    file.read_until(0, &mut xml).ok()?;
    Domain::parse(str::from_utf8(xml.strip_suffix(&[0])?).ok()?).ok()
}
