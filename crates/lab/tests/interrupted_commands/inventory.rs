//! How many files and keys there are of each kind, to tell what a command has left over.
//!
//! Two names are of one kind if they differ only in numbers.

use anyhow::{Result, ensure};
use blockpool_array::DISKS_FOLDER;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

const BINS: &str = ".blockpool/bins";

/// Hosts add these as they start and work. A disk's witness is kept for good, and its name until it is used again.
/// Every cluster that has ended leaves its notices and the name of its successor, for daemons and commands that wake late.
const NOT_COUNTED: &[&str] = &[
    ".sessions",
    ".blockpool/notices",
    ".blockpool/marker.after-",
    ".blockpool/visits",
    ".blockpool/chute.spare.",
    ".blockpool/reserve",
    "/blockpool/counted/",
    "/blockpool/generation",
    "/blockpool/latest-visit",
    "/blockpool/members/",
    "/blockpool/read-by/",
    "/blockpool/runs/",
    "/blockpool/witnesses/",
    "/blockpool/last-change/",
    "/blockpool/former-disks/",
];

#[derive(Clone, Debug, Default)]
pub struct Inventory(BTreeMap<String, isize>);

impl Inventory {
    pub fn of(names: impl IntoIterator<Item = String>) -> Inventory {
        let mut counts = BTreeMap::new();
        let counts_for =
            |name: &String| !is_a_disks_file(name) && !NOT_COUNTED.iter().any(|prefix| name.starts_with(prefix));
        let counted = names.into_iter().filter(counts_for);
        for name in counted.filter(|name| !is_in_a_bin(name)).map(without_manifest_number).collect::<BTreeSet<_>>() {
            *counts.entry(kind_of(&name)).or_default() += 1;
        }
        Inventory(counts)
    }

    /// How many of each kind have been added since.
    pub fn since(mut self, earlier: &Inventory) -> Inventory {
        earlier.0.iter().for_each(|(kind, count)| *self.0.entry(kind.clone()).or_default() -= count);
        self
    }

    pub fn ensure_within(&self, allowed: &Inventory) -> Result<()> {
        let mut surplus = self.clone().since(allowed).0;
        surplus.retain(|_, count| *count > 0);
        ensure!(surplus.is_empty(), "these are left over: {surplus:?}");
        Ok(())
    }
}

/// How many files a disk has depends on its owners' batches and on the cleaner. Its folder and its head are counted.
fn is_a_disks_file(name: &str) -> bool {
    name.strip_prefix(DISKS_FOLDER).is_some_and(|inner| inner.matches('/').count() > 1 && !inner.ends_with("/head"))
}

/// A volume's bin may hold drafts for as long as the volume lives, so its content counts only once all are deleted.
pub fn is_in_a_bin(name: &str) -> bool {
    name.strip_prefix(BINS).is_some_and(|inner| inner.matches('/').count() > 1)
}

/// A volume's manifests count as one, since every run of a command may add to them.
fn without_manifest_number(name: String) -> String {
    match name.rsplit_once('.') {
        Some((volume, number)) if name.starts_with("_manifest.") && number.parse::<u32>().is_ok() => volume.to_owned(),
        _ => name,
    }
}

fn kind_of(name: &str) -> String {
    let is_number = |word: &str| {
        word.contains(|c: char| c.is_ascii_digit()) || word.len() >= 8 && word.chars().all(|c| c.is_ascii_hexdigit())
    };
    let parts = name.split_inclusive(|c: char| !c.is_ascii_alphanumeric());
    let without_number = |part: &str| {
        let word = part.trim_end_matches(|c: char| !c.is_ascii_alphanumeric());
        if is_number(word) { part.replacen(word, "#", 1) } else { part.to_owned() }
    };
    parts.map(without_number).collect()
}

/// Every file and folder under `folder`, relative to it.
pub fn paths_under(folder: &Path) -> Vec<String> {
    let mut paths = Vec::new();
    for entry in std::fs::read_dir(folder).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        paths.extend(paths_under(&entry.path()).iter().map(|inner| format!("{name}/{inner}")));
        paths.push(name);
    }
    paths
}
