//! A VM has ended on this host: what becomes of each of its tokens.

use super::domain::{Domain, Layer, Uuid};
use super::stamp::Stamp;
use crate::commands::Parting;
use crate::manager::ending::end_each;
use crate::manager::ledger::{Held, Step};
use crate::manager::site::Site;
use anyhow::Result;
use blockpool_block::Token;
use blockpool_disk::MarkChange;

pub async fn release(site: &Site, domain: &Domain, reason: &str) -> Result<()> {
    end_run(site, &domain.uuid, reason == "failed", |held| step_for(site, domain, held, reason)).await
}

/// A run has left tokens if the hook was not told of its end. That may have been the save which is now to be restored.
pub async fn end_earlier_run(site: &Site, vm: &Uuid, saved: Option<&Stamp>) -> Result<()> {
    let step = |held: &Held| Parting { last_writer: saved.and_then(|it| unconfirmed(it, held)), ..Parting::default() };
    end_run(site, vm, false, |held| Step::Part(step(held))).await
}

/// No memory with a serial number is resumed after the bare token, unless the operator confirms the save.
fn unconfirmed(stamp: &Stamp, Held { disk, token }: &Held) -> Option<Token> {
    stamp.token(disk).filter(|stamped| stamped == token && stamp.serial.is_some())
}

async fn end_run(site: &Site, vm: &Uuid, has_failed: bool, step: impl Fn(&Held) -> Step) -> Result<()> {
    site.ledger.set_watcher(vm, None)?;
    let unstarted = site.ledger.unstarted(vm)?;
    let undo =
        |held: &Held| unstarted.partings.get(&held.token).filter(|_| has_failed || unstarted.is_restore).copied();
    let steps =
        site.ledger.held(vm)?.into_iter().map(|held| (undo(&held).map_or_else(|| step(&held), Step::Part), held));
    end_each(site, vm, steps.collect()).await?;
    site.ledger.drop_unstarted(vm)
}

fn step_for(site: &Site, domain: &Domain, held @ Held { disk, token }: &Held, reason: &str) -> Step {
    let source = site.named_sources(domain).find(|source| source.disk == *disk);
    let is_overlaid = source.is_some_and(|source| source.layer == Layer::Backing);
    let marks = MarkChange { overlaid: is_overlaid.then_some(true), ..MarkChange::NONE };
    let ended = Parting { marks, ..Parting::default() };
    let memory = domain.stamp.memory(disk).filter(|_| source.is_some() && domain.stamp.token(disk) == Some(*token));
    Step::Part(match reason {
        // Only this says that the source has not run since it sent its memory (A6).
        "migrated" => return Step::Handover,
        "shutdown" | "destroyed" if !is_overlaid => return Step::Retire,
        "saved" if source.is_some() => {
            Parting { last_writer: memory, marks: MarkChange { saved: Some(true), ..marks }, ..ended }
        }
        // Before 10.5 libvirt gives no reason, also for a save.
        "-" => Parting { last_writer: memory, may_be_saved: memory.is_some(), ..ended },
        // A libvirt that has died at the end of a save says one of these afterwards.
        "unknown" | "crashed" | "daemon" => Parting { last_writer: unconfirmed(&domain.stamp, held), ..ended },
        _ => ended,
    })
}
