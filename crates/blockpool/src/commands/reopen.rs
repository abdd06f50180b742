//! The operator's word of R8: serve a waiting disk from what is left.

use super::contacts::Survey;
use super::list::{DiskState, Wait};
use super::{Operator, first_failure, some_of};
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::{Incarnation, Volume};
use blockpool_cluster::etcd::StoredRecord;
use blockpool_log::Revised;
use futures::future::join_all;
use futures::{StreamExt, stream};

const REOPENS_IN_FLIGHT: usize = 256;

impl Operator {
    /// Refused for a disk that is not waiting for a lost log. No names means every disk that is.
    pub async fn reopen(&self, names: &[impl AsRef<str>]) -> Result<()> {
        let disks = if names.is_empty() { self.lost_disks().await? } else { self.disks_named(names).await? };
        if disks.iter().any(|disk| disk.from_backup) {
            self.ensure_no_host_outlived_etcd().await?;
        }
        let survey = self.contacts.survey().await?;
        let bar = self.disk_bar("reopening", disks.len());
        let reopen = async |disk: StoredRecord| {
            let reopened = self.accept_data_loss(disk, &survey).await?;
            self.drain_disk(reopened).await.inspect(|()| bar.inc(1))
        };
        let reopens: Vec<_> = disks.into_iter().map(reopen).collect();
        first_failure(stream::iter(reopens).buffer_unordered(REOPENS_IN_FLIGHT).collect().await)
    }

    async fn lost_disks(&self) -> Result<Vec<StoredRecord>> {
        let rows = self.list_disks().await?.into_iter();
        let lost = rows.filter(|row| row.state == DiskState::Waiting && !matches!(row.wait, Some(Wait::ToFence(_))));
        let names: Vec<String> = lost.map(|row| row.name).collect();
        ensure!(!names.is_empty(), "no disk is waiting to be reopened");
        self.disks_named(&names).await
    }

    async fn accept_data_loss(&self, mut disk: StoredRecord, survey: &Survey) -> Result<Revised> {
        let mut fresh_survey = None;
        loop {
            let survey = fresh_survey.as_ref().unwrap_or(survey);
            let mut record = disk.revised.record.clone();
            let name = record.volume.name.clone();
            let by_owner = record.owner.and_then(|owner| survey.disk(owner, record.id));
            match Wait::of(&disk, by_owner, survey) {
                None => bail!("disk {name} is not waiting, so there is nothing to reopen"),
                Some(wait @ Wait::ToFence(_)) => {
                    bail!("disk {name} has lost nothing: it is {}", wait.explain(&name, survey))
                }
                Some(Wait::FromBackup) => {
                    self.ensure_volume_outlived_backup(&record.volume).await?;
                    record.accept_data_loss();
                }
                Some(Wait::ToSeal(lost)) => {
                    self.ensure_gone(&lost, survey).await.with_context(|| format!("disk {name} need not lose data"))?;
                    record.accept_data_loss();
                }
            }
            let before = disk.revised.revision;
            disk = self.etcd.swap(before, &record).await?.context("the disk's record has gone from etcd")?;
            // A host may have begun the takeover already, if the swap's first answer was lost.
            if !disk.from_backup && disk.revised.record.writer.is_none() && disk.revised.record.epoch >= record.epoch {
                return Ok(disk.revised);
            }
            fresh_survey = Some(self.contacts.survey().await?);
        }
    }

    /// The disk may have been deleted or released since the backup, and its name given to another.
    async fn ensure_volume_outlived_backup(&self, volume: &Volume) -> Result<()> {
        match self.array.sync(volume).await {
            Err(blockpool_array::Error::Gone(name)) if self.array.has(&name).await? => bail!(
                "disk {name} was released or replaced after the backup; run `blockpool disk delete {name}`, \
                 which leaves today's volume alone, and adopt that if it is wanted"
            ),
            Err(blockpool_array::Error::Gone(name)) => {
                bail!("disk {name} was deleted after the backup; run `blockpool disk delete {name}`")
            }
            result => Ok(result?),
        }
    }

    /// A host that is only cut off from etcd, or from the others, still has the log.
    async fn ensure_gone(&self, lost: &[Incarnation], survey: &Survey) -> Result<()> {
        for (host, entry) in lost.iter().filter_map(|host| Some((host, survey.hosts.get(&host.host)?))) {
            if self.contacts.status(entry.address).await.is_ok_and(|status| status.id == *host) {
                bail!(
                    "{} still runs; reconnect it to etcd and the other hosts, or kill it to give its log up",
                    entry.name
                );
            }
        }
        Ok(())
    }

    /// Such a host goes on serving its disks, with sessions that the backup doesn't know and so can't fence.
    pub(super) async fn ensure_no_host_outlived_etcd(&self) -> Result<()> {
        let hosts = self.etcd.hosts().await?;
        let old: Vec<_> = hosts.iter().filter(|host| host.from_backup).map(|host| &host.entry).collect();
        let answers = join_all(old.iter().map(|entry| self.contacts.status_now(entry.address))).await;
        let running = old
            .iter()
            .zip(answers)
            .filter(|(entry, answer)| answer.as_ref().is_ok_and(|status| status.name == entry.name));
        let running: Vec<&str> = running.map(|(entry, _)| entry.name.as_str()).collect();
        ensure!(
            running.is_empty(),
            "hosts from before etcd was restored still run ({}); restart them first, as docs/restoring-etcd.md says",
            some_of(&running)
        );
        Ok(())
    }
}
