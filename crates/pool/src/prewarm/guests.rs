//! Which images this host's guests run. Many sites tie each image's desktops to a few hosts, and others place them anywhere.
//!
//! A host can't tell which from a few guests. So an image is *foreign* only once many guests have started without it.

use blockpool_block::ImageId;
use std::collections::{BTreeMap, VecDeque};

/// So many guests for each image in use. If they were placed at random, one image in fifty would be foreign for a while.
const FOREIGN_AFTER: usize = 4;
/// An image that has run here gets so many times as long, since it may only be a rare one.
const KNOWN_FACTOR: usize = 8;
const REMEMBERED_GUESTS: usize = 1024;

#[derive(Clone, Copy, Default)]
struct Absence {
    /// The guests that have started since the image's last, or since it came into use.
    guests: usize,
    has_run_here: bool,
}

#[derive(Default)]
pub struct Guests {
    /// A guest that comes back says nothing new about the other images.
    seen: VecDeque<u64>,
    absences: BTreeMap<ImageId, Absence>,
}

impl Guests {
    /// A guest has begun to read the `image`. Returns whether that changes which of the images `in_use` are foreign.
    pub fn note(&mut self, guest: u64, image: ImageId, in_use: impl Iterator<Item = ImageId>) -> bool {
        let before = self.foreign();
        let is_new = !self.seen.contains(&guest);
        if is_new {
            self.seen.truncate(REMEMBERED_GUESTS - 1);
            self.seen.push_front(guest);
        }
        let next = |id| match self.absences.get(&id).copied().unwrap_or_default() {
            _ if id == image => Absence { guests: 0, has_run_here: true },
            absence => Absence { guests: absence.guests + usize::from(is_new), ..absence },
        };
        self.absences = in_use.map(|id| (id, next(id))).collect();
        self.foreign() != before
    }

    pub fn foreign(&self) -> Vec<ImageId> {
        let patience =
            |it: &Absence| FOREIGN_AFTER * self.absences.len() * if it.has_run_here { KNOWN_FACTOR } else { 1 };
        self.absences.iter().filter(|(_, it)| it.guests >= patience(it)).map(|(id, _)| *id).collect()
    }
}
