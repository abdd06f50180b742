//! What each of libvirt's calls leads to.

use super::arrival;
use super::background::log;
use super::domain::{Access, Domain};
use super::ending::{end_all, resume_retries, stop};
use super::ledger::Step;
use super::site::Site;
use anyhow::{Context, Result};
use std::path::Path;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Call {
    Migrate,
    Restore,
    Prepare,
    Started,
    Release(Step),
    /// A release whose VM has stopped with no save.
    Stop,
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
        // Only this reason says that the source has not run since it sent its memory (A6).
        ("release", "migrated") => Call::Release(Step::Handover),
        ("release", "shutdown" | "destroyed" | "crashed") => Call::Stop,
        ("release", _) => Call::Release(Step::Detach),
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

async fn answer(config: &Path, call: Call, xml: &str) -> Result<Option<String>> {
    let domain = Domain::parse(xml)?;
    let may_be_ours = domain.sources.iter().any(|source| source.access != Access::Plain);
    let site = match Site::load(config) {
        Ok(site) => site,
        Err(error) if may_be_ours => return Err(error),
        Err(_) => return Ok(None),
    };
    match call {
        Call::Migrate => return arrival::announce_migration(&site, &domain, xml),
        Call::Restore => arrival::announce_restore(&site, &domain)?,
        Call::Prepare => arrival::prepare(&site, &domain).await?,
        // A restored guest runs only after this call.
        Call::Started => site.ledger.drop_stand_ins(&domain.uuid)?,
        Call::Release(step) => end_all(&site, &domain.uuid, step).await?,
        Call::Stop => stop(&site, &domain.uuid).await?,
        Call::Reconnect => {
            resume_retries(&site)?;
            arrival::resume_watch(&site, &domain)?;
        }
    }
    Ok(None)
}
