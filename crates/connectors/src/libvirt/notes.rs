//! What only libvirt's hook keeps in the ledger.
//!
//! | Path | Holds |
//! |---|---|
//! | `announced/SERIAL` | That this host has made the announcement, and no `prepare` has used its tokens |
//! | `unstarted/UUID` | How to give the disks back, from before their attach until the guest runs |
//! | `watcher/UUID` | The number of the one process that is to watch the VM |
//! | `watching/NUMBER` | Nothing. That process has it locked for as long as it lives |
//! | `outrun/UUID` | The serial number of a stamp under which the guest has run on after its memory may have been copied |
//! | `sent/UUID` | The serial number of the last stamp that was sent to libvirt |
//! | `late/UUID` | Those of stamps that had not arrived when their runs ended, and so may reach a later run |
//! | `earlier-save/UUID` | The identity of the managed save that the VM had when it came here, if any |
//! | `shared/UUID` | The versions that the VM's read-only disks had when it came here, or got them |
//! | `unplugged/UUID` | The last tokens of the disks that had left the VM before it was migrated or restored here |
//! | `restored/UUID` | The disks that the VM was restored on, or that it has had others since |
//! | `resumed/UUID` | The last writers that it was restored on |
//! | `saving/UUID` | That libvirt was saving the VM when its QEMU ended |
//! | `overlays/UUID` | The local files that have been seen to rest on the VM's exports |
//! | `uncopied/UUID` | The serial number of a stamp that no copy of the memory had when libvirt ceased to tell events |
//! | `stand-ins/UUID` | The tokens of restores that failed under a release before 0.3.0 |

use super::domain::{Domain, Uuid};
use crate::manager::ledger::{Ledger, get, put, remove, unless_missing};
use anyhow::Result;
use blockpool_admin::Parting;
use blockpool_block::Token;
use blockpool_cluster::etcd::Versions;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;

/// Each is from another run of the VM, and a call to libvirt outlasts far fewer runs.
const MOST_LATE_STAMPS: usize = 16;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Unstarted {
    pub stage: Stage,
    pub partings: BTreeMap<Token, Parting>,
    /// The tokens of the disks that a boot would have reset, if this looks like a revert to a snapshot.
    #[serde(default)]
    pub spared: Vec<Token>,
    /// The disks whose saved or overlaid content this boot keeps until its guest runs.
    #[serde(default)]
    pub kept: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The guest may run before `started` is called.
    #[default]
    #[serde(alias = "Deferred")]
    Booting,
    /// The guest can't run before `started` has succeeded.
    Restoring,
    /// That has succeeded. Its tokens may still be reserved, and a later hook may still fail the restore.
    Resumed,
    /// A migration copies the VM's storage. Its tokens are only reserved, so that it can be repeated after any failure.
    Copying,
    /// The guest has run with reserved tokens or kept content: after such a migration, or since `started` has not ended them.
    Running,
}

/// A save stays valid while the disks that it was restored on show no write. That proves nothing once the VM has others.
#[derive(Serialize, Deserialize)]
pub enum Restored {
    On(BTreeSet<String>),
    MayHaveWrittenElsewhere,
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
        self.watcher(vm)?.into_iter().try_for_each(|earlier| remove(&self.path("watching", earlier)))?;
        number.map_or_else(|| remove(&path), |number| put(&path, &number))
    }

    /// The file gets its name only once it is locked.
    pub fn begin_watching(&self, number: u64) -> Result<File> {
        let path = self.path("watching", number);
        let draft = path.with_added_extension("draft");
        put(&draft, &())?;
        let file = File::open(&draft)?;
        file.lock()?;
        std::fs::rename(draft, path)?;
        Ok(file)
    }

    /// Whether an earlier copy of the VM's memory may have this serial number too, since the watcher was killed or late.
    pub fn may_have_copy(&self, vm: &Uuid, serial: u64) -> Result<bool> {
        if let Some(path) = self.watcher(vm)?.map(|number| self.path("watching", number))
            && unless_missing(&path, File::open(&path))?.is_some_and(|file| file.try_lock().is_ok())
        {
            return Ok(true);
        }
        Ok(get(&self.path("outrun", vm))? == Some(serial))
    }

    pub fn note_outrun(&self, vm: &Uuid, serial: u64) -> Result<()> {
        put(&self.path("outrun", vm), &serial)
    }

    pub fn note_sent(&self, vm: &Uuid, serial: Option<u64>) -> Result<()> {
        put(&self.path("sent", vm), &serial)
    }

    /// For a run that ends with this serial number. True if an earlier run has sent that stamp, and never had it.
    pub fn settle_stamps(&self, vm: &Uuid, last: Option<u64>) -> Result<bool> {
        let (path, sent) = (self.path("late", vm), self.path("sent", vm));
        let mut late: Vec<u64> = get(&path)?.unwrap_or_default();
        let is_late = late.extract_if(.., |serial| Some(*serial) == last).count() > 0;
        late.splice(..0, get::<Option<u64>>(&sent)?.flatten().filter(|sent| Some(*sent) != last));
        late.truncate(MOST_LATE_STAMPS);
        if late.is_empty() {
            remove(&path)?
        } else {
            put(&path, &late)?
        }
        remove(&sent).map(|()| is_late)
    }

    pub fn note_earlier_save(&self, vm: &Uuid, file: Option<Token>) -> Result<()> {
        put(&self.path("earlier-save", vm), &file)
    }

    /// Whether the VM's present run is known to have made this managed save.
    pub fn is_new_save(&self, vm: &Uuid, file: Token) -> bool {
        matches!(get::<Option<Token>>(&self.path("earlier-save", vm)), Ok(Some(earlier)) if earlier != Some(file))
    }

    pub fn shared_at_arrival(&self, vm: &Uuid) -> Result<Versions> {
        get(&self.path("shared", vm)).map(Option::unwrap_or_default)
    }

    pub fn note_shared(&self, vm: &Uuid, versions: &Versions) -> Result<()> {
        put(&self.path("shared", vm), versions)
    }

    pub fn note_lineage(&self, vm: &Uuid) -> Result<()> {
        put(&self.path("lineage", vm), &())
    }

    /// See `Stamp::has_lineage`.
    pub fn has_lineage(&self, vm: &Uuid) -> bool {
        self.path("lineage", vm).exists()
    }

    pub fn restored(&self, vm: &Uuid) -> Result<Option<Restored>> {
        get(&self.path("restored", vm))
    }

    pub fn note_restored(&self, vm: &Uuid, restored: &Restored) -> Result<()> {
        put(&self.path("restored", vm), restored)
    }

    pub fn resumed(&self, vm: &Uuid) -> Result<BTreeMap<String, Token>> {
        get(&self.path("resumed", vm)).map(Option::unwrap_or_default)
    }

    pub fn note_resumed(&self, vm: &Uuid, last_writers: &BTreeMap<String, Token>) -> Result<()> {
        put(&self.path("resumed", vm), last_writers)
    }

    pub fn note_saving(&self, vm: &Uuid) -> Result<()> {
        put(&self.path("saving", vm), &())
    }

    pub fn was_saving(&self, vm: &Uuid) -> bool {
        self.path("saving", vm).exists()
    }

    pub fn unplugged(&self, vm: &Uuid) -> Result<BTreeMap<String, Token>> {
        get(&self.path("unplugged", vm)).map(Option::unwrap_or_default)
    }

    pub fn note_unplugged(&self, vm: &Uuid, tokens: &BTreeMap<String, Token>) -> Result<()> {
        put(&self.path("unplugged", vm), tokens)
    }

    pub fn note_overlays(&self, domain: &Domain) -> Result<()> {
        if domain.overlays.is_empty() {
            return Ok(());
        }
        let mut overlays = self.overlays(&domain.uuid)?;
        overlays.extend(domain.overlays.clone());
        put(&self.path("overlays", &domain.uuid), &overlays)
    }

    /// Whether an overlay that this run has had on the disk needs it no more, as after `virsh blockpull`.
    pub fn has_whole_overlay(&self, domain: &Domain, disk: &str) -> bool {
        let mut overlays = self.overlays(&domain.uuid).unwrap_or_default().into_iter();
        overlays.any(|(file, export)| export.split('@').next() == Some(disk) && domain.whole_files.contains(&file))
    }

    pub fn forget_overlays(&self, vm: &Uuid) -> Result<()> {
        remove(&self.path("overlays", vm))
    }

    fn overlays(&self, vm: &Uuid) -> Result<BTreeMap<String, String>> {
        get(&self.path("overlays", vm)).map(Option::unwrap_or_default)
    }

    /// Dismisses the VM's watcher too.
    pub fn forget_run(&self, vm: &Uuid) -> Result<()> {
        self.set_watcher(vm, None)?;
        ["uncopied", "outrun", "shared", "lineage", "unplugged", "restored", "resumed", "saving", "earlier-save"]
            .iter()
            .try_for_each(|folder| remove(&self.path(folder, vm)))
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
