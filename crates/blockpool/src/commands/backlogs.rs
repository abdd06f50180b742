//! A drain's wait for the requests that clients have left behind.
//!
//! Their connections stay open until those are done, so the owner takes the disk for one in use, and leaves it dirty.
//! They may also be on a host that has yet to get the disk.

use super::Operator;
use super::contacts::Survey;
use super::drain::UNREACHABLE_FOR_GOOD;
use anyhow::{Result, ensure};
use blockpool_block::{DiskId, Incarnation};
use blockpool_cluster::links::Backlog;
use blockpool_log::{Record, Revised};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tokio::time::sleep;

const FIRST_POLL: Duration = Duration::from_millis(20);
const POLL: Duration = Duration::from_secs(1);
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);
const READS_IN_FLIGHT: usize = 64;

impl Operator {
    /// For disks that have just been drained. Later backlogs don't count, so a disk that stays busy is no obstacle.
    pub(super) async fn drain_backlogs(&self, disks: &[Revised]) -> Result<()> {
        let names = BTreeMap::from_iter(disks.iter().map(|disk| (disk.record.id, &*disk.record.volume.name)));
        let deadline = Instant::now() + UNREACHABLE_FOR_GOOD;
        let survey = loop {
            let is_last_try = Instant::now() >= deadline;
            let survey = self.contacts.survey().await?;
            // A backlog may have ended between the drain and the survey.
            let clients = survey.clients();
            let unused = names.iter().filter(|(_, name)| !clients.contains_key(*name)).map(|(id, _)| *id);
            let dirty = self.dirty_disks(unused.collect()).await?;
            let mut owners = dirty.iter().filter_map(|disk| Some((&disk.record.volume, disk.record.owner?)));
            let Some((disk, owner)) = owners.find(|(_, it)| survey.is_member(*it) && !survey.has_answered(*it)) else {
                self.drain_again(dirty).await?;
                break survey;
            };
            let owner = survey.name(owner);
            ensure!(!is_last_try, "can't drain disk {disk}: {owner} doesn't answer; see `blockpool status`");
            sleep(FIRST_POLL).await;
        };
        let found = survey.answers().flat_map(|status| status.backlogs.iter().map(|backlog| (status.id, *backlog)));
        let mut awaited = Vec::from_iter(found.filter(|(_, backlog)| names.contains_key(&backlog.disk)));
        let (began, mut pause) = (Instant::now(), FIRST_POLL);
        while !awaited.is_empty() {
            sleep(pause).await;
            pause = POLL.min(pause * 2);
            let (survey, mut ids) = (self.contacts.survey().await?, BTreeSet::new());
            let is_overdue = began.elapsed() >= EXPLAIN_AFTER;
            awaited.retain_mut(|(host, backlog)| {
                let fate = fate_of(&survey, *host, backlog);
                // Also while it waits, since a drain fails if the disk comes to wait for the operator.
                ids.extend((fate == Fate::Ended || fate == Fate::Waits && is_overdue).then_some(backlog.disk));
                fate == Fate::Waits
            });
            self.drain_again(self.dirty_disks(ids).await?).await?;
            for (host, backlog) in awaited.iter().filter(|_| is_overdue) {
                let (disk, host) = (names[&backlog.disk], survey.name(*host));
                self.explain_wait_once(match backlog.delivery {
                    None => format!("a client of disk {disk} has gone, and has left requests that wait on {host}"),
                    Some(_) => format!("writes to disk {disk} wait on {host}, and their client over TCP may have gone"),
                });
            }
        }
        Ok(())
    }

    async fn drain_again(&self, disks: Vec<Revised>) -> Result<()> {
        if disks.is_empty() { Ok(()) } else { self.drain_disks(disks).await }
    }

    async fn dirty_disks(&self, ids: BTreeSet<DiskId>) -> Result<Vec<Revised>> {
        let mut disks = if ids.len() > READS_IN_FLIGHT {
            self.etcd.records().await?
        } else {
            let reads = Vec::from_iter(ids.iter().map(|id| self.etcd.record(*id)));
            let found: Vec<_> = stream::iter(reads).buffered(READS_IN_FLIGHT).try_collect().await?;
            found.into_iter().flatten().collect()
        };
        let is_meant = |record: &Record| ids.contains(&record.id) && !record.deleted && !record.is_clean();
        disks.retain(|disk| is_meant(&disk.record));
        Ok(disks)
    }
}

#[derive(PartialEq)]
enum Fate {
    Waits,
    Ended,
    /// Its client has acknowledged a reply that was sent after the backlog was first seen.
    Lives,
}

fn fate_of(survey: &Survey, host: Incarnation, first: &mut Backlog) -> Fate {
    let Some(Ok(status)) = survey.statuses.get(&host) else {
        return if survey.is_member(host) { Fate::Waits } else { Fate::Ended };
    };
    let Some(now) = status.backlogs.iter().find(|now| now.connection == first.connection) else { return Fate::Ended };
    first.delivery = now.delivery.and(first.delivery);
    match first.delivery.zip(now.delivery) {
        Some((first, now)) if now.acknowledged_bytes > first.sent_bytes => Fate::Lives,
        _ => Fate::Waits,
    }
}
