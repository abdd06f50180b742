//! What only libvirt's hook keeps in the ledger.
//!
//! | Path | Holds |
//! |---|---|
//! | `announced/UUID` | That the next `prepare` may be that of a migration or a restore |
//! | `stand-ins/UUID` | The tokens of restores that have failed |

use super::domain::Uuid;
use super::stamp::Stamp;
use crate::manager::ledger::{Ledger, get, put, remove};
use anyhow::Result;
use blockpool_block::Token;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// `prepare` is called alike for a start, a migration and a restore. An earlier call tells them apart.
#[derive(Debug, Serialize, Deserialize)]
pub enum Announcement {
    /// `at` is the machine's uptime.
    Migration {
        source: Stamp,
        at: Duration,
    },
    Restore,
}

/// A restore replaces the saved token before QEMU starts. If the guest then never runs, the disk is still as it was
/// saved, and the next try resumes after this token.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StandIn {
    pub saved: Token,
    pub token: Token,
}

/// By the names of the disks.
pub type StandIns = BTreeMap<String, StandIn>;

impl Ledger {
    pub fn announce(&self, vm: &Uuid, announcement: &Announcement) -> Result<()> {
        put(&self.path("announced", vm), announcement)
    }

    pub fn take_announcement(&self, vm: &Uuid) -> Result<Option<Announcement>> {
        let path = self.path("announced", vm);
        let announcement = get(&path)?;
        remove(&path).map(|()| announcement)
    }

    pub fn stand_ins(&self, vm: &Uuid) -> Result<StandIns> {
        get(&self.path("stand-ins", vm)).map(Option::unwrap_or_default)
    }

    pub fn keep_stand_ins(&self, vm: &Uuid, stand_ins: &StandIns) -> Result<()> {
        put(&self.path("stand-ins", vm), stand_ins)
    }

    pub fn drop_stand_ins(&self, vm: &Uuid) -> Result<()> {
        remove(&self.path("stand-ins", vm))
    }

    pub fn stamp(&self, vm: &Uuid) -> Result<Stamp> {
        Ok(Stamp(self.held(vm)?.into_iter().map(|held| (held.disk, held.token)).collect()))
    }
}
