//! Passes on what this host knows of how far its disks have come, so that it outlives the daemon (D3).

mod records;

pub use records::LocalRecords;

use super::mailbox::{Event, Mailbox};
use blockpool_array::Array;
use blockpool_block::{DiskId, Folder, FolderOp, FolderReply, Incarnation};
use blockpool_cluster::etcd::{Etcd, EtcdError};
use blockpool_disk::{DiskStatus, Head, Tenure, Witness};
use blockpool_store::Position;
use futures::future::join_all;
use std::time::Duration;
use tokio::time::sleep;

/// At 4,000 busy disks this adds about 2.5 MB a minute to etcd's history.
const TELL_ETCD_EVERY: Duration = Duration::from_secs(10);

async fn disks(mailbox: &Mailbox) -> Option<Vec<DiskStatus>> {
    Some(mailbox.ask(Event::Snapshot).await?.status.host.disks)
}

/// Keeps the positions that count in etcd. No guest waits for this, and an idle host writes nothing.
pub async fn tell_etcd(me: Incarnation, etcd: Etcd, mailbox: Mailbox) {
    let (mut told, mut is_pruned) = (Vec::new(), false);
    loop {
        sleep(TELL_ETCD_EVERY).await;
        let Some(disks) = disks(&mailbox).await else { return };
        let counted = Vec::from_iter(disks.iter().filter_map(|disk| Some((disk.id, disk.logged?))));
        if counted.iter().any(|entry| !told.contains(entry)) && etcd.record_counted(me, &counted).await.is_ok() {
            told = counted;
        }
        is_pruned = is_pruned || etcd.prune_counted(me).await.is_ok();
    }
}

/// Tells etcd of the positions that earlier daemons of this host have kept, where a disk is still in that epoch.
pub async fn pass_on(etcd: &Etcd, kept: &[(DiskId, Position)]) -> Result<(), EtcdError> {
    let witnesses = etcd.witnesses_of(&Vec::from_iter(kept.iter().map(|(disk, _)| *disk))).await?;
    for (disk, position) in kept {
        if let Some(Witness { head, .. }) = witnesses.get(disk).filter(|it| it.head.epoch == position.epoch()) {
            etcd.raise_witness(*disk, Witness::new(head.clone(), Some(*position))).await?;
        }
    }
    Ok(())
}

/// For a host that leaves. If etcd is lost, it may be the last to know that a head has gone back, so it notes that in
/// the folder.
pub async fn mark_old_folders(array: &Array, mailbox: &Mailbox) {
    let mark = async |DiskStatus { id: disk, head, .. }| {
        let Some(known) = head.filter(|known| known.tenure != Tenure::Deleted) else { return };
        if let Ok(FolderReply::Head(name)) = array.folder(FolderOp::ReadHead { disk }).await
            && Head::try_from(name).is_ok_and(|found| known.supersedes(found.epoch))
            && let (folder, file) = (Folder::Disk(disk), blockpool_store::proof_of(known.epoch))
            && let Err(error) = array.folder(FolderOp::Create { folder, file }).await
        {
            tracing::warn!(disk = disk.0, "can't mark a disk's folder as an old copy: {error}");
        }
    };
    join_all(disks(mailbox).await.into_iter().flatten().map(mark)).await;
}
