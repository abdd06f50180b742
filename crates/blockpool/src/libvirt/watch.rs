//! The process that stays with a VM while it is on this host, and keeps its stamp true.

use super::admission::{bitmap_refusal, has_bitmaps};
use super::domain::{Domain, Uuid};
use super::stamp::Stamp;
use super::virsh::{self, Event, Events, VirshError};
use super::wanted::Wanted;
use crate::commands::{Handover, Operator};
use crate::manager::background::{log, spawn};
use crate::manager::ending::end_all;
use crate::manager::ledger::{Held, Step};
use crate::manager::site::{Manager, Site};
use anyhow::{Result, bail};
use std::path::Path;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Between two looks at a migration.
const POLL: Duration = Duration::from_millis(100);
/// A guest that has just been resumed may write before libvirt calls it running. So a write blocks the migration only if
/// libvirt has answered this many times in a row, after that write, that the VM is still arriving.
const BLOCKED_AFTER_POLLS: u32 = 20;
/// libvirt is being restarted, or is busy with this VM.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The VM's earlier watcher ends.
pub fn start(site: &Site, vm: &Uuid, may_be_incoming: bool) -> Result<()> {
    let number: u64 = rand::random();
    site.ledger.set_watcher(vm, Some(number))?;
    let incoming = may_be_incoming.then(|| "--incoming".into());
    spawn(site, "watch", incoming.into_iter().chain([vm.to_string(), number.to_string()]))
}

pub async fn watch(config: &Path, vm: &Uuid, number: u64, may_be_incoming: bool) -> Result<()> {
    let site = Site::load(config, Manager::Libvirt)?;
    let watcher = Watcher { site: &site, vm, number };
    while watcher.is_wanted()? {
        let work = async {
            if may_be_incoming {
                watcher.see_migration_through().await?;
            }
            watcher.keep_stamp().await
        };
        if let Err(error) = work.await {
            if let Some(VirshError::Missing(_)) = error.downcast_ref() {
                bail!("{error}; if VM {vm} is saved, it can't be restored");
            }
            sleep(RETRY_PAUSE).await;
        }
    }
    Ok(())
}

struct Watcher<'a> {
    site: &'a Site,
    vm: &'a Uuid,
    number: u64,
}

impl Watcher<'_> {
    fn is_wanted(&self) -> Result<bool> {
        Ok(self.site.ledger.watcher(self.vm)? == Some(self.number))
    }

    /// Makes a migration fail whose destination has to write before it can end, since that write waits for the end (A5).
    ///
    /// A change of the metadata would wait for the whole migration, on one of the few threads that libvirt needs to
    /// finish it. So this only asks for the state.
    async fn see_migration_through(&self) -> Result<()> {
        let (mut operator, mut waiter, mut polls) = (None, None::<String>, 0);
        while self.is_wanted()? && virsh::is_arriving(self.vm)? {
            let operator = match &operator {
                Some(operator) => operator,
                None => operator.insert(self.site.operator().await?),
            };
            if let Some(disk) = &waiter
                && let Some(why) = why_blocked(operator, disk, polls).await
                && let run = virsh::id_of_run(self.vm)?
                && virsh::is_arriving(self.vm)?
                && self.is_wanted()?
            {
                log(&format!("the migration of VM {} is made to fail: {why}", self.vm));
                self.site.ledger.set_watcher(self.vm, None)?;
                let detached = end_all(self.site, self.vm, Step::Detach).await;
                // A QEMU that is hung up on in the middle of a write waits to reconnect. Otherwise it has gone already.
                _ = virsh::destroy(&run);
                return detached;
            }
            waiter = self.disk_with_waiting_write(operator).await?;
            polls = if waiter.is_some() { polls + 1 } else { 0 };
            sleep(POLL).await;
        }
        // The source can never run again (A6). Waiting for its end could hang: QEMU serves no monitor while it resets a
        // device that has a write waiting.
        if self.is_wanted()? && virsh::is_in_postcopy(self.vm)? {
            let operator = self.site.operator().await?;
            for Held { disk, token } in self.site.ledger.held(self.vm)? {
                operator.handover(&disk, Handover::To(token)).await?;
            }
        }
        Ok(())
    }

    async fn disk_with_waiting_write(&self, operator: &Operator) -> Result<Option<String>> {
        let waiting = operator.tokens_waiting_for_handover(&self.site.host).await?;
        Ok(self.site.ledger.held(self.vm)?.into_iter().find(|it| waiting.contains(&it.token)).map(|it| it.disk))
    }

    /// libvirt makes a new stamp wait for a start or a copy of the memory that is under way, so it is ahead of the next.
    async fn keep_stamp(&self) -> Result<()> {
        let mut events = Events::of(self.vm)?;
        let mut event = Some(Event::MemoryMayBeCopied);
        // virsh doesn't say when it has begun to listen.
        let mut missed = Some(Event::MemoryMayBeCopied);
        while self.is_wanted()? {
            // Otherwise the stamp stays, so that XML which was dumped earlier still serves for `virsh save --xml`.
            let is_being_copied = event == Some(Event::Paused) && !virsh::is_paused_by_user(self.vm)?;
            if is_being_copied || event == Some(Event::MemoryMayBeCopied) {
                restamp(self.site, self.vm)?;
            }
            if event.is_some() {
                self.follow_xml().await?;
            }
            event = timeout(RETRY_PAUSE, events.next()).await.ok().transpose()?.or_else(|| missed.take());
        }
        Ok(())
    }

    /// Takes on the disks that the VM has got with no hook, as by `virsh blockcopy`.
    async fn follow_xml(&self) -> Result<()> {
        let (Watcher { site, vm, .. }, domain) = (self, Domain::parse(&virsh::live_xml(self.vm)?)?);
        let held = site.ledger.tokens(vm)?;
        // The VM's end dismisses the watcher before it empties the ledger.
        if !self.is_wanted()? {
            return Ok(());
        }
        for Wanted { disk, name, .. } in site.wanted_by(&domain)?.into_iter().filter(|it| !held.contains_key(&it.disk))
        {
            if let Some(token) = site.operator().await?.take_on_for_vm(&disk, &site.host, &name).await?
                && self.is_wanted()?
            {
                site.ledger.hold(vm, &Held { disk, token })?;
            }
        }
        if domain.stamp.tokens != site.ledger.tokens(vm)? && self.is_wanted()? { restamp(site, vm) } else { Ok(()) }
    }
}

pub fn restamp(site: &Site, vm: &Uuid) -> Result<()> {
    let stamp = Stamp { cannot_migrate: !virsh::gives_reasons(), ..Stamp::new(site.ledger.tokens(vm)?) };
    Ok(virsh::set_stamp(vm, &stamp.to_xml()?)?)
}

/// QEMU stores a new bitmap only in the migration's last step, too late for `prepare` to see it. The guest stands still
/// by then, so that case is not left to wait.
async fn why_blocked(operator: &Operator, disk: &str, polls: u32) -> Option<String> {
    if has_bitmaps(operator, disk).await.unwrap_or(false) {
        return Some(bitmap_refusal(disk));
    }
    (polls >= BLOCKED_AFTER_POLLS).then(|| {
        format!(
            "the destination writes to disk {disk} while the source still has it; with --copy-storage-all, name only the \
             VM's local disks in --migrate-disks"
        )
    })
}
