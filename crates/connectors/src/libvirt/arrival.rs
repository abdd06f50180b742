//! A VM is about to run on this host: it starts, is restored, or migrates here.

use super::domain::{Domain, Layer};
use super::files::Files;
use super::lineage::draw_token;
use super::notes::{Restored, Stage, Unstarted};
use super::stamp::{Announcement, Way};
use super::wanted::Wanted;
use super::{admission, announcing, departure, save_file, watch};
use crate::manager::background::log;
use crate::manager::ending::{end, resume_retries, settle};
use crate::manager::ledger::{Held, Step};
use crate::manager::site::Site;
use anyhow::{Context, Result, bail, ensure};
use blockpool_admin::{AttachMode, AttachOptions, Event, Operator, Parting, Planned};
use blockpool_block::Token;
use blockpool_disk::{CommandError, Head, MarkChange};
use futures::future::{join_all, try_join_all};
use std::cell::RefCell;
use std::time::{Duration, Instant};
use tokio::time::timeout;

/// libvirt must get an answer, as it does from an attach.
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

/// How a disk is to be attached.
struct Verdict {
    mode: AttachMode,
    head: Head,
}

async fn in_time<T>(disk: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(GIVE_UP_AFTER, work).await.with_context(|| format!("disk {disk} doesn't answer; see `blockpool status`"))?
}

/// Attaches all of the VM's disks, or none.
pub async fn prepare(site: &Site, domain: &Domain, wanted: &[Wanted], files: &Files) -> Result<()> {
    let (vm, announcement) = (&domain.uuid, announcing::take(site, domain, files)?);
    let saved = announcement.filter(|it| it.way == Way::Restore).map(|it| &it.from);
    departure::end_earlier_run(site, vm, saved).await?;
    resume_retries(site)?;
    let operator = site.operator().await?;
    // A save that is still owed would look like a VM that has run on.
    settle(site, |disk| wanted.iter().any(|it| it.disk == disk)).await?;

    site.ledger.note_overlays(domain)?;
    site.ledger.note_earlier_save(vm, save_file::identity_of(&files.managed_save))?;
    let shared = operator.versions_of(&site.shared_by(domain)).await?;
    site.ledger.note_shared(vm, &shared)?;
    if operator.keeps_versions().await? {
        site.ledger.note_lineage(vm)?;
    }
    if announcement.is_some() {
        site.ledger.note_unplugged(vm, &domain.stamp.unplugged)?;
    }

    if saved.is_some() {
        site.ledger.note_restored(vm, &Restored::On(wanted.iter().map(|it| it.disk.clone()).collect()))?;
    }

    let managed_save = saved.and_then(|_| save_file::identity_if_restored(&files.managed_save));
    // Every disk is judged before the first is changed, so that a refusal changes nothing.
    let judge = async |wanted: &Wanted| {
        let (disk, head) = (&wanted.disk, operator.head_of(&wanted.disk).await?);
        let mode = match announcement {
            None => admission::for_boot(domain, wanted, &head)?,
            Some(Announcement { way: Way::Restore, from }) => {
                let admit = async |head: &Head| {
                    in_time(disk, admission::for_restore(site, &operator, domain, disk, head, from, managed_save)).await
                };
                let mode = admit(&head).await?;
                operator.ensure_can_start(disk).await?;
                if head.owner().is_none() {
                    return Ok(Verdict { mode, head });
                }
                let head = operator.flush_before_restore(disk).await?;
                return Ok(Verdict { mode: admit(&head).await?, head });
            }
            Some(Announcement { way: Way::Migration, from }) => {
                let mode = admission::for_migration(site, &operator, vm, wanted, &head, from).await?;
                return Ok(Verdict { mode, head });
            }
        };
        operator.ensure_can_start(disk).await.map(|()| Verdict { mode, head })
    };
    let verdicts = try_join_all(wanted.iter().map(judge)).await?;

    if saved.is_some() {
        let last_writer = |(wanted, verdict): (&Wanted, &Verdict)| match verdict.mode {
            AttachMode::Reserve { after } => Some((wanted.disk.clone(), after)),
            _ => None,
        };
        site.ledger.note_resumed(vm, &wanted.iter().zip(&verdicts).filter_map(last_writer).collect())?;
    }

    // A revert ends the VM, and starts it from the snapshot's XML, which has the stamp of that time, if any.
    let has_live_xml = domain.stamp.serial.map(|serial| files.is_defined_with(serial)).transpose()? == Some(false);
    let is_snapshots = files.has_snapshot_with(domain.stamp.serial)?;
    if announcement.is_none() && has_live_xml && files.has_memory_with(domain.stamp.serial)? {
        for (wanted, Verdict { head, .. }) in wanted.iter().zip(&verdicts) {
            admission::for_revert_on(&domain.stamp, wanted, head)?;
        }
    }
    if announcement.is_none() && has_live_xml && is_snapshots {
        admission::for_revert(&domain.stamp, &shared)?;
        // The end of the VM has made this the last writer of all its disks, also of those that had left it.
        let mut unplugged = domain.stamp.unplugged.clone();
        unplugged.extend(domain.stamp.tokens.keys().map(|disk| (disk.clone(), vm.ended_for_snapshot())));
        unplugged.retain(|disk, _| wanted.iter().all(|it| it.disk != *disk));
        site.ledger.note_unplugged(vm, &unplugged)?;
    }
    let may_be_revert = if domain.stamp.serial.is_some() { has_live_xml } else { is_snapshots };
    let is_revert = async |disk: &str, head: &Head| {
        let ended = Some(vm.ended_for_snapshot());
        let is_certain = is_snapshots && domain.stamp.serial.is_some() || head.attachments.last_writer == ended;
        anyhow::Ok(may_be_revert && (is_certain || in_time(disk, operator.kept(disk)).await? == ended))
    };

    let stage = match saved {
        Some(_) => Stage::Restoring,
        None if verdicts.iter().any(|it| matches!(it.mode, AttachMode::Reserve { .. })) => Stage::Copying,
        None => Stage::Booting,
    };
    let unstarted = RefCell::new(Unstarted { stage, ..Unstarted::default() });
    let note_undo = |token, parting| {
        unstarted.borrow_mut().partings.insert(token, parting);
        site.ledger.note_unstarted(vm, &unstarted.borrow())
    };
    let note_kept = |disk: &str| {
        unstarted.borrow_mut().kept.insert(disk.into());
        site.ledger.note_unstarted(vm, &unstarted.borrow())
    };
    let newcomer = Newcomer { site, operator: &operator, domain, note_undo: &note_undo, note_kept: &note_kept };
    let attach = async |(wanted, Verdict { mode, head }): (&Wanted, Verdict)| {
        // A later hook may have added the disk.
        let announced = announcement.and_then(|_| domain.stamp.token(&wanted.disk));
        let (disk, token) = (&wanted.disk, announced.unwrap_or_else(|| Token(rand::random())));
        match (announcement.map(|it| it.way), &mode) {
            (None, _) if is_revert(disk, &head).await? => {
                let head = newcomer.make_ready(disk, Event::Return).await?;
                let token = draw_token(wanted.layer, head.version());
                if wanted.layer != Layer::Backing && operator.is_unfit_for_boot(disk, &head).await? {
                    unstarted.borrow_mut().spared.push(token);
                }
                newcomer.attach(wanted, token, mode, &head).await
            }
            (None, _) => newcomer.attach_afresh(wanted).await,
            (Some(Way::Restore), AttachMode::Reserve { after }) => newcomer.reserve(wanted, token, *after).await,
            (Some(_), _) => newcomer.attach_for_migration(wanted, token, mode, head).await,
        }
    };
    let attached: Result<()> = join_all(wanted.iter().zip(verdicts).map(attach)).await.into_iter().collect();
    let is_incoming = announcement.is_some_and(|it| it.way == Way::Migration);
    let prepared = attached.and_then(|()| watch::start(site, vm, files.root(), is_incoming));
    if prepared.is_err()
        && let Err(error) = departure::release(site, domain, files, "failed").await
    {
        log(&format!("{error:#}"));
    }
    prepared
}

/// A guest with memory from elsewhere runs only if this succeeds.
pub async fn started(site: &Site, domain: &Domain, wanted: &[Wanted], files: &Files) -> Result<()> {
    let vm = &domain.uuid;
    let unstarted = site.ledger.unstarted(vm)?;
    if unstarted.stage == Stage::Restoring {
        let operator = site.operator().await?;
        let writes_elsewhere = site.misses_writes_of(domain);
        let resume = async |Held { disk, token }| operator.confirm_restore(&disk, token, writes_elsewhere).await;
        join_all(site.ledger.held(vm)?.into_iter().map(resume)).await.into_iter().collect::<Result<()>>()?;
        return site.ledger.note_unstarted(vm, &Unstarted { stage: Stage::Resumed, ..unstarted });
    }
    if matches!(unstarted.stage, Stage::Copying | Stage::Running) {
        return Ok(());
    }
    if domain.announcement.is_none()
        && let Some(Wanted { disk, .. }) = wanted.iter().find(|it| it.layer.is_written())
    {
        ensure!(
            !files.loads_memory()?,
            "libvirt is loading a snapshot of the memory alone, and disk {disk} may have changed since; {}",
            admission::BOOT
        );
    }
    if !site.ledger.unplugged(vm)?.is_empty() && domain.announcement.is_none() && files.is_booting()? {
        site.ledger.note_unplugged(vm, &[].into())?;
    }
    if !unstarted.spared.is_empty() && files.is_booting()? {
        let mut spared = site.ledger.held(vm)?;
        spared.retain(|it| unstarted.spared.contains(&it.token));
        end(site, vm, spared, Step::Retire).await?;
        bail!(
            "this boot has the XML of one of the VM's snapshots, so its disks with auto-reset could only be reset now; \
             repeat it"
        );
    }
    if !unstarted.kept.is_empty() {
        // The guest runs already. So nothing is undone from now on, and the watcher does what fails here.
        site.ledger.note_unstarted(vm, &Unstarted { stage: Stage::Running, ..Unstarted::default() })?;
        let end = async |Held { disk, token }| {
            in_time(&disk, async { site.operator().await?.end_reservation(&disk, token).await }).await
        };
        let kept = site.ledger.held(vm)?.into_iter().filter(|it| unstarted.kept.contains(&it.disk));
        if let Err(error) = try_join_all(kept.map(end)).await {
            log(&format!("{error:#}; it is tried again until it succeeds"));
            return Ok(());
        }
    }
    site.ledger.drop_unstarted(vm)
}

/// A VM that is to get disks. Each token is in the ledger before its attach is sent.
pub struct Newcomer<'a> {
    pub site: &'a Site,
    pub operator: &'a Operator,
    pub domain: &'a Domain,
    /// Is told how to end each token if the guest never gets the disk.
    pub note_undo: &'a dyn Fn(Token, Parting) -> Result<()>,
    /// Is told of each disk whose earlier content or save is kept until the guest has run.
    pub note_kept: &'a dyn Fn(&str) -> Result<()>,
}

impl Newcomer<'_> {
    pub async fn make_ready(&self, disk: &str, event: Event) -> Result<Head> {
        let ready = in_time(disk, self.operator.follow(disk, event)).await;
        let ready = ready.with_context(|| format!("can't start on disk {disk}"))?;
        if ready.kept.is_some() {
            (self.note_kept)(disk)?;
        }
        Ok(ready.head)
    }

    /// For a guest that knows nothing of the disk's content, which is therefore reset if that is due.
    pub async fn attach_afresh(&self, wanted: &Wanted) -> Result<()> {
        let (disk, began) = (&wanted.disk, Instant::now());
        loop {
            let head =
                self.make_ready(disk, if wanted.layer == Layer::Backing { Event::Return } else { Event::Boot }).await?;
            let token = draw_token(wanted.layer, head.version());
            match self.attach_for_boot(wanted, token, &head).await {
                Err(error)
                    if matches!(error.downcast_ref(), Some(CommandError::Overtaken))
                        && began.elapsed() < GIVE_UP_AFTER =>
                {
                    end(self.site, &self.domain.uuid, vec![Held { disk: disk.clone(), token }], Step::Detach).await?
                }
                outcome => return outcome,
            }
        }
    }

    /// A save lasts until the guest has run or written, also if this host dies meanwhile (A2).
    async fn attach_for_boot(&self, wanted: &Wanted, token: Token, head: &Head) -> Result<()> {
        let Some(after) = head.attachments.last_writer.filter(|_| head.marks.saved && head.attachments.is_empty())
        else {
            return self.attach(wanted, token, AttachMode::Start, head).await;
        };
        (self.note_kept)(&wanted.disk)?;
        let overlaid = |overlaid| MarkChange { overlaid: Some(overlaid), ..MarkChange::NONE };
        let marks = overlaid(wanted.layer == Layer::Backing);
        let earlier = overlaid(wanted.layer == Layer::Backing || head.marks.overlaid);
        let undo = Parting { version: head.version(), marks: earlier, unless_written: true, ..Parting::default() };
        self.attach_with(wanted, token, AttachMode::Reserve { after }, (marks, undo), head).await
    }

    async fn reserve(&self, wanted: &Wanted, token: Token, memory: Token) -> Result<()> {
        let head = self.make_ready(&wanted.disk, Event::Restore(memory)).await?;
        ensure!(head.attachments.last_writer == Some(memory), admission::has_been_in_use(&wanted.disk));
        // That mark has takeovers look for the guest's writes (A2).
        let marks = MarkChange { saved: Some(true), ..MarkChange::NONE };
        // QEMU may write while it loads the memory, but the guest can't run before `started`.
        let undo = Parting::back_to(&head, wanted.layer == Layer::Backing);
        self.attach_with(wanted, token, AttachMode::Reserve { after: memory }, (marks, undo), &head).await
    }

    async fn attach_for_migration(
        &self,
        wanted: &Wanted,
        token: Token,
        mode: AttachMode,
        mut head: Head,
    ) -> Result<()> {
        // libvirt migrates a VM to one place at a time, so that destination has failed and couldn't detach.
        if let (AttachMode::Incoming { .. }, Some(leftover)) = (&mode, head.attachments.incoming) {
            let (disk, source) = (&wanted.disk, head.attachments.current);
            self.operator.detach(disk, leftover.token).await?;
            head = self.operator.head_of(disk).await?;
            ensure!(head.attachments.current == source, "the VM that migrates has just lost disk {disk}");
        }
        // Only a token can leave a last writer, so a new disk that is to be copied to gets one for a moment.
        if let AttachMode::Reserve { after } = mode
            && head.attachments.last_writer != Some(after)
        {
            let first = Token(rand::random());
            self.attach(wanted, first, AttachMode::Start, &head).await?;
            let step = Step::Part(Parting { last_writer: Some(after), ..Parting::default() });
            end(self.site, &self.domain.uuid, vec![Held { disk: wanted.disk.clone(), token: first }], step).await?;
            head = self.operator.head_of(&wanted.disk).await?;
        }
        self.attach(wanted, token, mode, &head).await
    }

    /// Fails if the attachments are no longer those of `head`.
    pub async fn attach(&self, wanted: &Wanted, token: Token, mode: AttachMode, head: &Head) -> Result<()> {
        let marks = match mode {
            AttachMode::Reserve { .. } => MarkChange::NONE,
            _ => MarkChange {
                used: Some(true),
                saved: Some(false),
                overlaid: Some(wanted.layer == Layer::Backing),
                ..MarkChange::NONE
            },
        };
        let mut undo = Parting::back_to(head, wanted.layer == Layer::Backing);
        match mode {
            AttachMode::Start => undo.unless_written = true,
            // That mark is the running source's. With it the undo would wait for a handover, as a save's does.
            AttachMode::Incoming { .. } => undo.marks.saved = None,
            // A copy of the storage writes to the disk before the guest has it.
            AttachMode::Reserve { after } if after == self.domain.uuid.failed_copy() => undo.version = None,
            AttachMode::Reserve { .. } | AttachMode::Resume { .. } => {}
        }
        self.attach_with(wanted, token, mode, (marks, undo), head).await
    }

    async fn attach_with(
        &self,
        wanted: &Wanted,
        token: Token,
        mode: AttachMode,
        (marks, undo): (MarkChange, Parting),
        head: &Head,
    ) -> Result<()> {
        (self.note_undo)(token, undo)?;
        self.site.ledger.hold(&self.domain.uuid, &Held { disk: wanted.disk.clone(), token })?;
        let restarts_at_poweroff = Some(self.domain.restarts_on_poweroff && wanted.layer.is_written());
        let options = AttachOptions {
            name: Some(wanted.name.clone()),
            vhost_user: wanted.is_vhost_user,
            mode,
            marks: MarkChange { restarts_at_poweroff, ..marks },
            planned: Some(Planned { token, seen: head.attachments_since }),
            ..self.site.attach_options()
        };
        self.operator.attach(&wanted.disk, options).await.map(drop)
    }
}
