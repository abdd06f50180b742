//! Hot-plug, for which libvirt calls no hook.

use super::arrival::Newcomer;
use super::disk_xml::DiskXml;
use super::domain::{Domain, Layer};
use super::notes::Restored;
use super::wanted::{Wanted, ensure_memory_is_mappable};
use super::{admission, departure, virsh, watch};
use crate::manager::background::log;
use crate::manager::ending::{end, end_each};
use crate::manager::ledger::{Held, Step};
use crate::manager::site::{Manager, Site};
use anyhow::{Context, Result, ensure};
use blockpool_admin::AttachMode;
use blockpool_block::Token;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::Path;

/// From then on the hook treats the disk like the VM's others.
pub async fn plug(config: &Path, vm: &str, request: &DiskXml, is_persistent: bool) -> Result<()> {
    let (site, uuid, name) = (Site::load(config, Manager::Libvirt)?, virsh::uuid_of(vm)?, request.attachment_name()?);
    ensure!(
        virsh::is_running(&uuid)?,
        "{vm} is not running on this host; add what `blockpool libvirt xml` prints to its definition"
    );
    let (operator, disk) = (site.operator().await?, &request.disk);
    let xml = request.element(&site, &operator, &name).await?;
    let domain = Domain::parse(&virsh::live_xml(&uuid)?)?;
    ensure!(site.named_sources(&domain).all(|it| it.disk != *disk), "{vm} has disk {disk} already");
    if request.vhost_user {
        ensure_memory_is_mappable(&domain, disk)?;
    }

    // The disks that the VM was restored on won't show what it writes to this one.
    if site.ledger.restored(&uuid)?.is_some() {
        site.ledger.note_restored(&uuid, &Restored::MayHaveWrittenElsewhere)?;
        for Held { disk, token } in site.ledger.held(&uuid)? {
            if operator.has_disk(&disk).await? {
                operator.end_reservation(&disk, token).await?;
            }
        }
    }

    // The VM has had this disk before, if it has been unplugged. It then gets back what it has written.
    let earlier = Vec::from_iter(site.ledger.held(&uuid)?.into_iter().filter(|earlier| earlier.disk == *disk));
    let own = Vec::from_iter(earlier.iter().map(|it| it.token).chain(site.ledger.unplugged(&uuid)?.remove(disk)));
    // They stay in the ledger until this has succeeded, since nothing else says whose the disk is.
    for token in &own {
        operator.detach(disk, *token).await?;
    }
    operator.ensure_can_start(disk).await?;
    let head = operator.head_of(disk).await?;
    let is_its_own = own.iter().flat_map(|it| [*it, it.retired()]).any(|it| head.attachments.last_writer == Some(it));

    let undo = RefCell::new(Vec::new());
    let note_undo = |token, parting| {
        undo.borrow_mut().push((Step::Part(parting), Held { disk: disk.clone(), token }));
        Ok(())
    };
    let kept = RefCell::new(BTreeSet::new());
    let note_kept = |disk: &str| {
        kept.borrow_mut().insert(disk.to_owned());
        Ok(())
    };
    let newcomer =
        Newcomer { site: &site, operator: &operator, domain: &domain, note_undo: &note_undo, note_kept: &note_kept };
    let wanted = Wanted { disk: disk.clone(), name, layer: Layer::Raw, is_vhost_user: request.vhost_user };
    admission::for_boot(&domain, &wanted, &head)?;
    let plugged = async {
        if is_its_own {
            newcomer.attach(&wanted, Token(rand::random()), AttachMode::Start, &head).await?;
        } else {
            newcomer.attach_afresh(&wanted).await?;
        }
        operator.plug(&site.host, &format!("{disk}@{}", wanted.name)).await?;
        anyhow::Ok(virsh::attach_device(&uuid, &xml, is_persistent)?)
    };
    if let Err(error) = plugged.await {
        // A libvirt that has died meanwhile may have given it to the guest.
        let after = virsh::live_xml(&uuid).ok().and_then(|xml| Domain::parse(&xml).ok());
        let is_refused = after.is_some_and(|domain| site.named_sources(&domain).all(|it| it.disk != *disk));
        let undo = undo.take();
        let steps = undo.iter().map(|(step, held)| (if is_refused { *step } else { Step::Detach }, held.clone()));
        end_each(&site, &uuid, steps.collect()).await?;
        if let Some((_, last_writer)) = undo.last().filter(|_| is_its_own && !is_refused) {
            site.ledger.hold(&uuid, last_writer)?;
        }
        if is_refused && let Err(error) = departure::give_back(&site, &kept.take()).await {
            log(&format!("{error:#}"));
        }
        return Err(error);
    }
    if let Some((_, Held { token, .. })) = undo.take().pop().filter(|_| !kept.take().is_empty()) {
        operator.end_reservation(disk, token).await.unwrap_or_else(|error| log(&format!("{error:#}")));
    }
    end(&site, &uuid, earlier, Step::Detach).await?;
    watch::start(&site, &uuid, Path::new("/"), false)
        .and_then(|()| watch::restamp(&site, &uuid, site.ledger.watcher(&uuid)?.context("it has ended")?))
        .map(drop)
        .with_context(|| {
            format!("{vm} has disk {disk}, but if it is saved before its next start, it can't be restored")
        })
}
