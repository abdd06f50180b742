//! A disk's switches, which are changed in its head while it is in use.

use crate::disks::reset::{DISKS_AT_ONCE, ensure_can_be_reset};
use crate::{Operator, first_failure};
use anyhow::{Context, Result, ensure};
use blockpool_block::DiskRecord;
use blockpool_disk::{Command, CommandError, Switches};
use futures::{StreamExt, stream};

impl Operator {
    /// Returns once every answer goes by the new setting. If that is on, what was acknowledged before has been drained.
    pub async fn set_write_through(&self, name: &str, write_through: bool) -> Result<()> {
        self.switch(name, write_through.then_some(Command::Drain), |switches| Switches { write_through, ..switches })
            .await
    }

    /// The same.
    pub async fn set_durable_flush(&self, name: &str, durable_flush: bool) -> Result<()> {
        self.switch(name, durable_flush.then_some(Command::Flush), |switches| Switches { durable_flush, ..switches })
            .await
    }

    /// Marks disks for a reset whenever their VMs have shut down. If one is refused, the others are still marked.
    pub async fn set_auto_reset(&self, names: &[String], auto_reset: bool) -> Result<()> {
        let disks = self.disks_named(names).await?;
        let bar = self.disk_bar("marking", disks.len());
        let mark = async |disk: &DiskRecord| {
            if auto_reset {
                ensure_can_be_reset(disk, None)?;
            } else {
                self.leave_nothing_kept(&disk.name).await?;
            }
            self.switch(&disk.name, None, |switches| Switches { auto_reset, ..switches }).await?;
            if !auto_reset && self.disk(&disk.name).await?.next_origin.is_some() {
                self.withdraw_reset(disk).await?;
            }
            Ok(())
        };
        let marks = stream::iter(Vec::from_iter(disks.iter().map(mark))).buffer_unordered(DISKS_AT_ONCE);
        first_failure(marks.inspect(|_| bar.inc(1)).collect().await)
    }

    /// A reset that is on its way to a host goes on holding its image until it can no longer land.
    async fn withdraw_reset(&self, disk: &DiskRecord) -> Result<()> {
        loop {
            let reading = self.read_disk(disk, None).await?;
            if self.write_record(&reading.stored, DiskRecord { next_origin: None, ..reading.record }, None).await? {
                return Ok(());
            }
        }
    }

    /// The head is changed even if it has the setting, since that stops an earlier command that is still on its way.
    async fn switch(&self, name: &str, drain: Option<Command>, change: impl Fn(Switches) -> Switches) -> Result<()> {
        let disk = self.disk(name).await?;
        let first = self.head(&disk).await?;
        if let Some(drain) = drain.clone().filter(|_| change(first.switches) != first.switches) {
            self.make_durable(&disk, drain, &first)
                .await
                .context("the setting is not switched, since the guest would hang")?;
        }
        loop {
            let head = self.head(&disk).await?;
            ensure!(
                !head.marks.restarts_at_poweroff || head.switches.auto_reset || !change(head.switches).auto_reset,
                "the VM of disk {name} has <on_poweroff>restart</on_poweroff>, so libvirt would tell of no shutdown; run \
                 `virsh set-lifecycle-action VM poweroff destroy --live --config`, or shut that VM down, and repeat this"
            );
            let command = Command::Switch { switches: change(head.switches), seen: head.epoch.number };
            match self.command(&disk, command).await? {
                Err(CommandError::Overtaken) => {}
                verdict => break verdict.map(drop).with_context(|| format!("can't change disk {name}"))?,
            }
        }
        if let Some(drain) = drain {
            let unfinished = "the setting is switched, but run this again to be sure that it covers the earlier writes";
            self.make_durable(&disk, drain, &first).await.context(unfinished)?;
        }
        Ok(())
    }
}
