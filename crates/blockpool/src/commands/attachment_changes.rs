//! Having a host change a disk's attachments, wherever the disk moves meanwhile.

use super::Operator;
use super::drain::{Since, choose_host};
use super::list::Wait;
use anyhow::{Context, Result, bail};
use blockpool_block::{Attachment, AttachmentChange, HostId, Incarnation};
use blockpool_cluster::etcd::LiveHost;
use blockpool_log::{AttachError, Record, Revised};
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// A host that takes this long to answer is asked what it waits for.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Doubles up to [`LOOK_EVERY`], since all of a site's VMs may be waiting.
const FIRST_RETRY: Duration = Duration::from_millis(50);

/// What a host has answered. It is never [`AttachError::NotYet`].
pub(super) type Verdict = Result<(), AttachError>;

/// Why a change has not been made yet.
enum Setback {
    /// No host serves the disk, and none will before a reopen.
    NeedsOperator(Wait),
    /// No host serves the disk before a fence.
    NeedsFence(Wait),
    /// No host is running, and no silent one can serve the disk without changing its record.
    NoHost,
    /// The hosts that hold its log are silent or leaving, and may still serve it.
    Silent(Wait),
    Unanswered(String),
}

impl Operator {
    /// Repeats the request until a host answers it. Each repeat has the record that the change was decided on, so that a
    /// token which has been added and revoked meanwhile is not added again.
    pub(super) async fn change_attachments(
        &self,
        decided_on: &Revised,
        change: AttachmentChange,
        deadline: Instant,
    ) -> Result<Verdict> {
        let (name, mut now) = (&decided_on.record.volume.name, decided_on.clone());
        let (mut needs_operator, mut pause) = (Since::default(), FIRST_RETRY);
        loop {
            let attempt = match self.host_to_ask(&now.record, change).await? {
                Ok(host) => self.ask_host(&host, decided_on, change, deadline).await?,
                Err(setback) => Err(setback),
            };
            let setback = match attempt {
                Ok(verdict) => return Ok(verdict),
                Err(setback) => setback,
            };
            let is_unserved = !matches!(setback, Setback::Silent(_) | Setback::Unanswered(_));
            if is_unserved && self.revoke_in_record(&now, change).await? {
                return Ok(Ok(()));
            }
            let waited = needs_operator.note(matches!(setback, Setback::NeedsOperator(_)));
            let is_hopeless = matches!(&setback, Setback::NeedsOperator(wait) if waited >= wait.patience());
            if is_hopeless || now.record.relies_on(Incarnation::LOST) || Instant::now() >= deadline {
                let why = match setback {
                    Setback::NeedsOperator(wait) | Setback::NeedsFence(wait) | Setback::Silent(wait) => {
                        bail!("disk {name} is {}", wait.explain(name, &self.contacts.survey().await?))
                    }
                    Setback::NoHost => "no host is running".into(),
                    Setback::Unanswered(why) => why,
                };
                bail!("can't change the attachments of disk {name}: {why}; see `blockpool status`, and run this again");
            }
            sleep(pause).await;
            (pause, now) = (LOOK_EVERY.min(2 * pause), self.read_again(&now).await?);
            if now.record.deleted {
                return Ok(Err(AttachError::Deleted));
            }
        }
    }

    /// The host of a new token is asked, so that it knows the token even if etcd fails before its VM connects (A3). So is
    /// that of a token that becomes current, which makes it the owner. Otherwise the disk stays where it is.
    async fn host_to_ask(&self, record: &Record, change: AttachmentChange) -> Result<Result<LiveHost, Setback>> {
        use AttachmentChange::{Attach, AttachIncoming, Resume};
        let owner = match record.owner {
            Some(owner) => self.etcd.member(owner.host).await?.filter(|live| live.member.id == owner),
            None => None,
        };
        let mut lost = Vec::new();
        if owner.is_none() && !record.segments.is_empty() || record.is_recovering() {
            let members = self.contacts.members().await?;
            lost = record.waits_for(|host| members.contains_key(&host));
        }
        if !lost.is_empty() && self.are_gone(&lost).await? {
            return Ok(Err(Setback::NeedsOperator(Wait::ToSeal(lost))));
        }
        if let Attach(attachment) | Resume { attachment, .. } | AttachIncoming { attachment, .. } = change {
            let host = self.staying_member(attachment.host).await?;
            return Ok(host.ok_or_else(|| Setback::Unanswered("the daemon of its new host isn't running".into())));
        }
        let heirs_host = match heir(record, change) {
            Some(heir) => self.staying_member(heir.host).await?,
            None => None,
        };
        if let Some(host) = heirs_host.or(owner) {
            return Ok(Ok(host));
        }
        let members = self.contacts.members().await?;
        // A holder that is leaving takes no request, but still lets a silent owner commit.
        let unsealed = record.waits_for(|_| false);
        let setback = if unsealed.is_empty() { Setback::NoHost } else { Setback::Silent(Wait::ToSeal(unsealed)) };
        Ok(choose_host(record, None, &members).cloned().ok_or(setback))
    }

    async fn staying_member(&self, host: HostId) -> Result<Option<LiveHost>> {
        Ok(self.etcd.member(host).await?.filter(|live| !live.member.leaving))
    }

    async fn ask_host(
        &self,
        host: &LiveHost,
        disk: &Revised,
        change: AttachmentChange,
        deadline: Instant,
    ) -> Result<Result<Verdict, Setback>> {
        let ask = async {
            let client = self.contacts.client(host.address).await?;
            loop {
                match client.change_attachments(disk.clone(), change).await.map_err(|error| error.to_string())? {
                    Err(AttachError::NotYet) => sleep(FIRST_RETRY).await,
                    verdict => return Ok::<_, String>(verdict),
                }
            }
        };
        tokio::select! {
            setback = self.watch_change(host, &disk.record, deadline) => Ok(Err(setback?)),
            answer = ask => {
                if answer.is_err() {
                    self.contacts.hang_up(host.address).await;
                }
                let silent = |why| format!("{} doesn't answer at {} ({why})", host.name, host.address);
                Ok(answer.map_err(silent).map_err(Setback::Unanswered))
            }
        }
    }

    /// Returns when there is a reason to stop waiting for this host.
    async fn watch_change(&self, host: &LiveHost, record: &Record, deadline: Instant) -> Result<Setback> {
        loop {
            sleep(LOOK_EVERY).await;
            if !self.etcd.is_member(host.member.id).await? {
                return Ok(Setback::Unanswered(format!("{} is no longer a member", host.name)));
            }
            let status = self.contacts.status(host.address).await.ok();
            let mut disks = status.iter().flat_map(|status| &status.host.disks);
            match disks.find(|disk| disk.id == record.id && !disk.serving).and_then(Wait::reported) {
                Some(wait @ Wait::ToRepair(_)) => return Ok(Setback::NeedsOperator(wait)),
                Some(wait @ Wait::ToSeal(_)) => return Ok(Setback::Silent(wait)),
                Some(wait) => return Ok(Setback::NeedsFence(wait)),
                None if Instant::now() < deadline => {}
                None => return Ok(Setback::Unanswered(format!("{} can't serve it yet", host.name))),
            }
        }
    }

    /// A disk that no host serves must still be detached, or it could never be deleted. So its record is swapped from
    /// here, against a revision from before it was found unserved. False if that fails, or the change adds a token.
    async fn revoke_in_record(&self, disk: &Revised, change: AttachmentChange) -> Result<bool> {
        use AttachmentChange::{Detach, HandoverFrom, HandoverTo, Retire};
        let (Detach(_) | Retire(_) | HandoverFrom(_) | HandoverTo(_)) = change else { return Ok(false) };
        let mut record = disk.record.clone();
        let after = record.attachments.after(change)?;
        if after == record.attachments {
            return Ok(true);
        }
        record.set_attachments(after);
        Ok(self.etcd.swap(disk.revision, &record).await?.is_some_and(|now| now.record == record))
    }

    pub(super) async fn read_again(&self, disk: &Revised) -> Result<Revised> {
        let stored = self.etcd.record(disk.record.id).await?;
        stored.with_context(|| format!("the record of disk {} has gone from etcd", disk.record.volume))
    }
}

/// The incoming attachment, if this change makes it the current one.
fn heir(record: &Record, change: AttachmentChange) -> Option<Attachment> {
    let current = record.attachments.after(change).ok()?.current;
    current.filter(|_| current == record.attachments.incoming)
}
