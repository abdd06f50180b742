//! While this host's daemon can't say that a VM lives, the VM's watcher says so in etcd (R34). A start elsewhere would
//! otherwise take the host for dead, and take and reset the VM's disks.

use super::domain::Uuid;
use super::files::{is_qemu_of, qemu_of};
use crate::manager::site::Site;
use anyhow::Result;
use blockpool_cluster::etcd::Voucher;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::time::{sleep, timeout};

/// Together, these two must be well under the time for which a start waits for a voucher.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const GREETS_WITHIN: Duration = Duration::from_millis(500);

/// It has a thread of its own, since the watcher's calls to libvirt may wait for minutes.
pub fn start(site: Site, vm: Uuid, root: PathBuf) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let work = async move || {
        loop {
            sleep(LOOK_EVERY).await;
            // No VM starts while etcd is down.
            _ = vouch_while_needed(&site, &vm, &root).await;
        }
    };
    std::thread::Builder::new().name("vouching".into()).spawn(move || runtime.block_on(work()))?;
    Ok(())
}

async fn vouch_while_needed(site: &Site, vm: &Uuid, root: &Path) -> Result<()> {
    if daemon_greets(site).await {
        return Ok(());
    }
    let Some(pid) = qemu_of(root, vm) else { return Ok(()) };
    let (tokens, etcd) = (site.ledger.tokens(vm)?, site.etcd().await?);
    let voucher = etcd.vouch(&Vec::from_iter(tokens.values().map(|token| (*token, pid)))).await?;
    loop {
        sleep(Voucher::RENEW_EVERY).await;
        let is_true = is_qemu_of(pid, vm) && site.ledger.tokens(vm)? == tokens;
        // A start that has just missed the daemon waits for one more renewal.
        if !is_true || !etcd.renew(&voucher).await? || daemon_greets(site).await {
            return Ok(());
        }
    }
}

async fn daemon_greets(site: &Site) -> bool {
    let greeting = async { UnixStream::connect(&site.socket).await?.read_u8().await };
    matches!(timeout(GREETS_WITHIN, greeting).await, Ok(Ok(_)))
}
