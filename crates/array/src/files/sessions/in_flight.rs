//! A writer process's list of its writes in flight, kept in a local file so that the list outlives the process (R12).
//!
//! On NFS a killed process leaves its writes to the kernel. If the daemon is killed too, the next daemon learns from
//! this file which volumes those writes can still change, and usually that there are none.
//!
//! The file is a row of slots. A write is entered in a slot before it begins, and the slot is cleared when the write
//! has returned. The writer holds a lock on the file for as long as it lives. The file is never flushed, so it says
//! nothing after a reboot, which is proof by itself.

use crate::fencing::{Target, WriterId};
use blockpool_block::VolumeId;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

/// A slot holds the session's number plus one, and then the volume's identity. A free slot is all zeros.
const SLOT_BYTES: usize = 16;
/// The file gets this many slots when it is made, so that the writer can work on if its folder fills up.
const FIRST_SLOTS: usize = 1024;

/// Where one writer's list is kept.
pub struct InFlightFile(PathBuf);

/// The list, as its writer keeps it.
pub struct InFlight {
    file: File,
    slots: Mutex<Slots>,
}

#[derive(Default)]
struct Slots {
    ever_used: u64,
    free: Vec<u64>,
}

impl InFlightFile {
    pub fn new(run_directory: &Path, writer: WriterId) -> InFlightFile {
        InFlightFile(run_directory.join(format!(".writer-{:013x}", writer.0)))
    }

    /// Gives the file locked, for the writer process to keep open.
    pub fn create(&self) -> io::Result<File> {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&self.0)?;
        let prepared = file.lock().and_then(|()| file.write_all(&[0; FIRST_SLOTS * SLOT_BYTES]));
        // After a failure the file is too short to pass for a list.
        prepared.map(|()| file)
    }

    /// The writes that were in flight when the writer ended. None while it lives, or if the file is missing or cut.
    pub fn left_behind(&self) -> Option<Vec<Target>> {
        let (mut file, mut bytes) = (File::open(&self.0).ok()?, Vec::new());
        file.try_lock().ok()?;
        file.read_to_end(&mut bytes).ok()?;
        let is_ours = file.metadata().ok()?.uid() == rustix::process::geteuid().as_raw();
        let writes = bytes.as_chunks().0.iter().filter_map(decode);
        (is_ours && bytes.len() >= FIRST_SLOTS * SLOT_BYTES).then(|| writes.collect())
    }

    pub fn remove(&self) {
        _ = fs::remove_file(&self.0);
    }
}

impl InFlight {
    pub fn new(file: File) -> InFlight {
        InFlight { file, slots: Mutex::default() }
    }

    /// Lists the target for as long as `write` takes, and for good if it fails and may still land. If the target can't be
    /// listed, `write` is not called.
    pub fn during(
        &self,
        target: Target,
        write: impl FnOnce() -> io::Result<()>,
        may_still_land: impl FnOnce(&io::Error) -> bool,
    ) -> io::Result<()> {
        let slot = self.take_slot();
        let fill = |bytes: [u8; SLOT_BYTES]| self.file.write_all_at(&bytes, slot * SLOT_BYTES as u64);
        let listed = fill(encode(target)).map_err(|error| io::Error::other(format!("can't list a write: {error}")));
        let result = listed.and_then(|()| write());
        if result.as_ref().is_err_and(may_still_land) {
            return result;
        }
        // A slot that stays filled only makes the next daemon too careful.
        _ = fill([0; SLOT_BYTES]);
        self.slots().free.push(slot);
        result
    }

    fn take_slot(&self) -> u64 {
        let mut slots = self.slots();
        slots.free.pop().unwrap_or_else(|| {
            slots.ever_used += 1;
            slots.ever_used - 1
        })
    }

    fn slots(&self) -> MutexGuard<'_, Slots> {
        self.slots.lock().expect("not poisoned")
    }
}

fn encode((session, volume): Target) -> [u8; SLOT_BYTES] {
    (u128::from(volume.0) << 64 | (u128::from(session) + 1)).to_le_bytes()
}

fn decode(slot: &[u8; SLOT_BYTES]) -> Option<Target> {
    let slot = u128::from_le_bytes(*slot);
    Some(((slot as u32).checked_sub(1)?, VolumeId((slot >> 64) as u64)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_list_has_the_writes_that_never_returned_and_counts_only_once_its_writer_has_ended() {
        let folder = tempfile::tempdir().unwrap();
        let place = InFlightFile::new(folder.path(), WriterId(1));
        assert_eq!(place.left_behind(), None);
        let list = InFlight::new(place.create().unwrap());
        let never_returns = || {
            list.during((1, VolumeId(8)), || Ok(()), |_| true).unwrap();
            list.during((1, VolumeId(9)), || Err(io::Error::other("refused")), |_| false).unwrap_err();
            list.during((1, VolumeId(7)), || Err(io::Error::other("given up")), |_| true).unwrap_err();
            panic!("the process is killed here")
        };
        std::panic::catch_unwind(|| list.during((0, VolumeId(u64::MAX)), never_returns, |_| false)).unwrap_err();
        assert_eq!(place.left_behind(), None);
        drop(list);
        assert_eq!(place.left_behind(), Some(vec![(0, VolumeId(u64::MAX)), (1, VolumeId(7))]));
        fs::write(&place.0, "").unwrap();
        assert_eq!(place.left_behind(), None);
    }
}
