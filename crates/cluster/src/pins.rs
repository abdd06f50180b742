//! A disk's pinned name, `DISK/@PIN`. It is refused once the disk has other content or has had another writer (R36).

use blockpool_block::{DiskId, Token};

const SEPARATOR: &str = "/@";

/// What a pinned name holds fixed.
#[derive(Clone, Copy)]
pub struct Pin {
    pub disk: DiskId,
    /// See [`blockpool_disk::Head::content_since`].
    pub content_since: u32,
    /// See [`blockpool_disk::Head::version`].
    pub version: Option<Token>,
}

impl Pin {
    pub fn of(disk: DiskId, head: &blockpool_disk::Head) -> Pin {
        Pin { disk, content_since: head.content_since, version: head.version() }
    }

    pub fn sum(self) -> u64 {
        version_of([self.disk.0, self.content_since.into(), self.version.map_or(0, |token| token.0)])
    }

    pub fn export(self, disk: &str) -> String {
        format!("{disk}{SEPARATOR}{:016x}", self.sum())
    }
}

/// The disk's name, if this is `DISK/@PIN`.
pub fn pinned_disk(export: &str) -> Option<&str> {
    export.split_once(SEPARATOR).map(|(disk, _)| disk)
}

/// Whether this is the name of a disk, an image or a snapshot alone, which can come to mean other content.
pub fn is_plain(export: &str) -> bool {
    !export.contains('@')
}

/// Saves and VMs' definitions store the result, so it must never change.
pub fn version_of(facts: [u64; 3]) -> u64 {
    u64::from_le_bytes(blake3::hash(facts.map(u64::to_le_bytes).as_flattened()).as_bytes().as_chunks().0[0])
}
