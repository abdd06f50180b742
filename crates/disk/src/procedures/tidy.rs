//! Does the upkeep of a closed disk without opening it, so that it can never come to need a reopen (D6).
//!
//! Each step has an epoch of its own, with no holders. It writes one checkpoint with the base's content, and that
//! counts by becoming the next head's base. So S11 and S13 only ever go by the base (journal/upkeep-of-closed-disks.md).

use super::array::{self, Array, Patient};
use super::steward::order;
use super::witness::look;
use super::{home, room};
use crate::interface::command::{CommandError, Trouble};
use crate::interface::head::{Head, Tenure};
use crate::runtime::signal::race;
use crate::state::disk::{Aim, Disk, State};
use crate::state::marks::needs_write_back;
use blockpool_store::{Chore, View, Writer, delete_unneeded, has_its_files};
use std::time::Duration;

/// A step of write-back ends after this long, so that a VM's start undoes little. Each costs a rename and a write to etcd.
const STEP_TIME: Duration = Duration::from_secs(30);
/// A step can end only between two groups, each of so many runs of blocks.
const GROUP_RUNS: usize = 2048;

pub(crate) async fn make_room(disk: &Disk) -> Result<Head, CommandError> {
    let owned = disk.state().serving().and_then(|owner| Some((owner.head.clone(), owner.view()?.clone())));
    let (head, view) = match owned {
        Some(owned) => owned,
        None => match look(disk).await? {
            head if head.tenure != Tenure::Closed => return Ok(head),
            head => (head.clone(), array::open(disk, head.base).await?),
        },
    };
    if !room::may_be_made(disk, &view) {
        return Ok(head);
    } else if head.tenure != Tenure::Closed {
        disk.change(|state| state.owner_of(head.epoch).map(|owner| owner.owes_room = true));
        return Ok(head);
    }
    take_steps(disk, head, true).await
}

pub(crate) async fn run(disk: &Disk, head: Head) -> Result<Head, CommandError> {
    take_steps(disk, head, false).await
}

/// Fails as soon as anything else changes the head.
async fn take_steps(disk: &Disk, mut head: Head, is_full: bool) -> Result<Head, CommandError> {
    let turn = Some(disk.io.serial());
    disk.change(|state| state.tidier = turn);
    let mut view = array::open(disk, head.base).await?;
    // A new epoch would make the right copy of this folder an old one. A reopen has given that copy up.
    if !head.starts_afresh() && !has_its_files(&Patient(Array::of(disk)), &view).await {
        return Err(Trouble::Damaged("some of its files are missing or cut short".into()).into());
    }
    loop {
        if needs_write_back(&view) {
            home::open_session(disk).await?;
        }
        disk.until(|state| (state.home.writes == 0).then_some(())).await;
        if let Some(session) = head.home_writer.filter(|_| !disk.state().is_home_quiet(disk, head.home_writer)) {
            home::fence(disk, session).await?;
        }
        disk.state().last_view = Some(view.clone());
        head = order(disk, Aim::Tidy { after: head.epoch, base: view.position(), is_done: false }).await?;
        // This is polled first, so no write to the home volume follows the end of the turn.
        let is_over = |state: &mut State| state.tidier != turn || state.head() != Some(&head);
        let ended = disk.until(|state| is_over(state).then_some(Err(Trouble::Contended.into())));
        match race(ended, step(disk, &head, &view, is_full)).await? {
            Some(next) => view = next,
            None => return order(disk, Aim::Tidy { after: head.epoch, base: head.base, is_done: true }).await,
        }
    }
}

/// None if nothing is left to do.
async fn step(disk: &Disk, head: &Head, base: &View, is_full: bool) -> Result<Option<View>, CommandError> {
    let array = Array::with_session(disk, head.home_writer).spending_reserve();
    let deleted = delete_unneeded(&array, head.epoch, base).await?;
    disk.io.stats().files_deleted += deleted as u64;
    let mut writer = Writer::new(base.clone(), head.epoch, disk.config.store);
    if base.checkpoint() != base.position() {
        return Ok(Some(writer.checkpoint(&array).await?));
    }
    let Some(job) = room::next_job(&mut writer, head.base, true, is_full).filter(|_| !planted!(NoUpkeep)) else {
        return Ok(None);
    };
    let ends_at = disk.io.now() + STEP_TIME;
    let prepared =
        match job.run_round(&array, |may_end| (!may_end || disk.io.now() < ends_at).then_some(GROUP_RUNS)).await {
            Err(error) if writer.has_write_back_failed() => {
                let cleaning =
                    room::next_job(&mut writer, head.base, false, is_full).filter(|it| it.chore() == Chore::Clean);
                Box::pin(cleaning.ok_or(error)?.run(&array)).await?
            }
            result => result?,
        };
    Ok(Some(writer.commit(&array, &prepared).await?))
}
