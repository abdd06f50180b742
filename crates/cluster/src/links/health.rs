//! How a host finds the array.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayHealth {
    /// Of the array as a whole, or of this host's path to it.
    pub array: Option<Trouble>,
    /// By name. Empty while the whole array is in trouble.
    pub volumes: BTreeMap<String, Trouble>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trouble {
    /// A request has had no answer for seconds.
    Hung,
    /// The mount is not there, or is not this cluster's (R19). With the reason.
    Missing(String),
    /// With the latest error.
    Failing(String),
}
