//! Keeping a reader of a disk's plain name from reaching the next disk of that name (R33).
//!
//! A writer can't, since its token ends with its disk. But a reader has no attachment, and QEMU reconnects by name. So
//! a removed disk's name goes to other content only on the operator's word. A restore under the disk's own name needs
//! none: it puts a snapshot of the disk in the disk's place.
//!
//! The memory is a key in etcd, which the swap that removes the disk also writes. It needs no room on the array.
//! The array gets a copy afterwards, which counts wherever etcd has no such key.

use super::image_names::UsedName;
use super::{NameReuse, Operator};
use anyhow::{Result, ensure};
use blockpool_array::former_names;
use blockpool_cluster::etcd::{Claimed, FormerDisk};

/// How a command comes by the content that it gives a name.
#[derive(Clone, Copy)]
pub(super) enum Heir {
    New,
    /// After a release, this is the disk's own volume.
    Adopted,
}

impl Operator {
    /// Call this as soon as the name is claimed. It gives the name back if it refuses.
    pub(super) async fn ensure_no_reader_awaits(&self, claimed: &Claimed, heir: Heir) -> Result<()> {
        self.ensure_no_reader_awaits_with(claimed, heir, self.name_reuse).await
    }

    pub(super) async fn ensure_no_reader_awaits_with(
        &self,
        claimed: &Claimed,
        heir: Heir,
        reuse: NameReuse,
    ) -> Result<()> {
        let name = &claimed.name;
        let may_inherit = |former: FormerDisk| match heir {
            Heir::New => false,
            Heir::Adopted => former.was_released,
        };
        let check = async {
            if let Heir::New = heir {
                self.ensure_is_no_left_out_name(name).await?;
            }
            if reuse == NameReuse::Allow {
                return Ok(());
            }
            let Some(former) = self.former_disk(name).await? else { return Ok(()) };
            ensure!(
                may_inherit(former),
                UsedName(format!(
                    "an earlier disk was named {name}, and a client that still reads it by that name would reconnect to \
                     this one; choose another name, or make sure that there is none and add --reuse-name"
                ))
            );
            Ok(())
        };
        self.claims().or_undo(claimed, check).await
    }

    pub(super) async fn former_disk(&self, name: &str) -> Result<Option<FormerDisk>> {
        if let Some(former) = self.etcd.former_disk(name).await? {
            return Ok(Some(former));
        }
        let on_array = former_names::were_all_released(&self.array, name).await?;
        Ok(on_array.map(|was_released| FormerDisk { was_released }))
    }
}
