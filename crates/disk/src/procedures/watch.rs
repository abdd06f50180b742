//! Confirms a lone owner's head for its reads, also while the array or etcd is down (S15).

use super::detour;
use super::witness::{look, read_entry};
use crate::interface::head::Head;
use crate::runtime::signal::race;
use crate::state::disk::{Disk, State};
use crate::state::watch::Watch;
use blockpool_block::{FolderOp, FolderReply};
use blockpool_store::Epoch;
use std::time::Duration;

/// While no read waits. It leaves a slow answer 2 s before the watch breaks.
const ASK_EVERY: Duration = Duration::from_millis(700);

pub(crate) async fn run(disk: &Disk) {
    let lone_head = |state: &State| Some(state.serving().filter(|owner| owner.head.is_alone)?.head.clone());
    loop {
        let head = disk.until(|state| lone_head(state)).await;
        disk.change(|state| state.watch = Some(Watch::new(head.epoch)));
        let has_ended = disk.until(|state| state.owner_of(head.epoch).is_none().then_some(()));
        race(has_ended, Box::pin(watch(disk, &head))).await;
        disk.state().watch = None;
    }
}

async fn watch(disk: &Disk, head: &Head) {
    let on_array =
        async || match detour::folder(disk, FolderOp::ConfirmHead { disk: disk.id(), head: head.name() }).await {
            Ok(FolderReply::Confirmed(has_it)) => Some(has_it),
            _ => None,
        };
    let in_etcd = async || Some(read_entry(disk).await.ok()?.is_some_and(|entry| entry.head == *head));
    race(keep_asking(disk, head, on_array), keep_asking(disk, head, in_etcd)).await;
}

/// `has_head` gives None if it gets no answer.
async fn keep_asking(disk: &Disk, head: &Head, has_head: impl AsyncFn() -> Option<bool>) {
    let is_unbroken = || disk.state().watch.as_ref().is_some_and(|watch| watch.is_unbroken(disk.io.now()));
    loop {
        let (serial, asked_at) = (disk.io.serial(), disk.io.now());
        let answer = match is_unbroken() {
            true => has_head().await.filter(|_| is_unbroken()),
            false => look(disk).await.ok().map(|found| found == *head),
        };
        let next_turn = disk.io.sleep_until(asked_at + ASK_EVERY);
        if answer == Some(true) {
            disk.change(|state| state.watch.as_mut().map(|watch| watch.confirm(serial, asked_at)));
            race(disk.until(|state| state.watch.as_ref()?.is_wanted().then_some(())), next_turn).await;
            continue;
        }
        if let Some(watch) = disk.state().watch.as_mut().filter(|_| answer.is_some()) {
            watch.break_off();
        }
        next_turn.await;
    }
}

/// Ends once the head of this epoch is known to have been the disk's at some moment since the call.
pub(crate) async fn confirm(disk: &Disk, epoch: Epoch) {
    fn of(state: &mut State, epoch: Epoch) -> Option<&mut Watch> {
        state.watch.as_mut().filter(|watch| watch.epoch == epoch)
    }
    let arrived = disk.io.serial();
    disk.until(|state| of(state, epoch).map(|watch| watch.want(arrived))).await;
    disk.notify();
    disk.until(|state| of(state, epoch)?.is_confirmed_since(arrived).then_some(())).await;
}
