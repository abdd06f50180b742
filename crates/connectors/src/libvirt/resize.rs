//! Shows a running VM that its disk has grown.
//!
//! QEMU learns an export's size only in a handshake, and makes a new one only for a request (journal/growing-disks.md).

use super::domain::{Domain, Layer};
use super::virsh;
use crate::manager::site::{Manager, Site};
use anyhow::{Context, Result, ensure};
use std::path::Path;

pub async fn resize(config: &Path, vm: &str, disk: &str, size_bytes: u64) -> Result<()> {
    let (site, uuid) = (Site::load(config, Manager::Libvirt)?, virsh::uuid_of(vm)?);
    ensure!(
        virsh::is_running(&uuid)?,
        "{vm} is not running on this host; run this on its host, or use `blockpool disk resize`"
    );
    let domain = Domain::parse(&virsh::live_xml(&uuid)?)?;
    let source = site.named_sources(&domain).find(|it| it.disk == disk);
    let (source, target) = source
        .and_then(|source| Some((source, source.target.as_ref()?)))
        .with_context(|| format!("{vm} has no disk {disk:?}; see `virsh domblklist`"))?;
    ensure!(
        source.layer == Layer::Raw,
        "{vm} doesn't write to disk {disk} as a raw one, so their sizes differ; use `blockpool disk resize --reconnect`"
    );
    ensure!(
        source.reconnects,
        "disk {disk} has no <reconnect> in the XML of {vm}; use `blockpool disk resize`, and restart the VM"
    );
    let operator = site.operator().await?.with_progress();
    let size_bytes = operator.resize_disk(disk, size_bytes).await?;
    // The daemon tells the guest itself.
    if source.is_vhost_user {
        return Ok(());
    }
    operator.reconnect_writer(disk).await?;
    let told = virsh::flush_disks(&uuid).and_then(|()| virsh::block_resize(&uuid, target, size_bytes));
    told.with_context(|| {
        format!("disk {disk} has grown, but {vm} doesn't see that; run this again while it is not paused")
    })
}
