//! Lets hosts end although etcd has stopped before them (R29).
//!
//! Without etcd no record can release a host. So it saves its logs on the array, where they stand in for it. Owners also
//! say directly which logs they have finished with, and a host that has only those ends even if it can't save them.
//!
//! A host that some guest keeps can't end, but the power may go at any moment. It closes and saves the logs that serve nobody.
//! Any host does the same with a log that it can't take to the redo log without etcd.

use super::disks::Disks;
use crate::interface::etcd::{EtcdOp, EtcdReply};
use crate::interface::ids::Version;
use crate::interface::io::Caller;
use crate::interface::message::Message;
use crate::interface::output::Output;
use crate::safety::disk::Disk;
use crate::safety::replica::Replicas;
use crate::safety::saved::{Content, Head, Holdings};
use crate::shared::Shared;
use blockpool_block::Time;
use std::collections::BTreeSet;
use std::time::Duration;

const EVERY_TICKS: u64 = 5;
/// Owners tell of finished logs once etcd has not answered for this long.
const SILENCE: Duration = Duration::from_secs(1);
/// Hosts that end this way leave their disks to be taken over, so they outwait an election in etcd.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Departure {
    etcd_answered_at: Time,
    leaving_since: Option<Time>,
    /// Since when [`is_at_rest`] has held.
    at_rest_since: Option<Time>,
    saving: Saving,
}

/// Tells whether a host's logs have changed: the head of each, and the versions of its entries.
type Summary = Vec<(Head, Vec<Version>)>;

#[derive(Default)]
enum Saving {
    #[default]
    NotBegun,
    UnderWay(Summary),
    Done(Summary),
    Failed,
}

pub(super) fn holdings(disks: &Disks, replicas: &Replicas) -> Holdings {
    let mut holdings = Holdings::default();
    disks.iter().for_each(|disk| disk.save(&mut holdings));
    replicas.save(&mut holdings);
    holdings
}

fn summary(holdings: &Holdings) -> Summary {
    let versions = |log: &Content| log.entries.iter().map(|(_, version, _)| *version).collect();
    holdings.logs.iter().map(|(head, log)| (*head, versions(log))).collect()
}

/// Whether this host is leaving, no guest uses it, and it has logged all that it can.
fn is_deserted(shared: &Shared, disks: &Disks) -> bool {
    shared.hosts.this_host_is_leaving
        && !disks.has_clients()
        && !disks.iter().filter_map(Disk::owner).any(|owner| owner.is_logging(shared))
}

/// Whether no other host's guest uses it either.
fn is_at_rest(shared: &Shared, disks: &Disks, replicas: &Replicas) -> bool {
    is_deserted(shared, disks) && !replicas.is_in_use(shared.io.now())
}

fn has_nothing_to_lose(disks: &Disks, replicas: &Replicas) -> bool {
    disks.iter().all(Disk::holds_nothing_unlogged) && replicas.are_all_finished()
}

/// Each log is closed for good and posted once, so its file stays true although this host goes on.
fn post_idle_logs(shared: &mut Shared, disks: &mut Disks, replicas: &mut Replicas) {
    let mut holdings = Holdings::default();
    disks.iter_mut().for_each(|disk| disk.close_if_idle(shared, &mut holdings));
    replicas.close_idle(shared.io.now(), PATIENCE, &mut holdings);
    post(shared, replicas, holdings);
}

/// The file needs no session, and so no etcd. Without it a power cut would lose these writes, however old they were.
fn post_stranded_logs(shared: &mut Shared, disks: &mut Disks, replicas: &Replicas) {
    let mut holdings = Holdings::default();
    disks.iter_mut().for_each(|disk| disk.close_if_stranded(shared, &mut holdings));
    post(shared, replicas, holdings);
}

fn post(shared: &mut Shared, replicas: &Replicas, mut holdings: Holdings) {
    if !holdings.logs.is_empty() {
        replicas.save_seen(&mut holdings);
        shared.io.output(Output::PostLogs(Box::new(holdings)));
    }
}

impl Departure {
    pub fn handle_etcd(&mut self, now: Time, reply: &EtcdReply) {
        if !matches!(reply, EtcdReply::Unknown) {
            self.etcd_answered_at = now;
            if !matches!(self.saving, Saving::UnderWay(_)) {
                self.saving = Saving::NotBegun;
            }
        }
    }

    pub fn tick(&mut self, shared: &mut Shared, disks: &mut Disks, replicas: &mut Replicas, ticks: u64) {
        let now = shared.io.now();
        self.leaving_since = shared.hosts.this_host_is_leaving.then(|| self.leaving_since.unwrap_or(now));
        self.at_rest_since = is_at_rest(shared, disks, replicas).then(|| self.at_rest_since.unwrap_or(now));
        // A host at rest saves all its logs anyway, and so does one that `blockpool recover` has suspended.
        if self.at_rest_since.is_none() && !shared.array.must_log_now {
            post_stranded_logs(shared, disks, replicas);
        }
        if !ticks.is_multiple_of(EVERY_TICKS) || now.since(self.etcd_answered_at) < SILENCE {
            return;
        }
        if is_deserted(shared, disks) {
            // An owner that can't log never finishes, and may be the peer of its own peer.
            let peers = BTreeSet::from_iter(disks.owners().flat_map(|owner| owner.heads(now)).map(|(peer, _)| peer));
            peers.into_iter().for_each(|peer| shared.io.send(peer, Message::Deserted));
        }
        if self.at_rest_since.is_none() && self.is_etcd_overdue(now, self.leaving_since) {
            post_idle_logs(shared, disks, replicas);
        }
        let Shared { io, hosts, .. } = shared;
        let must_save = match self.saving {
            Saving::NotBegun => true,
            Saving::Failed => !has_nothing_to_lose(disks, replicas),
            Saving::UnderWay(_) | Saving::Done(_) => false,
        };
        if must_save && self.has_waited(now) {
            let holdings = holdings(disks, replicas);
            self.saving = Saving::UnderWay(summary(&holdings));
            io.output(Output::SaveLogs(Box::new(holdings)));
        }
        if hosts.this_host_is_leaving {
            // A host that is only a peer has no other call that would show whether etcd answers.
            io.etcd(Caller::Nobody, EtcdOp::IsMember { host: io.me() });
        }
        let owned = disks.iter().filter_map(|disk| Some((disk.record(), disk.finished(hosts)?)));
        let (records, finished): (Vec<_>, Vec<_>) = owned.chain(replicas.finished_as_writer()).unzip();
        if !finished.is_empty() {
            // Peers of a segment that no record names yet, or any more, hold on to it too.
            let replica_hosts = records.into_iter().flat_map(|record| record.replica_hosts());
            for host in BTreeSet::from_iter(hosts.peers.members().chain(replica_hosts).chain([io.me()])) {
                io.send(host, Message::Finished(finished.clone()));
            }
        }
    }

    fn has_waited(&self, now: Time) -> bool {
        self.is_etcd_overdue(now, self.at_rest_since)
    }

    fn is_etcd_overdue(&self, now: Time, awaited_since: Option<Time>) -> bool {
        awaited_since.is_some_and(|since| now.since(since.max(self.etcd_answered_at)) >= PATIENCE)
    }

    pub fn handle_saved(&mut self, is_saved: bool) {
        self.saving = match std::mem::take(&mut self.saving) {
            Saving::UnderWay(summary) if is_saved => Saving::Done(summary),
            _ => Saving::Failed,
        };
    }

    pub fn has_saved(&self) -> bool {
        matches!(self.saving, Saving::Done(_))
    }

    /// Whether this host may end at this moment, although records still name it.
    pub fn needs_no_etcd(&mut self, shared: &Shared, disks: &Disks, replicas: &Replicas) -> bool {
        if !self.has_waited(shared.io.now()) || !is_at_rest(shared, disks, replicas) {
            return false;
        }
        if matches!(&self.saving, Saving::Done(saved) if *saved != summary(&holdings(disks, replicas))) {
            self.saving = Saving::NotBegun;
        }
        self.has_saved() || matches!(self.saving, Saving::Failed) && has_nothing_to_lose(disks, replicas)
    }
}
