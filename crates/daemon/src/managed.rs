//! A daemon's chores on a host that `blockpool init` or `join` has set up.

use blockpool_cluster::etcd::Etcd;
use blockpool_cluster::tls::Vault;
use blockpool_config::{Config, Managed};
use std::time::Duration;
use tokio::time::sleep;

/// The file is small and on the host's own disk.
const READ_ENDPOINTS_EVERY: Duration = Duration::from_secs(1);
/// Each look costs the array a listing, and every host looks.
const REMOVE_INVITATIONS_EVERY: Duration = Duration::from_secs(60);

pub fn start_chores(config: &Config, etcd: &Etcd) {
    if let Some((managed, vault)) = config.vault() {
        tokio::spawn(follow_endpoints(managed.clone(), etcd.clone()));
        tokio::spawn(save_first_certificates(managed.clone(), etcd.clone()));
        tokio::spawn(remove_expired_invitations(vault));
    }
}

async fn follow_endpoints(managed: Managed, etcd: Etcd) {
    loop {
        let managed = managed.clone();
        if let Ok(Ok(urls)) = tokio::task::spawn_blocking(move || managed.endpoints()).await {
            etcd.set_endpoints(urls);
        }
        sleep(READ_ENDPOINTS_EVERY).await;
    }
}

/// After an upgrade, `blockpool-etcd` may still run a version that saves none. Commands need them while the array is down.
async fn save_first_certificates(managed: Managed, etcd: Etcd) {
    let Ok(holdings) = etcd.certificates().await else { return };
    tokio::task::spawn_blocking(move || {
        if managed.issued().is_ok_and(|saved| saved.is_empty()) {
            _ = managed.set_issued(&holdings.into_iter().map(|holding| holding.serial).collect());
        }
    });
}

async fn remove_expired_invitations(vault: Vault) {
    loop {
        let vault = vault.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || vault.remove_expired_invitations()).await {
            tracing::debug!(%error, "can't remove the expired invitations");
        }
        sleep(REMOVE_INVITATIONS_EVERY).await;
    }
}
