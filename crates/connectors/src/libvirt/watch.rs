//! The process that stays with a VM while it is on this host, and keeps its stamp true.

use super::admission::{bitmap_refusal, has_bitmaps};
use super::domain::{Domain, Layer, Uuid};
use super::early_snapshots::stamp_early_snapshots;
use super::files::Files;
use super::notes::{Restored, Stage, Unstarted};
use super::stamp::Stamp;
use super::virsh::{self, Event, Events, Pause, VirshError};
use super::wanted::Wanted;
use crate::manager::background::{log, spawn};
use crate::manager::ending::{end_all, resume_retries};
use crate::manager::ledger::{Held, Step};
use crate::manager::site::{Manager, Site};
use anyhow::{Result, bail, ensure};
use blockpool_admin::{Handover, Operator};
use blockpool_block::Token;
use blockpool_daemon::token_open_here;
use blockpool_disk::MarkChange;
use futures::future::join_all;
use std::collections::BTreeSet;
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
/// The rest of the watcher's work needs no etcd, and must go on without it.
const ASK_ETCD_FOR: Duration = Duration::from_secs(10);
const ASK_DAEMON_FOR: Duration = Duration::from_secs(2);

/// The VM's earlier watcher ends.
pub fn start(site: &Site, vm: &Uuid, root: &Path, may_be_incoming: bool) -> Result<()> {
    let number: u64 = rand::random();
    site.ledger.set_watcher(vm, Some(number))?;
    let incoming = may_be_incoming.then(|| "--incoming".into());
    spawn(
        site,
        "watch",
        incoming.into_iter().chain([format!("--root={}", root.display()), vm.to_string(), number.to_string()]),
    )
}

/// After an upgrade. A libvirt that is down needs none of this, since it calls the hook for each VM when it starts.
pub fn replace_all(site: &Site) -> Result<()> {
    for vm in site.ledger.vms_with_tokens()? {
        if virsh::is_running(&vm).unwrap_or(false) {
            start(site, &vm, Path::new("/"), true)?;
        }
    }
    resume_retries(site)
}

fn live_domain(vm: &Uuid) -> Result<Domain> {
    Domain::parse(&virsh::live_xml(vm)?)
}

pub async fn watch(config: &Path, vm: &Uuid, root: &Path, number: u64, may_be_incoming: bool) -> Result<()> {
    let site = Site::load(config, Manager::Libvirt)?;
    let _lock = site.ledger.begin_watching(number)?;
    super::vouching::start(Site::load(config, Manager::Libvirt)?, vm.clone(), root.into())?;
    super::lost_logs::start(Site::load(config, Manager::Libvirt)?, vm.clone())?;
    let mut watcher = Watcher {
        site: &site,
        vm,
        root,
        number,
        left: BTreeSet::new(),
        unmarked: BTreeSet::new(),
        overlaid: BTreeSet::new(),
        has_closed_restore: false,
        owes_etcd: false,
        insertions: BTreeSet::new(),
        has_seen_restart: false,
    };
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
    root: &'a Path,
    number: u64,
    /// The tokens whose disks have been seen to leave the VM.
    left: BTreeSet<Token>,
    /// The tokens that were taken on without etcd, so that their disks are not yet marked as used.
    unmarked: BTreeSet<Token>,
    /// The tokens whose disks this process has marked so.
    overlaid: BTreeSet<Token>,
    /// This process has made sure that the save which the VM came from is never given back.
    has_closed_restore: bool,
    /// Something of the last XML has yet to be noted, since etcd has not answered.
    owes_etcd: bool,
    /// Those of the XML for which the versions were last noted.
    insertions: BTreeSet<(String, String)>,
    /// The heads may say that the VM restarts at a poweroff.
    has_seen_restart: bool,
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
    /// Without a copy the stamp stays, so that XML which was dumped earlier still serves for `virsh save --xml`.
    async fn keep_stamp(&mut self) -> Result<()> {
        let (site, vm) = (self.site, self.vm);
        let mut events = Events::of(vm)?;
        self.end_reservations().await?;
        let mut serial = self.catch_up(site.ledger.uncopied(vm)?)?;
        let files = Files::of(self.root, &live_domain(vm)?.name);
        stamp_early_snapshots(site, vm, &files);
        // virsh doesn't say when it has begun to listen.
        let (mut may_have_missed, mut has_news, mut followed) = (true, true, None);
        while self.is_wanted()? {
            // No event tells of a snapshot of the disks alone.
            let change = files.last_change();
            has_news |= change.is_some() && change != std::mem::replace(&mut followed, change);
            let domain = has_news.then(|| live_domain(vm)).transpose()?;
            if let Some(domain) = &domain
                && self.take_on_open_disks(domain)?
            {
                serial = restamp(site, vm, self.number)?;
                continue;
            }
            let follow = async {
                self.end_reservations().await?;
                anyhow::Ok(if let Some(domain) = domain { Some(self.follow_xml(domain).await?) } else { None })
            };
            let changed_again = async {
                sleep(RETRY_PAUSE).await;
                while files.last_change().is_none_or(|last| Some(last) == change) {
                    sleep(RETRY_PAUSE).await;
                }
            };
            // That may wait for etcd, and a copy of the memory or an overlay must not. It is begun again after any news.
            let event = tokio::select! {
                biased;
                stamp = follow => {
                    if let Some(stamp) = stamp? {
                        if stamp.tokens != site.ledger.tokens(vm)? && self.is_wanted()? {
                            serial = restamp(site, vm, self.number)?;
                        } else if stamp.serial == serial {
                            self.add_shared_to(stamp)?;
                        }
                        unstamp_definition(vm, &files)?;
                    }
                    timeout(RETRY_PAUSE, events.next()).await.ok()
                }
                event = events.next() => Some(event),
                () = changed_again => None,
            };
            has_news = event.is_some() || may_have_missed || self.owes_etcd;
            match event {
                _ if !self.is_wanted()? => {}
                None if may_have_missed => (serial, may_have_missed) = (self.catch_up(serial)?, false),
                Some(Ok(Event::Paused)) if is_harmless_pause(vm, &files, serial, &mut events).await? => {}
                Some(Ok(Event::Paused | Event::MemoryMayBeCopied)) => {
                    serial = self.restamp_after_copy(serial, &mut events).await?
                }
                Some(Ok(Event::XmlMayHaveChanged | Event::Resumed)) | None => {}
                Some(Err(error)) => {
                    site.ledger.set_uncopied(vm, if may_have_missed { self.catch_up(serial)? } else { serial })?;
                    return Err(error.into());
                }
            }
        }
        Ok(())
    }

    /// A restart at a poweroff hides each shutdown from the hook. So the heads are told, which refuses `auto-reset on`, and
    /// if a disk has auto-reset already, the setting is taken back.
    async fn guard_auto_reset(&mut self, domain: &Domain) -> Result<()> {
        self.has_seen_restart |= domain.restarts_on_poweroff;
        if !self.has_seen_restart {
            return Ok(());
        }
        let (operator, vm, held) = (self.site.operator().await?, self.vm, self.site.ledger.tokens(self.vm)?);
        for Wanted { disk, layer, .. } in self.site.wanted_by(domain)? {
            let restarts = domain.restarts_on_poweroff && layer.is_written();
            let has_auto_reset = async || anyhow::Ok(operator.head_of(&disk).await?.switches.auto_reset);
            if let Some(token) = held.get(&disk)
                && !(restarts && has_auto_reset().await?)
            {
                let marks = MarkChange { restarts_at_poweroff: Some(restarts), ..MarkChange::NONE };
                operator.mark(&disk, *token, marks).await?;
            }
            if restarts && has_auto_reset().await? && self.is_wanted()? {
                virsh::end_at_poweroff(vm)?;
                log(&format!("VM {vm} ends at its next poweroff after all, since disk {disk} has auto-reset"));
                return Ok(());
            }
        }
        self.has_seen_restart = domain.restarts_on_poweroff;
        Ok(())
    }

    /// Once the guest runs, no earlier memory fits its disks.
    async fn end_reservations(&self) -> Result<()> {
        let (ledger, vm) = (&self.site.ledger, self.vm);
        let may_be_reserved = || anyhow::Ok(matches!(ledger.unstarted(vm)?.stage, Stage::Restoring | Stage::Copying));
        // `started` may come between the first two looks.
        if may_be_reserved()? && virsh::guest_runs(vm)? && may_be_reserved()? && self.is_wanted()? {
            ledger.note_unstarted(vm, &Unstarted { stage: Stage::Running, ..Unstarted::default() })?;
        }
        if ledger.unstarted(vm)?.stage == Stage::Running {
            let (held, operator) = (ledger.held(vm)?, self.site.operator().await?);
            for Held { disk, token } in held {
                operator.end_reservation(&disk, token).await?;
            }
            if self.is_wanted()? {
                ledger.drop_unstarted(vm)?;
            }
        }
        Ok(())
    }

    /// A save that was waiting in libvirt may come before the new stamp, so the ledger is told if the guest runs on.
    async fn restamp_after_copy(&self, mut copied: Option<u64>, events: &mut Events) -> Result<Option<u64>> {
        let mut is_due = true;
        while std::mem::take(&mut is_due) && self.is_wanted()? {
            let (stamp, vm) = (next_stamp(self.site, self.vm, self.number)?, self.vm.clone());
            let xml = stamp.to_xml()?;
            let mut setting = tokio::task::spawn_blocking(move || virsh::set_stamp(&vm, &xml));
            loop {
                tokio::select! {
                    biased;
                    Ok(event) = events.next() => match (event, copied) {
                        (Event::Resumed, Some(copied)) => self.site.ledger.note_outrun(self.vm, copied)?,
                        (Event::Paused | Event::MemoryMayBeCopied, _) => is_due = true,
                        _ => {}
                    },
                    set = &mut setting => break set??,
                }
            }
            copied = stamp.serial;
        }
        Ok(copied)
    }

    /// For a time without events, before which no copy of the memory had this serial number. Gives one that none has now.
    fn catch_up(&self, uncopied: Option<u64>) -> Result<Option<u64>> {
        let is_unchanged = uncopied.is_some() && live_domain(self.vm)?.stamp.serial == uncopied;
        if !self.is_wanted()? {
            return Ok(None);
        }
        // libvirt is back, and would forget its jobs in another restart.
        self.site.ledger.set_uncopied(self.vm, None)?;
        let stays = is_unchanged && !virsh::has_had_job(self.vm).unwrap_or(true);
        // A new stamp would wait for that migration, on one of the few threads that libvirt needs to finish it.
        while is_unchanged && !stays && self.is_wanted()? && virsh::is_migrating_away(self.vm).unwrap_or(false) {
            std::thread::sleep(RETRY_PAUSE);
        }
        if stays { Ok(uncopied) } else { restamp(self.site, self.vm, self.number) }
    }

    /// For the disks that the VM has got with no hook, as by `virsh blockcopy`. This needs no etcd, since a save doesn't.
    /// True if there were any.
    fn take_on_open_disks(&mut self, domain: &Domain) -> Result<bool> {
        let (held, wanted) = (self.site.ledger.tokens(self.vm)?, self.site.wanted_by(domain)?);
        let gone = held.iter().filter(|(disk, _)| wanted.iter().all(|it| it.disk != **disk));
        self.left.extend(gone.map(|(_, token)| token));
        let mut has_new = false;
        for Wanted { disk, name, .. } in wanted {
            let own = held.get(&disk).copied();
            if self.may_replace(own)
                && let Some(token) = token_open_here(&self.site.socket, &format!("{disk}@{name}"))
                && own != Some(token)
                && self.is_wanted()?
            {
                self.hold(&disk, token, own)?;
                self.unmarked.insert(token);
                has_new = true;
            }
        }
        Ok(has_new)
    }

    /// A new token of a disk that has stayed in the VM is another VM's.
    fn may_replace(&self, own: Option<Token>) -> bool {
        own.is_none_or(|own| self.left.contains(&own))
    }

    fn hold(&mut self, disk: &str, token: Token, earlier: Option<Token>) -> Result<()> {
        let held = |token| Held { disk: disk.into(), token };
        if let Some(earlier) = earlier.filter(|earlier| *earlier != token) {
            self.site.ledger.end(self.vm, held(earlier), Step::Detach)?;
            resume_retries(self.site)?;
        }
        self.left.remove(&token);
        self.site.ledger.hold(self.vm, &held(token))
    }

    /// Takes on any other new disks, and tells the heads of them and of overlays. Gives the VM's stamp.
    async fn follow_xml(&mut self, domain: Domain) -> Result<Stamp> {
        let (site, vm) = (self.site, self.vm);
        let (held, wanted) = (site.ledger.tokens(vm)?, site.wanted_by(&domain)?);
        // The VM's end dismisses the watcher before it empties the ledger.
        if !self.is_wanted()? {
            return Ok(domain.stamp);
        }
        site.ledger.note_overlays(&domain)?;
        if !self.has_closed_restore && site.has_outgrown_restore(&domain)? {
            site.ledger.note_restored(vm, &Restored::MayHaveWrittenElsewhere)?;
            // Only a head can end the reservation, and that waits for etcd. Either keeps the save from coming back.
            join_all(held.values().map(|token| timeout(ASK_DAEMON_FOR, site.use_save_up(*token)))).await;
            for (disk, token) in &held {
                site.operator().await?.end_reservation(disk, *token).await?;
            }
            self.has_closed_restore = true;
        }
        for Wanted { disk, name, layer, .. } in wanted {
            let mut own = held.get(&disk).copied();
            if self.may_replace(own)
                && let Some(token) = site.operator().await?.take_on_for_vm(&disk, &site.host, &name).await?
                && self.is_wanted()?
            {
                self.hold(&disk, token, own.replace(token))?;
            }
            if let Some(token) = own.filter(|own| self.unmarked.contains(own)) {
                site.operator().await?.mark_as_used(&disk, token).await?;
                self.unmarked.remove(&token);
            }
            if let Some(token) = own.filter(|own| layer == Layer::Backing && !self.overlaid.contains(own)) {
                let operator = site.operator().await?;
                operator.end_reservation(&disk, token).await?;
                operator.mark(&disk, token, MarkChange { overlaid: Some(true), ..MarkChange::NONE }).await?;
                self.overlaid.insert(token);
            }
            if let Some(token) = own.filter(|own| layer.is_written() && self.overlaid.contains(own)) {
                site.operator().await?.uncover(&disk, token).await?;
                self.overlaid.remove(&token);
            }
        }
        let guarded = timeout(ASK_ETCD_FOR, self.guard_auto_reset(&domain)).await;
        let noted = timeout(ASK_ETCD_FOR, self.note_shared(&domain)).await;
        self.owes_etcd = !matches!((guarded, noted), (Ok(Ok(())), Ok(Ok(()))));
        Ok(domain.stamp)
    }

    /// For the read-only disks that the VM has got or lost with no hook, such as CDs.
    async fn note_shared(&mut self, domain: &Domain) -> Result<()> {
        let (mut names, noted) = (self.site.shared_by(domain), self.site.ledger.shared_at_arrival(self.vm)?);
        let mut versions = noted.clone();
        let is_reinserted = |name: &String| {
            let earlier = Vec::from_iter(self.insertions.iter().filter(|(export, _)| export == name));
            !earlier.is_empty() && !earlier.iter().any(|it| domain.insertions.contains(it))
        };
        versions.retain(|name, _| !is_reinserted(name) && names.remove(&**name));
        if !names.is_empty() {
            versions.extend(self.site.operator().await?.versions_of(&names).await?);
        }
        if versions != noted && self.is_wanted()? {
            self.site.ledger.note_shared(self.vm, &versions)?;
        }
        self.insertions.clone_from(&domain.insertions);
        Ok(())
    }

    /// Only a revert reads those versions, so the serial number stays.
    fn add_shared_to(&self, stamp: Stamp) -> Result<()> {
        let shared = self.site.ledger.shared_at_arrival(self.vm)?;
        if shared.iter().any(|(name, version)| stamp.shared.get(name) != Some(version)) && self.is_wanted()? {
            virsh::set_stamp(self.vm, &Stamp { shared, ..stamp }.to_xml()?)?;
        }
        Ok(())
    }
}

/// Whether the pause that libvirt has just told of is known to leave no memory that could be resumed.
async fn is_harmless_pause(vm: &Uuid, files: &Files, serial: Option<u64>, events: &mut Events) -> Result<bool> {
    let has_had_no_job = async {
        loop {
            match events.next().await {
                Ok(Event::XmlMayHaveChanged) => {}
                event => return matches!(event, Ok(Event::Resumed)),
            }
        }
    };
    Ok(match virsh::pause_of(vm)? {
        Pause::Harmless => true,
        Pause::MayCopyMemory => false,
        // No event tells of an internal snapshot.
        Pause::Over => timeout(RETRY_PAUSE, has_had_no_job).await == Ok(true) && !files.has_snapshot_with(serial)?,
    })
}

/// A revert is told from a boot by a stamp that the definition lacks.
fn unstamp_definition(vm: &Uuid, files: &Files) -> Result<()> {
    if files.is_defined_with_stamp()?
        && let Err(error) = virsh::remove_stamp_from_definition(vm)
    {
        log(&format!("can't remove blockpool's element from the definition of VM {vm}: {error}"));
    }
    Ok(())
}

fn next_stamp(site: &Site, vm: &Uuid, watcher: u64) -> Result<Stamp> {
    let stamp = Stamp {
        cannot_migrate: !virsh::gives_reasons(),
        has_lineage: site.ledger.has_lineage(vm),
        unplugged: site.ledger.unplugged(vm)?,
        resumed: site.ledger.resumed(vm)?,
        shared: site.ledger.shared_at_arrival(vm)?,
        ..Stamp::new(site.ledger.tokens(vm)?)
    };
    // The VM's end dismisses the watcher before it empties the ledger.
    ensure!(site.ledger.watcher(vm)? == Some(watcher), "VM {vm} has ended");
    site.ledger.note_sent(vm, stamp.serial).map(|()| stamp)
}

/// Gives the new serial number.
pub fn restamp(site: &Site, vm: &Uuid, watcher: u64) -> Result<Option<u64>> {
    let stamp = next_stamp(site, vm, watcher)?;
    virsh::set_stamp(vm, &stamp.to_xml()?)?;
    Ok(stamp.serial)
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
