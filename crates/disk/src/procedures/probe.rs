//! Shows that etcd and the array take changes, before a working guest's owner is sealed (D7). A look only reads them,
//! and a seal can't be undone.

use super::detour::{self, PROBE};
use crate::interface::command::Trouble;
use crate::interface::etcd::{EtcdOp, EtcdReply};
use crate::state::disk::Disk;
use blockpool_block::{Folder, FolderError, FolderOp};

pub(crate) async fn etcd(disk: &Disk) -> Result<(), Trouble> {
    match disk.io.etcd(EtcdOp::TryWrite { disk: disk.id() }).await {
        EtcdReply::Entry(_) => Ok(()),
        EtcdReply::Unknown => Err(Trouble::NoEtcd),
    }
}

pub(crate) async fn run(disk: &Disk) -> Result<(), Trouble> {
    etcd(disk).await?;
    let folder = Folder::Disk(disk.id());
    match detour::folder(disk, FolderOp::Create { folder, file: PROBE.into() }).await {
        Ok(_) => _ = detour::folder(disk, FolderOp::Delete { folder, file: PROBE.into() }).await?,
        // A rename needs no room.
        Err(FolderError::Full) => {}
        Err(error) => return Err(error.into()),
    }
    Ok(())
}
