//! How a host finds the array.

use blockpool_block::{DiskId, Inodes, Room, VolumeName};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayHealth {
    /// Of the array as a whole, or of this host's path to it.
    pub array: Option<Trouble>,
    /// By name. Empty while the whole array is in trouble.
    pub volumes: BTreeMap<String, Trouble>,
    /// The same for disks' folders.
    pub folders: BTreeMap<DiskId, Trouble>,
    /// As the array last said. It is asked at least every 30 s.
    pub room: Option<Room>,
    #[serde(default)]
    pub inodes: Option<Inodes>,
}

impl ArrayHealth {
    /// Reports these volumes as [`Trouble::WriteLost`], which outlasts any other trouble that they have.
    pub fn with_lost_writes(mut self, volumes: &[VolumeName]) -> ArrayHealth {
        let lost = volumes.iter().filter(|_| self.array.is_none());
        self.volumes.extend(lost.map(|volume| (volume.to_string(), Trouble::WriteLost)));
        self
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trouble {
    /// A request has had no answer for seconds.
    Hung,
    /// The mount is not there, or is not this cluster's (R19). With the reason.
    Missing(String),
    /// With the latest error.
    Failing(String),
    /// The writer process died in the middle of a write to the volume, and only a reboot proves that write over.
    WriteLost,
}
