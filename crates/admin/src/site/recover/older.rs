//! A disk on an array that has gone back is not the one that its VMs and its readers know (D16).

use crate::folders::Storage;
use anyhow::{Context, Result};
use blockpool_array::Array;
use blockpool_block::{Attachments, DiskId, FolderOp};
use blockpool_disk::{Head, Succession, Tenure, VmMarks};
use blockpool_store::{Epoch, Position};
use std::ops::Range;
use std::time::Duration;
use tokio::time::timeout;

/// Readers' notes, and pinned names below floor 2, name a content by an epoch's number. The disk's lost future has used the
/// next numbers, and so has any earlier recovery from this copy.
const EPOCHS_SKIPPED: Range<u32> = 1 << 16..1 << 20;
/// For each step. A folder that hangs must not keep all other disks down (R26).
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// Ends the disk's tokens, its saves and its pinned names, as a reopen does. A disk whose last writes are not on the array
/// is left for its reopen.
///
/// `head` becomes the one for etcd even if this fails. It is then ahead of the array's, so the disk waits for a reopen (S7).
pub async fn end_past(array: &Array, disk: DiskId, head: &mut Head, floor: u32) -> Result<()> {
    let closed_at = match head.tenure {
        Tenure::Deleted => return Ok(()),
        Tenure::Closed => Ok(head.base),
        Tenure::Open { .. } if head.is_alone => Ok(head.base),
        Tenure::Open { .. } => {
            match in_time(blockpool_store::find_rescue(&Storage::of(array), disk, head.epoch)).await.transpose() {
                Some(end) => end,
                None => return Ok(()),
            }
        }
    };
    let from = head.name();
    *head = without_past(head, closed_at.as_ref().ok().copied(), floor)?;
    closed_at?;
    in_time(array.folder(FolderOp::SwapHead { disk, from, to: head.name() })).await.map(drop)
}

async fn in_time<T, E: Into<anyhow::Error>>(step: impl Future<Output = Result<T, E>>) -> Result<T> {
    timeout(ANSWER_WITHIN, step).await.context("the array doesn't answer")?.map_err(Into::into)
}

/// If it is unknown where the disk ends, it keeps its holders, so that a reopen makes sure that they are gone (R28).
fn without_past(head: &Head, closed_at: Option<Position>, floor: u32) -> Result<Head> {
    let succession = Succession {
        tenure: if closed_at.is_some() { Tenure::Closed } else { head.tenure.clone() },
        base: closed_at.unwrap_or(head.base),
        attachments: Attachments::default(),
        // A token that was only reserved may have written.
        marks: VmMarks { used: head.marks.used || head.reserved().is_some(), ..head.marks },
        needs_upkeep: head.needs_upkeep || head.tenure != Tenure::Closed,
        replaces_content: true,
        ..head.as_it_is()
    };
    let number = head.epoch.number.checked_add(rand::random_range(EPOCHS_SKIPPED)).context("its epochs are used up")?;
    let next = head.successor(Epoch { number, nonce: rand::random() }, succession);
    Ok(if floor >= Head::VERSION_FLOOR { next.with_version_after(head) } else { next })
}
