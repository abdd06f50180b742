//! Commands about one host.

use super::contacts::Survey;
use super::drain::Since;
use super::list::Wait;
use super::{Operator, notice, some_of};
use anyhow::{Context, Result, anyhow, ensure};
use blockpool_block::{Incarnation, SessionId};
use blockpool_cluster::etcd::HostEntry;
use blockpool_cluster::links::Trouble;
use blockpool_log::{DiskStatus, Record};
use futures::future::join_all;
use std::time::Duration;
use tokio::time::timeout;

/// A writer process that is alive answers in under a second. Without an answer, the operator's word stands.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const MARK_WITHIN: Duration = Duration::from_secs(30);

impl Operator {
    /// The operator's word of R12: no process of this host but the one that runs now can write to the array. Gives the
    /// number of sessions that need no fence any more.
    pub async fn fence(&self, name: &str) -> Result<usize> {
        // In this order: a process that starts meanwhile has no session in the list, or is seen running.
        let mut sessions = self.etcd.sessions_of_host(self.host(name).await?.id.host).await?;
        let entry = self.host(name).await?;
        let running = self.running(&entry).await?;
        // Its session must stay, since it may be alive. To succeed now would say that its disks no longer wait.
        ensure!(
            running.is_empty() || self.contacts.status_now(entry.address).await.is_ok_and(|it| running == [it.id]),
            "{name} is still a member, but doesn't answer; if it is off, try again in a few seconds"
        );
        sessions.retain(|(host, _)| !running.contains(host));
        ensure!(running.is_empty() || !sessions.is_empty(), "{name} is running, and has left nothing to fence");
        self.ensure_no_writer_answers(name, &sessions).await?;
        for (host, session) in &sessions {
            // The mark comes first, since it makes a host that is on after all give the session up.
            let marked = timeout(MARK_WITHIN, self.array.mark_fenced(*session)).await;
            marked.unwrap_or(Err(blockpool_array::Error::Failed("it doesn't answer".into()))).with_context(|| {
                format!("can't mark the sessions of {name} on the array; run this again where the array can be reached")
            })?;
            self.etcd.forget_session(*host, *session).await?;
        }
        if running.is_empty() {
            self.etcd.mark_powered_off(&entry).await?;
        }
        Ok(sessions.len())
    }

    /// A writer process outlives its daemon, so a host that looks dead may still be on, with writes in flight.
    async fn ensure_no_writer_answers(&self, name: &str, sessions: &[(Incarnation, SessionId)]) -> Result<()> {
        let answers = join_all(sessions.iter().map(|(_, session)| timeout(ANSWER_WITHIN, self.array.fence(*session))));
        let is_writing = |answer: &_| matches!(answer, Ok(Err(blockpool_array::Error::StillWriting { .. })));
        ensure!(
            !answers.await.iter().any(is_writing),
            "{name} is not off: it answers through the array, and some of its writes may still land; check its path to \
             the array, or power it off"
        );
        Ok(())
    }

    /// Returns once nothing depends on the host. Its daemon then ends. Fails once only a reboot can free the rest.
    pub async fn evacuate(&self, name: &str, disconnect_clients: bool) -> Result<()> {
        let entry = self.host(name).await?;
        let silent = |why| anyhow!("{name} doesn't answer at {} ({why}); see `blockpool status`", entry.address);
        let status = self.contacts.status_now(entry.address).await.map_err(silent)?;
        ensure!(status.name == name, "{} answers at the address of {name}", status.name);
        let used: Vec<&String> = status.clients.iter().filter(|(_, count)| **count > 0).map(|(name, _)| name).collect();
        ensure!(
            disconnect_clients || used.is_empty(),
            "{name} has clients of {}; migrate or stop their VMs first, or add --disconnect",
            some_of(&used)
        );
        let held = |log: &blockpool_log::Stats| log.dirty_bytes + log.mirrored_bytes;
        let at_first = held(&status.host.log);
        let bar = self.byte_bar("evacuating", at_first);
        let client = self.contacts.client(entry.address).await.map_err(silent)?;
        let mut left = std::pin::pin!(client.leave());
        let (mut waiting, mut has_explained) = (Since::default(), false);
        loop {
            if let Ok(left) = timeout(Duration::from_millis(500), &mut left).await {
                return left.with_context(|| format!("{name} ended before it had left; see `blockpool status`"));
            }
            if let Ok(status) = self.contacts.status(entry.address).await {
                bar.set_position(at_first.saturating_sub(held(&status.host.log)));
                let wait = status.host.disks.iter().find_map(Wait::of_drain);
                let waited = waiting.note(wait.is_some());
                if let Some(wait) = wait.filter(|wait| waited >= wait.patience() && !has_explained) {
                    let why = wait.explain("DISK", &self.contacts.survey().await?);
                    bar.suspend(|| notice(&format!("{name} is still leaving, since one of its disks is {why}")));
                    has_explained = true;
                }
                if status.array.volumes.values().any(|trouble| *trouble == Trouble::WriteLost) {
                    self.ensure_evacuation_can_go_on(&entry).await?;
                }
            }
        }
    }

    /// For a host whose writer process has died in a write. Fails once all the disks whose records still name the host
    /// wait to fence it, and have their logs on other hosts.
    async fn ensure_evacuation_can_go_on(&self, host: &HostEntry) -> Result<()> {
        let (records, survey) = (self.etcd.records().await?, self.contacts.survey().await?);
        let is_copy = |other| survey.has_answered(other);
        let needs_only_a_reboot = |record: &&Record| {
            let by_owner = record.owner.and_then(|owner| survey.disk(owner, record.id));
            by_owner.is_some_and(|disk| waits_to_fence(disk, host)) && !record.is_lost_without(host.id, is_copy)
        };
        let names_host = |record: &&Record| {
            record.relies_on(host.id) || record.former_owners.iter().any(|former| former.host == host.id)
        };
        let left: Vec<&Record> = records.iter().map(|stored| &stored.record).filter(names_host).collect();
        let names: Vec<&str> = left.iter().map(|record| &*record.volume.name).collect();
        ensure!(
            left.is_empty() || !left.iter().all(needs_only_a_reboot),
            "{} can't leave, since a write to {} may still land; other hosts hold all its writes, so reboot it now",
            host.name,
            some_of(&names)
        );
        Ok(())
    }

    /// For a host that is gone for good: it no longer counts, or is missed. Its daemon undoes this by joining again.
    pub async fn forget(&self, name: &str) -> Result<()> {
        let entry = self.host(name).await?;
        ensure!(self.running(&entry).await?.is_empty(), "{name} is running; evacuate it first");
        ensure!(self.etcd.retire(&entry).await?, "{name} has just started again; evacuate it first");
        // If this fails, `blockpool recover` will only name one host too many.
        _ = timeout(ANSWER_WITHIN, self.notices.sign_out(name)).await;
        if is_awaited(&self.contacts.survey().await?, &entry) {
            notice(&format!(
                "{name} is still not fenced, and disks wait for that; if it is off, run `blockpool fence {name} --powered-off`"
            ));
        }
        Ok(())
    }

    pub(super) async fn host(&self, name: &str) -> Result<HostEntry> {
        let entry = self.etcd.host_named(name).await?;
        entry.with_context(|| format!("there is no host named {name:?}; see `blockpool status`"))
    }

    /// Its incarnations that are members, or answer although they are not.
    async fn running(&self, entry: &HostEntry) -> Result<Vec<Incarnation>> {
        let mut running: Vec<Incarnation> = self.contacts.members_now().await?.keys().copied().collect();
        running.extend(self.contacts.status_now(entry.address).await.map(|status| status.id));
        running.retain(|id| id.host == entry.id.host);
        running.dedup();
        Ok(running)
    }
}

fn waits_to_fence(disk: &DiskStatus, host: &HostEntry) -> bool {
    disk.waits_to_fence.iter().chain(&disk.unfenced).any(|former| former.host == host.id.host)
}

fn is_awaited(survey: &Survey, host: &HostEntry) -> bool {
    survey.disks().into_values().any(|disk| waits_to_fence(disk, host))
}
