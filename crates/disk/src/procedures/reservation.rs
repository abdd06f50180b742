//! Only a write uses a save up (A2). A restore's token stays reserved until a takeover finds a write of its guest.

use super::array::Array;
use super::inherit::Inheritance;
use crate::interface::head::{Head, VmMarks};
use crate::state::disk::{Aim, Disk};
use blockpool_block::Attachments;
use blockpool_store::View;

/// What the head should say, if the sealed log shows that its reserved token has written.
pub(super) async fn after_log(disk: &Disk, head: &Head, aim: &Aim, log: &Inheritance) -> Option<Head> {
    // A closed disk takes no writes, and these two aims leave no last writer.
    let token =
        head.reserved().filter(|_| head.owner().is_some() && !matches!(aim, Aim::Reopen(_) | Aim::Clear { .. }))?;
    let has_written = match log.has_new_write {
        Some(told) => told,
        None => log.mark != head.base && Box::pin(folder_may_have_write(disk, head, log)).await,
    };
    has_written.then(|| Head {
        attachments: Attachments { last_writer: Some(token), ..head.attachments },
        marks: VmMarks { used: true, saved: false, ..head.marks },
        ..head.clone()
    })
}

/// For a rescue file whose holder has gone. The folder can't tell inherited writes from new ones, so they count too.
async fn folder_may_have_write(disk: &Disk, head: &Head, log: &Inheritance) -> bool {
    let array = Array::of(disk);
    let logged = async |at| View::open(&array, &disk.pages, disk.id(), at).await.ok().map(|view| view.logged_bytes());
    let before = logged(head.base).await;
    before.is_none() || before != logged(log.mark).await
}
