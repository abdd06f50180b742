//! What each of libvirt's calls leads to.

use super::arrival;
use super::domain::{Access, Domain};
use crate::manager::background::log;
use crate::manager::ending::{end_all, resume_retries};
use crate::manager::ledger::Step;
use crate::manager::site::{Manager, Site};
use anyhow::{Context, Result};
use std::path::Path;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Call {
    Migrate,
    Restore,
    Prepare,
    Started,
    Release(Step),
    Reconnect,
}

/// Reads the VM's XML from standard input. Gives the XML that libvirt is to use in its place, if any.
pub async fn hook(config: &Path, operation: &str, reason: &str) -> Result<Option<String>> {
    let xml = std::io::read_to_string(std::io::stdin()).context("can't read the VM's XML")?;
    let call = match (operation, reason) {
        ("migrate", _) => Call::Migrate,
        ("restore", _) => Call::Restore,
        ("prepare", _) => Call::Prepare,
        ("started", _) => Call::Started,
        // Only this says that the source has not run since it sent its memory (A6).
        ("release", "migrated") => Call::Release(Step::Handover),
        // A restore that has failed may be repeated. Before 10.5 libvirt gives no reason, also for a save.
        ("release", "saved" | "failed" | "-") => Call::Release(Step::Detach),
        ("release", _) => Call::Release(Step::Retire),
        ("reconnect", _) => Call::Reconnect,
        _ => return Ok(None),
    };
    match answer(config, call, &xml).await {
        // libvirt would kill the running VM.
        Err(error) if call == Call::Reconnect => {
            log(&format!("{error:#}"));
            Ok(None)
        }
        answer => answer,
    }
}

/// No trouble of blockpool's may fail a call for a VM that doesn't use it. That includes the VMs of a user's own
/// libvirt, which runs the same hooks with no access to the ledger.
async fn answer(config: &Path, call: Call, xml: &str) -> Result<Option<String>> {
    let domain = Domain::parse(xml)?;
    let may_be_ours = domain.sources.iter().any(|source| source.access != Access::Plain);
    let site = match Site::load(config, Manager::Libvirt) {
        Ok(site) => site,
        Err(error) if may_be_ours => return Err(error),
        Err(_) => return Ok(None),
    };
    let wanted = site.wanted_by(&domain);
    let is_other_vm = wanted.as_ref().is_ok_and(Vec::is_empty);
    match call {
        // It may have had a disk that was unplugged.
        Call::Release(step) => match end_all(&site, &domain.uuid, step).await {
            Err(error) if !is_other_vm => return Err(error),
            _ => {}
        },
        _ if is_other_vm => {}
        Call::Migrate => return wanted.and_then(|_| arrival::announce_migration(&site, &domain, xml)),
        Call::Restore => arrival::announce_restore(&site, &domain, &wanted?)?,
        Call::Prepare => arrival::prepare(&site, &domain, &wanted?).await?,
        // A restored guest runs only after this call.
        Call::Started => site.ledger.drop_stand_ins(&domain.uuid)?,
        Call::Reconnect => {
            resume_retries(&site)?;
            arrival::resume_watch(&site, &domain, &wanted?)?;
        }
    }
    Ok(None)
}
