//! Finds the disks whose owners have ended with writes still to apply, and of which no running host holds a log (R29).
//! The same look at all records counts the attachments whose hosts are gone, for the metrics.

use super::fence_agent::FenceAgent;
use super::mailbox::{Event, Mailbox};
use blockpool_array::Array;
use blockpool_block::{HostId, Incarnation, SessionId, Set};
use blockpool_cluster::etcd::{Etcd, EtcdError, Roster};
use blockpool_log::{Record, Revised};
use futures::future::join_all;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Guests and commands have this long to take a disk themselves.
const PAUSE: Duration = Duration::from_secs(10);
/// A host that ends in another cell changes nothing in this one's roster.
const LOOK_AT_LEAST_EVERY: Duration = Duration::from_secs(300);
/// While attachments are stranded, so that their alert ends soon after the last has been replaced.
const LOOK_AT_STRANDED_EVERY: Duration = Duration::from_secs(30);
/// A whole site's disks may be abandoned, and one host must not take them all at once.
const DISKS_AT_ONCE: usize = 8;

pub struct Lookout {
    pub me: Incarnation,
    pub etcd: Etcd,
    pub array: Array,
    pub fence_agent: Option<Arc<FenceAgent>>,
    pub mailbox: Mailbox,
    pub stranded: watch::Sender<Stranded>,
}

/// How many attachments each host has that is not a member, by its name.
pub type Stranded = BTreeMap<String, usize>;

type Sessions = Vec<(Incarnation, SessionId)>;

impl Lookout {
    /// A look reads every record, so only the first member of each cell does it.
    pub async fn run(self, mut members: watch::Receiver<Arc<Roster>>) {
        loop {
            sleep(PAUSE).await;
            let (roster, mut unfenced) = (members.borrow_and_update().clone(), Sessions::new());
            if roster.hosts.iter().filter(|live| !live.member.leaving).map(|live| live.member.id).min() == Some(self.me)
            {
                let Ok((disks, silent)) = self.find().await else { continue };
                unfenced = silent;
                if !disks.is_empty() {
                    for disk in disks.into_iter().take(DISKS_AT_ONCE) {
                        tracing::info!(disk = %disk.record.volume, "taking over a disk that its owner has left unapplied");
                        self.mailbox.post(Event::Abandoned(Box::new(disk)));
                    }
                    continue;
                }
            } else {
                self.stranded.send_replace(Stranded::new());
            }
            let rest = if self.stranded.borrow().is_empty() { LOOK_AT_LEAST_EVERY } else { LOOK_AT_STRANDED_EVERY };
            tokio::select! {
                change = timeout(rest, members.changed()) => if let Ok(Err(_)) = change { return },
                () = self.until_one_is_fenced(&unfenced), if !unfenced.is_empty() => {}
            }
        }
    }

    /// Gives the disks to take over, and the sessions for whose fences others are left alone.
    async fn find(&self) -> Result<(Vec<Revised>, Sessions), EtcdError> {
        let mut disks = self.etcd.records().await?;
        // The members are read last, so that an owner which has only just joined is among them.
        let members = Set::from_iter(self.etcd.members().await?.iter().map(|live| live.member.id));
        self.stranded.send_replace(self.count_stranded(&disks, &members).await?);
        disks.retain(|disk| disk.record.is_abandoned(|host| members.contains(&host)));
        let owners = Set::from_iter(disks.iter().flat_map(|disk| owners_to_fence_first(&disk.record)));
        let sessions = self.etcd.sessions(&Vec::from_iter(owners.difference(&members).copied())).await?;
        let silent = self.fence(&sessions).await;
        let awaits_fence = |disk: &mut Revised| {
            owners_to_fence_first(&disk.record).any(|owner| silent.iter().any(|(holder, _)| *holder == owner))
        };
        let waiting = disks.extract_if(.., awaits_fence).count();
        if waiting > 0 {
            tracing::warn!(disks = waiting, "unused disks can't be applied until a dead host is fenced");
        }
        Ok((disks, silent))
    }

    async fn count_stranded(&self, disks: &[Revised], members: &Set<Incarnation>) -> Result<Stranded, EtcdError> {
        let (live, mut counts) = (Set::from_iter(members.iter().map(|id| id.host)), BTreeMap::<HostId, usize>::new());
        let hosts = disks.iter().flat_map(|disk| disk.record.attachments.iter()).map(|attachment| attachment.host);
        hosts.filter(|host| !live.contains(host)).for_each(|host| *counts.entry(host).or_default() += 1);
        let entries = if counts.is_empty() { Vec::new() } else { self.etcd.hosts().await? };
        Ok(entries.into_iter().filter_map(|entry| Some((entry.name, *counts.get(&entry.id.host)?))).collect())
    }

    /// Gives those whose holders are silent. Any other failure is left to the takeover.
    async fn fence(&self, sessions: &Sessions) -> Sessions {
        let results = join_all(sessions.iter().map(|(_, session)| self.array.fence(*session))).await;
        let silent = sessions.iter().zip(results).filter(|(_, it)| matches!(it, Err(blockpool_array::Error::Silent)));
        let silent = Sessions::from_iter(silent.map(|(session, _)| *session));
        for &(_, session) in &silent {
            if let Some(agent) = self.fence_agent.clone() {
                tokio::spawn(async move { agent.handle_silence(session).await });
            }
        }
        silent
    }

    async fn until_one_is_fenced(&self, sessions: &Sessions) {
        while self.fence(sessions).await.len() == sessions.len() {
            sleep(PAUSE).await;
        }
    }
}

/// A record with no segments needs no host's memory. Before the fences a takeover could apply nothing, and would only give
/// it a segment, so that the disk needed a reopen after a power cut.
fn owners_to_fence_first(record: &Record) -> impl Iterator<Item = Incarnation> {
    let owners = record.former_owners.iter().map(|former| former.host).chain(record.owner);
    owners.filter(|_| record.segments.is_empty())
}
