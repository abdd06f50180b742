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
const MERGE_AGAIN_AFTER: Duration = Duration::from_secs(5);

pub fn start_chores(config: &Config, etcd: &Etcd) {
    if let Some((managed, vault)) = config.vault() {
        tokio::spawn(follow_endpoints(managed.clone(), etcd.clone()));
        tokio::spawn(merge_certificates(managed.clone(), etcd.clone()));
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

/// etcd's list may have been lost. And after an upgrade, `blockpool-etcd` may still run a version that saves none.
async fn merge_certificates(managed: Managed, etcd: Etcd) {
    let merge = async || {
        let (listed, managed) = (etcd.certificates().await?, managed.clone());
        let save = move || managed.add_issued(&listed).and_then(|()| Ok(&managed.issued()? - &listed));
        for lacking in tokio::task::spawn_blocking(save).await?? {
            etcd.record_certificate(&lacking.serial, &lacking.holder).await?;
        }
        anyhow::Ok(())
    };
    while let Err(error) = merge().await {
        tracing::debug!(%error, "can't compare the issued certificates with etcd's");
        sleep(MERGE_AGAIN_AFTER).await;
    }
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
