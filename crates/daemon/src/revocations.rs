//! Keeps the lists of revoked certificates alike: etcd's, the array's and this daemon's.
//!
//! A revocation is for good, so the true list is their union. One that has gone back to a backup is filled up again.

use blockpool_array::notices::Notices;
use blockpool_cluster::etcd::{Etcd, EtcdError};
use blockpool_cluster::tls::{Gate, Serial};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The command that revokes a certificate tells every host at once. This is for a host that it couldn't reach.
const LOOK_AT_ETCD_EVERY: Duration = Duration::from_secs(5);
/// Each look costs the array a listing, and every host looks.
const LOOK_AT_ARRAY_EVERY: Duration = Duration::from_secs(60);
/// An array that is silent is no reason not to start.
const FIRST_LOOK_WITHIN: Duration = Duration::from_secs(1);

pub struct Revocations {
    pub etcd: Etcd,
    pub notices: Notices,
    pub gate: Gate,
}

impl Revocations {
    /// Returns once this host's own certificate has been revoked.
    pub async fn follow(self) {
        tokio::select! {
            () = self.follow_etcd() => {}
            () = self.follow_array() => {}
        }
    }

    pub async fn merge_with_etcd(&self) -> Result<(), EtcdError> {
        self.etcd.revoke(&self.merge(self.etcd.revoked().await?)).await
    }

    /// For a daemon that starts. It also learns the issued certificates from etcd, in case the array is silent.
    pub async fn read_array(&self) {
        let revoked = timeout(FIRST_LOOK_WITHIN, self.notices.revocations::<Serial>());
        let (revoked, issued) = tokio::join!(revoked, self.etcd.certificates());
        self.gate.note_issued(issued.into_iter().flatten().map(|holding| holding.serial));
        if let Ok(Ok(listed)) = revoked {
            self.gate.revoke(listed);
        }
    }

    async fn merge_with_array(&self) -> Result<(), blockpool_array::Error> {
        let lacking = self.merge(BTreeSet::from_iter(self.notices.revocations().await?));
        if lacking.is_empty() { Ok(()) } else { self.notices.keep_revocations(&lacking).await }
    }

    /// Adds a list to the gate's, and gives what that list lacks.
    fn merge(&self, listed: BTreeSet<Serial>) -> Vec<Serial> {
        let lacking = self.gate.revoked().difference(&listed).cloned().collect();
        self.gate.revoke(listed);
        lacking
    }

    async fn follow_etcd(&self) {
        loop {
            match self.merge_with_etcd().await {
                Ok(()) => {}
                Err(EtcdError::Revoked) => return,
                Err(error) => tracing::debug!(%error, "can't compare the revoked certificates with etcd's"),
            }
            sleep(LOOK_AT_ETCD_EVERY).await;
        }
    }

    async fn follow_array(&self) {
        loop {
            if let Err(error) = self.merge_with_array().await {
                tracing::debug!(%error, "can't compare the revoked certificates with the array's");
            }
            sleep(LOOK_AT_ARRAY_EVERY).await;
        }
    }
}
