//! A disk on an array that has gone back is not the one that its VMs and its readers know (D16).

use crate::folders::Storage;
use anyhow::{Context, Result};
use blockpool_array::Array;
use blockpool_block::{Attachments, DiskId, FolderOp};
use blockpool_disk::{Head, Succession, Tenure, VmMarks};
use blockpool_store::Epoch;
use std::ops::Range;

/// Readers' notes, and pinned names below floor 2, name a content by an epoch's number. The disk's lost future has used the
/// next numbers, and so has any earlier recovery from this copy.
const EPOCHS_SKIPPED: Range<u32> = 1 << 16..1 << 20;

/// Ends the disk's tokens, its saves and its pinned names, as a reopen does. A disk whose last writes are not on the array
/// is left for its reopen.
pub async fn end_past(array: &Array, disk: DiskId, head: &mut Head, floor: u32) -> Result<()> {
    let (base, needs_upkeep) = match head.tenure {
        Tenure::Deleted => return Ok(()),
        Tenure::Closed => (head.base, head.needs_upkeep),
        Tenure::Open { .. } if head.is_alone => (head.base, true),
        Tenure::Open { .. } => match blockpool_store::find_rescue(&Storage::of(array), disk, head.epoch).await? {
            Some(end) => (end, true),
            None => return Ok(()),
        },
    };
    let succession = Succession {
        tenure: Tenure::Closed,
        base,
        attachments: Attachments::default(),
        // A token that was only reserved may have written.
        marks: VmMarks { used: head.marks.used || head.reserved().is_some(), ..head.marks },
        needs_upkeep,
        replaces_content: true,
        ..head.as_it_is()
    };
    let number = head.epoch.number.checked_add(rand::random_range(EPOCHS_SKIPPED)).context("its epochs are used up")?;
    let mut next = head.successor(Epoch { number, nonce: rand::random() }, succession);
    if floor >= Head::VERSION_FLOOR {
        next = next.with_version_after(head);
    }
    array.folder(FolderOp::SwapHead { disk, from: head.name(), to: next.name() }).await?;
    *head = next;
    Ok(())
}
