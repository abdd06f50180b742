//! Goes on from the folder alone, when no holder can be sealed or the array has lost something (S10, D4).

use super::array::{Array, Patient};
use super::inherit::{Inheritance, inherit};
use super::witness::{read_entry, read_head};
use super::{home, strays};
use crate::interface::command::{CommandError, Prospect, Trouble};
use crate::interface::head::{Head, Tenure};
use crate::state::disk::Disk;
use crate::state::lease::LEASE_GIVEN;
use blockpool_block::{FileName, FolderOp};
use blockpool_store::{End, Error, Io, Position, Salvage, View, check, find_end, is_tail_sound};

/// Also gives the files that a reopen would give up.
pub(crate) async fn survey(disk: &Disk) -> Result<(Prospect, Vec<FileName>), CommandError> {
    let _waiting = disk.wait_for_array(false);
    let entry = read_entry(disk).await?;
    let drained = entry.as_ref().and_then(|entry| entry.drained);
    entry.inspect(|entry| disk.learn(&entry.head));
    let known = disk.state().head().cloned();
    if known.as_ref().is_some_and(|known| known.tenure == Tenure::Deleted) {
        return Err(CommandError::Deleted);
    }
    let (array, head) = (Patient(Array::of(disk)), read_head(disk).await?);
    let witnessed = known.filter(|known| known.supersedes(head.epoch));
    let strict = examine(disk, &array, &head, witnessed.as_ref(), drained, false).await;
    let is_salvaged = matches!(strict, Err(Error::Array(_)));
    let (End { view, lost, given_up }, unreadable_blocks) = match is_salvaged {
        true => examine(disk, &Salvage(&array), &head, witnessed.as_ref(), drained, true).await?,
        false => strict?,
    };
    Ok((Prospect { head, witnessed, position: view.position(), lost, unreadable_blocks, is_salvaged }, given_up))
}

/// Where the folder ends, and how many blocks are unreadable there.
async fn examine(
    disk: &Disk,
    array: &impl Io,
    head: &Head,
    witnessed: Option<&Head>,
    drained: Option<Position>,
    is_salvaged: bool,
) -> Result<(End, u64), Error> {
    let end_of = async |head: &Head| find_end(array, &disk.pages, disk.id(), head.epoch, head.base, drained).await;
    let mut end = end_of(head).await;
    // An owner with leases doesn't see the head go back. It may have logged on, and deleted what that head needs.
    if let Some(witnessed) = witnessed {
        end = match (end, end_of(witnessed).await) {
            (Ok(older), Ok(newer)) if older.view.position() > newer.view.position() => {
                Ok(End { view: older.view, ..newer })
            }
            (Ok(older), Err(Error::Damaged(_))) => Ok(End { lost: older.lost.max(Some(witnessed.base)), ..older }),
            (Ok(_) | Err(Error::Damaged(_)), newer) => newer,
            (failure, _) => failure,
        };
    }
    let end = end?;
    // After a power cut thousands of disks are reopened, so only one that shows damage is read whole (D13).
    let is_suspect = is_salvaged || witnessed.is_some() || end.lost.is_some() || !is_tail_sound(array, &end.view).await;
    let unreadable_blocks = if is_suspect { check(array, &end.view).await?.unreadable_blocks } else { 0 };
    Ok((end, unreadable_blocks))
}

/// Takes the place of step 1. A log that can still be had is better than the folder, and so is tried first.
pub(crate) async fn inherit_from_folder(disk: &Disk, accepted: &Prospect) -> Result<Inheritance, CommandError> {
    let array = Array::of(disk);
    let newest = accepted.witnessed.as_ref().unwrap_or(&accepted.head);
    // Only what has counted is written back (S13), and a mere loss of the holders takes none of that.
    let loses_counted = accepted.witnessed.is_some() || accepted.lost.is_some();
    match inherit(disk, newest).await {
        Ok(log) if !loses_counted && log.source.is_some() => {
            match View::open(&array, &disk.pages, disk.id(), log.mark).await {
                Ok(_) => return Ok(log),
                Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(_) | Err(Trouble::NoHolder(_)) => {}
        // No holder has answered, and a rescue file has a bad sector.
        Err(Trouble::Array(_)) if accepted.is_salvaged => {}
        Err(trouble) => return Err(trouble.into()),
    }
    // A given-up write must not land on the home volume after that has been compared.
    let may_land = loses_counted && !disk.state().is_home_quiet(disk, newest.home_writer);
    if let Some(session) = newest.home_writer.filter(|_| may_land) {
        home::fence(disk, session).await?;
    }
    // The holder that has died may have just given a lease.
    disk.io.sleep(2 * LEASE_GIVEN).await;
    let (prospect, given_up) = survey(disk).await?;
    if prospect != *accepted {
        return Err(CommandError::ProspectChanged);
    }
    for file in given_up {
        disk.io.folder(FolderOp::KeepGivenUp { disk: disk.id(), file }).await.map_err(Trouble::from)?;
    }
    if planted!(ReopenTakesBase) {
        return Ok(Inheritance::of(prospect.head.base));
    }
    let mut log = Inheritance::of(prospect.position);
    if loses_counted || newest.undoes_strays {
        let view = View::open(&Salvage(&Patient(array)), &disk.pages, disk.id(), log.mark).await?;
        log.pieces = strays::overwriting_log(disk, &view).await?;
    }
    Ok(log)
}
