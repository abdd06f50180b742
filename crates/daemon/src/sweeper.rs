//! Looks after the disks that no host looks after (D6). A look reads etcd's entry of every disk, so only the first
//! member of each cell does it. The same look counts the attachments whose hosts are gone, for the metrics.

use super::fence_agent::FenceAgent;
use super::mailbox::Mailbox;
use blockpool_array::Array;
use blockpool_block::{DiskId, HostId, Incarnation, Set};
use blockpool_cluster::etcd::{Etcd, EtcdError, Roster};
use blockpool_disk::{Command, Head};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Guests and commands have this long to take a disk themselves.
const PAUSE: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(300);
/// While attachments are stranded, so that their alert ends soon after the last has been replaced.
const LOOK_AT_STRANDED_EVERY: Duration = Duration::from_secs(30);

pub struct Sweeper {
    pub me: Incarnation,
    pub etcd: Etcd,
    pub array: Array,
    pub fence_agent: Option<Arc<FenceAgent>>,
    pub mailbox: Mailbox,
    pub stranded: watch::Sender<Stranded>,
}

/// How many attachments each host has that is not a member, by its name.
pub type Stranded = BTreeMap<String, usize>;

impl Sweeper {
    pub async fn run(self, mut members: watch::Receiver<Arc<Roster>>) {
        loop {
            sleep(PAUSE).await;
            let roster = members.borrow_and_update().clone();
            let first = roster.hosts.iter().filter(|live| !live.member.leaving).map(|live| live.member.id).min();
            if first != Some(self.me) {
                self.stranded.send_replace(Stranded::new());
            } else if self.look().await.is_err() {
                continue;
            }
            let rest = if self.stranded.borrow().is_empty() { LOOK_EVERY } else { LOOK_AT_STRANDED_EVERY };
            if let Ok(Err(_)) = timeout(rest, members.changed()).await {
                return;
            }
        }
    }

    async fn look(&self) -> Result<(), EtcdError> {
        let heads = Vec::from_iter(self.etcd.witnesses().await?.into_iter().map(|(disk, entry)| (disk, entry.head)));
        // The members are read last, so that an owner which has only just joined is among them.
        let members = Set::from_iter(self.etcd.members().await?.iter().map(|live| live.member.id));
        self.stranded.send_replace(self.count_stranded(&heads, &members).await?);
        for (disk, head) in heads {
            let is_abandoned = head.owner().is_some() && head.holders().all(|holder| !members.contains(&holder));
            if is_abandoned && self.fence(&head).await {
                _ = timeout(PAUSE, self.mailbox.command(disk, Command::Tidy)).await;
            }
        }
        Ok(())
    }

    async fn fence(&self, head: &Head) -> bool {
        let Some(session) = head.home_writer else { return true };
        let result = self.array.fence(session).await;
        if let (Err(blockpool_array::Error::Silent), Some(agent)) = (&result, self.fence_agent.clone()) {
            tokio::spawn(async move { agent.handle_silence(session).await });
        }
        result.is_ok()
    }

    async fn count_stranded(
        &self,
        heads: &[(DiskId, Head)],
        members: &Set<Incarnation>,
    ) -> Result<Stranded, EtcdError> {
        let (live, mut counts) = (Set::from_iter(members.iter().map(|id| id.host)), BTreeMap::<HostId, usize>::new());
        let hosts = heads.iter().flat_map(|(_, head)| head.attachments.iter()).map(|attachment| attachment.host);
        hosts.filter(|host| !live.contains(host)).for_each(|host| *counts.entry(host).or_default() += 1);
        let entries = if counts.is_empty() { Vec::new() } else { self.etcd.hosts().await? };
        Ok(entries.into_iter().filter_map(|entry| Some((entry.name, *counts.get(&entry.id.host)?))).collect())
    }
}
