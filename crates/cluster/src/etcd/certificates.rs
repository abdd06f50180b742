//! Who holds which certificate, and which have been revoked.

use super::client::{GETS_PER_TXN, put};
use super::{Etcd, EtcdError, keys};
use crate::tls::Serial;
use etcd_client::KeyValue;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A certificate that was issued for a name, or that a host of that name has used.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holding {
    pub holder: String,
    pub serial: Serial,
}

impl Holding {
    /// From `SERIAL.HOLDER`, as etcd and the array name it.
    pub fn parse(text: &str) -> Option<Holding> {
        let (serial, holder) = text.split_once('.')?;
        Some(Holding { holder: holder.into(), serial: serial.parse().ok()? })
    }
}

impl Etcd {
    pub async fn record_certificate(&self, serial: &Serial, holder: &str) -> Result<(), EtcdError> {
        self.txn(vec![], vec![put(&keys::certificate(serial, holder), Vec::new())], vec![]).await.map(drop)
    }

    pub async fn certificates(&self) -> Result<BTreeSet<Holding>, EtcdError> {
        Ok(holdings(&self.list(keys::CERTIFICATES).await?))
    }

    pub async fn revoke(&self, serials: &[Serial]) -> Result<(), EtcdError> {
        for serials in serials.chunks(GETS_PER_TXN) {
            self.txn(vec![], serials.iter().map(|it| put(&keys::revoked(it), Vec::new())).collect(), vec![]).await?;
        }
        Ok(())
    }

    pub async fn revoked(&self) -> Result<BTreeSet<Serial>, EtcdError> {
        Ok(serials(&self.list(keys::REVOKED).await?))
    }
}

pub(super) fn holdings(certificates: &[KeyValue]) -> BTreeSet<Holding> {
    certificates.iter().filter_map(|stored| Holding::parse(last_part(stored)?)).collect()
}

pub(super) fn serials(revoked: &[KeyValue]) -> BTreeSet<Serial> {
    revoked.iter().filter_map(|stored| last_part(stored)?.parse().ok()).collect()
}

fn last_part(stored: &KeyValue) -> Option<&str> {
    stored.key_str().ok()?.rsplit('/').next()
}
