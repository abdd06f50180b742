//! The content of the files in disks' folders, with `--volatile-cache` and `--store-patterns`.

use super::Options;
use super::patterns::Patterns;
use super::volume::WRITTEN_BACK_EARLY;
use crate::content::{BLOCK_BYTES, pieces};
use blockpool_array::{LocalContents, LocalFolders};
use blockpool_block::{Folder, FolderOp, FolderResult};
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

pub(super) struct FolderFiles {
    /// The array's folder.
    pub root: PathBuf,
    names: LocalFolders,
    patterns: Option<Patterns>,
    /// By inode number. Absent unless the array has a volatile cache.
    cache: Option<Mutex<HashMap<u64, Unflushed>>>,
}

/// What one file would lose if the process ended now.
struct Unflushed {
    /// Kept open, so that its inode number is not given to another.
    file: File,
    blocks: BTreeMap<u64, Box<[u8]>>,
}

impl FolderFiles {
    pub fn open(options: &Options, patterns: Option<Patterns>) -> io::Result<FolderFiles> {
        let root = options.export.as_ref().unwrap_or(&options.dir).canonicalize()?;
        let cache = options.volatile_cache.then(Mutex::default);
        Ok(FolderFiles { names: LocalFolders::open(&root)?, root, patterns, cache })
    }

    /// A change of names is durable at once, as on NFS.
    pub fn run(&self, op: &FolderOp) -> FolderResult {
        let result = self.names.run_with(self, op);
        if matches!(op, FolderOp::Delete { .. } | FolderOp::RemoveFolder { .. }) {
            let has_name = |file: &File| file.metadata().is_ok_and(|metadata| metadata.nlink() > 0);
            self.cache().into_iter().for_each(|mut cache| cache.retain(|_, unflushed| has_name(&unflushed.file)));
        }
        result
    }

    pub fn path_of(&self, folder: Folder) -> PathBuf {
        self.root.join(blockpool_array::path_of_folder(folder))
    }

    fn cache(&self) -> Option<MutexGuard<'_, HashMap<u64, Unflushed>>> {
        self.cache.as_ref().map(|cache| cache.lock().expect("not poisoned"))
    }

    fn store(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match &self.patterns {
            Some(patterns) => patterns.write(file, offset, bytes),
            None => file.write_all_at(bytes, offset),
        }
    }
}

impl LocalContents for FolderFiles {
    fn write(&self, file: File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let Some(mut cache) = self.cache() else { return self.store(&file, offset, bytes) };
        let unflushed = cache.entry(file.metadata()?.ino()).or_insert(Unflushed { file, blocks: BTreeMap::new() });
        for (block, _, range) in pieces(offset, bytes.len()) {
            if rand::random_range(0..WRITTEN_BACK_EARLY) == 0 {
                self.store(&unflushed.file, offset + range.start as u64, &bytes[range.clone()])?;
            }
            unflushed.blocks.insert(block, bytes[range].into());
        }
        Ok(())
    }

    fn flush(&self, file: File) -> io::Result<()> {
        let (Some(mut cache), inode) = (self.cache(), file.metadata()?.ino()) else { return Ok(()) };
        let blocks: Vec<_> = cache.get(&inode).into_iter().flat_map(|unflushed| &unflushed.blocks).collect();
        for run in blocks.chunk_by(|(a, _), (b, _)| **a + 1 == **b) {
            let bytes = run.iter().map(|(_, bytes)| &bytes[..]).collect::<Vec<_>>().concat();
            self.store(&file, run[0].0 * BLOCK_BYTES as u64, &bytes)?;
        }
        cache.remove(&inode);
        Ok(())
    }

    fn read(&self, file: File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (cache, metadata) = (self.cache(), file.metadata()?);
        let unflushed = cache.as_ref().and_then(|cache| cache.get(&metadata.ino()));
        let before = |end: u64| end.saturating_sub(offset).min(length as u64) as usize;
        let mut bytes = vec![0; before(metadata.len().max(unflushed.map_or(0, Unflushed::end)))];
        let stored = &mut bytes[..before(metadata.len())];
        file.read_exact_at(stored, offset)?;
        self.patterns.iter().try_for_each(|patterns| patterns.fill_in(&file, offset, stored))?;
        for (block, start, range) in pieces(offset, bytes.len()) {
            if let Some(cached) = unflushed.and_then(|unflushed| unflushed.blocks.get(&block)) {
                bytes[range.clone()].copy_from_slice(&cached[start..][..range.len()]);
            }
        }
        Ok(bytes)
    }

    fn length(&self, file: File) -> io::Result<u64> {
        let (cache, metadata) = (self.cache(), file.metadata()?);
        let unflushed = cache.as_ref().and_then(|cache| cache.get(&metadata.ino()));
        Ok(metadata.len().max(unflushed.map_or(0, Unflushed::end)))
    }
}

impl Unflushed {
    /// The offset after its last byte.
    fn end(&self) -> u64 {
        self.blocks.last_key_value().map_or(0, |(block, _)| (block + 1) * BLOCK_BYTES as u64)
    }
}
