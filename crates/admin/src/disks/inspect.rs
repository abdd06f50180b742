//! Questions that a VM manager asks. None of them moves a disk.

use crate::Operator;
use crate::disks::asking::choose_host;
use anyhow::{Context, Result, bail};
use blockpool_block::{Attachments, DiskRecord, FolderOp, FolderReply, HostId, Room, Token};
use blockpool_cluster::etcd::{Name, Named};
use blockpool_disk::{Head, Tenure};
use std::time::Duration;
use tokio::time::timeout;

/// For one block of a disk that has just been found to answer.
const READ_WITHIN: Duration = Duration::from_secs(30);

impl Operator {
    pub async fn attachments_of(&self, disk: &str) -> Result<Attachments> {
        Ok(self.head_of(disk).await?.attachments)
    }

    pub async fn head_of(&self, disk: &str) -> Result<Head> {
        self.head(&self.disk(disk).await?).await
    }

    pub async fn has_disk(&self, name: &str) -> Result<bool> {
        Ok(self.etcd.name(name).await?.is_some_and(|name| matches!(name.named, Named::Disk(_))))
    }

    /// Whether there is such a disk, and no deletion of it has begun.
    pub async fn is_intact(&self, disk: &str) -> Result<bool> {
        let Some(Name { named: Named::Disk(record), .. }) = self.find_name(disk).await? else { return Ok(false) };
        Ok(self.heads_of(record.id).await?.newest().is_some_and(|head| head.tenure != Tenure::Deleted))
    }

    pub async fn find_name(&self, name: &str) -> Result<Option<Name>> {
        Ok(self.etcd.name(name).await?)
    }

    pub async fn names_from(&self, prefix: &str) -> Result<Vec<Name>> {
        Ok(self.etcd.names_from(prefix).await?)
    }

    pub async fn id_of_host(&self, name: &str) -> Result<HostId> {
        Ok(self.host(name).await?.id.host)
    }

    pub async fn room(&self) -> Result<Room> {
        match self.array.folder(FolderOp::Room).await? {
            FolderReply::Room(room) => Ok(room),
            _ => bail!("the array has answered another question"),
        }
    }

    pub async fn pinned_name_of(&self, image: &str) -> Result<String> {
        Ok(self.image(image).await?.pinned_name())
    }

    /// Its first block.
    pub async fn header_of(&self, disk: &str) -> Result<Vec<u8>> {
        let record = self.disk(disk).await?;
        let read = async { self.first_block(&record, &self.look_up(&record).await?.0).await };
        read.await.with_context(|| format!("can't read the header of disk {disk}"))
    }

    /// As a reader would get it, which needs no drain and so no room on the array.
    pub(crate) async fn first_block(&self, disk: &DiskRecord, head: &Head) -> Result<Vec<u8>> {
        let members = self.contacts.members().await?;
        let host = choose_host(disk.id, Some(head), &members, 0).context("no host is running")?;
        let read = async {
            let client = self.contacts.client(host.address).await.map_err(anyhow::Error::msg)?;
            client.first_block(disk.id).await?.context("its first block is unreadable")
        };
        timeout(READ_WITHIN, read).await.with_context(|| format!("{} doesn't answer", host.name))?
    }

    /// The incoming tokens that have a write waiting on that host (A5).
    pub async fn tokens_waiting_for_handover(&self, host: &str) -> Result<Vec<Token>> {
        let status = self.contacts.status_now(self.host(host).await?.address).await.map_err(anyhow::Error::msg)?;
        Ok(status.host.disks.iter().flat_map(|disk| &disk.waiting_for_handover).map(|(token, ..)| *token).collect())
    }
}
