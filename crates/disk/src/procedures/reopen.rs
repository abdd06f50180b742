//! Goes on from the folder alone, when no holder can be sealed or the array has lost something (S10, D4).

use super::array::{Array, Patient};
use super::inherit::{Inheritance, ask_for_rescue, inherit};
use super::witness::{raise, read_furthest, read_head, read_unwitnessed};
use super::{home, strays};
use crate::interface::command::{CommandError, Prospect, Trouble};
use crate::interface::head::{Head, Tenure};
use crate::runtime::io::Backoff;
use crate::state::disk::{Disk, State};
use crate::state::lease::LEASE_GIVEN;
use crate::state::mirror::Mirror;
use blockpool_block::{FileName, FolderOp};
use blockpool_store::{
    Change, End, Epoch, Error, Io, Position, Purpose, Report, Salvage, View, Writer, all_files, check, extend_by_spare,
    find_end, is_tail_sound, keep_rescues, store_extension, undo_deletes,
};
use std::time::Duration;

/// On a full array a rescue never ends, and the reopen then says what it waits for.
const RESCUED_WITHIN: Duration = Duration::from_secs(20);

/// Also gives the state that a reopen would go on from, and the files that it would give up.
pub(crate) async fn survey(disk: &Disk) -> Result<(Prospect, End), CommandError> {
    let (_waiting, began) = (disk.wait_for_array(false), disk.io.now());
    let entry = read_furthest(disk).await?;
    let mut drained = entry.as_ref().and_then(|entry| entry.drained);
    entry.inspect(|entry| disk.learn(&entry.head));
    let known = disk.state().head().cloned();
    if known.as_ref().is_some_and(|known| known.tenure == Tenure::Deleted) {
        return Err(CommandError::Deleted);
    }
    // What this holder knows goes to etcd, so that the host which checks this survey goes by it too (R28).
    let mark = known.as_ref().and_then(|known| own_mark(&disk.state(), known));
    if let Some(known) = known.as_ref().filter(|_| mark > drained) {
        drained = raise(disk, known, mark).await?.drained;
    }
    let (array, head) = (Patient(Array::of(disk).spending_reserve()), read_head(disk).await?);
    let (head, witnessed) = match known {
        Some(known) => (head.clone(), known.supersedes(head.epoch).then_some(known)),
        None => {
            // Of a head that only the files tell of, nothing is known but its epoch.
            let (head, later) = read_unwitnessed(disk, head).await?;
            (head.clone(), later.map(|epoch| Head { tenure: Tenure::Closed, ..head.renewed(epoch) }))
        }
    };
    let mut strict = examine(disk, &array, &head, witnessed.as_ref(), drained, false).await;
    // An owner's deletes may have begun in a folder that had just gone back.
    let is_suspect = witnessed.is_some() || !matches!(strict, Ok((End { lost: None, .. }, _)));
    if is_suspect && undo_deletes(&array, disk.id()).await? {
        strict = examine(disk, &array, &head, witnessed.as_ref(), drained, false).await;
    }
    let is_salvaged = matches!(strict, Err(Error::Array(_)));
    let (End { view, lost, mut given_up }, Report { unreadable_blocks, damaged_snapshots, .. }) = match is_salvaged {
        true => examine(disk, &Salvage(&array), &head, witnessed.as_ref(), drained, true).await?,
        false => strict?,
    };
    if witnessed.is_some() {
        given_up = all_files(&array, disk.id()).await?;
    }
    let (position, origin) = (view.position(), view.description().origin.clone());
    let helpers = disk.state().helped_at.iter().filter(|(_, at)| **at >= began).map(|(helper, _)| *helper).collect();
    Ok((
        Prospect {
            head,
            witnessed,
            position,
            origin,
            lost,
            unreadable_blocks,
            damaged_snapshots,
            is_salvaged,
            helpers,
        },
        End { view, lost, given_up },
    ))
}

/// The latest position of the head's epoch that this host, as a holder, knows the folder to have had.
pub(crate) fn own_mark(state: &State, head: &Head) -> Option<Position> {
    let owner = state.owner.as_ref().filter(|owner| owner.head.epoch == head.epoch);
    let owned = owner.and_then(|owner| Some(owner.marks.as_ref()?.counted().position()));
    let mirrored = state.mirrors.get(&head.epoch).map(Mirror::mark);
    let sealed = state.sealed.get(&head.epoch).map(|sealed| sealed.mark);
    owned.or(mirrored).or(sealed).filter(|mark| mark.epoch() == head.epoch)
}

/// Where the folder ends, and what is unreadable there.
async fn examine(
    disk: &Disk,
    array: &impl Io,
    head: &Head,
    witnessed: Option<&Head>,
    drained: Option<Position>,
    is_salvaged: bool,
) -> Result<(End, Report), Error> {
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
    let mut end = end?;
    // After a power cut thousands of disks are reopened, so only one that shows damage is read whole (D13).
    let is_suspect = is_salvaged || witnessed.is_some() || end.lost.is_some() || !is_tail_sound(array, &end.view).await;
    if witnessed.is_none() && end.lost.is_none() {
        end.view = extend_by_spare(array, end.view, head.epoch).await?;
    }
    if is_behind(end.view.position(), end.lost, witnessed) {
        end.view = end.view.without_unchecked().unwrap_or(end.view);
    }
    let report = if is_suspect { check(array, &end.view).await? } else { Report::default() };
    Ok((end, report))
}

/// Whether the disk is known to have had a later position than this one.
fn is_behind(position: Position, lost: Option<Position>, witnessed: Option<&Head>) -> bool {
    lost.is_some() || witnessed.is_some_and(|witnessed| position < witnessed.base)
}

/// Takes the place of step 1. A log that can still be had is better than the folder, and so is tried first.
pub(crate) async fn inherit_from_folder(disk: &Disk, accepted: &Prospect) -> Result<Inheritance, CommandError> {
    let array = Patient(Array::of(disk).spending_reserve());
    let newest = accepted.witnessed.as_ref().unwrap_or(&accepted.head);
    // Only what has counted is written back (S13), and a mere loss of the holders takes none of that.
    let loses_counted = accepted.witnessed.is_some() || accepted.lost.is_some();
    let mut drops_writes = false;
    match inherit(disk, newest).await {
        Ok(log) if log.source.is_some() => {
            match View::open(&array, &disk.pages, disk.id(), log.mark).await {
                Ok(_) if !loses_counted => return Ok(log),
                // The log has all that the folder has lost.
                Ok(_) if log.mark <= accepted.position => {
                    keep(disk, &array, all_files(&array, disk.id()).await?).await?;
                    return Ok(log);
                }
                // The survey has opened that very position, so one of the two reads was wrong.
                Err(Error::Damaged(_)) if log.mark == accepted.position => return Err(CommandError::ProspectChanged),
                Ok(_) | Err(Error::Damaged(_)) => drops_writes = !log.pieces.is_empty(),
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
    let (prospect, End { view, given_up, .. }) = survey(disk).await?;
    if !prospect.agrees_with(accepted) {
        return Err(CommandError::ProspectChanged);
    }
    keep(disk, &array, given_up).await?;
    if drops_writes {
        disk.io.within(RESCUED_WITHIN, keep_log(disk, &array, newest)).await.ok_or(Trouble::Rescuing)??;
    }
    if planted!(ReopenTakesBase) {
        return Ok(Inheritance::of(prospect.head.base));
    }
    // Such an epoch has no head. What it writes counts by becoming the base of the reopen's, as in S14.
    let headless_after = |position: Position| Epoch {
        number: newest.epoch.max(position.epoch()).number.saturating_add(1),
        nonce: disk.io.random(),
    };
    let mut end = prospect.position;
    if end.is_spare() {
        end = store_extension(&array, &view, prospect.head.epoch, headless_after(end), disk.config.store).await?;
    }
    // The segment has two copies, so a full or damaged array must not stop the reopen for the third.
    _ = View::finish_header(&Patient(Array::of(disk)), disk.id(), end, disk.config.store).await;
    let mut log = Inheritance::of(end);
    if loses_counted || newest.undoes_strays {
        let view = View::open(&Salvage(&array), &disk.pages, disk.id(), log.mark).await?;
        let reduced =
            view.without_unchecked().filter(|_| is_behind(log.mark, prospect.lost, prospect.witnessed.as_ref()));
        let same = Change::Grow { size_bytes: view.description().size_bytes };
        let mut writer = Writer::new(reduced.clone().unwrap_or(view), headless_after(end), disk.config.store);
        if reduced.is_some() {
            writer.change(&array, &same, 0).await?;
        }
        log = strays::overwriting_log(disk, writer, loses_counted).await?;
    }
    Ok(log)
}

async fn keep(disk: &Disk, array: &impl Io, files: Vec<FileName>) -> Result<(), Trouble> {
    for file in files {
        array.folder(FolderOp::KeepGivenUp { disk: disk.id(), file }, Purpose::Takeover).await?;
    }
    Ok(())
}

/// Has a holder write out the log that the folder has no mark for, and keeps that among what is given up.
async fn keep_log(disk: &Disk, array: &impl Io, head: &Head) -> Result<(), Trouble> {
    let mut backoff = Backoff::default();
    loop {
        let log = inherit(disk, head).await?;
        if log.pieces.is_empty() {
            return Ok(keep_rescues(array, disk.id(), head.epoch).await?);
        }
        ask_for_rescue(disk, head.epoch, log.source);
        backoff.wait(&disk.io).await;
    }
}
