//! What only libvirt's hook keeps in the ledger.
//!
//! | Path | Holds |
//! |---|---|
//! | `announced/SERIAL` | That this host has made the announcement, and no `prepare` has used its tokens |
//! | `unstarted/UUID` | How to give the disks back, from before their attach until the guest runs |
//! | `watcher/UUID` | The number of the one process that is to watch the VM |
//! | `uncopied/UUID` | The serial number of a stamp that no copy of the memory had when libvirt ceased to tell events |
//! | `stand-ins/UUID` | The tokens of restores that failed under a release before 0.3.0 |

use super::domain::Uuid;
use crate::commands::Parting;
use crate::manager::ledger::{Ledger, get, put, remove, unless_missing};
use anyhow::Result;
use blockpool_block::Token;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Unstarted {
    pub stage: Stage,
    pub partings: BTreeMap<Token, Parting>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The guest may run before `started` is called.
    #[default]
    Booting,
    /// The guest can't run before `started` has succeeded.
    Restoring,
    /// That has succeeded, but a later hook may still fail the restore.
    Resumed,
}

#[derive(Deserialize)]
struct StandIn {
    saved: Token,
    token: Token,
}

impl Ledger {
    pub fn announce(&self, serial: u64) -> Result<()> {
        put(&self.path("announced", serial), &())
    }

    /// True at most once, so that a copy of the XML revives no token.
    pub fn take_announcement(&self, serial: u64) -> Result<bool> {
        let path = self.path("announced", serial);
        let is_there = get::<()>(&path)?.is_some();
        remove(&path).map(|()| is_there)
    }

    pub fn unstarted(&self, vm: &Uuid) -> Result<Unstarted> {
        get(&self.path("unstarted", vm)).map(Option::unwrap_or_default)
    }

    pub fn note_unstarted(&self, vm: &Uuid, unstarted: &Unstarted) -> Result<()> {
        put(&self.path("unstarted", vm), unstarted)
    }

    pub fn drop_unstarted(&self, vm: &Uuid) -> Result<()> {
        remove(&self.path("unstarted", vm))
    }

    pub fn watcher(&self, vm: &Uuid) -> Result<Option<u64>> {
        get(&self.path("watcher", vm))
    }

    pub fn set_watcher(&self, vm: &Uuid, number: Option<u64>) -> Result<()> {
        let path = self.path("watcher", vm);
        number.map_or_else(|| remove(&path), |number| put(&path, &number))
    }

    pub fn uncopied(&self, vm: &Uuid) -> Result<Option<u64>> {
        get(&self.path("uncopied", vm))
    }

    pub fn set_uncopied(&self, vm: &Uuid, serial: Option<u64>) -> Result<()> {
        let path = self.path("uncopied", vm);
        serial.map_or_else(|| remove(&path), |serial| put(&path, &serial))
    }

    pub fn vms_with_tokens(&self) -> Result<Vec<Uuid>> {
        let folder = self.path("running", "");
        let entries = unless_missing(&folder, std::fs::read_dir(&folder))?.into_iter().flatten();
        entries.map(|entry| entry?.file_name().to_string_lossy().parse()).collect()
    }

    /// The last writer that stands for this saved memory.
    pub fn stand_in(&self, vm: &Uuid, disk: &str, memory: Token) -> Result<Token> {
        let stand_ins: BTreeMap<String, StandIn> = get(&self.path("stand-ins", vm))?.unwrap_or_default();
        Ok(stand_ins.get(disk).filter(|it| it.saved == memory).map_or(memory, |it| it.token))
    }

    /// By the names of the disks.
    pub fn tokens(&self, vm: &Uuid) -> Result<BTreeMap<String, Token>> {
        Ok(self.held(vm)?.into_iter().map(|held| (held.disk, held.token)).collect())
    }
}
