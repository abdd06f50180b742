//! Tells `prepare`, through the VM's XML, that it is called for a migration or a restore.

use super::domain::{Domain, Source};
use super::files::Files;
use super::lineage::draw_token;
use super::stamp::{Announcement, Stamp, Way};
use crate::manager::site::Site;
use anyhow::{Result, ensure};
use std::collections::BTreeMap;

/// Gives the serial number that the ledger must note, and the new XML.
///
/// That has the tokens that `prepare` will attach, so the VM has its stamp even for a save that is waiting already.
pub fn announce<'a>(domain: &Domain, way: Way, disks: impl Iterator<Item = &'a Source>) -> Result<(u64, String)> {
    let serial = rand::random();
    // `prepare` goes on only if the disk is as the stamp's token has left it.
    let draw = |Source { disk, layer, .. }: &Source| (disk.clone(), draw_token(*layer, domain.stamp.token(disk)));
    let tokens = BTreeMap::from_iter(disks.map(draw));
    let Stamp { tokens: earlier, mut unplugged, shared, has_lineage, .. } = domain.stamp.clone();
    unplugged.extend(earlier);
    unplugged.retain(|disk, _| !tokens.contains_key(disk));
    let element = Stamp { serial: Some(serial), unplugged, shared, has_lineage, ..Stamp::new(tokens) }
        .to_xml_with(&Announcement { way, from: domain.stamp.clone() })?;
    Ok((serial, domain.xml_with_stamp(&element)))
}

/// For `prepare`. None if the VM boots.
pub fn take<'a>(site: &Site, domain: &'a Domain, files: &Files) -> Result<Option<&'a Announcement>> {
    let Some((announcement, serial)) = domain.announcement.as_ref().zip(domain.stamp.serial) else { return Ok(None) };
    let is_new = site.ledger.take_announcement(serial)?;
    // An offline migration has no `prepare`, and makes the announced XML the VM's definition.
    if files.is_defined_with(serial)? {
        return Ok(None);
    }
    // Only `restore` succeeds without its note.
    ensure!(
        is_new || announcement.way == Way::Migration,
        "this host has no note of this restore; see the system's log, and repeat it. To boot from a copy of a VM's XML, \
         remove blockpool's element from its <metadata>"
    );
    Ok(is_new.then_some(announcement))
}
