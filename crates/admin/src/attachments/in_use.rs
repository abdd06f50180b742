//! Whether a process uses a disk's tokens (R34). There are three answers, since silence is no evidence.

use crate::Operator;
use crate::disks::heads::Glance;
use crate::hosts::contacts::name_of;
use anyhow::{Context, Result, bail};
use blockpool_block::{Attachment, DiskId, DiskRecord, Token};
use blockpool_cluster::etcd::HostEntry;
use blockpool_cluster::links::TokenUser;
use blockpool_disk::Head;
use futures::future::try_join_all;
use std::fmt;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

/// A host that is dead must not hold up the start of its VMs elsewhere.
pub(crate) const ANSWER_TO_START_WITHIN: Duration = Duration::from_secs(1);
/// A living VM's watcher has vouched for it this long after its daemon fell silent.
const VOUCHED_WITHIN: Duration = Duration::from_secs(3);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// Silence refuses such a command, so a busy host gets longer.
pub(crate) const ANSWER_TO_DISCARD_WITHIN: Duration = Duration::from_secs(5);

/// Of two tokens, the greater answer is the disk's.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum InUse {
    No,
    /// Its host answers, and has had a client that it can't see and that has probably ended.
    Lost(String),
    /// Why, and what the operator can do about it.
    Unknown(String),
    /// The same, but the token has had a client that has not hung up, over TCP or in another container.
    Awaited(String),
    Yes(User),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum User {
    /// It lives, and will connect again for its next request.
    Idle {
        host: String,
        pid: i32,
    },
    Connected {
        host: String,
    },
}

impl Operator {
    /// For a manager that judges all of a VM's disks before it changes any, and that ends a VM's tokens with the VM.
    pub async fn ensure_can_start(&self, disk: &str) -> Result<()> {
        let began = Instant::now();
        loop {
            match self.in_use(disk, &self.head_of(disk).await?, ANSWER_TO_START_WITHIN).await? {
                InUse::Lost(_) | InUse::Unknown(_) if began.elapsed() < VOUCHED_WITHIN => sleep(ASK_AGAIN_AFTER).await,
                InUse::Lost(_) | InUse::Unknown(_) => return Ok(()),
                answer => return answer.ensure_no(disk),
            }
        }
    }

    /// For a hot-plug: a process on that host that has had an earlier token as `DISK@NAME` may have the present one.
    pub async fn plug(&self, host: &str, export: &str) -> Result<()> {
        let address = self.host(host).await?.address;
        let plug = async { self.contacts.client(address).await.ok()?.plug(export).await.ok() };
        let plugged = timeout(ANSWER_TO_DISCARD_WITHIN, plug).await.ok().flatten();
        plugged.with_context(|| format!("can't plug {export} in: {host} doesn't answer"))
    }

    /// For an operator's handover. A destination writes only once its source has stopped, unless storage is copied too.
    pub async fn ensure_source_has_not_run(&self, disk: &str, token: Token) -> Result<()> {
        // A handover does nothing if its disk is gone (A6).
        if !self.has_disk(disk).await? {
            return Ok(());
        }
        let record = self.disk(disk).await?;
        let (rows, _) = self.look_at(vec![record.clone()]).await?;
        let is_incoming = self.head(&record).await?.attachments.incoming.is_some_and(|it| it.token == token);
        if is_incoming && self.etcd.is_outrun(record.id, token).await?
            || rows.iter().flat_map(|row| &row.attachments).any(|it| it.token == token && it.source_has_run)
        {
            bail!(source_has_run(disk, token));
        }
        Ok(())
    }

    /// For a VM's start. It goes ahead if the answer is unknown, so that a dead host's VMs need no fence. That is safe,
    /// since the start ends all earlier tokens (A2).
    pub(crate) async fn ensure_not_running(&self, disk: &str, head: &Head) -> Result<()> {
        match self.in_use(disk, head, ANSWER_TO_START_WITHIN).await? {
            InUse::Lost(_) | InUse::Unknown(_) => Ok(()),
            answer => answer.ensure_no(disk),
        }
    }

    /// For a command that discards the disk's content.
    pub async fn ensure_known_unused(&self, disk: &str, head: &Head) -> Result<()> {
        self.in_use(disk, head, ANSWER_TO_DISCARD_WITHIN).await?.ensure_no(disk)
    }

    /// The same for a delete. Only a detach frees the token of a client that its host can't see, and a disk that waits
    /// for a reopen takes none. Such a client has lost the disk either way.
    pub(crate) async fn ensure_unused_or_given_up(&self, disk: &DiskRecord, head: &Head) -> Result<()> {
        for attachment in head.attachments.iter() {
            match self.token_in_use(&disk.name, attachment, ANSWER_TO_DISCARD_WITHIN).await? {
                InUse::Lost(_) | InUse::Awaited(_) if self.has_lost_its_log(disk.id, head).await? => {}
                answer => answer.ensure_no(&disk.name)?,
            }
        }
        Ok(())
    }

    /// Each holder's host has another daemon now or is known to be off, and none has left a rescue.
    async fn has_lost_its_log(&self, disk: DiskId, head: &Head) -> Result<bool> {
        for holder in head.holders() {
            if self.etcd.host(holder.host).await?.is_some_and(|it| it.id == holder && !it.powered_off) {
                return Ok(false);
            }
        }
        if head.owner().is_none() || head.is_alone {
            return Ok(false);
        }
        match Glance::at(&self.array).has_rescue(disk, head).await {
            Some(has_rescue) => Ok(!has_rescue),
            None if self.heads_of(disk).await?.on_array.is_none() => Ok(true),
            None => bail!("the array can't tell in time whether a VM may come back to this disk; run this again"),
        }
    }

    pub(crate) async fn in_use(&self, disk: &str, head: &Head, limit: Duration) -> Result<InUse> {
        let questions = Vec::from_iter(head.attachments.iter().map(|it| self.token_in_use(disk, it, limit)));
        Ok(try_join_all(questions).await?.into_iter().max().unwrap_or(InUse::No))
    }

    async fn token_in_use(&self, disk: &str, attachment: &Attachment, limit: Duration) -> Result<InUse> {
        let (token, entry) = (attachment.token, self.etcd.host(attachment.host).await?);
        let host = name_of(attachment.host, entry.as_ref());
        let detach = format!("if the VM has ended, run `blockpool disk detach {disk} {token}`");
        let Some(HostEntry { address, powered_off, .. }) = entry else {
            return Ok(InUse::Unknown(format!("it is attached on a host that has yet to join this cluster; {detach}")));
        };
        let ask = async || self.contacts.client(address).await.ok()?.user_of(token).await.ok();
        // The first connection may be one to a daemon that has been restarted since.
        let ask_twice = async {
            if let Some(user) = ask().await {
                return Some(user);
            }
            self.contacts.hang_up(address).await;
            ask().await
        };
        let mut user = timeout(limit, ask_twice).await.ok().flatten();
        if user.is_none() {
            self.contacts.ensure_is_not_of_other_version(&host, address).await?;
            self.contacts.hang_up(address).await;
            user = self.etcd.living_holder(token).await?.map(|pid| TokenUser::Idle { pid });
        }
        Ok(match user {
            Some(TokenUser::Nobody) => InUse::No,
            Some(TokenUser::Connected) => InUse::Yes(User::Connected { host }),
            Some(TokenUser::Idle { pid }) => InUse::Yes(User::Idle { host, pid }),
            Some(TokenUser::Unseen) => {
                InUse::Awaited(format!("{host} has lost a client whose process it can't see; {detach}"))
            }
            Some(TokenUser::Lost) => {
                InUse::Lost(format!("{host} has lost a client that it can't see, and that may come back; {detach}"))
            }
            // A forgotten host may only be getting a new address, or be cut off.
            None if powered_off => InUse::No,
            None => InUse::Unknown(format!(
                "{host} doesn't answer; bring its daemon back, or if it is off run `blockpool fence {host} \
                 --powered-off`, or {detach}"
            )),
        })
    }
}

pub(super) fn source_has_run(disk: &str, token: Token) -> String {
    format!(
        "the source has written to disk {disk} since the destination's writes began to wait, and those would land on newer \
         data; end the destination and run `blockpool disk detach {disk} {token}`"
    )
}

impl InUse {
    fn ensure_no(self, disk: &str) -> Result<()> {
        match self {
            InUse::Yes(user) => bail!("disk {disk} is in use on {user}; stop its VM first"),
            InUse::Lost(why) | InUse::Unknown(why) | InUse::Awaited(why) => {
                bail!("disk {disk} may be in use, since {why}")
            }
            InUse::No => Ok(()),
        }
    }
}

impl fmt::Display for User {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            User::Idle { host, pid } => write!(formatter, "{host}, by process {pid}, which has yet to reconnect"),
            User::Connected { host } => formatter.write_str(host),
        }
    }
}
