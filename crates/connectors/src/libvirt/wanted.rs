//! Which of a VM's disks the hook has to attach.

use super::domain::{Access, Domain, Layer, Source};
use super::notes::Restored;
use crate::manager::site::Site;
use anyhow::{Result, bail, ensure};
use std::collections::BTreeSet;
use std::path::Path;

/// A disk that a VM opens as `DISK@NAME`.
pub struct Wanted {
    pub disk: String,
    pub name: String,
    pub layer: Layer,
    pub is_vhost_user: bool,
}

impl Site {
    /// Fails for XML with which QEMU could not work.
    pub fn wanted_by(&self, domain: &Domain) -> Result<Vec<Wanted>> {
        let mut wanted: Vec<Wanted> = Vec::new();
        for source in domain.sources.iter().filter(|it| self.listens_at(&it.socket)) {
            let Source { disk, access, layer, is_vhost_user, .. } = source;
            if *is_vhost_user {
                ensure_fit_for_vhost_user(domain, source)?;
            }
            match access {
                Access::Plain if !layer.is_written() => {}
                Access::Plain => bail!(
                    "the export {disk} is read-only; replace its <disk> with what `blockpool libvirt xml {disk}` prints, \
                     or add <readonly/>"
                ),
                Access::Named(name) => {
                    ensure!(wanted.iter().all(|it| it.disk != *disk), "the VM has disk {disk} twice; remove one");
                    wanted.push(Wanted {
                        disk: disk.clone(),
                        name: name.clone(),
                        layer: *layer,
                        is_vhost_user: *is_vhost_user,
                    });
                }
            }
        }
        Ok(wanted)
    }

    /// Those of the form `DISK@NAME` at this host's socket.
    pub fn named_sources<'a>(&self, domain: &'a Domain) -> impl Iterator<Item = &'a Source> {
        domain.sources.iter().filter(|it| it.access != Access::Plain && self.listens_at(&it.socket))
    }

    /// Whether the VM has a disk whose writes the cluster doesn't see, such as a local file or an overlay.
    pub fn misses_writes_of(&self, domain: &Domain) -> bool {
        let is_ours = |target| self.named_sources(domain).any(|it| it.target.as_ref() == Some(target));
        !domain.writable_targets.iter().all(is_ours)
    }

    /// Whether the VM was restored, and has been seen to have a writable disk that it didn't have then.
    pub fn has_outgrown_restore(&self, domain: &Domain) -> Result<bool> {
        let Some(restored) = self.ledger.restored(&domain.uuid)? else { return Ok(false) };
        let Restored::On(disks) = restored else { return Ok(true) };
        let has_other = self.named_sources(domain).any(|it| it.layer.is_written() && !disks.contains(&it.disk));
        Ok(has_other || self.misses_writes_of(domain))
    }

    /// The disks and images that the VM reads by a plain or a pinned name, and so has no token of.
    pub fn shared_by<'a>(&self, domain: &'a Domain) -> BTreeSet<&'a str> {
        let plain = domain.sources.iter().filter(|it| it.access == Access::Plain && self.listens_at(&it.socket));
        plain.map(|it| &*it.disk).collect()
    }

    /// Also by another path, such as one through /var/run, and while the daemon is stopped.
    pub fn listens_at(&self, socket: &Path) -> bool {
        let resolved = |path: &Path| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
        socket == self.socket || resolved(socket).is_some_and(|socket| Some(socket) == resolved(&self.socket))
    }
}

fn ensure_fit_for_vhost_user(domain: &Domain, Source { disk, access, reconnects, .. }: &Source) -> Result<()> {
    ensure!(
        *access != Access::Plain,
        "libvirt has no read-only vhost-user disks; use `blockpool libvirt xml --read-only` for {disk}"
    );
    ensure!(
        *reconnects,
        "disk {disk} would hang for good after a restart of the daemon; replace its <disk> with what `blockpool libvirt \
         xml {disk} --vhost-user` prints"
    );
    ensure_memory_is_mappable(domain, disk)
}

pub fn ensure_memory_is_mappable(domain: &Domain, disk: &str) -> Result<()> {
    ensure!(
        domain.has_mappable_memory,
        "disk {disk} uses vhost-user, so the VM needs <memoryBacking><source type='memfd'/><access mode='shared'/>\
         </memoryBacking>"
    );
    Ok(())
}
