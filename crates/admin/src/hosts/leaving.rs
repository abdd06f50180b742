//! Commands about one host.

use crate::disks::waits::patience;
use crate::hosts::contacts::Scope;
use crate::{Operator, notice, on_array, some_of};
use anyhow::{Context, Result, anyhow, ensure};
use blockpool_array::notices::Daemon;
use blockpool_block::{Incarnation, SessionId};
use blockpool_cluster::etcd::{HostEntry, host_id};
use blockpool_cluster::links;
use blockpool_disk::{Stats, Trouble};
use futures::future::join_all;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

/// A hung array must not hold up the forgetting of a host.
const SIGNED_OUT_WITHIN: Duration = Duration::from_secs(4);
/// A host with nothing in its way has left well within this.
const EXPLAIN_AFTER: Duration = Duration::from_secs(5);
/// Outlasts the membership of a daemon that has ended without giving it up.
const ENDED_WITHIN: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(200);

/// What becomes of a forgotten host's certificate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    Revoke,
    /// Its daemon then undoes the forgetting by joining again.
    Keep,
}

impl Operator {
    /// The operator's word of R12: no process of this host but the one that runs now can write to the array. Gives the
    /// number of sessions that need no fence any more.
    pub async fn fence(&self, name: &str) -> Result<usize> {
        // In this order: a process that starts meanwhile has no session in the list, or is seen running.
        let was_known = self.etcd.host_named(name).await?.is_some();
        let sessions = on_array(self.array.sessions_of(name)).await;
        // A recovery makes no entry for a host that has been forgotten.
        if !was_known
            && let Ok(sessions @ [_, ..]) = sessions.as_deref()
            && self.etcd.host_named(name).await?.is_none()
        {
            return self.mark_fenced(name, sessions).await;
        }
        let entry = self.host(name).await?;
        let running = self.running(&entry).await?;
        let daemon = if running.is_empty() { None } else { self.contacts.status_now(entry.address).await.ok() };
        // Its sessions must stay, since it may be alive. To succeed now would say that its disks no longer wait.
        ensure!(
            running == Vec::from_iter(daemon.iter().map(|daemon| daemon.id)),
            "{name} is still a member, but doesn't answer; if it is off, try again in a few seconds"
        );
        let mut sessions = sessions.with_context(|| unmarked(name))?;
        if let Some(daemon) = daemon {
            sessions.retain(|session| !daemon.has_opened(*session));
            ensure!(
                !sessions.is_empty() || !entry.replaced.is_empty(),
                "{name} is running, and has left nothing to fence"
            );
        }
        let marked = self.mark_fenced(name, &sessions).await?;
        if running.is_empty() {
            self.etcd.mark_powered_off(&entry).await?;
        }
        for (daemon, address) in &entry.replaced {
            if !self.contacts.status_now(*address).await.is_ok_and(|status| status.id == *daemon) {
                self.etcd.mark_replaced_off(&entry, *daemon).await?;
            }
        }
        Ok(marked)
    }

    /// A writer process outlives its daemon, so a host that looks dead may still be on, with writes in flight.
    /// The question has no time limit, since a slow array would then pass for a silent writer.
    async fn mark_fenced(&self, name: &str, sessions: &[SessionId]) -> Result<usize> {
        let answers = join_all(sessions.iter().map(|session| self.array.fence(*session))).await;
        let is_writing = |answer: &_| matches!(answer, Err(blockpool_array::Error::StillWriting { .. }));
        ensure!(
            !answers.iter().any(is_writing),
            "{name} is not off: it answers through the array, and some of its writes may still land; check its path to \
             the array, or power it off"
        );
        let mut failures = answers.into_iter().filter(|it| !matches!(it, Err(blockpool_array::Error::Silent)));
        failures
            .try_for_each(|it| it)
            .with_context(|| format!("can't ask {name} through the array; run this again"))?;
        for session in sessions {
            on_array(self.array.mark_fenced(*session)).await.with_context(|| unmarked(name))?;
        }
        Ok(sessions.len())
    }

    /// Returns once nothing depends on the host, and its daemon has ended.
    pub async fn evacuate(&self, name: &str, disconnect_clients: bool) -> Result<()> {
        let entry = self.host(name).await?;
        let silent = |why| anyhow!("{name} doesn't answer at {} ({why}); see `blockpool status`", entry.address);
        let status = self.contacts.status_now(entry.address).await.map_err(silent)?;
        ensure!(status.name == name, "{} answers at the address of {name}", status.name);
        let clients = self.contacts.withdraw(entry.address, &[]).await.map_err(silent)?;
        let used: Vec<&String> = clients.iter().filter(|(_, count)| **count > 0).map(|(name, _)| name).collect();
        ensure!(
            disconnect_clients || used.is_empty(),
            "{name} has clients of {}; migrate or stop their VMs first, or add --disconnect",
            some_of(&used)
        );
        let held = |log: &Stats| log.dirty_bytes + log.mirrored_bytes + log.inherited_bytes;
        let at_first = held(&status.host.log);
        let bar = self.byte_bar("evacuating", at_first);
        let client = self.contacts.client(entry.address).await.map_err(silent)?;
        let mut left = std::pin::pin!(client.leave());
        let (began, mut has_explained) = (Instant::now(), false);
        loop {
            if let Ok(left) = timeout(POLL, &mut left).await {
                left.with_context(|| format!("{name} ended before it had left; see `blockpool status`"))?;
                let volumes = status.array.volumes.iter().filter(|(_, trouble)| **trouble == links::Trouble::WriteLost);
                let volumes = Vec::from_iter(volumes.map(|(volume, _)| volume));
                if !volumes.is_empty() {
                    let volumes = some_of(&volumes);
                    notice(&format!("{name} has left, but a write to {volumes} may still land; reboot it now"));
                }
                self.wait_until_ended(&entry, status.id).await?;
                return if volumes.is_empty() { self.ensure_needs_no_fence(name).await } else { Ok(()) };
            }
            let Ok(status) = self.contacts.status(entry.address).await else { continue };
            bar.set_position(at_first.saturating_sub(held(&status.host.log)));
            let trouble = status.host.disks.iter().flat_map(|disk| &disk.trouble).find(|it| patience(it).is_some());
            let of_array = status.array.array.as_ref().map(|_| Trouble::Array("the array is out of its reach".into()));
            if let Some(trouble) = trouble.cloned().or(of_array)
                && began.elapsed() >= EXPLAIN_AFTER
                && !std::mem::replace(&mut has_explained, true)
            {
                let wait = self.wait_for(trouble).await?;
                let (cause, step) = (wait.cause(), wait.next_step("DISK"));
                bar.suspend(|| notice(&format!("{name} is still leaving, since one of its disks is {cause}; {step}")));
            }
        }
    }

    /// Its writer process outlives the daemon for as long as a write hangs (R12).
    async fn ensure_needs_no_fence(&self, name: &str) -> Result<()> {
        let Ok(Ok(sessions)) = timeout(ENDED_WITHIN, self.array.sessions_of(name)).await else {
            notice(&format!("{name} has left, but the array doesn't say whether its last writes have ended"));
            return Ok(());
        };
        let answers = join_all(sessions.iter().map(|session| timeout(ENDED_WITHIN, self.array.fence(*session)))).await;
        let advice = format!("once it is off, run `blockpool fence {name} --powered-off`");
        let is_writing = answers.iter().any(|it| matches!(it, Ok(Err(blockpool_array::Error::StillWriting { .. }))));
        ensure!(!is_writing, "{name} has left, but one of its writes hangs; {advice}");
        if !answers.iter().all(|it| matches!(it, Ok(Ok(())))) {
            notice(&format!("{name} has left, but could not tell the array that its writes have ended; {advice}"));
        }
        Ok(())
    }

    /// A daemon says that it has left a moment before it ends, and until then other commands take it for running.
    async fn wait_until_ended(&self, entry: &HostEntry, daemon: Incarnation) -> Result<()> {
        let deadline = Instant::now() + ENDED_WITHIN;
        while self.running(entry).await?.contains(&daemon) {
            ensure!(
                Instant::now() < deadline,
                "{} has left, but its daemon doesn't end; it is safe to kill",
                entry.name
            );
            sleep(POLL).await;
        }
        Ok(())
    }

    /// For a host that is gone for good: it no longer counts, or is missed.
    pub async fn forget(&self, name: &str, trust: Trust) -> Result<()> {
        let holdings = self.holdings().await?;
        if self.etcd.host_named(name).await?.is_none() && self.array_knows_host(name).await {
            let address = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
            on_array(self.notices.retire(&Daemon { name: name.into(), run: 0, address, is_forwarded: false })).await?;
        } else {
            self.retire(name).await?;
        }
        match trust {
            Trust::Keep => {}
            Trust::Revoke if self.speaks_as(name, &holdings)? => notice(&format!(
                "{name} keeps its certificate, which this command uses; if it is gone for good, run this on another host"
            )),
            Trust::Revoke => self.revoke_host(name, &holdings).await?,
        }
        if self.list_disks_by(Scope::Members).await?.iter().flat_map(|disk| &disk.unfenced).any(|host| host == name) {
            notice(&format!(
                "{name} is still not fenced, and disks wait for that; if it is off, run `blockpool fence {name} --powered-off`"
            ));
        }
        Ok(())
    }

    /// A recovery makes no entry for a host that had stopped in order.
    async fn array_knows_host(&self, name: &str) -> bool {
        let names = timeout(SIGNED_OUT_WITHIN, self.notices.names_of(host_id(name))).await;
        matches!(names, Ok(Ok(names)) if names.iter().any(|it| it == name))
    }

    async fn retire(&self, name: &str) -> Result<()> {
        let entry = self.host(name).await?;
        ensure!(self.running(&entry).await?.is_empty(), "{name} is running; evacuate it first");
        // A reopen or a delete takes a forgotten holder for gone (R28).
        if let Some(disk) =
            self.list_disks_by(Scope::Members).await?.iter().find(|disk| disk.only_on.contains(&entry.id))
        {
            let roll_call = self.call_roll(&[entry.id]).await?;
            roll_call
                .ensure_explained(&[entry.id])
                .with_context(|| format!("{name} may still serve disk {}", disk.name))?;
        }
        ensure!(self.etcd.retire(&entry).await?, "{name} has just started again; evacuate it first");
        // If this fails, `blockpool recover` will only name one host too many.
        _ = timeout(SIGNED_OUT_WITHIN, self.retire_on_array(&entry)).await;
        Ok(())
    }

    async fn retire_on_array(&self, entry: &HostEntry) -> Result<()> {
        let HostEntry { name, address, is_forwarded, .. } = entry.clone();
        let daemon = |run, address| Daemon { name: name.clone(), run, address, is_forwarded };
        self.notices.retire(&daemon(if entry.powered_off { 0 } else { entry.id.run }, address)).await?;
        for (replaced, address) in &entry.replaced {
            self.notices.retire(&daemon(replaced.run, *address)).await?;
        }
        Ok(self.notices.sign_out_if(|daemon| daemon.name == name).await?)
    }

    pub(crate) async fn host(&self, name: &str) -> Result<HostEntry> {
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

fn unmarked(name: &str) -> String {
    format!("can't mark the sessions of {name} on the array; run this again where the array can be reached")
}
