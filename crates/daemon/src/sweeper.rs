//! Looks after what no host looks after: disks whose holders have all ended, closed disks whose upkeep is undone (D6),
//! and the drafts of interrupted commands. The same look counts the attachments whose hosts are gone, for the metrics.
//!
//! The cells share the disks out, and only the first member of each reads etcd's entries of its share. A disk that needs nothing
//! costs the array nothing. When the array is nearly full, idle disks are also asked to give up their slack.

use super::fence_agent::FenceAgent;
use super::mailbox::{Event, Mailbox};
use super::metrics::Stranded;
use blockpool_array::Array;
use blockpool_array::{LOW_INODES, LOW_ROOM_BYTES};
use blockpool_block::{Cell, DiskId, Folder, FolderOp, FolderReply, HostId, Incarnation, Map, SessionId, Set};
use blockpool_cluster::etcd::{Etcd, EtcdError, Named, Roster};
use blockpool_disk::{Command, Head, Outcome, Tenure};
use futures::FutureExt;
use futures::stream::{self, FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{oneshot, watch};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

/// Guests and commands have this long to take a disk themselves.
const PAUSE: Duration = Duration::from_secs(10);
/// Each look begins in a new order, and doesn't wait for the work that earlier ones have begun. So disks that hang don't
/// keep the others waiting.
const LOOK_EVERY: Duration = Duration::from_secs(300);
/// While attachments are stranded, so that their alert ends soon after the last has been replaced.
const COUNT_STRANDED_EVERY: Duration = Duration::from_secs(30);
/// A whole site's disks may be abandoned, and one host must not take them all at once. So many are tried in each pause.
const ABANDONED_AT_ONCE: usize = 8;
/// Each holds a job's blocks in memory.
const CLOSED_AT_ONCE: usize = 2;
/// A command that has lost its claim has ended long before.
const DRAFTS_EVERY: Duration = Duration::from_secs(3600);
/// With less free room than this, and less than half of the array, batches will soon be refused.
const SCARCE_BYTES: u64 = 1 << 30;
/// While room stays scarce, disks are asked for it this often.
const ASK_FOR_ROOM_EVERY: Duration = Duration::from_secs(20);

pub struct Sweeper {
    pub me: Incarnation,
    pub etcd: Etcd,
    pub array: Array,
    pub fence_agent: Option<Arc<FenceAgent>>,
    pub mailbox: Mailbox,
    pub stranded: watch::Sender<Stranded>,
}

type Disks = Vec<(DiskId, Head)>;

/// The disks that are being tidied, however long that takes. Dropping this ends their work.
#[derive(Default)]
struct Tidying(Mutex<Map<DiskId, AbortHandle>>);

impl Tidying {
    /// Waits for the work, unless the disk has some already. The work outlives this call.
    async fn run(&self, disk: DiskId, work: impl Future<Output = ()> + Send + 'static) {
        let (done, is_done) = oneshot::channel();
        {
            let mut tasks = self.0.lock().expect("nothing panics under this lock");
            tasks.retain(|_, task| !task.is_finished());
            tasks.entry(disk).or_insert_with(|| tokio::spawn(work.map(|()| done.send(()))).abort_handle());
        }
        is_done.await.ok();
    }
}

impl Drop for Tidying {
    fn drop(&mut self) {
        self.0.get_mut().into_iter().flat_map(|tasks| tasks.values()).for_each(AbortHandle::abort);
    }
}

impl Sweeper {
    pub async fn run(self, members: watch::Receiver<Arc<Roster>>) {
        tokio::select! {
            () = self.sweep_disks(members.clone()) => {}
            () = self.ask_for_room(members.clone()) => {}
            () = self.sweep_drafts(members) => {}
        }
    }

    fn is_first(&self, roster: &Roster) -> bool {
        roster.hosts.iter().filter(|live| !live.member.leaving).map(|live| live.member.id).min() == Some(self.me)
    }

    async fn sweep_disks(&self, mut members: watch::Receiver<Arc<Roster>>) {
        let mut tidying = Tidying::default();
        loop {
            sleep(PAUSE).await;
            let roster = members.borrow_and_update().clone();
            let (abandoned, closed) = if self.is_first(&roster) {
                let Ok((disks, members)) = self.look(roster.cell).await else { continue };
                let (abandoned, closed) = neglected(disks, &members);
                let Ok(closed) = self.without_half_made(closed).await else { continue };
                (abandoned, closed)
            } else {
                self.stranded.send_replace(Stranded::new());
                tidying = Tidying::default();
                Default::default()
            };
            let work = futures::future::join3(
                self.tidy(&tidying, abandoned, ABANDONED_AT_ONCE, PAUSE),
                self.tidy(&tidying, closed, CLOSED_AT_ONCE, Duration::ZERO),
                self.keep_counting_stranded(roster.cell),
            );
            tokio::select! {
                change = members.changed() => if change.is_err() { return },
                _ = timeout(LOOK_EVERY, work) => {}
            }
        }
    }

    async fn look(&self, cell: Cell) -> Result<(Disks, Set<Incarnation>), EtcdError> {
        let disks =
            Disks::from_iter(self.etcd.witnesses_in(cell).await?.into_iter().map(|(disk, entry)| (disk, entry.head)));
        // The members are read last, so that an owner which has only just joined is among them.
        let members = Set::from_iter(self.etcd.members().await?.iter().map(|live| live.member.id));
        let (live, mut counts) = (Set::from_iter(members.iter().map(|id| id.host)), BTreeMap::<HostId, usize>::new());
        let hosts = disks.iter().flat_map(|(_, head)| head.attachments.iter()).map(|attachment| attachment.host);
        hosts.filter(|host| !live.contains(host)).for_each(|host| *counts.entry(host).or_default() += 1);
        let entries = if counts.is_empty() { Vec::new() } else { self.etcd.hosts().await? };
        let named = entries.into_iter().filter_map(|entry| Some((entry.name, *counts.get(&entry.id.host)?)));
        self.stranded.send_replace(named.collect());
        Ok((disks, members))
    }

    /// Should etcd be lost, only its first head shows that no guest has used a half-made disk.
    async fn without_half_made(&self, mut disks: Disks) -> Result<Disks, EtcdError> {
        let is_new = |head: &Head| head.epoch.number == 1;
        if disks.iter().any(|(_, head)| is_new(head)) {
            let made = Set::from_iter(self.etcd.disks().await?.into_iter().map(|disk| disk.id));
            disks.retain(|(disk, head)| !is_new(head) || made.contains(disk));
        }
        Ok(disks)
    }

    /// Never ends.
    async fn keep_counting_stranded(&self, cell: Cell) {
        loop {
            sleep(COUNT_STRANDED_EVERY).await;
            if !self.stranded.borrow().is_empty() {
                _ = self.look(cell).await;
            }
        }
    }

    /// A plain disk waits here for the fence of its last writer. Before that, a takeover could write nothing back, and
    /// would only make the disk need a reopen after a power cut.
    async fn tidy(&self, tidying: &Tidying, mut disks: Disks, at_once: usize, least_each: Duration) {
        disks.shuffle(&mut rand::rng());
        let mut by_writer = Map::<Option<SessionId>, Vec<DiskId>>::default();
        disks.into_iter().for_each(|(disk, head)| by_writer.entry(head.home_writer).or_default().push(disk));
        let fenced = FuturesUnordered::from_iter(by_writer.into_iter().map(|(writer, disks)| async move {
            if let Some(session) = writer {
                self.wait_for_fence(session).await;
            }
            stream::iter(disks)
        }));
        let tidy = |disk: DiskId| async move {
            let mailbox = self.mailbox.clone();
            let work = async move {
                match mailbox.command(disk, Command::Tidy).await {
                    Some(Err(error)) => tracing::debug!("can't tidy disk {:016x}: {error}", disk.0),
                    _ => tracing::debug!("tidied disk {:016x}", disk.0),
                }
            };
            tokio::join!(tidying.run(disk, work), sleep(least_each));
        };
        fenced.flatten().for_each_concurrent(at_once, tidy).await;
    }

    /// Each host asks the disks that it owns, and the first one those that are closed (D6).
    async fn ask_for_room(&self, members: watch::Receiver<Arc<Roster>>) {
        let mut cleaned = Map::<DiskId, Head>::default();
        loop {
            sleep(PAUSE).await;
            let Ok(FolderReply::Room(room)) = self.array.folder(FolderOp::Room).await else { continue };
            let is_scarce = room.free_bytes < SCARCE_BYTES.min(room.total_bytes / 2);
            if room.usable_bytes() < LOW_ROOM_BYTES || room.lacks_inodes(LOW_INODES) {
                self.array.grow_reserve().await.ok();
            }
            if !is_scarce {
                cleaned.clear();
                continue;
            }
            let Some(snapshot) = self.mailbox.ask(Event::Snapshot).await else { return };
            for disk in snapshot.status.host.disks {
                if disk.head.is_some_and(|head| head.owner() == Some(self.me)) {
                    timeout(PAUSE, self.make_room(disk.id)).await.ok();
                }
            }
            let roster = members.borrow().clone();
            if self.is_first(&roster) {
                timeout(LOOK_EVERY, self.clean_closed_disks(roster.cell, &mut cleaned)).await.ok();
            }
            sleep(ASK_FOR_ROOM_EVERY - PAUSE).await;
        }
    }

    async fn make_room(&self, disk: DiskId) -> Option<Head> {
        let Ok(Outcome::Done(head)) = self.mailbox.command(disk, Command::MakeRoom).await? else { return None };
        Some(head)
    }

    /// Skips those that still have the head with which they were `cleaned`, and those that wait for a fence.
    async fn clean_closed_disks(&self, cell: Cell, cleaned: &mut Map<DiskId, Head>) -> Result<(), EtcdError> {
        let (mut disks, _) = self.look(cell).await?;
        disks.retain(|(disk, head)| {
            let is_idle = head.tenure == Tenure::Closed && head.home_writer.is_none();
            is_idle && cleaned.get(disk) != Some(head)
        });
        disks.shuffle(&mut rand::rng());
        for (disk, _) in self.without_half_made(disks).await? {
            if let Some(head) = self.make_room(disk).await {
                cleaned.insert(disk, head);
            }
        }
        Ok(())
    }

    /// Only while the holder is silent. Any other failure is left to the disk.
    async fn wait_for_fence(&self, session: SessionId) {
        while self.array.fence(session).await == Err(blockpool_array::Error::Silent) {
            if let Some(agent) = self.fence_agent.clone() {
                tokio::spawn(async move { agent.handle_silence(session).await });
            }
            sleep(PAUSE).await;
        }
    }

    /// A command claims its name before it makes its draft. One that has had no claim at two looks in a row goes.
    async fn sweep_drafts(&self, members: watch::Receiver<Arc<Roster>>) {
        let mut earlier = Set::default();
        loop {
            sleep(DRAFTS_EVERY).await;
            let is_first = self.is_first(&members.borrow());
            let unclaimed = if is_first { self.unclaimed_drafts().await.unwrap_or_default() } else { Set::default() };
            for disk in unclaimed.intersection(&earlier) {
                let removed = self.array.folder(FolderOp::RemoveFolder { folder: Folder::Draft(*disk) }).await;
                tracing::info!(?removed, "an interrupted command has left the draft {:016x}", disk.0);
            }
            earlier = unclaimed;
        }
    }

    async fn unclaimed_drafts(&self) -> Option<Set<DiskId>> {
        let Ok(FolderReply::Folders(folders)) = self.array.folder(FolderOp::ListFolders).await else { return None };
        let mut drafts =
            Set::from_iter(folders.into_iter().filter(|it| matches!(it, Folder::Draft(_))).map(Folder::disk));
        for name in self.etcd.names().await.ok()? {
            if let Named::Claimed(claim) = name.named {
                drafts.remove(&DiskId(claim.volume.0));
            }
        }
        Some(drafts)
    }
}

/// The open disks that have no holder left, and the closed ones that need upkeep.
fn neglected(disks: Disks, members: &Set<Incarnation>) -> (Disks, Disks) {
    let is_neglected = |head: &Head| match head.tenure {
        Tenure::Open { .. } => head.holders().all(|holder| !members.contains(&holder)),
        Tenure::Closed => head.needs_upkeep,
        Tenure::Deleted => false,
    };
    disks.into_iter().filter(|(_, head)| is_neglected(head)).partition(|(_, head)| head.tenure != Tenure::Closed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::first_head;

    #[test]
    fn only_disks_without_a_holder_or_with_upkeep_undone_are_neglected() {
        let [live, ended] = [1, 2].map(|run| Incarnation { host: HostId(1), run });
        let kinds = [
            (Tenure::Open { owner: ended, peers: vec![] }, false),
            (Tenure::Closed, true),
            (Tenure::Closed, false),
            (Tenure::Open { owner: ended, peers: vec![live] }, true),
            (Tenure::Deleted, true),
        ];
        let heads = kinds.map(|(tenure, needs_upkeep)| Head { tenure, needs_upkeep, ..first_head() });
        let disks = Disks::from_iter((0..100).map(DiskId).zip(heads.into_iter().cycle()));
        let (abandoned, closed) = neglected(disks, &Set::from_iter([live]));
        for (first, found) in [(0, abandoned), (1, closed)] {
            let found = Vec::from_iter(found.into_iter().map(|(disk, _)| disk.0));
            assert_eq!(found, Vec::from_iter((first..100).step_by(5)));
        }
    }
}
