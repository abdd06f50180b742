//! Tells when the front end has read the marks that a device has left in a migration's log.
//!
//! All of a VM's back ends share that log, and a busy one sets its marks again at once. So besides watching the marks,
//! this sets one of its own. The first reading that clears it may have been under way already, but the second is whole.

use crate::mapping::Mapping;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use vhost::vhost_user::message::VhostUserLog;

/// Each bit of the log stands for so much.
pub const LOG_PAGE_BYTES: u64 = 4096;
const SCAN_BYTES: u64 = 64 << 10;

pub struct Marks {
    log: VhostUserLog,
    file: File,
    mapping: Mapping,
    /// The bits that have been set at every look, in the stretches of the log that have any.
    unread: Vec<(u64, Vec<u8>)>,
    probe_page: u64,
    probes_set: u8,
}

impl Marks {
    /// Call it once the device has ended.
    pub fn new(log: VhostUserLog, file: OwnedFd, probe_page: u64) -> io::Result<Marks> {
        let mapping = Mapping::new(&file, log.mmap_offset, log.mmap_size)?;
        let mut marks = Marks { log, file: file.into(), mapping, unread: Vec::new(), probe_page, probes_set: 0 };
        for start in (0..log.mmap_size).step_by(SCAN_BYTES as usize) {
            let bits = marks.stretch_at(start)?;
            marks.unread.extend(has_any(&bits).then_some((start, bits)));
        }
        Ok(marks)
    }

    pub fn have_been_read(&mut self) -> io::Result<bool> {
        for (start, mut bits) in std::mem::take(&mut self.unread) {
            bits.iter_mut().zip(self.stretch_at(start)?).for_each(|(byte, now)| *byte &= now);
            self.unread.extend(has_any(&bits).then_some((start, bits)));
        }
        if self.unread.is_empty() {
            return Ok(true);
        }
        if self.probe_page / 8 < self.log.mmap_size {
            // SAFETY: the byte lies within the mapping, and others change it only atomically.
            let byte = unsafe { AtomicU8::from_ptr(self.mapping.as_ptr().add((self.probe_page / 8) as usize)) };
            let bit = 1 << (self.probe_page % 8);
            if byte.fetch_or(bit, SeqCst) & bit == 0 || self.probes_set == 0 {
                self.probes_set += 1;
            }
        }
        Ok(self.probes_set > 2)
    }

    fn stretch_at(&self, start: u64) -> io::Result<Vec<u8>> {
        let mut bits = vec![0; SCAN_BYTES.min(self.log.mmap_size - start) as usize];
        self.file.read_exact_at(&mut bits, self.log.mmap_offset + start).map(|()| bits)
    }
}

fn has_any(bits: &[u8]) -> bool {
    bits.iter().any(|byte| *byte != 0)
}
