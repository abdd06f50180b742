//! A VM that starts with no blockpool disk has no watcher, and libvirt calls no hook when it gets one, as by `virsh
//! blockcopy`. So the operator's attach leaves a process that looks out for that VM.

use super::files::{RUNNING, vm_with_export};
use super::{virsh, watch};
use crate::manager::background::spawn;
use crate::manager::site::{Manager, Site};
use anyhow::Result;
use blockpool_block::{Standing, Token};
use std::path::Path;
use std::time::Duration;
use tokio::time::sleep;

const POLL: Duration = Duration::from_millis(500);
const ASK_ETCD_EVERY: Duration = Duration::from_secs(10);

/// Does nothing unless the attachment is on this host, and libvirt runs here.
pub fn expect_vm(config: &Path, host: &str, disk: &str, name: &str, token: Token) -> Result<()> {
    match Site::load(config, Manager::Libvirt) {
        Ok(site) if site.host == host && Path::new("/").join(RUNNING).exists() => {
            spawn(&site, "await-vm", ["--".into(), disk.into(), name.into(), token.to_string()])
        }
        _ => Ok(()),
    }
}

/// Ends once the VM that has `DISK@NAME` is watched, or the token has ended.
pub async fn await_vm(site: &Site, root: &Path, disk: &str, name: &str, token: Token) -> Result<()> {
    let is_watched = || {
        let Some(vm) = vm_with_export(root, &format!("{disk}@{name}")) else { return Ok(false) };
        let vm = virsh::uuid_of(&vm)?;
        if site.ledger.watcher(&vm)?.is_none() {
            watch::start(site, &vm, root, false)?;
        }
        anyhow::Ok(true)
    };
    let has_ended = async || {
        let operator = site.operator().await?;
        anyhow::Ok(
            !operator.has_disk(disk).await?
                || operator.attachments_of(disk).await?.standing(token) == Standing::Revoked,
        )
    };
    let watched = async {
        while !is_watched().unwrap_or(false) {
            sleep(POLL).await;
        }
    };
    let ended = async {
        while !has_ended().await.unwrap_or_else(|_| !site.config_path.exists()) {
            sleep(ASK_ETCD_EVERY).await;
        }
    };
    tokio::select! {
        () = watched => Ok(()),
        () = ended => Ok(()),
    }
}
