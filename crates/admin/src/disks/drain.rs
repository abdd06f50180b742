//! Draining: makes all that disks have acknowledged durable on the array, and a plain disk's volume whole.

use crate::disks::asking::choose_host;
use crate::{Operator, first_failure};
use anyhow::{Context, Result, bail};
use blockpool_array::Mishap;
use blockpool_block::{DiskId, DiskRecord, Volume};
use blockpool_cluster::etcd::{LiveHost, Named};
use blockpool_disk::{Command, CommandError, Head, Role};
use bytesize::ByteSize;
use futures::future::select_ok;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

/// A little less than a host takes on one connection.
const DRAINS_IN_FLIGHT: usize = 8000;
/// So many disks ask etcd at once, which leaves it time for the hosts' leases (journal/large-sites.md).
const TURNS: usize = 256;
/// A drain that takes longer waits for the array or for another host, and no longer keeps the next from beginning.
const LONGEST_TURN: Duration = Duration::from_secs(3);
const CHECKS_IN_FLIGHT: usize = 64;
const ARRAY_ANSWERS_WITHIN: Duration = Duration::from_secs(30);
const UNREADABLE_FOR_GOOD: Duration = Duration::from_secs(30);
const INSPECT_AGAIN_AFTER: Duration = Duration::from_secs(2);
const REFRESH_BAR_EVERY: Duration = Duration::from_millis(500);
const NO_ANSWER: &str = "it doesn't answer";

impl Operator {
    /// Returns once all that these disks acknowledged before the call is flushed on the array. No names means all.
    pub async fn drain(&self, names: &[impl AsRef<str>]) -> Result<()> {
        let disks = self.grouped_by_host(self.disks_named(names).await?).await?;
        let (bar, ids) = (self.disk_bar("draining", disks.len()), disks.iter().map(|disk| disk.id).collect());
        let turns = Semaphore::new(TURNS);
        let drain_in_turn = async |disk: &DiskRecord| {
            let first = self.head(disk).await?;
            let turn = turns.acquire().await?;
            let mut drain = Box::pin(self.make_durable(disk, Command::Drain, &first));
            let early = timeout(LONGEST_TURN, &mut drain).await;
            drop(turn);
            if let Ok(drained) = early { drained } else { drain.await }
        };
        let drain = async |disk: &DiskRecord| match drain_in_turn(disk).await {
            Err(error) if error.downcast_ref() == Some(&CommandError::Deleted) => Ok(()),
            // Desktops shut down all day, and what they have written is meant to go.
            Err(error)
                if error.downcast_ref() == Some(&CommandError::Replaced)
                    && self.head(disk).await?.switches.auto_reset =>
            {
                Ok(())
            }
            drained => drained.map(|_| bar.inc(1)),
        };
        let drains = Vec::from_iter(disks.iter().map(drain));
        tokio::select! {
            results = stream::iter(drains).buffer_unordered(DRAINS_IN_FLIGHT).collect() => first_failure(results)?,
            () = self.show_dirty_bytes(&bar, &ids) => {}
        }
        // A drain with nothing to write touches no volume, and a clone's image holds most of its content (R19).
        let mut users: HashMap<&Volume, Vec<&DiskRecord>> = HashMap::new();
        for disk in &disks {
            let needed = disk.home.as_ref().or(disk.origin.as_ref().map(|image| &image.volume));
            needed.into_iter().for_each(|volume| users.entry(volume).or_default().push(disk));
        }
        let deadline = Instant::now() + UNREADABLE_FOR_GOOD;
        let checks = Vec::from_iter(users.iter().map(|(volume, users)| self.ensure_in_place(volume, users, deadline)));
        first_failure(stream::iter(checks).buffered(CHECKS_IN_FLIGHT).collect().await)
    }

    /// Gives the head under which it was drained.
    pub(crate) async fn drain_disk(&self, disk: &DiskRecord) -> Result<Head> {
        self.make_durable(disk, Command::Drain, &self.head(disk).await?).await
    }

    /// Carries out a `Drain` or a `Flush`. It fails if the content is no longer that of the `first` head (D16).
    pub(crate) async fn make_durable(&self, disk: &DiskRecord, command: Command, first: &Head) -> Result<Head> {
        let head = self.order(disk, command).await?;
        if head.content_since > first.content_since {
            return Err(CommandError::Replaced).with_context(|| format!("can't drain disk {}", disk.name));
        }
        Ok(head)
    }

    async fn ensure_in_place(&self, volume: &Volume, users: &[&DiskRecord], deadline: Instant) -> Result<()> {
        let Some(found) = self.inspect_anywhere(volume, users[0].id, deadline).await.transpose() else { return Ok(()) };
        for DiskRecord { id, name, home, .. } in users {
            // Another command may have removed the disk meanwhile, and then its image.
            if matches!(self.etcd.name(name).await?.map(|now| now.named), Some(Named::Disk(now)) if now.id == *id) {
                if home.is_some() {
                    let mishap = found.with_context(|| format!("can't drain disk {name}"))?;
                    bail!("can't drain disk {name}: {mishap}; put its volume back, or delete the disk");
                }
                let mishap = found.with_context(|| format!("disk {name} needs image {volume}"))?;
                bail!("disk {name} needs image {volume}, but {mishap}; put that back, or delete the disk");
            }
        }
        Ok(())
    }

    /// Gives None once some machine has found the volume in its place, and has read it. Hosts are asked if this machine
    /// can't tell, as when it has no path to a LUN (R26).
    async fn inspect_anywhere(&self, volume: &Volume, disk: DiskId, deadline: Instant) -> Result<Option<Mishap>> {
        let ask = async |host: &LiveHost| {
            let ask = async {
                let client = self.contacts.client(host.address).await?;
                client.inspect(volume.clone()).await.map_err(|error| error.to_string())?
            };
            let found = timeout(ARRAY_ANSWERS_WITHIN, ask).await.unwrap_or_else(|_| Err(NO_ANSWER.into()));
            found.map_err(|why| format!("{}: {why}", host.name))
        };
        loop {
            let mut why = match timeout(ARRAY_ANSWERS_WITHIN, self.array.inspect(volume)).await {
                Ok(Ok(mishap)) => return Ok(mishap),
                Ok(Err(error)) => error.to_string(),
                Err(_) => NO_ANSWER.into(),
            };
            let members = self.contacts.members().await?;
            if let Some(first) = choose_host(disk, None, &members, 0) {
                let Err(of_first) = ask(first).await else { return Ok(None) };
                if select_ok(members.values().map(|host| Box::pin(ask(host)))).await.is_ok() {
                    return Ok(None);
                }
                why = of_first;
            }
            if Instant::now() >= deadline {
                bail!("neither this machine nor a running host can read {volume} ({why}); check that file or LUN");
            }
            sleep(INSPECT_AGAIN_AFTER).await;
        }
    }

    /// No names means all.
    pub(crate) async fn disks_named(&self, names: &[impl AsRef<str>]) -> Result<Vec<DiskRecord>> {
        if names.is_empty() {
            return Ok(self.etcd.disks().await?);
        }
        let reads = Vec::from_iter(names.iter().map(|name| self.disk(name.as_ref())));
        stream::iter(reads).buffered(CHECKS_IN_FLIGHT).try_collect().await
    }

    /// Never returns.
    async fn show_dirty_bytes(&self, bar: &ProgressBar, disks: &HashSet<DiskId>) {
        while !bar.is_hidden() {
            sleep(REFRESH_BAR_EVERY).await;
            let Ok(survey) = self.contacts.survey().await else { continue };
            let logs = survey.disks().filter(|disk| disks.contains(&disk.id)).flat_map(|disk| &disk.logs);
            let bytes = logs.filter(|log| log.role == Role::Owner).map(|log| log.unlogged_bytes).sum();
            bar.set_message(format!(", {} dirty", ByteSize(bytes)));
        }
        std::future::pending().await
    }
}
