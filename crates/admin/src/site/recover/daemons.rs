//! The old cluster's daemons, as the array's notices show them.

use crate::hosts::roll_call::SILENT_AFTER;
use crate::some_of;
use anyhow::{Result, bail};
use blockpool_array::notices::{Daemon, Notices};
use blockpool_block::{Incarnation, Set};
use blockpool_cluster::etcd::{HostEntry, host_id};
use futures::future::join_all;
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// The command goes on once no daemon has left for this long. The rest can leave at any later time.
const STUCK_AFTER: Duration = Duration::from_secs(20);
pub const POLL: Duration = Duration::from_millis(200);

pub struct Roll {
    answered: Vec<Daemon>,
    /// Those that have not left, in order of name.
    signed_in: Vec<Daemon>,
    /// Those that were forgotten or abandoned before this recovery, and that a head still names.
    retired: Vec<Daemon>,
}

impl Roll {
    /// With `may_refuse`, this fails if a daemon's etcd answers. No daemon is disturbed by it.
    pub async fn call(notices: &Notices, may_refuse: bool) -> Result<Roll> {
        // An earlier run may have been killed as soon as it had replaced the marker.
        notices.inherit().await?;
        let (call, began) = (notices.call().await?, Instant::now());
        loop {
            // A look that the array or a pause has held up must not be the last.
            let is_last_look = began.elapsed() >= SILENT_AFTER;
            let (signed_in, answers) = (notices.signed_in().await?, notices.answers(call).await?);
            let with_etcd = Vec::from_iter(answers.iter().filter(|it| it.has_etcd).map(|it| &it.host));
            if may_refuse && !with_etcd.is_empty() {
                _ = notices.withdraw(call).await;
                bail!(
                    "the array's cluster is not lost, since its etcd still answers {}; check the [etcd] and [array] \
                     sections of this machine's configuration",
                    some_of(&with_etcd)
                );
            }
            let has_answered = |daemon: &&Daemon| answers.iter().any(|answer| answer.is_from(daemon));
            let answered = Vec::from_iter(signed_in.iter().filter(has_answered).cloned());
            if is_last_look || answered == signed_in {
                return Ok(Roll { answered, signed_in, retired: Vec::new() });
            }
            sleep(POLL).await;
        }
    }

    /// Once the marker has been replaced.
    pub async fn wait_for_leavers(&mut self, notices: &Notices) -> Result<()> {
        let mut last_news = Instant::now();
        loop {
            let (is_last_look, signed_in) = (last_news.elapsed() >= STUCK_AFTER, notices.signed_in().await?);
            let has_news = std::mem::replace(&mut self.signed_in, signed_in) != self.signed_in;
            if self.leaving().next().is_none() || is_last_look && !has_news {
                return Ok(());
            } else if has_news {
                last_news = Instant::now();
            }
            sleep(POLL).await;
        }
    }

    pub fn has_answered(&self, host: Incarnation) -> bool {
        self.answered.iter().any(|daemon| daemon.run == host.run && id_of(daemon) == host)
    }

    pub fn has_any_answer(&self) -> bool {
        !self.answered.is_empty()
    }

    pub fn is_leaving(&self, host: Incarnation) -> bool {
        self.has_answered(host) && self.signed_in.iter().any(|daemon| daemon.run == host.run && id_of(daemon) == host)
    }

    /// A later recovery must know of the daemons that are silent, or stuck with their logs. One that a full array refuses
    /// is only not named there.
    pub async fn pass_on(&self, new: &Notices, abandon_hosts: bool) {
        let pass_on = async |daemon| match abandon_hosts && !self.answered.contains(daemon) {
            true => new.retire(daemon).await,
            false => new.sign_in(daemon).await,
        };
        join_all(self.signed_in.iter().map(pass_on)).await;
    }

    /// With no entry, a reopen would take them for ended. A later daemon with the same name and address shows that they have.
    pub async fn recall_retired(&mut self, notices: &Notices, holders: &Set<Incarnation>) -> Result<()> {
        let is_known = |old: &Daemon| {
            let mut daemons = self.signed_in.iter().chain(&self.answered);
            daemons.any(|it| it.name == old.name && (it.run == old.run || it.address == old.address))
        };
        let mut retired = notices.retired().await?;
        retired.retain(|it| holders.contains(&id_of(it)) && !is_known(it));
        retired.dedup_by_key(|it| id_of(it));
        self.retired = retired;
        Ok(())
    }

    /// If this fails, their successors do it.
    pub async fn sign_leavers_out(&self, new: &Notices) {
        _ = new.sign_out_if(|daemon| self.answered.contains(daemon) && !self.signed_in.contains(daemon)).await;
    }

    /// With these in etcd, a reopen refuses while such a daemon may only be paused (R28), and no other takes its name.
    /// One that has left is entered too, since its VMs still run, and its writer process may have to be fenced.
    pub fn entries(&self, replicas: usize, abandon_hosts: bool, forget_leavers: bool) -> Vec<HostEntry> {
        let entry = |namesakes: &[Daemon]| HostEntry {
            id: id_of(&namesakes[0]),
            name: namesakes[0].name.clone(),
            domain: namesakes[0].name.clone(),
            address: namesakes[0].address,
            is_forwarded: namesakes[0].is_forwarded,
            nbd_socket: None,
            replicas,
            release: Default::default(),
            version: None,
            wished_replicas: None,
            retired: self.retired.contains(&namesakes[0])
                || abandon_hosts && !self.answered.contains(&namesakes[0])
                || forget_leavers && !self.signed_in.contains(&namesakes[0]),
            powered_off: false,
            replaced: namesakes[1..].iter().map(|other| (id_of(other), other.address)).collect(),
        };
        let left = self.answered.iter().filter(|daemon| self.signed_in.iter().all(|it| it.name != daemon.name));
        let mut daemons = Vec::from_iter(self.signed_in.iter().chain(left).chain(&self.retired).cloned());
        daemons.sort_by(|a, b| a.name.cmp(&b.name));
        daemons.chunk_by(|a, b| a.name == b.name).map(entry).collect()
    }

    pub fn problem(&self) -> Option<String> {
        self.leaving().next()?;
        Some(format!(
            "the array has yet to take the writes of {}; if it is full or failing, mend it, and don't kill those \
             daemons, which then end by themselves",
            names_of(self.leaving())
        ))
    }

    pub fn summary(&self, abandon_hosts: bool) -> String {
        match (self.silent().next(), self.answered.len() - self.leaving().count()) {
            (Some(_), _) if abandon_hosts => format!("Abandoned: no answer from {}.", names_of(self.silent())),
            (Some(_), _) => format!("There is no answer from {}.", names_of(self.silent())),
            (None, _) if self.answered.is_empty() => "The array lists no running daemon.".into(),
            (None, left) => format!("Daemons that have left in order: {left} of {}.", self.answered.len()),
        }
    }

    fn leaving(&self) -> impl Iterator<Item = &Daemon> {
        self.signed_in.iter().filter(|daemon| self.answered.contains(daemon))
    }

    fn silent(&self) -> impl Iterator<Item = &Daemon> {
        self.signed_in.iter().filter(|daemon| !self.answered.contains(daemon))
    }
}

fn id_of(daemon: &Daemon) -> Incarnation {
    Incarnation { host: host_id(&daemon.name), run: daemon.run }
}

fn names_of<'a>(daemons: impl Iterator<Item = &'a Daemon>) -> String {
    some_of(&Vec::from_iter(daemons.map(|daemon| &daemon.name)))
}
