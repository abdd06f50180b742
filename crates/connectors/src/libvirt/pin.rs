//! Pinned names for what a VM only reads (R36). libvirt copies them into saves, snapshots and migrations, so no QEMU that
//! takes over a guest's memory can open other content.

use super::domain::{Access, Domain, Layer, Source, without_others_metadata};
use super::virsh;
use crate::manager::site::{Manager, Site};
use anyhow::{Context, Result, bail, ensure};
use blockpool_cluster::pins::{is_plain, pinned_disk};
use roxmltree::Document;
use std::path::Path;

/// For a boot or a revert. A plain name passes only if the XML is a running VM's, whose stamp records what that meant.
pub fn ensure_pinned(site: &Site, domain: &Domain) -> Result<()> {
    let is_unknown = |name: &&str| is_plain(name) && !domain.stamp.shared.contains_key(*name);
    if let Some(name) = site.shared_by(domain).into_iter().find(is_unknown) {
        bail!(
            "the VM reads {name} by its plain name, which could come to mean other content under the guest; run \
             `blockpool libvirt pin {}`, or for a transient VM use `blockpool libvirt xml {name} --read-only`. If this \
             is a snapshot and {name} has certainly not changed since, put the name from `blockpool disk uri {name}` \
             into it with `virsh snapshot-edit`",
            domain.uuid
        );
    }
    Ok(())
}

/// Gives a line for each name that it has changed.
pub async fn pin(config: &Path, vm: &str) -> Result<Option<String>> {
    let (site, uuid) = (Site::load(config, Manager::Libvirt)?, virsh::uuid_of(vm)?);
    ensure!(
        virsh::is_persistent(&uuid)?,
        "{vm} has no definition on this host; put what `blockpool libvirt xml DISK --read-only` prints into its XML"
    );
    let mut xml = virsh::definition(&uuid)?;
    let (readable, operator) = (without_others_metadata(&xml)?, site.operator().await?);
    let document = Document::parse(&readable).context("can't read the VM's XML")?;
    let devices = document.root_element().children().filter(|part| part.has_tag_name("devices"));
    let mut changes = Vec::new();
    // From the end, so that each change leaves the places of the others as they are.
    for node in devices.flat_map(|part| part.descendants()).rev() {
        let Some((source, attribute)) = Source::of(node).zip(node.attribute_node("name")) else { continue };
        let Some(name) = name_to_pin(&site, &source) else { continue };
        let pinned = operator.pinned_export(name).await?;
        if pinned != source.disk {
            xml.replace_range(attribute.range_value(), &quick_xml::escape::escape(&pinned));
            changes.insert(0, format!("{} is now {pinned}", source.disk));
        }
    }
    if changes.is_empty() {
        return Ok(None);
    }
    virsh::define(&xml)?;
    Ok(Some(changes.join("\n")))
}

/// An overlay fits only the content that it was made on, so a backing store keeps the pin that it has.
fn name_to_pin<'a>(site: &Site, source: &'a Source) -> Option<&'a str> {
    let is_read = source.access == Access::Plain && !source.layer.is_written() && site.listens_at(&source.socket);
    let plain = pinned_disk(&source.disk).filter(|_| source.layer != Layer::Backing).unwrap_or(&source.disk);
    (is_read && is_plain(plain)).then_some(plain)
}
