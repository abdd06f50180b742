//! Follows the list of revoked certificates.

use blockpool_cluster::etcd::{Etcd, EtcdError};
use blockpool_cluster::tls::Gate;
use std::time::Duration;

/// The command that revokes a certificate tells every host at once. This is for a host that it couldn't reach.
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// Returns once this host's own certificate has been revoked.
pub async fn follow(etcd: Etcd, gate: Gate) {
    loop {
        match etcd.revoked().await {
            Ok(revoked) => gate.revoke(revoked),
            Err(EtcdError::Revoked) => return,
            Err(error) => tracing::debug!(%error, "can't read the revoked certificates"),
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
