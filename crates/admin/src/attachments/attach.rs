//! `disk attach`, `detach` and `handover`: the commands that say who may write to a disk (A1 to A6).
//!
//! They are on the path of every VM's start. So unless a host is slow or gone, they read only the keys of their own disk
//! and its hosts. Only the host that they ask touches the array.

use crate::Operator;
use crate::attachments::in_use::{ANSWER_TO_START_WITHIN, InUse, source_has_run};
use crate::disks::list::DiskState;
use anyhow::{Context, Result, anyhow, bail, ensure};
use blockpool_block::{Attachment, AttachmentChange, DiskRecord, Refusal, Token};
use blockpool_cluster::etcd::EtcdError;
use blockpool_disk::{Command, CommandError, Head, MarkChange, Outcome};
use blockpool_nbd::{Address, Uri};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use tokio::time::timeout;

/// For how long an attach starts again after other commands have got in first.
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub struct AttachOptions {
    /// The host through which the disk will be written.
    pub host: String,
    /// Also offers the export `DISK@NAME` at that host's Unix socket.
    pub name: Option<String>,
    pub mode: AttachMode,
    pub multi_conn: bool,
    /// Also offers the export at a vhost-user socket of its own.
    pub vhost_user: bool,
    /// Goes ahead although an earlier attachment is in use.
    pub force: bool,
    /// Made by the same rename.
    pub marks: MarkChange,
    pub planned: Option<Planned>,
}

/// A token that the caller has noted. It is never sent with another `seen`, which could revive it after its end. So the
/// attach fails with [`CommandError::Overtaken`] if that is no longer the head's `attachments_since`.
#[derive(Clone, Copy, Debug)]
pub struct Planned {
    pub token: Token,
    pub seen: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum AttachMode {
    #[default]
    Start,
    /// For a VM whose memory was saved under this token. Refused if the disk has had another writer since.
    Resume { after: Token },
    /// The same, but the memory stays valid until `resume_reserved`.
    Reserve { after: Token },
    /// For a migration's destination. `from` is the host that must have the current attachment.
    Incoming { from: Option<String> },
}

/// What `disk attach --json` prints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attached {
    /// At the host's Unix socket. It names `DISK@NAME` if the attachment has a name.
    pub uri: String,
    #[serde(with = "super::token_as_text")]
    pub token: Token,
    /// `DISK@TOKEN`.
    pub export: String,
    pub host: String,
    /// For the same export as `uri`, if that was asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vhost_user_socket: Option<String>,
}

impl Attached {
    /// What its client is to be given.
    pub fn address(&self) -> &str {
        self.vhost_user_socket.as_ref().unwrap_or(&self.uri)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handover {
    /// Names the source's token.
    From(Token),
    /// Names the destination's.
    To(Token),
}

impl Operator {
    /// Unless it is incoming, no write of an earlier attachment lands after this has returned (A2).
    pub async fn attach(&self, disk: &str, options: AttachOptions) -> Result<Attached> {
        let deadline = Instant::now() + GIVE_UP_AFTER;
        let name = options.name.as_deref().map(str::parse).transpose().map_err(|why| anyhow!("bad --as: {why}"))?;
        let (record, host) = tokio::try_join!(self.disk(disk), self.host(&options.host))?;
        ensure!(!host.retired, "{} has been forgotten; start its daemon, or choose another host", host.name);
        let socket = host.nbd_socket.with_context(|| {
            format!("the daemon of {} has not joined since the last recovery or upgrade; start it", host.name)
        })?;
        let source = match &options.mode {
            AttachMode::Incoming { from: Some(source) } => Some(self.host(source).await?.id.host),
            _ => None,
        };
        let export_for = |token: Token| format!("{disk}@{}", options.name.clone().unwrap_or(token.to_string()));
        let offer = async |token| match options.vhost_user {
            true => self.offer_vhost(&export_for(token), &options.host, host.address).await.map(Some),
            false => Ok(None),
        };
        let (token, vhost_user_socket) = loop {
            let head = self.head(&record).await?;
            let Planned { token, seen } =
                options.planned.unwrap_or(Planned { token: Token(rand::random()), seen: head.attachments_since });
            let attachment = Attachment { token, host: host.id.host, name, multi_conn: options.multi_conn };
            let change = match options.mode {
                AttachMode::Start => AttachmentChange::Attach(attachment),
                AttachMode::Resume { after } => AttachmentChange::Resume { attachment, after },
                AttachMode::Reserve { after } => AttachmentChange::Reserve { attachment, after },
                AttachMode::Incoming { .. } => AttachmentChange::AttachIncoming { attachment, from: source },
            };
            let revokes = !matches!(options.mode, AttachMode::Incoming { .. });
            let in_use = if revokes && !options.force {
                self.in_use(disk, &head, ANSWER_TO_START_WITHIN).await?
            } else {
                InUse::No
            };
            if let InUse::Awaited(why) = &in_use {
                bail!("disk {disk} may be in use, since {why}, or take the disk with --force");
            }
            if let InUse::Yes(user) = in_use {
                // No force would get such a disk.
                if let Some(wait) = self
                    .look_at(vec![record])
                    .await?
                    .0
                    .pop()
                    .filter(|it| it.state == DiskState::Waiting)
                    .and_then(|it| it.wait)
                {
                    bail!("disk {disk} is in use on {user}, and is {}; {}", wait.cause(), wait.next_step(disk));
                }
                bail!("disk {disk} is in use on {user}; stop its client first, or take the disk from it with --force");
            }
            // A refusal then changes nothing.
            let vhost_user_socket = offer(token).await?;
            match self.command(&record, Command::ChangeAttachments { change, marks: options.marks, seen }).await? {
                Ok(_) => break (token, vhost_user_socket),
                Err(CommandError::Refused(refusal)) => bail!("can't attach disk {disk}: {}", explain(disk, refusal)),
                Err(CommandError::Deleted) => bail!("disk {disk} has just been deleted"),
                Err(error @ CommandError::Overtaken) if options.planned.is_some() => {
                    return Err(error).context(format!("disk {disk} has just changed, so repeat this"));
                }
                Err(CommandError::Overtaken) => {
                    ensure!(Instant::now() < deadline, "other commands keep attaching disk {disk}; end those first");
                }
                Err(error) => bail!("can't attach disk {disk}: {error}"),
            }
        };
        // Its VM then finds the name even if etcd fails first. Otherwise the host asks etcd, so a failure costs nothing.
        // The host may also have removed the socket, if the attach has taken over a minute.
        _ = tokio::join!(self.announce(host.address, record), offer(token));
        let uri = Uri { address: Address::Unix(socket.into()), export: export_for(token) }.to_string();
        Ok(Attached { uri, token, export: format!("{disk}@{token}"), host: host.name, vhost_user_socket })
    }

    /// Has the host offer an attachment or a pinned name over vhost-user, and gives the socket's path.
    pub async fn vhost_socket(&self, export: &str, host: &str) -> Result<String> {
        self.offer_vhost(export, host, self.host(host).await?.address).await
    }

    async fn offer_vhost(&self, export: &str, host: &str, address: SocketAddr) -> Result<String> {
        let offered = self.contacts.ask(address, GIVE_UP_AFTER, async |client| client.offer_vhost(export).await).await;
        let offered = offered.map(|path| path.to_string_lossy().into_owned()).map_err(anyhow::Error::msg);
        offered.with_context(|| format!("{host} can't offer {export} over vhost-user"))
    }

    /// Gives a host the record to go by while etcd is down.
    pub(crate) async fn announce(&self, host: SocketAddr, record: DiskRecord) {
        let announce = async { self.contacts.client(host).await.ok()?.expect(record).await.ok() };
        _ = timeout(ANSWER_TO_START_WITHIN, announce).await;
    }

    /// Does nothing if the token is gone (A6).
    pub async fn detach(&self, disk: &str, token: Token) -> Result<()> {
        self.revoke(disk, AttachmentChange::Detach(token)).await.map(drop)
    }

    /// A detach after which no saved memory can be resumed with this token.
    pub async fn retire_token(&self, disk: &str, token: Token) -> Result<()> {
        self.revoke(disk, AttachmentChange::Retire(token)).await.map(drop)
    }

    /// Does nothing if the token is gone (A6).
    pub async fn handover(&self, disk: &str, handover: Handover) -> Result<()> {
        let change = match handover {
            Handover::From(token) => AttachmentChange::HandoverFrom(token),
            Handover::To(token) => AttachmentChange::HandoverTo(token),
        };
        self.revoke(disk, change).await.map(drop)
    }

    /// For a caller who takes this token for the source's. No token ever becomes incoming, so no late or repeated
    /// handover is refused.
    pub async fn handover_from_source(&self, disk: &str, token: Token) -> Result<()> {
        let head = self.revoke(disk, AttachmentChange::HandoverFrom(token)).await?;
        ensure!(
            head.and_then(|head| head.attachments.incoming).is_none_or(|incoming| incoming.token != token),
            "{token} is the destination's token, so disk {disk} was not handed over; give the source's, or use `--to {token}`"
        );
        Ok(())
    }

    /// A host is asked even if etcd shows the change, since the array's head may be ahead of etcd's. Gives the
    /// head that has it, unless the disk is gone.
    async fn revoke(&self, disk: &str, change: AttachmentChange) -> Result<Option<Head>> {
        let record = match self.disk(disk).await {
            Ok(record) => record,
            // The token has gone with its disk.
            Err(error) if !error.is::<EtcdError>() && self.former_disk(disk).await?.is_some() => return Ok(None),
            Err(error) => return Err(error),
        };
        // `seen` matters only to a change that adds a token.
        match self.command(&record, Command::ChangeAttachments { change, marks: Default::default(), seen: 0 }).await? {
            Ok(Outcome::Done(head)) => Ok(Some(head)),
            Ok(_) | Err(CommandError::Deleted) => Ok(None),
            Err(error) => match (&error, change) {
                (CommandError::Refused(Refusal::SourceHasRun), AttachmentChange::HandoverTo(token)) => {
                    bail!(source_has_run(disk, token))
                }
                _ => bail!("a host has refused to change the attachments of disk {disk}: {error}"),
            },
        }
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
        Refusal::HasWritten | Refusal::SourceHasRun => return refusal.to_string(),
    };
    format!("{refusal}; {remedy}")
}
