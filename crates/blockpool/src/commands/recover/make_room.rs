//! `disk delete` while etcd is empty and the array full, since `blockpool recover` needs room for its files.
//!
//! The head alone shows that a disk is unused, and its rename ends the disk for every host (D11). That head and the
//! manifest stay, so the recovery finds an interrupted delete, and repeating it then records the name (R33).

use super::inventory::read_manifests;
use crate::commands::last_head::{heir_of, last_after};
use crate::commands::{first_failure, notice};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::manifests::Manifest;
use blockpool_array::{Array, ArrayConfig};
use blockpool_block::{DiskRecord, Folder, FolderOp, FolderReply};
use blockpool_cluster::etcd::EtcdError;
use blockpool_disk::{Head, Tenure};

/// With this much, the recovery has room and comes first: etcd is what notices a folder that has gone back.
const ENOUGH_BYTES: u64 = 32 << 20;

pub(super) const ADVICE: &str = "the array is full; give it more space, or delete a disk that is neither attached nor \
                                 open with `blockpool disk delete`, and run this again";

/// None unless it is marked, and known to be full.
pub(super) async fn full_array(config: &ArrayConfig) -> Option<Array> {
    let array = Array::new(config, Some(Array::new(config, None).read_marker().await.ok()??));
    let room = array.folder(FolderOp::Room).await;
    matches!(room, Ok(FolderReply::Room(room)) if room.free_bytes < ENOUGH_BYTES).then_some(array)
}

pub async fn delete_to_make_room(config: &ArrayConfig, names: &[String]) -> Result<()> {
    let array = full_array(config).await.ok_or(EtcdError::Empty)?;
    let manifests = Vec::from_iter(read_manifests(&array).await?.into_iter().flat_map(|newest| newest.content));
    let find = |name: &String| match Vec::from_iter(manifests.iter().filter(|it| it.name() == name))[..] {
        [Manifest::Disk(disk)] => Ok(disk),
        _ => bail!("etcd is empty, and the array doesn't describe exactly one disk named {name:?}; choose another"),
    };
    let mut results = Vec::new();
    for disk in names.iter().map(find).collect::<Result<Vec<_>>>()? {
        results.push(discard(&array, disk).await.with_context(|| format!("can't delete {} without etcd", disk.name)));
    }
    first_failure(results)?;
    notice("The space is free. Run `blockpool recover`, and then this command again, which frees the names.");
    Ok(())
}

async fn discard(array: &Array, DiskRecord { id: disk, name, home, .. }: &DiskRecord) -> Result<()> {
    let (disk, folder) = (*disk, Folder::Disk(*disk));
    let FolderReply::Head(from) = array.folder(FolderOp::ReadHead { disk }).await? else { bail!(WRONG_ANSWER) };
    let head = Head::try_from(from)?;
    if head.tenure == Tenure::Deleted {
        ensure!(home.as_ref().is_none_or(|home| home.id != heir_of(&head)), "it is half released; choose another");
    } else {
        let is_unused = head.tenure == Tenure::Closed && head.attachments.is_empty() && head.home_writer.is_none();
        ensure!(is_unused, "it is attached, or has not been drained; choose another");
        array.folder(FolderOp::SwapHead { disk, from: head.name(), to: last_after(&head, None)?.name() }).await?;
    }
    let FolderReply::Files(files) = array.folder(FolderOp::ListFiles { folder }).await? else { bail!(WRONG_ANSWER) };
    for file in files {
        array.folder(FolderOp::Delete { folder, file }).await?;
    }
    if let Some(home) = home {
        array.delete(name, home.id).await?;
    }
    Ok(())
}

const WRONG_ANSWER: &str = "the array has answered another question";
