//! `disk attach`, `detach` and `handover`: the commands that say who may write to a disk (A1 to A6).
//!
//! They are on the path of every VM's start. So unless a host is slow or gone, they read only the keys of their own disk
//! and its hosts, and never touch the array.

use super::Operator;
use super::drain::{Since, choose_host};
use super::list::Wait;
use anyhow::{Context, Result, anyhow, bail, ensure};
use blockpool_block::{Attachment, AttachmentChange, HostId, Incarnation, Refusal, Token};
use blockpool_cluster::etcd::{EtcdError, LiveHost};
use blockpool_log::{AttachError, Record, Revised};
use blockpool_nbd::{Address, Uri};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// Outlasts a restart of a daemon, an election in etcd and a takeover, one after the other.
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);
/// A host that takes this long to answer is asked what it waits for.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default)]
pub struct AttachOptions {
    /// The host through which the disk will be written.
    pub host: String,
    /// Also offers the export `DISK@NAME` at that host's Unix socket.
    pub name: Option<String>,
    pub mode: AttachMode,
    pub multi_conn: bool,
    /// Goes ahead although an earlier attachment has a client.
    pub force: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum AttachMode {
    #[default]
    Start,
    /// For a VM whose memory was saved under this token. Refused if the disk has had another writer since.
    Resume { after: Token },
    /// For a migration's destination. `from` is the host that must have the current attachment.
    Incoming { from: Option<String> },
}

/// What `disk attach --json` prints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attached {
    /// At the host's Unix socket. It names `DISK@NAME` if the attachment has a name.
    pub uri: String,
    #[serde(with = "token_as_text")]
    pub token: Token,
    /// `DISK@TOKEN`.
    pub export: String,
    pub host: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handover {
    /// Names the source's token.
    From(Token),
    /// Names the destination's.
    To(Token),
}

/// Why a change has not been made yet.
enum Setback {
    Waiting(Wait),
    Unanswered(String),
}

impl Operator {
    /// Unless it is incoming, no write of an earlier attachment lands after this has returned (A2).
    pub async fn attach(&self, disk: &str, options: AttachOptions) -> Result<Attached> {
        let deadline = Instant::now() + GIVE_UP_AFTER;
        let name = options.name.as_deref().map(str::parse).transpose().map_err(|why| anyhow!("bad --as: {why}"))?;
        let (mut stored, host) = tokio::try_join!(self.disk(disk), self.host(&options.host))?;
        ensure!(!host.retired, "{} has been forgotten; start its daemon, or choose another host", host.name);
        let socket = host.nbd_socket.with_context(|| format!("{} runs an older version; upgrade it", host.name))?;
        let source = match &options.mode {
            AttachMode::Incoming { from: Some(source) } => Some(self.host(source).await?.id.host),
            _ => None,
        };
        let token = loop {
            let token = Token(rand::random());
            let attachment = Attachment { token, host: host.id.host, name, multi_conn: options.multi_conn };
            let change = match options.mode {
                AttachMode::Start => AttachmentChange::Attach(attachment),
                AttachMode::Resume { after } => AttachmentChange::Resume { attachment, after },
                AttachMode::Incoming { .. } => AttachmentChange::AttachIncoming { attachment, from: source },
            };
            let revokes = !matches!(options.mode, AttachMode::Incoming { .. });
            if revokes
                && !options.force
                && let Some(user) = self.host_with_client(&stored.record).await?
            {
                bail!("disk {disk} is in use on {user}; stop its client first, or take the disk from it with --force");
            }
            match self.change_attachments(&stored, change, deadline).await? {
                Ok(()) => break token,
                Err(AttachError::Refused(refusal)) => bail!("can't attach disk {disk}: {}", explain(disk, refusal)),
                Err(AttachError::Deleted) => bail!("disk {disk} has just been deleted"),
                Err(AttachError::Overtaken | AttachError::NotYet) => {
                    ensure!(Instant::now() < deadline, "other commands keep attaching disk {disk}; end those first");
                    stored = self.read_again(&stored).await?;
                }
            }
        };
        let export = format!("{disk}@{token}");
        let named = options.name.map(|name| format!("{disk}@{name}"));
        let uri = Uri { address: Address::Unix(socket.into()), export: named.unwrap_or(export.clone()) };
        Ok(Attached { uri: uri.to_string(), token, export, host: host.name })
    }

    /// Does nothing if the token is gone (A6).
    pub async fn detach(&self, disk: &str, token: Token) -> Result<()> {
        self.revoke(disk, AttachmentChange::Detach(token)).await
    }

    /// Does nothing if the token is gone (A6).
    pub async fn handover(&self, disk: &str, handover: Handover) -> Result<()> {
        let change = match handover {
            Handover::From(token) => AttachmentChange::HandoverFrom(token),
            Handover::To(token) => AttachmentChange::HandoverTo(token),
        };
        self.revoke(disk, change).await
    }

    /// A host is asked even if the record shows the change, since the run that made it may have ended before it took effect.
    async fn revoke(&self, disk: &str, change: AttachmentChange) -> Result<()> {
        let deadline = Instant::now() + GIVE_UP_AFTER;
        let stored = match self.disk(disk).await {
            Ok(stored) => stored,
            // The token has gone with its disk.
            Err(error) if !error.is::<EtcdError>() && self.etcd.has_tombstone(disk).await? => return Ok(()),
            Err(error) => return Err(error),
        };
        match self.change_attachments(&stored, change, deadline).await? {
            Ok(()) | Err(AttachError::Deleted) => Ok(()),
            Err(error) => bail!("a host has refused to change the attachments of disk {disk}: {error}"),
        }
    }

    /// Repeats the request until a host answers it. Each repeat has the record that the change was decided on, so that a
    /// token which has been added and revoked meanwhile is not added again.
    async fn change_attachments(
        &self,
        decided_on: &Revised,
        change: AttachmentChange,
        deadline: Instant,
    ) -> Result<Result<(), AttachError>> {
        let (name, mut now, mut waiting) = (&decided_on.record.volume.name, decided_on.clone(), Since::default());
        loop {
            let setback = match self.host_to_ask(&now.record, change).await? {
                Ok(host) => match self.ask_host(&host, decided_on, change, deadline).await? {
                    Ok(Err(AttachError::NotYet)) => Setback::Unanswered(format!("{} can't serve it yet", host.name)),
                    Ok(answer) => return Ok(answer),
                    Err(setback) => setback,
                },
                Err(setback) => setback,
            };
            let waited = waiting.note(matches!(setback, Setback::Waiting(_)));
            now = self.read_again(&now).await?;
            if now.record.deleted {
                return Ok(Err(AttachError::Deleted));
            }
            if self.try_without_host(&now, change, &setback).await? {
                return Ok(Ok(()));
            }
            let is_late = Instant::now() >= deadline;
            match setback {
                Setback::Waiting(wait)
                    if is_late || waited >= wait.patience() || now.record.relies_on(Incarnation::LOST) =>
                {
                    bail!("disk {name} is {}", wait.explain(name, &self.contacts.survey().await?))
                }
                Setback::Unanswered(why) if is_late => {
                    bail!(
                        "can't change the attachments of disk {name}: {why}; see `blockpool status`, and run this again"
                    )
                }
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// The host of a token that becomes current is asked, which makes it the owner. Otherwise the disk stays where it is.
    async fn host_to_ask(&self, record: &Record, change: AttachmentChange) -> Result<Result<LiveHost, Setback>> {
        let owner = match record.owner {
            Some(owner) => self.etcd.member(owner.host).await?.filter(|live| live.member.id == owner),
            None => None,
        };
        if owner.is_none() && !record.segments.is_empty() {
            let members = self.contacts.members().await?;
            let lost = record.waits_for(|host| members.contains_key(&host));
            if !lost.is_empty() {
                return Ok(Err(Setback::Waiting(Wait::ToSeal(lost))));
            }
        }
        let heir = match change {
            AttachmentChange::Attach(attachment) | AttachmentChange::Resume { attachment, .. } => {
                let host = self.staying_member(attachment.host).await?;
                return Ok(host.ok_or_else(|| Setback::Unanswered("the daemon of its new host isn't running".into())));
            }
            AttachmentChange::HandoverFrom(_) | AttachmentChange::HandoverTo(_) => {
                let after = record.attachments.after(change).ok().and_then(|after| after.current);
                after.filter(|heir| Some(*heir) == record.attachments.incoming)
            }
            AttachmentChange::AttachIncoming { .. } | AttachmentChange::Detach(_) => None,
        };
        let heirs_host = match heir {
            Some(heir) => self.staying_member(heir.host).await?,
            None => None,
        };
        if let Some(host) = heirs_host.or(owner) {
            return Ok(Ok(host));
        }
        let members = self.contacts.members().await?;
        Ok(choose_host(record, None, &members).cloned().ok_or_else(|| Setback::Unanswered("no host is running".into())))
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
    ) -> Result<Result<Result<(), AttachError>, Setback>> {
        let silent = |why| Setback::Unanswered(format!("{} doesn't answer at {} ({why})", host.name, host.address));
        let ask = async {
            let client = self.contacts.client(host.address).await?;
            client.change_attachments(disk.clone(), change).await.map_err(|error| error.to_string())
        };
        let watch = async {
            while Instant::now() < deadline {
                sleep(LOOK_EVERY).await;
                if !self.etcd.is_member(host.member.id).await? {
                    return Ok(silent("it is no longer a member".into()));
                }
                let Ok(status) = self.contacts.status(host.address).await else { continue };
                if let Some(wait) = status.host.disks.iter().find(|it| it.id == disk.record.id).and_then(Wait::reported)
                {
                    return Ok(Setback::Waiting(wait));
                }
            }
            anyhow::Ok(Setback::Unanswered(format!("{} can't serve it yet", host.name)))
        };
        tokio::select! {
            setback = watch => Ok(Err(setback?)),
            answer = ask => {
                if answer.is_err() {
                    self.contacts.hang_up(host.address).await;
                }
                Ok(answer.map_err(silent))
            }
        }
    }

    /// A disk that no host can serve must still be detached, or it could never be deleted. The record is then swapped
    /// from here. Whoever attaches or deletes the disk next still has to stop its last owner, as after any crash.
    async fn try_without_host(&self, disk: &Revised, change: AttachmentChange, setback: &Setback) -> Result<bool> {
        let AttachmentChange::Detach(_) = change else { return Ok(false) };
        if matches!(setback, Setback::Unanswered(_)) && !self.contacts.members().await?.is_empty() {
            return Ok(false);
        }
        let mut record = disk.record.clone();
        let after = record.attachments.after(change)?;
        if after == record.attachments {
            return Ok(true);
        }
        record.set_attachments(after);
        Ok(self.etcd.swap(disk.revision, &record).await?.is_some_and(|now| now.record == record))
    }

    async fn read_again(&self, disk: &Revised) -> Result<Revised> {
        let stored = self.etcd.record(disk.record.id).await?;
        stored.with_context(|| format!("the record of disk {} has gone from etcd", disk.record.volume))
    }
}

fn explain(disk: &str, refusal: Refusal) -> String {
    let remedy = match refusal {
        Refusal::AlreadyIncoming(Attachment { token, .. }) => {
            format!("if that migration is over, end its destination and run `blockpool disk detach {disk} {token}`")
        }
        Refusal::NothingCurrent => "to start a VM, leave out --incoming".into(),
        Refusal::SameExport => "give the destination another name with --as".into(),
        Refusal::OtherSource(_) => "that copy has lost the disk, so see `blockpool disk list` and end it".into(),
        Refusal::ChangedSince => "discard that memory, and start the VM afresh".into(),
    };
    format!("{refusal}; {remedy}")
}

pub(super) mod token_as_text {
    use blockpool_block::Token;
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(token: &Token, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(token)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Token, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
