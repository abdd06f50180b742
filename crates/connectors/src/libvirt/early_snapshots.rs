//! An internal snapshot may come before a booting VM's first stamp. The hook is then given the same XML for a revert to it
//! as for a boot, so the snapshot gets a stamp afterwards.

use super::domain::{Domain, Uuid};
use super::files::Files;
use super::stamp::Stamp;
use super::virsh;
use crate::manager::background::log;
use crate::manager::site::Site;
use anyhow::{Context, Result};

/// libvirt indents the VM's XML like this within a snapshot's.
const DOMAIN_BEGINS: &str = "\n  <domain ";
const DOMAIN_ENDS: &str = "\n  </domain>";

/// For a VM that has its stamp, so that no further such snapshot comes.
pub fn stamp_early_snapshots(site: &Site, vm: &Uuid, files: &Files) {
    for name in files.snapshots_with(None).unwrap_or_default() {
        if let Err(error) = stamp(site, vm, &name) {
            log(&format!("can't add blockpool's element to the snapshot {name:?} of VM {vm}: {error:#}"));
        }
    }
}

fn stamp(site: &Site, vm: &Uuid, name: &str) -> Result<()> {
    let xml = virsh::snapshot_xml(vm, name)?;
    let (begin, end) = xml.find(DOMAIN_BEGINS).zip(xml.rfind(DOMAIN_ENDS)).context("it has no XML of the VM")?;
    let end = end + DOMAIN_ENDS.len();
    let domain = Domain::parse(xml.get(begin..end).context("its XML of the VM can't be read")?)?;
    let stamp = Stamp { shared: site.ledger.shared_at_arrival(vm)?, ..Stamp::new([].into()) };
    let stamped = domain.xml_with_stamp(&stamp.to_xml_with_namespace()?);
    Ok(virsh::redefine_snapshot(vm, &[&xml[..begin], &stamped, &xml[end..]].concat())?)
}
