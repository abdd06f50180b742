//! What each of libvirt's calls leads to.

use super::domain::{Access, Domain};
use super::files::Files;
use super::stamp::Way;
use super::{admission, announcing, arrival, departure, pin, readers, save_file, virsh, watch};
use crate::manager::background::{log, logged};
use crate::manager::ending::{resume_retries, tell_of_save};
use crate::manager::site::{Manager, Site};
use anyhow::{Context, Result, ensure};
use std::path::Path;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Call<'a> {
    Migrate,
    Restore,
    Prepare,
    Started,
    Stopped,
    Release { reason: &'a str },
    Reconnect,
}

/// Reads the VM's XML from standard input. Gives the XML that libvirt is to use in its place, if any.
pub async fn hook(config: &Path, files: &Files, operation: &str, reason: &str) -> Result<Option<String>> {
    let xml = std::io::read_to_string(std::io::stdin()).context("can't read the VM's XML")?;
    let call = match operation {
        "migrate" => Call::Migrate,
        "restore" => Call::Restore,
        "prepare" => Call::Prepare,
        "started" => Call::Started,
        "stopped" => Call::Stopped,
        "release" => Call::Release { reason },
        "reconnect" => Call::Reconnect,
        _ => return Ok(None),
    };
    match answer(config, files, call, &xml).await {
        // libvirt would kill the running VM, or delete the managed save. `restore` fails only for XML that can't be read,
        // which `prepare` then refuses.
        Err(error) if matches!(call, Call::Reconnect | Call::Restore | Call::Stopped) => {
            log(&format!("{error:#}"));
            Ok(None)
        }
        answer => answer,
    }
}

/// No trouble of blockpool's may fail a call for a VM that doesn't use it. That includes the VMs of a user's own
/// libvirt, which runs the same hooks with no access to the ledger.
async fn answer(config: &Path, files: &Files, call: Call<'_>, xml: &str) -> Result<Option<String>> {
    let mut domain = Domain::parse(xml)?;
    let may_be_ours = domain.sources.iter().any(|source| source.access != Access::Plain);
    if may_be_ours && call == Call::Restore {
        domain.stamp = save_file::stamp_of(&domain, &files.managed_save);
    }
    let site = match Site::load(config, Manager::Libvirt) {
        Ok(site) => site,
        Err(_) if !may_be_ours => return Ok(None),
        Err(error) if call == Call::Restore => {
            log(&format!("{error:#}"));
            return Ok(Some(announcing::announce(&domain, Way::Restore, [].iter())?.1));
        }
        // libvirt tells the reason only once.
        Err(error) if matches!(call, Call::Release { .. }) => {
            let mut sites = domain.sources.iter().filter_map(|it| Site::at(&it.socket, config, Manager::Libvirt).ok());
            sites.find(|site| site.ledger.held(&domain.uuid).is_ok_and(|held| !held.is_empty())).ok_or(error)?
        }
        Err(error) => return Err(error),
    };
    let wanted = site.wanted_by(&domain);
    let is_other_vm = wanted.as_ref().is_ok_and(Vec::is_empty);
    let announce = |way| announcing::announce(&domain, way, site.named_sources(&domain));
    // The restore or migration of a VM with no disk to attach is not announced, so only its QEMU shows that it boots.
    let is_new_start = match call {
        Call::Prepare => !is_other_vm && wanted.is_ok() && domain.announcement.is_none(),
        Call::Started => is_other_vm && files.is_booting().unwrap_or(false) && !files.loads_memory().unwrap_or(true),
        _ => false,
    };
    if is_new_start {
        pin::ensure_pinned(&site, &domain)?;
    }
    // A disk may be reset between the two calls. By the second, this host's QEMU is bound to the content that it has opened.
    if call == Call::Migrate || call == Call::Started && files.loads_memory().unwrap_or(false) {
        readers::ensure_can_migrate(&site, &domain).await?;
    }
    // Its disks may have changed since it was saved.
    let ends_save = call == Call::Started && site.ledger.has_told_of_save(&domain.uuid);
    if ends_save || is_other_vm && !site.shared_by(&domain).is_empty() {
        _ = logged(follow_reader(&site, &domain, files, call).await);
    }
    match call {
        // It may have had a disk that was unplugged.
        Call::Release { reason } => match departure::release(&site, &domain, files, reason).await {
            Err(error) if !is_other_vm => return Err(error),
            _ => {}
        },
        _ if is_other_vm => {}
        Call::Migrate => {
            wanted?;
            ensure!(virsh::gives_reasons(), admission::OLD_LIBVIRT);
            let (serial, xml) = announce(Way::Migration)?;
            return site.ledger.announce(serial).map(|()| Some(xml));
        }
        Call::Restore => {
            let (serial, xml) = announce(Way::Restore)?;
            site.ledger.announce(serial).unwrap_or_else(|error| log(&format!("{error:#}")));
            return Ok(Some(xml));
        }
        Call::Prepare => arrival::prepare(&site, &domain, &wanted?, files).await?,
        Call::Started => arrival::started(&site, &domain, &wanted?, files).await?,
        // libvirt may not give the reason afterwards, and has removed its status by then.
        Call::Stopped if files.is_saving()? => site.ledger.note_saving(&domain.uuid)?,
        Call::Stopped => {}
        Call::Reconnect => {
            watch::start(&site, &domain.uuid, files.root(), true)?;
            resume_retries(&site)?;
        }
    }
    Ok(None)
}

/// No head tells of the save of a VM that only reads our disks, so the site is told under the VM's UUID (R35).
async fn follow_reader(site: &Site, domain: &Domain, files: &Files, call: Call<'_>) -> Result<()> {
    let vm = &domain.uuid;
    match call {
        Call::Started => tell_of_save(site, vm, &[].into()).await,
        Call::Stopped if files.is_saving()? => site.ledger.note_saving(vm),
        // libvirt may give no reason for a save, or another if it has died at the end of one.
        Call::Release { reason } if reason == "saved" || site.ledger.was_saving(vm) => {
            tell_of_save(site, vm, &site.shared_by(domain)).await
        }
        _ => Ok(()),
    }
}
