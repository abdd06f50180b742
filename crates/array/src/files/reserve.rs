//! Files that only hold room on the array, for work that must go on when it is full (D6).
//!
//! ```text
//! .blockpool/reserve/TIER-N         a whole file
//! .blockpool/reserve/TIER-N.part    one that is being written
//! .blockpool/reserve/probe-N.part   one that shows whether the array is full, and is deleted at once
//! .blockpool/reserve/TIER.kept      the tier has been whole, so a file that it lacks has been spent
//! ```
//!
//! Hosts change these without a lock. Several may write the same file, and a request may land late. At worst a file is
//! written twice or spent needlessly, since no data depends on any.

use super::directory::{Directory, if_present, room_around};
use crate::{LOW_INODES, LOW_ROOM_BYTES};
use blockpool_block::{FolderReply, Reserve, ReserveOp, Room};
use rand::seq::SliceRandom;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

const FOLDER: &str = ".blockpool/reserve";
/// Up to 0.3.0 these held the room.
const FORMER_FILES: [&str; 3] =
    [".blockpool/spare-room.writer", ".blockpool/spare-room.cleaner", ".blockpool/spare-room.recover"];

/// The reserve takes at most one part in so many of an array, unless its small files alone are more.
const ARRAY_SHARE: u64 = 16;

struct Tier {
    name: &'static str,
    file_bytes: u64,
    most_files: u64,
}

/// Every array has these. They hold the room and the inodes for `recover`, or for a few checkpoints.
const SMALL: Tier = Tier { name: "small", file_bytes: 256 << 10, most_files: 16 };
/// Room for the cleaner's copies of a few segments, or for the logs of a few hosts.
const LARGE: Tier = Tier { name: "large", file_bytes: 4 << 20, most_files: 63 };
/// Inodes for the last writes of as many disks. Each needs a new file, unless it has logged since it was opened.
const EMPTY: Tier = Tier { name: "empty", file_bytes: 0, most_files: 4096 };
const TIERS: [Tier; 3] = [SMALL, LARGE, EMPTY];

/// With fewer inodes than this, a refusal is for lack of them. Other hosts' spending may just have freed a few.
const FEW_INODES: u64 = 64;

type Names = BTreeSet<String>;

pub(super) fn run(array: &Directory, op: ReserveOp) -> io::Result<FolderReply> {
    match op {
        ReserveOp::Look => {}
        ReserveOp::Spend if has_room(array)? => return Ok(FolderReply::Done),
        ReserveOp::Spend => spend(array, 1)?,
        ReserveOp::Refill => fill(array, |tier, names, _| names.contains(&tier.marker()))?,
    }
    look(array).map(FolderReply::Reserve)
}

fn look(array: &Directory) -> io::Result<Reserve> {
    let (names, room) = (list(array)?, room_around(array.path())?);
    let held = |tier: &Tier| tier.files().filter(|file| names.contains(file)).count() as u64 * tier.file_bytes;
    let is_short = |tier: &Tier| names.contains(&tier.marker()) && !tier.missing(&names, room).is_empty();
    Ok(Reserve {
        bytes: held(&SMALL) + held(&LARGE),
        is_short: TIERS.iter().any(is_short),
        is_room_scarce: room.usable_bytes() < Reserve::SCARCE_BYTES,
    })
}

/// Whether the array takes a write, beyond the room of the files that others have spent. Only a write shows a quota.
fn has_room(array: &Directory) -> io::Result<bool> {
    let (names, room) = (list(array)?, room_around(array.path())?);
    let kept = [SMALL, LARGE].into_iter().filter(|tier| names.contains(&tier.marker()));
    let spent_bytes: u64 = kept.map(|tier| tier.missing(&names, room).len() as u64 * tier.file_bytes).sum();
    if room.usable_bytes() < spent_bytes + Reserve::PROBE_BYTES {
        return Ok(false);
    }
    let probe = format!("{FOLDER}/probe-{}.part", rand::random::<u64>());
    Ok(write_random(array, &probe, Reserve::PROBE_BYTES).and_then(|()| array.remove(&probe)).is_ok())
}

/// Makes the files that this array should have by now, and has never had.
pub(super) fn grow(array: &Directory) -> io::Result<()> {
    fill(array, |tier, names, room| {
        // Batches must not come to wait for room that they had a moment ago.
        let twice_missing = 2 * tier.missing(names, room).len() as u64;
        let is_due = match tier.name {
            name if name == EMPTY.name => room.lacks_inodes(LOW_INODES) && !room.lacks_inodes(twice_missing),
            name => name == SMALL.name || room.usable_bytes() < LOW_ROOM_BYTES,
        };
        names.contains(&tier.marker()) || is_due && room.usable_bytes() >= twice_missing * tier.file_bytes
    })
}

/// Deletes up to so many files, the large ones first, or the empty ones if only inodes are short. Fails if there are none.
pub(super) fn spend(array: &Directory, files: usize) -> io::Result<()> {
    let (names, room) = (list(array)?, room_around(array.path())?);
    let lacks_only_inodes = room.lacks_inodes(FEW_INODES) && room.usable_bytes() >= LARGE.file_bytes;
    let empty = lacks_only_inodes.then(|| EMPTY.files()).into_iter().flatten();
    let whole = empty.chain(LARGE.files()).chain(SMALL.files()).filter(|file| names.contains(file));
    let parts = names.iter().filter(|name| name.ends_with(".part")).cloned();
    let paths = whole.chain(parts).map(|name| format!("{FOLDER}/{name}")).chain(FORMER_FILES.map(String::from));
    let mut spent = 0;
    for path in paths {
        // Another host may have been faster, and needs that room itself.
        spent += usize::from(if_present(fs::remove_file(array.join(path)))?.is_some());
        if spent == files {
            break;
        }
    }
    if spent == 0 {
        return Err(ErrorKind::StorageFull.into());
    }
    // Some file systems reuse space only once its release is durable.
    _ = array.sync(FOLDER).or_else(|_| array.sync(".blockpool"));
    Ok(())
}

/// Enough for the notices and the marker that `blockpool recover` writes.
pub(super) fn spend_for_recovery(array: &Directory) -> io::Result<()> {
    spend(array, SMALL.most_files as usize)
}

fn list(array: &Directory) -> io::Result<Names> {
    // Asking the server makes a client of NFS forget an old listing.
    if array.attributes(FOLDER)?.is_none() {
        return Ok(Names::new());
    }
    fs::read_dir(array.join(FOLDER))?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

fn fill(array: &Directory, is_wanted: impl Fn(&Tier, &Names, Room) -> bool) -> io::Result<()> {
    let (names, room) = (list(array)?, room_around(array.path())?);
    let tiers = TIERS.into_iter().filter(|tier| is_wanted(tier, &names, room));
    let tiers = Vec::from_iter(tiers.map(|tier| (tier.missing(&names, room), tier)));
    // A part of what has been spent would be taken from whoever is still using it.
    if tiers.iter().map(|(missing, tier)| missing.len() as u64 * tier.file_bytes).sum::<u64>() > room.usable_bytes()
        || tiers.iter().any(|(missing, tier)| tier.name == EMPTY.name && room.lacks_inodes(missing.len() as u64))
    {
        return Ok(());
    }
    for (mut missing, tier) in tiers {
        let is_new = !names.contains(&tier.marker());
        if is_new {
            array.make_folder(FOLDER)?;
        }
        // Hosts that refill at once then share the work.
        missing.shuffle(&mut rand::rng());
        let paths = Vec::from_iter(missing.iter().map(|name| format!("{FOLDER}/{name}")));
        let made = paths.iter().try_for_each(|path| make(array, path, tier.file_bytes));
        let lacks_room = |error: &io::Error| matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        if is_new && made.as_ref().is_err_and(lacks_room) {
            // There is a quota that the array doesn't show, and the disks need its room.
            paths.iter().for_each(|path| _ = array.remove(path));
        }
        made?;
        if is_new {
            File::create(array.join(FOLDER).join(tier.marker()))?;
            FORMER_FILES.iter().try_for_each(|file| array.remove(file))?;
        }
    }
    Ok(())
}

fn make(array: &Directory, path: &str, bytes: u64) -> io::Result<()> {
    if bytes == 0 {
        return File::create(array.join(path)).map(drop);
    }
    if array.attributes(path)?.is_some() {
        return Ok(());
    }
    let part = format!("{path}.part");
    write_random(array, &part, bytes)?;
    // Another host that writes it too may have renamed it.
    if_present(fs::rename(array.join(&part), array.join(path))).map(drop)
}

/// Zeros, or the same bytes in each file, would take no room on storage that compresses or deduplicates.
fn write_random(array: &Directory, path: &str, bytes: u64) -> io::Result<()> {
    let mut content = vec![0; bytes as usize];
    rand::fill(&mut content[..]);
    let file = File::options().write(true).create(true).truncate(false).open(array.join(path))?;
    let written = file.write_all_at(&content, 0).and_then(|()| file.sync_all());
    // NFS keeps a file that this machine has open.
    drop(file);
    written.inspect_err(|_| _ = array.remove(path))
}

impl Tier {
    fn marker(&self) -> String {
        format!("{}.kept", self.name)
    }

    fn files(&self) -> impl Iterator<Item = String> {
        (0..self.most_files).map(|index| format!("{}-{index}", self.name))
    }

    /// Those that an array of this size should have, and lacks.
    fn missing(&self, names: &Names, room: Room) -> Vec<String> {
        let beyond_small = (room.total_bytes / ARRAY_SHARE).saturating_sub(SMALL.most_files * SMALL.file_bytes);
        let wanted = match self.name {
            name if name == SMALL.name => self.most_files,
            name if name == LARGE.name => beyond_small / self.file_bytes,
            _ => room.inodes.map_or(0, |inodes| inodes.total / ARRAY_SHARE),
        };
        self.files().take(wanted as usize).filter(|file| !names.contains(file)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn array() -> (tempfile::TempDir, Directory) {
        let folder = tempfile::tempdir().unwrap();
        let array = Directory::open(folder.path(), 0).unwrap();
        array.make_folder(".blockpool").unwrap();
        (folder, array)
    }

    #[test]
    fn spent_files_are_missed_until_they_are_refilled() {
        let (_folder, array) = array();
        let refilled = || run(&array, ReserveOp::Refill).and_then(|_| look(&array)).unwrap();
        assert_eq!(refilled().bytes, 0);
        grow(&array).unwrap();
        let whole = look(&array).unwrap();
        assert!(whole.bytes >= 4 << 20 && !whole.is_short);

        spend(&array, 1).unwrap();
        let spent = look(&array).unwrap();
        assert!(spent.bytes < whole.bytes && spent.is_short);
        while spend(&array, 1).is_ok() {}
        assert_eq!(look(&array).unwrap(), Reserve { bytes: 0, ..spent });
        assert_eq!(refilled(), whole);
    }

    #[test]
    fn nothing_is_spent_on_an_array_that_takes_a_write() {
        let (_folder, array) = array();
        grow(&array).unwrap();
        let names = list(&array).unwrap();
        assert_eq!(run(&array, ReserveOp::Spend).unwrap(), FolderReply::Done);
        assert_eq!(list(&array).unwrap(), names);
    }

    #[test]
    fn the_files_of_an_earlier_release_are_spent_or_replaced() {
        let (_folder, array) = array();
        let left = || FORMER_FILES.iter().filter(|file| array.join(file).exists()).count();
        FORMER_FILES.iter().for_each(|file| array.write_new(file, b"room").unwrap());
        spend(&array, 1).unwrap();
        assert!(!look(&array).unwrap().is_short);
        assert_eq!(left(), 2);
        grow(&array).unwrap();
        assert_eq!(left(), 0);
    }
}
