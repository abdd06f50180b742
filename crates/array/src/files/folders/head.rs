//! The head: the one empty file in a disk's subfolder `head`. A rename of it is a compare-and-swap.
//!
//! The head is never opened or created in place. An NFS client lets either succeed for a name that is gone.

use super::super::directory::{if_present, make_folder, remove_folder};
use super::names::{HEAD, Place, is_valid};
use crate::files::requests;
use blockpool_block::HeadName;
use std::fs::{self, File};
use std::io;

/// No longer than `head`, so that a full file system can rename that to it.
const REMOVED: &str = ".old";
/// A listing misses the head only while it is renamed. After so many in a row, takers are at it or it is lost.
const MOST_LISTINGS: usize = 16;

/// Does nothing if the draft has a head.
///
/// A create whose answer was lost may land at any later time, and would bring a former head back. So each attempt fills
/// a folder of its own, which is put in place only if all its calls were answered.
pub(super) fn create(draft: &Place, name: &str) -> io::Result<()> {
    let (attempt, heads) = (draft.inside(&format!(".head-{:016x}", rand::random::<u64>())), draft.inside(HEAD));
    // XFS keeps a small folder inside its inode. Growing out of that takes room, which a rename must not need.
    let files =
        [attempt.entry(name)?, attempt.inside(&format!(".{:_<254}", 1)), attempt.inside(&format!(".{:_<254}", 2))];
    let placed = draft.if_there(|_| make_folder(attempt.path())).and_then(|()| {
        files.iter().try_for_each(|file| File::create_new(file.path()).map(drop))?;
        attempt.sync()?;
        fs::rename(attempt.path(), heads.path())
    });
    if let Err(error) = placed {
        // If the rename may still land, emptying the attempt would give the disk a folder without a head.
        if !heads.is_listed()? {
            return Err(error);
        }
        if attempt.is_listed()? {
            remove_folder(attempt.path())?;
        }
    }
    draft.sync()
}

pub(super) fn read(disk: &Place) -> io::Result<HeadName> {
    let (heads, mut listed) = (disk.inside(HEAD), Vec::new());
    for attempt in 0..MOST_LISTINGS {
        listed = heads.if_there(if attempt == 0 { Place::list_cheaply } else { Place::list })?;
        listed.retain(|name| is_valid(name));
        if let [name] = &listed[..] {
            // Its renamer may have died before the sync.
            heads.sync()?;
            if heads.inside(name).confirm()? {
                return Ok(name.as_str().into());
            }
        }
    }
    Err(io::Error::other(match listed.len() {
        0 => "its subfolder `head` is empty".into(),
        1 => "its head keeps changing".into(),
        count => format!(
            "its subfolder `head` has {count} heads, as when a copy was laid over the folder; copy it again \
             into an empty place, or remove all but the newest of them"
        ),
    }))
}

pub(super) fn confirm(disk: &Place, name: &str) -> io::Result<bool> {
    disk.inside(HEAD).entry(name)?.confirm()
}

pub(super) fn swap(disk: &Place, from: &str, to: &str) -> io::Result<()> {
    if from == to {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "a rename to the same name proves nothing"));
    }
    let heads = disk.inside(HEAD);
    requests::count(1);
    fs::rename(heads.entry(from)?.path(), heads.entry(to)?.path())?;
    heads.sync()
}

/// In one step, so that an empty `head` always means damage. Succeeds also if there is none.
pub(super) fn remove(folder: &Place) -> io::Result<()> {
    if_present(fs::rename(folder.inside(HEAD).path(), folder.inside(REMOVED).path())).map(drop)
}
