//! The process that stays with a volume on a migration's target, until the VM has arrived or the migration has failed.
//!
//! Proxmox moves the VM's configuration once the source has stopped for good, and only then resumes the target. The
//! source deactivates its volumes much later, and may first wait for a trim by the guest, which needs the handover.

use super::node::Node;
use super::volume::Volume;
use crate::manager::background::spawn;
use crate::manager::ending::end;
use crate::manager::ledger::{Held, Step};
use crate::manager::site::Site;
use anyhow::Result;
use blockpool_block::{Standing, Token};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::sleep;

/// The guest's first write may wait for this long. A poll lists two folders that are in memory.
const POLL: Duration = Duration::from_millis(50);
/// How often etcd is asked whether the token is still incoming. That only ends the process of a target that has crashed.
const ASK_EVERY: Duration = Duration::from_secs(30);

pub fn start(site: &Site, node: &Node, volume: &Volume, source: Token, incoming: Token) -> Result<()> {
    spawn_for(site, node, volume, "watch", &[source, incoming])
}

/// Runs a subcommand that outlives the plug-in's call.
pub fn spawn_for(site: &Site, node: &Node, volume: &Volume, subcommand: &str, tokens: &[Token]) -> Result<()> {
    let place = [format!("--root={}", node.root().display()), format!("--storage={}", volume.storage)];
    spawn(
        site,
        subcommand,
        place.into_iter().chain([volume.name.to_string()]).chain(tokens.iter().map(Token::to_string)),
    )
}

pub async fn watch(site: &Site, node: &Node, volume: &Volume, source: Token, incoming: Token) -> Result<()> {
    let disk = &volume.stored();
    let has_arrived = tokio::select! {
        has_arrived = arrival(site, node, volume, incoming) => has_arrived?,
        () = no_longer_incoming(site, disk, incoming) => false,
    };
    if !has_arrived {
        return Ok(());
    }
    // It names the source's token, and so does nothing if that VM was stopped and has come by an offline migration.
    let held = Held { disk: disk.clone(), token: source };
    let key = &format!("{disk}@source");
    site.ledger.hold(key, &held)?;
    end(site, key, vec![held], Step::Handover).await
}

/// False if the volume is deactivated first, or if the VM comes by other means than a migration.
async fn arrival(site: &Site, node: &Node, volume: &Volume, incoming: Token) -> Result<bool> {
    let mut known = BTreeSet::new();
    let mut look = || {
        let vms = node.vms()?;
        for vm in vms.difference(&known) {
            let configuration = node.configuration(*vm)?;
            if configuration.uses(volume) {
                return Ok(Some(configuration.is_migrating()));
            }
        }
        known = vms;
        anyhow::Ok(None)
    };
    while site.ledger.held(&volume.stored())?.iter().any(|held| held.token == incoming) {
        // /etc/pve is away while its service restarts.
        if let Ok(Some(is_migrating)) = look() {
            return Ok(is_migrating);
        }
        sleep(POLL).await;
    }
    Ok(false)
}

async fn no_longer_incoming(site: &Site, disk: &str, token: Token) {
    let standing = async || anyhow::Ok(site.operator().await?.attachments_of(disk).await?.standing(token));
    loop {
        sleep(ASK_EVERY).await;
        if standing().await.is_ok_and(|standing| standing != Standing::Incoming) {
            return;
        }
    }
}
