//! A VM has ended on this host: what becomes of each of its tokens.

use super::admission::GUESSED_VERSION;
use super::domain::{Domain, Layer, Uuid};
use super::files::Files;
use super::lost_logs::has_lost_log;
use super::notes::{Restored, Stage};
use super::save_file::{identity_of, stamp_for_unstamped};
use super::stamp::{SaveNames, Stamp};
use super::wanted::Wanted;
use crate::manager::background::log;
use crate::manager::ending::end_each;
use crate::manager::ledger::{Held, Step};
use crate::manager::site::Site;
use anyhow::{Context, Result};
use blockpool_admin::{Event, Parting};
use blockpool_block::Token;
use blockpool_disk::MarkChange;
use futures::future::try_join_all;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::timeout;

/// A save must end while etcd is down.
const ASK_ETCD_FOR: Duration = Duration::from_secs(5);
/// libvirt waits for this. What is left undone then is done by the restore or the boot that needs it.
const GIVE_BACK_WITHIN: Duration = Duration::from_secs(30);

pub async fn release(site: &Site, domain: &Domain, files: &Files, reason: &str) -> Result<()> {
    if reason == "saved" {
        _ = timeout(ASK_ETCD_FOR, take_on_latest(site, domain)).await;
    }
    let is_late = site.ledger.settle_stamps(&domain.uuid, domain.stamp.serial).unwrap_or(false);
    let new_save = identity_of(&files.managed_save).filter(|file| site.ledger.is_new_save(&domain.uuid, *file));
    // It lacks this run's tokens, but no earlier save has it.
    let unique = new_save
        .and_then(|_| stamp_for_unstamped(domain, &files.managed_save))
        .or(is_late.then(|| domain.stamp.clone()));
    let is_save = reason == "saved" || reason == "-" && (unique.is_some() || !domain.stamp.tokens.is_empty());
    let may_have_copy =
        domain.stamp.serial.is_some_and(|serial| site.ledger.may_have_copy(&domain.uuid, serial).unwrap_or(true));
    let keeps_memory = is_save || matches!(reason, "from-snapshot" | "from snapshot");
    let shared = if keeps_memory { version_of_shared(site, domain).await } else { 0 };
    let name_of_save = |Held { disk, token }: &Held| {
        let stamp = unique.as_ref().unwrap_or(&domain.stamp);
        let SaveNames { certain, unconfirmed } = stamp.save_names(&domain.uuid, disk);
        let is_stamped = stamp.token(disk).is_some_and(|it| it == *token || unique.is_some());
        let name = match new_save {
            // An earlier release's stamp has only one name.
            _ if !is_stamped && (reason != "saved" || certain == unconfirmed) => return None,
            _ if is_stamped && !may_have_copy => certain.0,
            Some(file) => certain.0 ^ file.0,
            None => unconfirmed.0,
        };
        Some(Token(name ^ shared))
    };
    let is_orderly = matches!(reason, "saved" | "migrated" | "shutdown");
    let has_never_run = |stage| match stage {
        Stage::Restoring => !is_orderly,
        Stage::Copying => !is_orderly && domain.announcement.is_some(),
        Stage::Running => false,
        Stage::Booting => reason == "failed",
        // The watcher removes the announcement as soon as the restore has ended.
        Stage::Resumed => reason == "failed" && domain.announcement.is_some(),
    };
    let was_saving = new_save.is_some() || site.ledger.was_saving(&domain.uuid);
    // After a crash the save that the VM came from stays valid if its disks show no write.
    let has_crashed = matches!(reason, "unknown" | "crashed" | "daemon");
    let ends_reservation = !has_crashed || was_saving || site.has_outgrown_restore(domain).unwrap_or(true);
    let drops_versions = keeps_memory && site.shared_by(domain).is_empty() || reason == "-" && !was_saving;
    let is_stale = reason == "migrated" && has_lost_log(site, &domain.uuid);
    if is_stale {
        log(&format!(
            "VM {} has migrated after its daemon and a standby were killed, so its memory may be stale and its disks are \
             not handed over; destroy it, and start it afresh",
            domain.uuid
        ));
    }
    let step = |held: &Held| match step_for(site, domain, held, reason, name_of_save(held)) {
        Step::Handover if is_stale => Step::Detach,
        Step::Part(mut parting) => {
            if parting.may_be_saved && was_saving {
                parting.marks.saved = Some(true);
            }
            Step::Part(Parting { ends_reservation, drops_versions, ..parting })
        }
        step => step,
    };
    let kept = site.ledger.unstarted(&domain.uuid)?.kept;
    end_run(site, &domain.uuid, has_never_run, reason == "failed", step).await?;
    give_back(site, &kept).await
}

/// Brings back what a failed boot has kept, so that tools which read these disks find it too.
pub async fn give_back(site: &Site, disks: &BTreeSet<String>) -> Result<()> {
    let one = async |disk: &String| site.operator().await?.follow(disk, Event::BootHasFailed).await;
    let all = timeout(GIVE_BACK_WITHIN, try_join_all(disks.iter().map(one))).await;
    all.context("the disks don't answer; what the failed start has reset comes back when a VM needs it")?.map(drop)
}

/// The VM may have got a disk too shortly before its save for the watcher to see that.
async fn take_on_latest(site: &Site, domain: &Domain) -> Result<()> {
    let held = site.ledger.tokens(&domain.uuid)?;
    for Wanted { disk, name, .. } in site.wanted_by(domain)?.into_iter().filter(|it| !held.contains_key(&it.disk)) {
        if let Some(token) = site.operator().await?.take_on_for_vm(&disk, &site.host, &name).await? {
            site.ledger.hold(&domain.uuid, &Held { disk, token })?;
        }
    }
    Ok(())
}

/// It becomes part of the saved memory's name, so that a restore notices a change of a disk that the VM only reads.
async fn version_of_shared(site: &Site, domain: &Domain) -> u64 {
    let shared = site.shared_by(domain);
    if shared.is_empty() {
        return 0;
    }
    let own = Vec::from_iter(site.named_sources(domain).map(|source| &*source.disk));
    let find_out = async {
        let operator = site.operator().await?;
        let outdated = operator.outdated_exports(&site.host, &domain.uuid, &shared).await?;
        operator.version_for_save(&own, &shared, outdated).await
    };
    let version = timeout(ASK_ETCD_FOR, find_out).await;
    version.ok().and_then(Result::ok).unwrap_or_else(|| {
        let mut known = site.ledger.shared_at_arrival(&domain.uuid).unwrap_or_default();
        known.retain(|name, _| shared.contains(&**name));
        for held in site.ledger.held(&domain.uuid).unwrap_or_default() {
            _ = site.ledger.owe_reads(held.token, &known);
        }
        shared.iter().fold(0, |sum, name| sum ^ known.get(*name).copied().unwrap_or_else(rand::random))
            & GUESSED_VERSION
    })
}

/// A run has left tokens if the hook was not told of its end. That may have been the save which is now to be restored.
pub async fn end_earlier_run(site: &Site, vm: &Uuid, saved: Option<&Stamp>) -> Result<()> {
    let has_outgrown = matches!(site.ledger.restored(vm)?, Some(Restored::MayHaveWrittenElsewhere));
    let step = |held: &Held| {
        let last_writer = saved.and_then(|it| unconfirmed(it, held));
        let ends_reservation = has_outgrown || last_writer.is_some();
        Step::Part(Parting { last_writer, ends_reservation, ..Parting::default() })
    };
    end_run(site, vm, |stage| matches!(stage, Stage::Restoring | Stage::Copying), false, step).await
}

/// No memory with a serial number is resumed after the bare token, unless the operator confirms the save.
fn unconfirmed(stamp: &Stamp, Held { disk, token }: &Held) -> Option<Token> {
    stamp.token(disk).filter(|stamped| stamped == token && stamp.serial.is_some())
}

/// `has_failed` is libvirt's word that the start did. Without it, a restore whose disks show a write stays used up.
async fn end_run(
    site: &Site,
    vm: &Uuid,
    has_never_run: impl Fn(Stage) -> bool,
    has_failed: bool,
    step: impl Fn(&Held) -> Step,
) -> Result<()> {
    site.ledger.forget_run(vm)?;
    let unstarted = site.ledger.unstarted(vm)?;
    let undo = |held: &Held| {
        let undo = *unstarted.partings.get(&held.token).filter(|_| has_never_run(unstarted.stage))?;
        Some(if unstarted.stage == Stage::Restoring && !has_failed { Parting::default() } else { undo })
    };
    let step = |held: &Held| match step(held) {
        Step::Part(parting) if matches!(unstarted.stage, Stage::Copying | Stage::Running) => {
            Step::Part(Parting { ends_reservation: true, ..parting })
        }
        step => step,
    };
    let steps =
        site.ledger.held(vm)?.into_iter().map(|held| (undo(&held).map_or_else(|| step(&held), Step::Part), held));
    end_each(site, vm, steps.collect()).await?;
    site.ledger.forget_overlays(vm)?;
    site.ledger.drop_unstarted(vm)
}

fn step_for(
    site: &Site,
    domain: &Domain,
    held @ Held { disk, .. }: &Held,
    reason: &str,
    name_of_save: Option<Token>,
) -> Step {
    let source = site.named_sources(domain).find(|source| source.disk == *disk);
    let is_overlaid = source.is_some_and(|source| source.layer == Layer::Backing);
    let is_written = source.is_some_and(|source| source.layer.is_written());
    let overlaid = (is_overlaid || is_written || site.ledger.has_whole_overlay(domain, disk)).then_some(is_overlaid);
    // A disk that the VM got while etcd was down is not marked as used yet.
    let marks = MarkChange { used: source.map(|_| true), overlaid, ..MarkChange::NONE };
    let ended = Parting { marks, ..Parting::default() };
    let memory = source.and(name_of_save);
    Step::Part(match reason {
        // Only this says that the source has not run since it sent its memory (A6). The destination has no token of a disk
        // that was unplugged, so an incoming one is a stray copy's.
        "migrated" if source.is_some() => return Step::Handover,
        "shutdown" | "destroyed" if overlaid == Some(false) => return Step::RetireUncovered,
        "shutdown" | "destroyed" if !is_overlaid => return Step::Retire,
        "saved" if source.is_some() => {
            Parting { last_writer: memory, marks: MarkChange { saved: Some(true), ..marks }, ..ended }
        }
        // Before 10.5 libvirt gives no reason, also for a save.
        "-" => Parting { last_writer: memory, may_be_saved: memory.is_some(), ..ended },
        // A libvirt that has died at the end of a save says one of these afterwards.
        "unknown" | "crashed" | "daemon" => {
            Parting { last_writer: unconfirmed(&domain.stamp, held), may_be_saved: memory.is_some(), ..ended }
        }
        // A revert is about to load memory from the disk, or a snapshot has just stored it.
        "from-snapshot" | "from snapshot" => Parting {
            last_writer: Some(domain.uuid.ended_for_snapshot()),
            marks: MarkChange { saved: source.map(|_| true), ..marks },
            ..ended
        },
        _ => ended,
    })
}
