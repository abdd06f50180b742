//! Ends the note of a disk's damage once that is put right, so that it can't pass for a report of later damage (R28).
//!
//! A command notes only damage that a host has told it of. So a host follows just those disks, and is otherwise idle.

use super::mailbox::{Event, Mailbox};
use blockpool_block::{DiskId, Set};
use blockpool_cluster::etcd::Etcd;
use blockpool_log::DiskStatus;
use std::time::Duration;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct ReportedDamage(UnboundedSender<DiskId>);

impl ReportedDamage {
    pub fn start(etcd: Etcd, mailbox: Mailbox) -> ReportedDamage {
        let (sender, told) = mpsc::unbounded_channel();
        tokio::spawn(follow(etcd, mailbox, told));
        ReportedDamage(sender)
    }

    /// Call this with each status that a command is given.
    pub fn note(&self, disks: &[DiskStatus]) {
        disks.iter().filter(|disk| disk.redo_damage.is_some()).for_each(|disk| _ = self.0.send(disk.id));
    }
}

/// A delete that comes late may end the note of new damage. That is then only reported once more.
async fn follow(etcd: Etcd, mailbox: Mailbox, mut told: UnboundedReceiver<DiskId>) -> Option<()> {
    let (mut damaged, mut mended) = (Set::default(), Set::default());
    loop {
        if damaged.is_empty() && mended.is_empty() {
            damaged.insert(told.recv().await?);
        }
        sleep(LOOK_EVERY).await;
        damaged.extend(std::iter::from_fn(|| told.try_recv().ok()));
        let mut disks = mailbox.ask(Event::Snapshot).await?.status.host.disks;
        disks.retain(|disk| damaged.contains(&disk.id));
        damaged.clear();
        for disk in disks {
            // A takeover that has begun again has yet to find the damage.
            let is_sound = disk.serving && disk.redo_damage.is_none();
            if is_sound { &mut mended } else { &mut damaged }.insert(disk.id);
        }
        while let Some(&disk) = mended.iter().next()
            && etcd.forget_reported_damage(disk).await.is_ok()
        {
            mended.remove(&disk);
        }
    }
}
