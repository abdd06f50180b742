//! The content of the files in disks' folders, with `--store-patterns`.

use super::Options;
use super::patterns::Patterns;
use blockpool_array::{LocalContents, LocalFolders};
use blockpool_block::{Folder, FolderOp, FolderResult};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

pub(super) struct FolderFiles {
    /// The array's folder.
    pub root: PathBuf,
    names: LocalFolders,
    patterns: Option<Patterns>,
}

impl FolderFiles {
    pub fn open(options: &Options, patterns: Option<Patterns>) -> io::Result<FolderFiles> {
        let root = options.export.as_ref().unwrap_or(&options.dir).canonicalize()?;
        Ok(FolderFiles { names: LocalFolders::open(&root)?, root, patterns })
    }

    /// A write or a change of names is durable at once, as a direct one is on NFS.
    pub fn run(&self, op: &FolderOp) -> FolderResult {
        self.names.run_with(self, op)
    }

    pub fn path_of(&self, folder: Folder) -> PathBuf {
        self.root.join(blockpool_array::path_of_folder(folder))
    }
}

impl LocalContents for FolderFiles {
    fn write(&self, file: File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match &self.patterns {
            Some(patterns) => patterns.write(&file, offset, bytes),
            None => file.write_all_at(bytes, offset),
        }
    }

    fn read(&self, file: File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; file.metadata()?.len().saturating_sub(offset).min(length as u64) as usize];
        file.read_exact_at(&mut bytes, offset)?;
        self.patterns.iter().try_for_each(|patterns| patterns.fill_in(&file, offset, &mut bytes))?;
        Ok(bytes)
    }
}
