//! Operators who fight over one name each, while the faults go on. Their commands race, are killed, and are paused
//! until the name has been given to a new disk with new writes.
//!
//! Whatever comes of a round, the name must mean one whole disk or image, or nothing. All that a round might make has a
//! size of its own, so the listing tells which it is, and the record's checker then judges what is read from it.

mod command;
mod round;

use super::check::Promise;
use super::rig::Rig;
use anyhow::Result;
use blockpool_block::{BLOCK_BYTES, Random};
use blockpool_log::redo::Layout;
use round::Clerk;
use serde::Serialize;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

/// More than one, since commands on different names share images and the array's folder.
const CLERKS: u64 = 2;
/// A round can then tell its clones apart by their images' sizes.
const IMAGES: usize = 5;
const SMALLEST_BYTES: u64 = 3 << 20;
const SAVED_LOGS: &str = "_blockpool-saved-";

/// What the clerks share.
pub struct Office {
    images: Vec<usize>,
    sizes_used: AtomicU64,
    counts: Counts,
}

/// How many commands were in a contest, and how many of those were cut short while they ran.
#[derive(Default, Serialize)]
pub struct Counts {
    contested: AtomicU64,
    killed: AtomicU64,
    paused: AtomicU64,
}

impl Office {
    pub fn open(rig: &Rig) -> Result<Office> {
        let mut office = Office { images: Vec::new(), sizes_used: AtomicU64::new(0), counts: Counts::default() };
        for index in 0..IMAGES {
            office.images.push(rig.import_image(&format!("form-{index}"), office.new_size(), 8 * index as u32)?);
        }
        Ok(office)
    }

    /// Plays rounds until `is_over`.
    pub fn work(&self, rig: &Rig, seed: u64, is_over: &AtomicBool) -> Result<()> {
        let work = |index: u64| {
            let _context = rig.runtime.enter();
            let mut clerk = Clerk::new(rig, self, format!("spare-{index}"), Random::new(seed ^ index));
            while !is_over.load(Ordering::Relaxed) {
                let _no_absence = rig.fences_come.read();
                clerk.play_round()?;
            }
            clerk.clear_desk()
        };
        std::thread::scope(|scope| {
            let clerks: Vec<_> = (0..CLERKS).map(|index| scope.spawn(move || work(index))).collect();
            clerks.into_iter().try_for_each(|clerk| clerk.join().expect("a clerk doesn't panic"))
        })
    }

    /// A command may end before its interruption is due, so chance alone doesn't bring both kinds about.
    pub fn owes_interruptions(&self) -> bool {
        [&self.counts.killed, &self.counts.paused].iter().any(|count| count.load(Ordering::Relaxed) == 0)
    }

    /// Once all that the clerks made has been deleted, none of it may take up space under any name.
    pub fn close(self, rig: &Rig) -> Result<Counts> {
        for image in &self.images {
            rig.eventually(|| rig.operate(&["image", "delete", &rig.name(*image)]))?;
        }
        let sizes = SMALLEST_BYTES..self.new_size();
        let mut left = files_below(&rig.lab.volumes_dir());
        // The logs that a host saves while it is cut off may have any size, and have a pin as a volume has.
        let is_saved = |path: &&PathBuf| path.file_name().unwrap_or_default().to_string_lossy().starts_with(SAVED_LOGS);
        let saved = Vec::from_iter(left.iter().filter(is_saved).filter_map(|path| Some(path.metadata().ok()?.ino())));
        left.retain(|path| {
            path.metadata().is_ok_and(|file| sizes.contains(&file.len()) && !saved.contains(&file.ino()))
        });
        rig.expect(Promise::NothingIsLeftBehind, left.is_empty(), || format!("deleted volumes remain as {left:?}"));
        let in_use: Vec<String> = rig.lab.disks()?.into_iter().filter_map(|row| row.redo_log).collect();
        let redo_log_sizes = [sizes.start, u64::MAX].map(|disk_bytes| Layout::for_disk(disk_bytes).volume_bytes());
        let mut strays = files_below(&rig.lab.volumes_dir());
        strays.retain(|path| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_redo_log = path.metadata().is_ok_and(|metadata| redo_log_sizes.contains(&metadata.len()));
            // A pin is named for the identity with which the redo log's name ends.
            is_redo_log && !in_use.iter().any(|redo_log| redo_log.ends_with(&*name))
        });
        rig.expect(Promise::NothingIsLeftBehind, strays.is_empty(), || format!("redo logs remain as {strays:?}"));
        Ok(self.counts)
    }

    fn new_size(&self) -> u64 {
        SMALLEST_BYTES + self.sizes_used.fetch_add(1, Ordering::Relaxed) * BLOCK_BYTES as u64
    }
}

fn files_below(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_below(&path) } else { vec![path] }).collect()
}
