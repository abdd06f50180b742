//! Confirms the head for the reads of a lone owner (S15) and of a closed disk (S18), also while etcd is down.

use super::detour;
use super::witness::{change_readers, look, read_entry};
use crate::interface::etcd::{Reader, ReaderChange, Witness};
use crate::interface::head::{Head, Tenure};
use crate::runtime::signal::race;
use crate::state::disk::{Disk, State};
use crate::state::watch::Watch;
use blockpool_block::{FolderOp, FolderReply, Time};
use blockpool_store::Epoch;
use std::time::Duration;

/// While no read waits. It leaves a slow answer 2 s before the watch breaks.
const ASK_EVERY: Duration = Duration::from_millis(700);
/// A closed disk is watched for this long after its last read, since a VM may keep a CD for months and never read it.
const IDLE_AFTER: Duration = Duration::from_secs(60);
/// While etcd doesn't list this host, as when it is full, each read takes a look.
const JOIN_AGAIN_AFTER: Duration = Duration::from_secs(5);

const ARRAY: usize = 0;
const ETCD: usize = 1;

fn head_to_watch(state: &State) -> Option<&Head> {
    let head = state.head()?;
    let is_read = |watch: &Watch| watch.epoch == head.epoch && (watch.is_wanted() || !state.connections.is_empty());
    let is_watched = match head.tenure {
        Tenure::Closed => state.watch.as_ref().is_some_and(is_read),
        _ => head.is_alone && state.serving().is_some(),
    };
    is_watched.then_some(head)
}

fn watch_of(state: &mut State, epoch: Epoch) -> &mut Watch {
    state.watch.take_if(|watch| watch.epoch != epoch);
    state.watch.get_or_insert_with(|| Watch::new(epoch))
}

pub(crate) async fn run(disk: &Disk) {
    loop {
        let head = disk.until(|state| head_to_watch(state).cloned()).await;
        let reader = (head.tenure == Tenure::Closed).then(|| Reader(disk.io.me, disk.io.serial()));
        let has_ended = disk.until(|state| (head_to_watch(state) != Some(&head)).then_some(()));
        race(has_ended, Box::pin(race(until_idle(disk, &head), watch(disk, &head, reader)))).await;
        disk.state().watch.take_if(|watch| watch.epoch == head.epoch);
        if let Some(reader) = reader.filter(|_| disk.state().head() == Some(&head)) {
            let handle = disk.clone();
            disk.io.detach(async move { _ = change_readers(&handle, head.epoch, ReaderChange::Leave(reader)).await });
        }
    }
}

/// A watch that only one witness answers could not begin again, so it is kept.
async fn until_idle(disk: &Disk, head: &Head) {
    let is_idle = |watch: &Watch| {
        let now = disk.io.now();
        let has_outage = watch.unanswered_since.iter().flatten().any(|since| now.since(*since) >= ASK_EVERY);
        head.tenure == Tenure::Closed && !watch.is_wanted() && now.since(watch.wanted_at) >= IDLE_AFTER && !has_outage
    };
    while !disk.state().watch.as_ref().is_some_and(is_idle) {
        disk.io.sleep(IDLE_AFTER / 4).await;
    }
}

async fn watch(disk: &Disk, head: &Head, reader: Option<Reader>) {
    let mut joins_at = Time::default();
    loop {
        let run = Run { disk, head, reader, serial: disk.io.serial() };
        watch_of(&mut disk.state(), head.epoch).run = Some(run.serial);
        run.ask_until_broken(&mut joins_at).await;
        run.of(&mut disk.state()).map(Watch::break_off);
    }
}

/// The questions from a look that begins a watch until that breaks.
struct Run<'a> {
    disk: &'a Disk,
    head: &'a Head,
    /// None for an owner, whom the head names.
    reader: Option<Reader>,
    serial: u64,
}

impl Run<'_> {
    fn of<'s>(&self, state: &'s mut State) -> Option<&'s mut Watch> {
        state.watch.as_mut().filter(|watch| watch.run == Some(self.serial))
    }

    fn is_confirmed_by(&self, entry: Option<Witness>) -> bool {
        entry.is_some_and(|it| it.head == *self.head && self.reader.is_none_or(|reader| it.readers.admits(reader)))
    }

    async fn ask_until_broken(&self, joins_at: &mut Time) {
        let (disk, head) = (self.disk, self.head);
        let asked_at = disk.io.now();
        let is_known = self.join(joins_at).await;
        let serial = disk.io.serial();
        if look(disk).await.as_ref() != Ok(head) {
            return disk.io.sleep_until(asked_at + ASK_EVERY).await;
        }
        self.confirm(serial, Some(asked_at).filter(|_| is_known));
        if !is_known || !self.is_unbroken() {
            return self.next_turn(ARRAY, asked_at).await;
        }
        let has_lapsed = disk.when_due(|state| Some((state.watch.as_ref()?.unbroken_until(), ())));
        race(race(self.keep_asking(ARRAY, asked_at), self.keep_asking(ETCD, asked_at)), has_lapsed).await;
    }

    /// Returns whether a taker will know of this host.
    async fn join(&self, joins_at: &mut Time) -> bool {
        let (Some(reader), io) = (self.reader, &self.disk.io) else { return true };
        if io.now() < *joins_at {
            return false;
        }
        let entry = change_readers(self.disk, self.head.epoch, ReaderChange::Join(reader)).await;
        let is_listed = entry.is_ok_and(|entry| self.is_confirmed_by(entry));
        if !is_listed {
            *joins_at = io.now() + JOIN_AGAIN_AFTER;
        }
        is_listed
    }

    fn is_unbroken(&self) -> bool {
        self.of(&mut self.disk.state()).is_some_and(|watch| self.disk.io.now() < watch.unbroken_until())
    }

    fn confirm(&self, serial: u64, prolongs_from: Option<Time>) {
        self.disk.change(|state| {
            watch_of(state, self.head.epoch).confirm(serial);
            self.of(state).zip(prolongs_from).map(|(watch, asked_at)| watch.prolong(asked_at))
        });
    }

    async fn next_turn(&self, witness: usize, asked_at: Time) {
        let is_wanted = |state: &State| witness == ARRAY && state.watch.as_ref().is_some_and(Watch::is_wanted);
        let for_read = self.disk.until(|state| is_wanted(state).then_some(()));
        race(for_read, self.disk.io.sleep_until(asked_at + ASK_EVERY)).await;
    }

    /// Ends if the witness denies the head. etcd confirms nothing, since a taker's notice may stand in a copy of it.
    async fn keep_asking(&self, witness: usize, mut asked_at: Time) {
        let disk = self.disk;
        loop {
            self.next_turn(witness, asked_at).await;
            let serial = disk.io.serial();
            asked_at = disk.io.now();
            disk.change(|state| self.of(state).map(|watch| *watch.unanswered_since[witness].get_or_insert(asked_at)));
            match self.ask(witness).await {
                Some(true) if self.is_unbroken() => {
                    self.of(&mut disk.state()).into_iter().for_each(|watch| watch.unanswered_since[witness] = None);
                    if witness == ARRAY {
                        self.confirm(serial, Some(asked_at));
                    }
                }
                Some(_) => return,
                None => disk.io.sleep_until(asked_at + ASK_EVERY).await,
            }
        }
    }

    /// None if it gives no answer.
    async fn ask(&self, witness: usize) -> Option<bool> {
        if witness == ETCD {
            return Some(self.is_confirmed_by(read_entry(self.disk).await.ok()?));
        }
        match detour::folder(self.disk, FolderOp::ConfirmHead { disk: self.disk.id(), head: self.head.name() }).await {
            Ok(FolderReply::Confirmed(has_it)) => Some(has_it),
            _ => None,
        }
    }
}

/// Whether [`confirm`] would now take only one question.
pub(crate) fn is_unbroken(disk: &Disk, epoch: Epoch) -> bool {
    disk.state().watch.as_ref().is_some_and(|watch| watch.epoch == epoch && disk.io.now() < watch.unbroken_until())
}

/// Ends once the head of this epoch is known to have been the disk's at some moment since the call.
pub(crate) async fn confirm(disk: &Disk, epoch: Epoch) {
    let arrived = disk.io.serial();
    let want = |state: &mut State| {
        state.head().filter(|head| head.epoch == epoch)?;
        let watch = watch_of(state, epoch);
        let is_new = !watch.is_wanted();
        if watch.is_confirmed_since(arrived) {
            return Some(());
        }
        watch.want(arrived, disk.io.now());
        is_new.then(|| disk.notify()).and(None)
    };
    disk.until(want).await;
}
