//! Tells etcd how far this host's disks are logged while their notes don't say so, as during a peak (R32).
//!
//! After a power cut, damage to those batches would otherwise pass for a torn write. One key serves all of the host's
//! disks, and costs the array nothing. Only a reopen reads it, so no write waits for it.

use super::mailbox::{Event, Mailbox};
use blockpool_block::Incarnation;
use blockpool_cluster::etcd::Etcd;
use blockpool_log::USUAL_REDO_INTERVAL;
use std::time::Duration;
use tokio::time::sleep;

const LOOKS_PER_INTERVAL: u32 = 5;
/// In intervals. Notes are due at 1.6, and a power cut may cost 2.
const OVERDUE_AGE: f64 = 1.7;
/// etcd keeps every value for an hour or so. What is logged after one post can wait this long for the next.
const LOOKS_BETWEEN_POSTS: u32 = 4;

pub async fn post(etcd: Etcd, me: Incarnation, interval: Duration, mailbox: Mailbox) -> Option<()> {
    let look_every = interval.max(USUAL_REDO_INTERVAL) / LOOKS_PER_INTERVAL;
    // None after a failure, which may or may not have changed the key.
    let mut posted = Some(Vec::new());
    loop {
        sleep(look_every).await;
        let mut disks = mailbox.ask(Event::Snapshot).await?.status.host.disks;
        disks.retain(|disk| disk.serving && disk.oldest_unvouched.is_some());
        let is_overdue = disks.iter().any(|disk| disk.oldest_unvouched >= Some(interval.mul_f64(OVERDUE_AGE)));
        let marks = Vec::from_iter(disks.iter().map(|disk| (disk.id, disk.epoch, disk.logged)));
        if (is_overdue || marks.is_empty()) && posted.as_ref() != Some(&marks) {
            posted = etcd.post_logged_marks(me, &marks).await.ok().map(|()| marks);
            if is_overdue && posted.is_some() {
                sleep((LOOKS_BETWEEN_POSTS - 1) * look_every).await;
            }
        }
    }
}
