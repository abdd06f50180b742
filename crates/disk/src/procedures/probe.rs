//! Shows that etcd and the array take changes, before a working guest's owner is sealed (D7). A look only reads them,
//! and a seal can't be undone.

use super::{detour, errand};
use crate::interface::command::Trouble;
use crate::interface::etcd::{EtcdOp, EtcdReply};
use crate::state::disk::Disk;
use blockpool_block::Folder;

pub(crate) async fn etcd(disk: &Disk) -> Result<(), Trouble> {
    match disk.io.etcd(EtcdOp::TryWrite { disk: disk.id() }).await {
        EtcdReply::Entry(_) => Ok(()),
        EtcdReply::Unknown => Err(Trouble::NoEtcd),
    }
}

pub(crate) async fn run(disk: &Disk) -> Result<(), Trouble> {
    etcd(disk).await?;
    // A full array passes, since a rename needs no room.
    Ok(errand::probe(Folder::Disk(disk.id()), async |op| detour::folder(disk, op).await).await?)
}
