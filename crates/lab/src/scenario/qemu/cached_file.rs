//! The rival: a sparse copy of an image in the page cache, with what a boot reads.

use std::ffi::c_void;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use rustix::mm::{MapFlags, MlockFlags, ProtFlags, mlock_with, mmap, munmap};

use crate::content::{BLOCK_BYTES, IMAGE_BYTES, Image};
use crate::desktops::Kind;
use crate::desktops::trace::{Request, touched};

pub struct CachedFile {
    mapping: *mut c_void,
    /// Otherwise the kernel may drop its pages. Locking needs root, or no limit on locked memory.
    pub is_locked: bool,
}

impl CachedFile {
    pub fn create(path: &Path, image: Image, reads: &[Request]) -> Result<CachedFile> {
        let file = File::create_new(path)?;
        file.set_len(IMAGE_BYTES)?;
        let (mut bytes, blocks) = ([0; BLOCK_BYTES], touched(reads, Kind::Read, BLOCK_BYTES as u64));
        let offsets = || blocks.iter().map(|block| image.place(block * BLOCK_BYTES as u64));
        for offset in offsets() {
            image.fill(offset, &mut bytes);
            file.write_all_at(&bytes, offset)?;
        }
        // Or the kernel would write it back while something is being measured.
        file.sync_all()?;
        // SAFETY: the mapping is new and as long as the file, which nothing shortens, and each offset lies within it.
        unsafe {
            let mapping = mmap(std::ptr::null_mut(), IMAGE_BYTES as usize, ProtFlags::READ, MapFlags::SHARED, file, 0)?;
            let is_locked = mlock_with(mapping, IMAGE_BYTES as usize, MlockFlags::ONFAULT).is_ok();
            offsets().for_each(|offset| _ = mapping.cast::<u8>().add(offset as usize).read_volatile());
            Ok(CachedFile { mapping, is_locked })
        }
    }
}

impl Drop for CachedFile {
    fn drop(&mut self) {
        // SAFETY: nothing refers to the mapping.
        _ = unsafe { munmap(self.mapping, IMAGE_BYTES as usize) };
    }
}
