//! Hot-plug, for which libvirt calls no hook.

use super::disk_xml::DiskXml;
use super::virsh;
use crate::commands::AttachMode;
use crate::manager::ending::end;
use crate::manager::ledger::{Held, Step};
use crate::manager::site::{Manager, Site};
use anyhow::{Context, Result, ensure};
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
    let held = Held { disk: disk.clone(), token: site.attach(&operator, disk, &name, AttachMode::Start).await? };
    // The VM has had this disk before, if it has been unplugged.
    let earlier = Vec::from_iter(site.ledger.held(&uuid)?.into_iter().filter(|earlier| earlier.disk == *disk));
    site.ledger.hold(&uuid, &held)?;
    end(&site, &uuid, earlier, Step::Detach).await?;
    if let Err(error) = virsh::attach_device(&uuid, &xml, is_persistent) {
        end(&site, &uuid, vec![held], Step::Detach).await?;
        return Err(error.into());
    }
    let stamped = virsh::set_stamp(&uuid, &site.ledger.stamp(&uuid)?.to_xml()?);
    stamped.with_context(|| {
        format!("{vm} has disk {disk}, but if it is saved before its next start, it can't be restored")
    })
}
