//! The key that every process reads first, and that every transaction checks.

use super::{EtcdError, keys};
use etcd_client::{Compare, CompareOp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Identity {
    /// etcd's own.
    pub cluster_id: u64,
    #[serde(flatten)]
    pub format: Format,
}

/// Holds the random number. The name of its field says which format all other keys have, so a version that would write
/// another format stops here.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Format {
    #[serde(rename = "number")]
    First(u64),
    #[serde(rename = "number_in_format_2")]
    Second(u64),
    #[serde(rename = "number_between_formats_2_and_3")]
    Upgrading(u64),
    #[serde(rename = "number_in_format_3")]
    Present(u64),
}

impl Identity {
    pub fn number(&self) -> u64 {
        let (Format::First(number) | Format::Second(number) | Format::Upgrading(number) | Format::Present(number)) =
            self.format;
        number
    }

    pub fn in_present_format(self) -> Result<Identity, EtcdError> {
        match self.format {
            Format::First(_) => Err(EtcdError::WrittenByFirstVersion),
            Format::Second(_) => Err(EtcdError::NotUpgraded),
            Format::Upgrading(_) => Err(EtcdError::Upgrading),
            Format::Present(_) => Ok(self),
        }
    }

    pub fn holds(&self) -> Compare {
        Compare::value(keys::IDENTITY, CompareOp::Equal, serde_json::to_vec(self).expect("it has a JSON form"))
    }
}
