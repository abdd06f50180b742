//! `disk delete` while etcd is empty and the array full, since `blockpool recover` needs room for its files.
//!
//! The head and the daemons show that a disk is unused, and its rename ends the disk for every host (D11).
//! That head and the manifest stay, so the recovery finds an interrupted delete, and repeating it then records the
//! name (R33).

use super::inventory::read_manifests;
use crate::attachments::in_use::ANSWER_TO_DISCARD_WITHIN;
use crate::disks::delete::{ensure_in_sight, lock_home};
use crate::disks::discard::{Force, Loss, MayDiscard, may_discard};
use crate::disks::last_head::{heir_of, last_after};
use crate::hosts::roll_call::is_free_here;
use crate::{first_failure, notice};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::manifests::Manifest;
use blockpool_array::notices::{Daemon, Notices};
use blockpool_array::{Array, ArrayConfig};
use blockpool_block::{DiskId, DiskRecord, Folder, FolderOp, FolderReply};
use blockpool_cluster::etcd::EtcdError;
use blockpool_cluster::links::{HostClient, HostStatus};
use blockpool_config::Config;
use blockpool_disk::{Head, Tenure};
use futures::future::try_join_all;
use tokio::time::timeout;

/// With this much, the recovery has room and comes first: etcd is what notices a folder that has gone back.
const ENOUGH_BYTES: u64 = 32 << 20;

pub(super) const ADVICE: &str = "the array is full; give it more space, or delete a disk that is neither attached nor \
                                 open with `blockpool disk delete`, and run this again";

/// None unless it is marked, and known to be full.
pub(super) async fn full_array(config: &ArrayConfig) -> Option<Array> {
    let array = Array::new(config, Some(Array::new(config, None).read_marker().await.ok()??));
    let room = array.folder(FolderOp::Room).await;
    matches!(room, Ok(FolderReply::Room(room)) if room.usable_bytes() < ENOUGH_BYTES).then_some(array)
}

pub async fn delete_to_make_room(config: &Config, names: &[String], force: Force) -> Result<()> {
    let array = full_array(&config.array).await.ok_or(EtcdError::Empty)?;
    let manifests = Vec::from_iter(read_manifests(&array).await?.into_iter().flat_map(|newest| newest.content));
    let find = |name: &String| match Vec::from_iter(manifests.iter().filter(|it| it.name() == name))[..] {
        [Manifest::Disk(disk)] => Ok(disk),
        _ => bail!("etcd is empty, and the array doesn't describe exactly one disk named {name:?}; choose another"),
    };
    let (daemons, mut results) = (ask_daemons(config, &array, force == Force::Yes).await?, Vec::new());
    for disk in names.iter().map(find).collect::<Result<Vec<_>>>()? {
        results.push(
            discard(&array, disk, &daemons, force)
                .await
                .with_context(|| format!("can't delete {} without etcd", disk.name)),
        );
    }
    first_failure(results)?;
    notice("The space is free. Run `blockpool recover`, and then this command again, which frees the names.");
    Ok(())
}

/// A daemon's status, and the disks that its clients read.
type Answer = (HostStatus, Vec<DiskId>);

/// With no etcd, only they can tell that a folder has gone back.
async fn ask_daemons(config: &Config, array: &Array, may_pass_silent: bool) -> Result<Vec<Answer>> {
    let (credentials, cluster) = (config.credentials()?, array.read_marker().await?.ok_or(EtcdError::Empty)?);
    let daemons = Notices::new(array.clone(), cluster).signed_in().await?;
    let ask = async |daemon: &Daemon| {
        let question = async {
            let client = HostClient::connect(daemon.address, &credentials).await?;
            anyhow::Ok((client.status().await?, client.readers().await?.iter().map(|it| it.disk).collect()))
        };
        let status = timeout(ANSWER_TO_DISCARD_WITHIN, question).await.ok().and_then(Result::ok);
        ensure!(
            status.is_some() || may_pass_silent || !daemon.is_forwarded && is_free_here(daemon.address),
            "nothing is deleted, since {} doesn't answer, and may still serve these disks; reconnect it, or if no VM \
             runs on them, add --force",
            daemon.name
        );
        Ok(status)
    };
    Ok(try_join_all(Vec::from_iter(daemons.iter().map(ask))).await?.into_iter().flatten().collect())
}

fn ensure_daemons_agree(daemons: &[Answer], disk: DiskId, head: &Head) -> Result<()> {
    for (daemon, _) in daemons {
        let mut known = daemon.host.disks.iter().filter(|it| it.id == disk).flat_map(|it| &it.head);
        ensure!(
            !known.any(|known| known.supersedes(head.epoch)),
            "its folder is older than what {} knows of it, so it may be in use; choose another",
            daemon.name
        );
    }
    Ok(())
}

async fn discard(array: &Array, record: &DiskRecord, daemons: &[Answer], force: Force) -> Result<()> {
    let (DiskRecord { id: disk, name, home, .. }, lock) = (record, lock_home(array, record).await?);
    if home.is_some() {
        ensure_in_sight(array, name).await?;
    }
    let (disk, folder) = (*disk, Folder::Disk(*disk));
    let FolderReply::Head(from) = array.folder(FolderOp::ReadHead { disk }).await? else { bail!(WRONG_ANSWER) };
    let head = Head::try_from(from)?;
    if head.tenure == Tenure::Deleted {
        ensure!(home.as_ref().is_none_or(|home| home.id != heir_of(&head)), "it is half released; choose another");
    } else {
        let is_read = daemons.iter().any(|(_, read)| read.contains(&disk));
        let may = may_discard(Loss::DiskWithoutEtcd { array, disk: record, head: &head, is_read, force }).await?;
        ensure_daemons_agree(daemons, disk, &head)?;
        end_disk(array, may, &head).await?;
    }
    // NFS keeps a file that this machine has open.
    drop(lock);
    let FolderReply::Files(files) = array.folder(FolderOp::ListFiles { folder }).await? else { bail!(WRONG_ANSWER) };
    for file in files {
        array.folder(FolderOp::Delete { folder, file }).await?;
    }
    if let Some(home) = home {
        array.delete(name, home.id).await?;
    }
    Ok(())
}

async fn end_disk(array: &Array, may: MayDiscard, head: &Head) -> Result<()> {
    array
        .folder(FolderOp::SwapHead { disk: may.disk(), from: head.name(), to: last_after(head, None)?.name() })
        .await?;
    Ok(())
}

const WRONG_ANSWER: &str = "the array has answered another question";
