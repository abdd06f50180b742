//! Listing, making, changing and freeing a storage's volumes.

use super::naming::{ensure_has_no_reader, make_numbered};
use super::volume::{Kind, StorageId, VmId, Volume, VolumeName, is_volume};
use anyhow::{Context, Result, ensure};
use blockpool_admin::{CloneSource, Force, Layout, NameReuse, Operator, Overlays};
use blockpool_cluster::etcd::{Fate, Name, Named, Stage};
use clap::Subcommand;
use serde::Serialize;
use serde_json::{Value, json};

/// Proxmox's volumes are always raw, so a qcow2 header in one is only its guest's data.
const OVERLAYS: Overlays = Overlays::ProtectUnlessRaw(is_volume);

#[derive(Subcommand)]
pub enum Call {
    /// The array's space
    Status,
    List {
        owner: Option<VmId>,
    },
    Describe {
        volume: VolumeName,
    },
    Allocate {
        owner: VmId,
        format: String,
        size_bytes: u64,
        volume: Option<VolumeName>,
    },
    /// Make a linked clone
    Clone {
        template: VolumeName,
        owner: VmId,
    },
    /// Turn a VM's volume into a template's
    Template {
        volume: VolumeName,
    },
    Free {
        volume: VolumeName,
    },
    Snapshot {
        volume: VolumeName,
        snapshot: String,
    },
    Revert {
        volume: VolumeName,
        snapshot: String,
    },
    /// Fail unless the volume has that snapshot
    FindSnapshot {
        volume: VolumeName,
        snapshot: String,
    },
    /// Fail unless that snapshot is sound. Proxmox asks this of all of a VM's volumes before it rolls any back
    CanRevert {
        volume: VolumeName,
        snapshot: String,
    },
    DeleteSnapshot {
        volume: VolumeName,
        snapshot: String,
    },
}

pub struct Storage {
    operator: Operator,
    id: StorageId,
}

/// With the keys of Proxmox's `list_images`.
#[derive(Serialize)]
struct Row {
    volid: String,
    vmid: VmId,
    size: u64,
    format: &'static str,
    parent: Option<String>,
}

impl Call {
    pub fn changes_names(&self) -> bool {
        matches!(self, Call::Allocate { .. } | Call::Clone { .. } | Call::Template { .. } | Call::Free { .. })
    }
}

impl Storage {
    pub fn new(operator: Operator, id: StorageId) -> Storage {
        // In the place of an operator's word, `naming` asks the hosts.
        Storage { operator: operator.with_name_reuse(NameReuse::Allow), id }
    }

    pub async fn answer(&self, call: Call) -> Result<Value> {
        let operator = &self.operator;
        match call {
            Call::Status => {
                let room = operator.room().await?;
                return Ok(json!({ "total": room.total_bytes, "free": room.free_bytes }));
            }
            Call::List { owner } => {
                return Ok(json!(Vec::from_iter(self.names(owner).await?.iter().filter_map(|name| self.row(name)))));
            }
            Call::Describe { volume } => {
                let missing = || format!("there is no volume {}:{volume}", self.id);
                return Ok(json!(self.find(&volume).await?.with_context(missing)?));
            }
            Call::Allocate { owner, format, size_bytes, volume } => {
                ensure!(format == "raw", "blockpool's volumes are raw, and not {format:?}");
                return Ok(json!(self.allocate(owner, size_bytes, volume).await?.to_string()));
            }
            Call::Clone { template, owner } => {
                let make = async |volume: &Volume| {
                    let clone = [(volume.stored(), self.stored(&template))];
                    operator.clone_disks(&clone, Layout::Layered, CloneSource::Checked).await
                };
                let name = make_numbered(operator, &self.id, owner, make).await?;
                return Ok(json!(format!("{template}/{name}")));
            }
            Call::Template { volume } => return Ok(json!(self.make_template(&volume).await?.to_string())),
            Call::Free { volume } => self.free(&volume).await?,
            Call::Snapshot { volume, snapshot } => operator.take_snapshot(&self.stored(&volume), &snapshot).await?,
            Call::Revert { volume, snapshot } => {
                operator.revert_disk(&self.stored(&volume), &snapshot, Force::Yes).await?;
            }
            Call::FindSnapshot { volume, snapshot } => {
                let all = operator.list_snapshots(&self.stored(&volume)).await?;
                ensure!(all.iter().any(|it| it.name == snapshot), "volume {volume} has no snapshot {snapshot:?}");
            }
            Call::CanRevert { volume, snapshot } => {
                operator.ensure_can_revert(&self.stored(&volume), &snapshot).await?
            }
            Call::DeleteSnapshot { volume, snapshot } => {
                operator.delete_snapshot(&self.stored(&volume), &snapshot, Force::No).await?;
            }
        }
        Ok(Value::Null)
    }

    async fn allocate(&self, owner: VmId, size_bytes: u64, name: Option<VolumeName>) -> Result<VolumeName> {
        let make =
            async |volume: &Volume| self.operator.create_disk(&volume.stored(), size_bytes, Layout::Layered).await;
        let Some(name) = name else { return make_numbered(&self.operator, &self.id, owner, make).await };
        ensure!((name.kind, name.owner) == (Kind::Disk, owner), "the name {name} must begin with vm-{owner}-");
        let twin = name.as_kind(Kind::Template);
        ensure!(self.find(&twin).await?.is_none(), "there is a volume {twin}; choose another name than {name}");
        let volume = self.id.volume(name);
        self.finish_freeing(&volume.stored()).await?;
        ensure_has_no_reader(&self.operator, &volume).await?;
        make(&volume).await.map(|()| volume.name)
    }

    async fn make_template(&self, name: &VolumeName) -> Result<VolumeName> {
        ensure!(name.kind == Kind::Disk, "{name} is a template's volume already");
        let (disk, template) = (self.stored(name), name.as_kind(Kind::Template));
        if self.find(&template).await?.is_none() {
            return self.operator.turn_into_image(&disk, &self.stored(&template), OVERLAYS).await.map(|()| template);
        }
        // Its VM may have run since.
        ensure!(
            !self.operator.is_intact(&disk).await?,
            "an interrupted run has left {template}, which may be older than {name}; remove it with \
             `pvesm free {}:{template}`, and run this again",
            self.id
        );
        self.free(name).await.map(|()| template)
    }

    /// Proxmox leaves volumes active that no VM uses, so a token alone keeps no disk from being freed.
    async fn free(&self, name: &VolumeName) -> Result<()> {
        let stored = self.stored(name);
        match name.kind {
            _ if self.operator.find_name(&stored).await?.is_none() => Ok(()),
            Kind::Disk => self.operator.delete_disks(&[stored], Force::Yes).await,
            Kind::Template => {
                self.settle_clones_of(&stored).await?;
                self.operator.remove_image(&stored, Fate::Deleted, OVERLAYS, Force::No).await
            }
        }
    }

    /// Proxmox doesn't repeat a free that was interrupted. A release is left to its operator.
    async fn finish_freeing(&self, stored: &str) -> Result<()> {
        match self.operator.find_name(stored).await?.map(|found| found.named) {
            Some(Named::Claimed(claim)) if claim.stage == Stage::RemovingDisk && claim.fate == Fate::Deleted => {
                self.operator.delete_disks(&[stored], Force::Yes).await
            }
            _ => Ok(()),
        }
    }

    /// Proxmox can't see a clone that is half made or half freed, and so could never free it.
    async fn settle_clones_of(&self, template: &str) -> Result<()> {
        let Some(Name { named: Named::Image(image), .. }) = self.operator.find_name(template).await? else {
            return Ok(());
        };
        for found in self.names(None).await? {
            if matches!(&found.named, Named::Claimed(claim) if claim.image == Some(image.id)) {
                self.operator.settle_half_made(&found.name).await?;
                self.finish_freeing(&found.name).await?;
            }
        }
        Ok(())
    }

    async fn names(&self, owner: Option<VmId>) -> Result<Vec<Name>> {
        let (operator, id) = (&self.operator, &self.id);
        let Some(owner) = owner else { return operator.names_from(&format!("{id}.")).await };
        let mut names = operator.names_from(&format!("{id}.base-{owner}-")).await?;
        names.extend(operator.names_from(&format!("{id}.vm-{owner}-")).await?);
        Ok(names)
    }

    async fn find(&self, name: &VolumeName) -> Result<Option<Row>> {
        Ok(self.operator.find_name(&self.stored(name)).await?.and_then(|found| self.row(&found)))
    }

    fn row(&self, found: &Name) -> Option<Row> {
        let name = self.id.name_of(&found.name)?;
        let (size, origin) = match (&found.named, name.kind) {
            (Named::Disk(disk), Kind::Disk) => (disk.size_bytes, disk.origin.as_ref()),
            (Named::Image(image), Kind::Template) => (image.volume.size_bytes, None),
            _ => return None,
        };
        let parent = origin.and_then(|image| self.id.name_of(&image.volume.name));
        let parent = parent.filter(|parent| parent.kind == Kind::Template).map(|parent| parent.to_string());
        let volid = match &parent {
            Some(parent) => format!("{}:{parent}/{name}", self.id),
            None => format!("{}:{name}", self.id),
        };
        Some(Row { volid, vmid: name.owner, size, format: "raw", parent })
    }

    fn stored(&self, name: &VolumeName) -> String {
        self.id.volume(name.clone()).stored()
    }
}
