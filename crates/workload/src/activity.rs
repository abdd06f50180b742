//! Made-up work, with what the recorded boots lack: desktops that read files which only they have, write parts of
//! blocks, and write the same update as their neighbours.
//!
//! An activity is a series of bursts with a pause before each. Every request is drawn from a weighted list of habits.

use std::ops::Range;
use std::time::Duration;

use blockpool_block::{Random, mix};
use serde::{Deserialize, Serialize};

use crate::content::{BLOCK_BYTES, REGION_BYTES};
use crate::script::{Script, Step};
use crate::trace::Kind;

const SECTOR: u64 = 512;
const BLOCK: u64 = BLOCK_BYTES as u64;
const MIB: u64 = 1 << 20;

// Areas of the disk, as offsets from the start of the space that is given to `Activity::script`.
const SYSTEM_FILES: Range<u64> = 0..600 * MIB;
const JOURNAL: Range<u64> = 640 * MIB..641 * MIB;
const TEMPORARY_FILES: Range<u64> = 672 * MIB..800 * MIB;
const DOCUMENTS: Range<u64> = 800 * MIB..816 * MIB;
const NEW_FILES: Range<u64> = 1024 * MIB..1536 * MIB;
/// Each desktop has a profile of its own in the image, which no other desktop reads.
const PROFILES: Range<u64> = 1536 * MIB..Activity::BYTES;
const PROFILE_BYTES: u64 = 2 * MIB;

/// Old partitioning tools start the first partition at this sector, so its file system's blocks straddle the disk's.
pub(crate) const OLD_PARTITION_START: u64 = 63 * SECTOR;
const REMEMBERED_WRITES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Activity {
    /// Boots and logs in, with about a twentieth of the Windows trace's requests.
    Morning,
    /// Writes an update that all desktops share, at addresses of its own.
    Install,
    /// Boots, and reads back what `Install` wrote.
    BootAfterInstall,
    /// Makes small scattered writes with hardly a pause.
    Scribble,
    /// Reads back the last of what `Scribble` wrote.
    ReadAfterScribble,
    /// Writes 16 MiB of documents.
    SaveDocuments,
    /// Reads what `SaveDocuments` wrote, and the desktop's profile.
    OpenDocuments,
    /// Writes large new files at about 8 MB/s.
    Download,
    /// Office work, which is mostly small writes.
    Office,
    /// The same in a partition that starts at sector 63.
    UnalignedOffice,
    /// A few writes and reads, between two moves to other hosts.
    Visit,
}

/// Sizes in sectors, each with its weight.
type Sizes = &'static [(u64, u64)];

const PAGES: Sizes = &[(1, 3), (8, 35), (16, 10), (32, 14), (64, 25), (128, 9), (256, 4)];
const SMALL: Sizes = &[(1, 6), (3, 4), (8, 64), (16, 12), (32, 9), (64, 5)];
const RECORDS: Sizes = &[(1, 35), (2, 15), (5, 15), (8, 28), (24, 7)];
const FILES: Sizes = &[(8, 30), (16, 15), (32, 15), (64, 15), (128, 18), (256, 7)];
const LARGE: Sizes = &[(64, 10), (128, 40), (256, 30), (512, 20)];

#[derive(Clone, Copy, PartialEq)]
enum Place {
    /// The system's files in the order of a boot.
    NextSystemFile,
    /// The n-th system file with a chance of 1/n.
    PopularSystemFile,
    Profile,
    Journal,
    TemporaryFile,
    Document,
    NextDocument,
    AnyNewFile,
    NextNewFile,
    RecentWrite,
}

#[derive(Clone, Copy, PartialEq)]
enum Action {
    Read,
    Write,
    /// Writes content that every desktop writes.
    WriteShared,
    Flush,
}

/// A weight, and the requests that it stands for.
type Habit = (u64, Action, Place, Sizes);

struct Phase {
    bursts: u32,
    burst_requests: u32,
    depth: u32,
    mean_pause_ms: f64,
    habits: &'static [Habit],
}

use Action::{Flush, Read, Write, WriteShared};
use Place::*;

const fn phase(bursts: u32, burst_requests: u32, depth: u32, mean_pause_ms: f64, habits: &'static [Habit]) -> Phase {
    Phase { bursts, burst_requests, depth, mean_pause_ms, habits }
}

const BOOT: &[Habit] = &[
    (80, Read, NextSystemFile, PAGES),
    (9, Read, PopularSystemFile, SMALL),
    (5, Write, Journal, RECORDS),
    (4, Write, TemporaryFile, SMALL),
    (1, Write, PopularSystemFile, SMALL),
    (1, Flush, Journal, RECORDS),
];
const LOGIN: &[Habit] = &[
    (30, Read, NextSystemFile, PAGES),
    (10, Read, PopularSystemFile, PAGES),
    (8, Read, Profile, SMALL),
    (6, Read, RecentWrite, SMALL),
    (14, Write, Journal, RECORDS),
    (10, Write, TemporaryFile, SMALL),
    (8, Write, RecentWrite, SMALL),
    (5, Write, Profile, SMALL),
    (4, Write, NextNewFile, FILES),
    (3, WriteShared, NextNewFile, FILES),
    (2, Flush, Journal, RECORDS),
];
const INSTALL: &[Habit] = &[
    (40, WriteShared, NextNewFile, LARGE),
    (10, WriteShared, PopularSystemFile, FILES),
    (17, Write, Journal, RECORDS),
    (6, Write, TemporaryFile, SMALL),
    (17, Read, PopularSystemFile, PAGES),
    (8, Read, RecentWrite, FILES),
    (2, Flush, Journal, RECORDS),
];
const BOOT_AFTER_INSTALL: &[Habit] = &[
    (60, Read, NextSystemFile, PAGES),
    (20, Read, NextNewFile, LARGE),
    (12, Read, PopularSystemFile, SMALL),
    (8, Write, Journal, RECORDS),
];
const SCRIBBLE: &[Habit] =
    &[(88, Write, AnyNewFile, SMALL), (9, Write, RecentWrite, SMALL), (3, Read, RecentWrite, SMALL)];
const OPEN_DOCUMENTS: &[Habit] = &[
    (30, Read, NextDocument, FILES),
    (30, Read, Document, SMALL),
    (25, Read, Profile, SMALL),
    (15, Write, Journal, RECORDS),
];
const OFFICE: &[Habit] = &[
    (15, Read, PopularSystemFile, PAGES),
    (5, Read, Profile, SMALL),
    (10, Read, RecentWrite, SMALL),
    (22, Write, Journal, RECORDS),
    (20, Write, RecentWrite, SMALL),
    (14, Write, TemporaryFile, SMALL),
    (6, Write, Profile, SMALL),
    (5, Write, NextNewFile, FILES),
    (3, Flush, Journal, RECORDS),
];
const VISIT: &[Habit] = &[(1, Write, Journal, SMALL), (1, Write, Document, SMALL), (1, Read, Document, SMALL)];

impl Activity {
    /// How much of a disk all activities use.
    pub const BYTES: u64 = 3 << 30;

    fn phases(self) -> Vec<Phase> {
        match self {
            Activity::Morning => vec![phase(125, 24, 6, 35.0, BOOT), phase(125, 12, 4, 35.0, LOGIN)],
            Activity::Install => vec![phase(90, 16, 4, 80.0, INSTALL)],
            Activity::BootAfterInstall => vec![phase(80, 24, 6, 50.0, BOOT_AFTER_INSTALL)],
            Activity::Scribble => vec![phase(225, 16, 8, 17.0, SCRIBBLE)],
            Activity::ReadAfterScribble => vec![phase(20, 16, 4, 20.0, &[(1, Read, RecentWrite, SMALL)])],
            Activity::SaveDocuments => vec![phase(1, 256, 4, 0.0, &[(1, Write, NextDocument, &[(128, 1)])])],
            Activity::OpenDocuments => vec![phase(100, 6, 2, 200.0, OPEN_DOCUMENTS)],
            Activity::Download => vec![phase(200, 8, 4, 100.0, &[(1, Write, NextNewFile, LARGE)])],
            Activity::Office | Activity::UnalignedOffice => vec![phase(200, 5, 2, 150.0, OFFICE)],
            Activity::Visit => vec![phase(1, 24, 4, 0.0, VISIT)],
        }
    }

    /// The activity whose writes this one reads.
    fn follows(self) -> Option<Activity> {
        (self == Activity::ReadAfterScribble).then_some(Activity::Scribble)
    }

    /// The requests lie in the [`Activity::BYTES`] from `start` on.
    pub(crate) fn script(self, start: u64, desktop: u32, seed: u64) -> Script {
        let start = if self == Activity::UnalignedOffice { start + OLD_PARTITION_START } else { start };
        let mut guest = Guest::new(start, desktop, seed);
        if let Some(earlier) = self.follows() {
            guest.script(earlier);
        }
        guest.script(self)
    }
}

/// Where one desktop is in its files.
struct Guest {
    start: u64,
    random: Random,
    profile: Range<u64>,
    next_system_file: u64,
    rest_of_system_file: Range<u64>,
    journal_cursor: u64,
    document_cursor: u64,
    new_file_cursor: u64,
    recent_writes: Vec<Range<u64>>,
    shared_blocks_written: u32,
}

impl Guest {
    fn new(start: u64, desktop: u32, seed: u64) -> Guest {
        let profiles = (PROFILES.end - PROFILES.start) / PROFILE_BYTES - 1;
        let profile = PROFILES.start + u64::from(desktop) % profiles * PROFILE_BYTES;
        let mut random = Random::new(seed);
        Guest {
            start,
            profile: profile..profile + PROFILE_BYTES,
            next_system_file: 0,
            rest_of_system_file: 0..0,
            journal_cursor: 0,
            document_cursor: 0,
            new_file_cursor: random.below((NEW_FILES.end - NEW_FILES.start) / 2 / BLOCK) * BLOCK,
            recent_writes: Vec::new(),
            shared_blocks_written: 0,
            random,
        }
    }

    fn script(&mut self, activity: Activity) -> Script {
        let mut script = Script::default();
        for Phase { bursts, burst_requests, depth, mean_pause_ms, habits } in activity.phases() {
            for _ in 0..bursts {
                let pause = Duration::from_secs_f64(2.0 * self.random.fraction() * mean_pause_ms / 1e3);
                let mut steps: Vec<Step> = (0..burst_requests).flat_map(|_| self.request(habits)).collect();
                steps.iter_mut().take(depth as usize).for_each(|step| step.gap = pause);
                script = script.then(depth, steps);
            }
        }
        script
    }

    /// One step for each region that the request touches.
    fn request(&mut self, habits: &[Habit]) -> Vec<Step> {
        let (_, action, place, sizes) = draw(habits, |habit| habit.0, &mut self.random);
        if action == Flush {
            return vec![Step::new(Kind::Flush, 0, 0)];
        }
        let bytes = draw(sizes, |size| size.1, &mut self.random).0 * SECTOR;
        let extent = self.extent(place, bytes);
        if action != Read {
            self.recent_writes.push(extent.clone());
        }
        let (mut steps, mut offset, end) = (Vec::new(), self.start + extent.start, self.start + extent.end);
        while offset < end {
            let length = (end - offset).min(REGION_BYTES - offset % REGION_BYTES) as u32;
            let mut step = Step::new(if action == Read { Kind::Read } else { Kind::Write }, offset, length);
            if action == WriteShared {
                step.common = Some(self.shared_blocks_written);
                self.shared_blocks_written += length.div_ceil(BLOCK as u32);
            }
            steps.push(step);
            offset += u64::from(length);
        }
        steps
    }

    fn extent(&mut self, place: Place, bytes: u64) -> Range<u64> {
        let area = match place {
            NextSystemFile => return self.page_in(bytes),
            Journal => return append(JOURNAL, &mut self.journal_cursor, bytes),
            NextDocument => return append(DOCUMENTS, &mut self.document_cursor, bytes),
            NextNewFile => return append(NEW_FILES, &mut self.new_file_cursor, bytes),
            PopularSystemFile => system_file((SYSTEM_FILE_COUNT as f64).powf(self.random.fraction()) as u64 - 1),
            Profile => self.profile.clone(),
            TemporaryFile => TEMPORARY_FILES,
            Document => DOCUMENTS,
            AnyNewFile => NEW_FILES,
            RecentWrite => {
                let age = self.random.below(self.recent_writes.len().clamp(1, REMEMBERED_WRITES) as u64);
                self.recent_writes.iter().nth_back(age as usize).cloned().unwrap_or(JOURNAL)
            }
        };
        let bytes = bytes.min(area.end - area.start);
        let grain = alignment(bytes);
        let start = area.start + self.random.below((area.end - area.start - bytes) / grain + 1) * grain;
        start..start + bytes
    }

    /// Desktops read the system's files in one order. Each skips a tenth of them, and leaves holes of its own.
    fn page_in(&mut self, bytes: u64) -> Range<u64> {
        while self.rest_of_system_file.is_empty() {
            self.next_system_file += 1;
            if self.random.below(10) > 0 {
                self.rest_of_system_file = system_file(self.next_system_file % SYSTEM_FILE_COUNT);
            }
        }
        let Range { start, end: file_end } = self.rest_of_system_file;
        let end = file_end.min(start + bytes);
        let hole = if self.random.below(3) == 0 { self.random.below(16) * BLOCK } else { 0 };
        self.rest_of_system_file.start = end.next_multiple_of(BLOCK) + hole;
        start..end
    }
}

/// The system's files lie in slots of two regions each, as eight files to a slot.
const SLOT_BYTES: u64 = 2 * REGION_BYTES;
const FILE_BLOCKS: [u64; 8] = [1, 2, 4, 9, 16, 32, 64, 128];
const SYSTEM_FILE_COUNT: u64 = SYSTEM_FILES.end / SLOT_BYTES * FILE_BLOCKS.len() as u64;

/// Files with neighbouring numbers lie far apart.
fn system_file(number: u64) -> Range<u64> {
    const PRIME: u64 = 2_971;
    let place = number * PRIME % SYSTEM_FILE_COUNT;
    let (slot, in_slot) = (place / FILE_BLOCKS.len() as u64, place as usize % FILE_BLOCKS.len());
    let blocks = |nth: usize| FILE_BLOCKS[(nth + (mix(slot) % 8) as usize) % FILE_BLOCKS.len()];
    let start = SYSTEM_FILES.start + slot * SLOT_BYTES + (0..in_slot).map(blocks).sum::<u64>() * BLOCK;
    start..start + blocks(in_slot) * BLOCK
}

/// Only a request of an odd size may start inside a block.
fn alignment(bytes: u64) -> u64 {
    if bytes.is_multiple_of(BLOCK) { BLOCK } else { SECTOR }
}

/// The next bytes of an area that is used from front to back, again and again.
fn append(area: Range<u64>, cursor: &mut u64, bytes: u64) -> Range<u64> {
    let aligned = cursor.next_multiple_of(alignment(bytes));
    let start = if area.start + aligned + bytes <= area.end { aligned } else { 0 };
    *cursor = start + bytes;
    area.start + start..area.start + *cursor
}

fn draw<T: Copy>(choices: &[T], weight: impl Fn(&T) -> u64, random: &mut Random) -> T {
    let mut left = random.below(choices.iter().map(&weight).sum());
    let is_drawn = |choice: &&T| left.checked_sub(weight(choice)).map(|rest| left = rest).is_none();
    *choices.iter().find(is_drawn).expect("the draw is below the sum of the weights")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn steps(activity: Activity, desktop: u32, kind: Kind) -> Vec<Step> {
        let script = activity.script(0, desktop, mix(desktop.into()));
        script.steps().iter().filter(|step| step.kind == kind).copied().collect()
    }

    fn share(steps: &[Step], counts: impl Fn(&Step) -> bool) -> f64 {
        steps.iter().filter(|step| counts(step)).count() as f64 / steps.len() as f64
    }

    #[test]
    fn an_old_partition_leaves_hardly_a_write_aligned() {
        let is_aligned = |step: &Step| (step.offset | u64::from(step.length)).is_multiple_of(BLOCK);
        assert!(share(&steps(Activity::Office, 1, Kind::Write), is_aligned) > 0.5);
        assert!(share(&steps(Activity::UnalignedOffice, 1, Kind::Write), is_aligned) < 0.02);
    }

    #[test]
    fn later_activities_read_what_earlier_ones_wrote() {
        use Activity::*;
        for (earlier, later, least) in
            [(Scribble, ReadAfterScribble, 1.0), (SaveDocuments, OpenDocuments, 0.6), (Install, BootAfterInstall, 0.2)]
        {
            let writes = steps(earlier, 1, Kind::Write);
            let was_written = |read: &Step| {
                writes.iter().any(|write| (write.offset..write.offset + u64::from(write.length)).contains(&read.offset))
            };
            assert!(share(&steps(later, 1, Kind::Read), was_written) >= least, "{later:?}");
        }
    }
}
