//! Keeping a reader of a disk's plain name from reaching the next disk of that name (R33).
//!
//! A writer can't, since its token ends with its disk. But a reader has no attachment, and QEMU reconnects by name. So
//! a removed disk's name goes to other content only on the operator's word. A restore under the disk's own name needs
//! none: it puts a snapshot of the disk in the disk's place.
//!
//! The memory is a key in etcd, which the swap that removes the disk also writes. It needs no room on the array.
//! The array gets a copy afterwards, which counts wherever etcd has no such key.

use crate::attachments::in_use::ANSWER_TO_DISCARD_WITHIN;
use crate::names::image_names::UsedName;
use crate::{NameReuse, Operator};
use anyhow::{Result, bail, ensure};
use blockpool_array::former_names;
use blockpool_cluster::etcd::{Claim, Claimed, FormerDisk, HostEntry, Named, Stage};
use blockpool_cluster::links::TokenUser;
use futures::future::join_all;
use tokio::time::timeout;

/// How a command comes by the content that it gives a name.
#[derive(Clone, Copy)]
pub(crate) enum Heir {
    New,
    /// After a release, this may be the disk's own volume.
    Adopted,
}

/// Who would reconnect to the next disk of a name. Of two hosts' answers, the greater counts.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Readers {
    None,
    Unknown,
    /// One's process and host.
    On(String),
}

impl Operator {
    /// For a manager that uses names again with no operator's word. It asks no host about a name that is new, or in use.
    pub async fn readers_of_former(&self, name: &str) -> Result<Readers> {
        if self.former_disk(name).await?.is_none() || self.has_disk(name).await? {
            return Ok(Readers::None);
        }
        let ask = async |host: &HostEntry| {
            let question = async { self.contacts.client(host.address).await.ok()?.reader_of(name).await.ok() };
            match timeout(ANSWER_TO_DISCARD_WITHIN, question).await.ok().flatten() {
                Some(TokenUser::Nobody) => Readers::None,
                Some(TokenUser::Idle { pid }) => Readers::On(format!("process {pid} on {}", host.name)),
                _ => Readers::Unknown,
            }
        };
        let hosts = self.etcd.hosts().await?;
        let questions = Vec::from_iter(hosts.iter().filter(|host| !host.retired && !host.powered_off).map(ask));
        Ok(join_all(questions).await.into_iter().max().unwrap_or(Readers::None))
    }

    /// Publishes or clears what a command has begun to make under this name, if anything.
    pub async fn settle_half_made(&self, name: &str) -> Result<()> {
        if let Some(found) = self.etcd.name(name).await?
            && let Named::Claimed(left @ Claim { stage: Stage::Making | Stage::Undoing, .. }) = &found.named
        {
            self.claims().settle(&found, left).await?;
        }
        Ok(())
    }

    /// Call this as soon as the name is claimed. It gives the name back if it refuses.
    pub(crate) async fn ensure_no_reader_awaits(&self, claimed: &Claimed, heir: Heir) -> Result<()> {
        self.ensure_no_reader_awaits_with(claimed, heir, self.name_reuse).await
    }

    pub(crate) async fn ensure_no_reader_awaits_with(
        &self,
        claimed: &Claimed,
        heir: Heir,
        reuse: NameReuse,
    ) -> Result<()> {
        let name = &claimed.name;
        let check = async {
            if let Heir::New = heir {
                self.ensure_is_no_left_out_name(name).await?;
            }
            if reuse == NameReuse::Allow {
                return Ok(());
            }
            let Some(former) = self.former_disk(name).await? else { return Ok(()) };
            if reuse == NameReuse::IfUnread {
                let why = match self.readers_of_former(name).await? {
                    Readers::None => return Ok(()),
                    Readers::Unknown => "not every host can tell that it has no reader left".into(),
                    Readers::On(reader) => format!("{reader} still reads it"),
                };
                bail!(UsedName(format!(
                    "an earlier disk was named {name}, and {why}, which would reconnect to this one; make sure that \
                     there is none, and add --reuse-name"
                )));
            }
            let may_be_heir = matches!(heir, Heir::Adopted) && former.was_released;
            ensure!(
                may_be_heir && former_names::has_its_heir(&self.array, name).await?,
                UsedName(format!(
                    "an earlier disk was named {name}, and a client that still reads it by that name would reconnect to \
                     this one; choose another name, or make sure that there is none and add --reuse-name"
                ))
            );
            Ok(())
        };
        self.claims().or_undo(claimed, check).await
    }

    /// The same for a new snapshot's name. Only one by which a client has read an earlier snapshot is refused.
    pub async fn ensure_no_reader_awaits_snapshot(&self, disk: &str, name: &str) -> Result<()> {
        let export = format!("{disk}/{name}");
        ensure!(
            !former_names::has_had_reader(&self.array, &export).await?
                || self.list_snapshots(disk).await?.iter().any(|snapshot| snapshot.name == name),
            "a client has read an earlier snapshot as {export}, and if it still does, it would reconnect to this one; \
             choose another name, or make sure that it has ended and add --reuse-name"
        );
        Ok(())
    }

    pub(crate) async fn former_disk(&self, name: &str) -> Result<Option<FormerDisk>> {
        if let Some(former) = self.etcd.former_disk(name).await? {
            return Ok(Some(former));
        }
        match former_names::were_all_released(&self.array, name).await? {
            Some(was_released) => Ok(Some(FormerDisk { was_released })),
            None => Ok(self.etcd.is_pruned_name(name).await?.then_some(FormerDisk { was_released: false })),
        }
    }
}
