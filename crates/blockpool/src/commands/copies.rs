//! Which copies of a disk's log exist, by the word of the hosts that hold them.
//!
//! A head says only where copies should be, and a crashed host stays a member for seconds. So a copy counts only if
//! the very incarnation that the head names has just said that it holds the log of that epoch.

use super::contacts::Survey;
use blockpool_block::{DiskId, Incarnation};
use blockpool_disk::{DiskStatus, Head, LogStatus, Role, Trouble};
use std::collections::HashMap;

/// What the hosts of one survey say of one disk.
#[derive(Default)]
pub(super) struct Reports<'a>(Vec<(Incarnation, &'a DiskStatus)>);

impl<'a> Reports<'a> {
    pub fn by_disk(survey: &'a Survey) -> HashMap<DiskId, Reports<'a>> {
        let mut reports: HashMap<DiskId, Reports> = HashMap::new();
        for host in survey.answers() {
            host.host.disks.iter().for_each(|disk| reports.entry(disk.id).or_default().0.push((host.id, disk)));
        }
        reports
    }

    pub fn all(&self) -> impl Iterator<Item = &'a DiskStatus> {
        self.0.iter().map(|(_, disk)| *disk)
    }

    /// Hosts know only heads that etcd has had, and were asked after etcd was.
    pub fn newest_head(&self, witnessed: Option<&'a Head>) -> Option<&'a Head> {
        self.all().filter_map(|disk| disk.head.as_ref()).chain(witnessed).max_by_key(|head| head.epoch.number)
    }

    pub fn log_of(&self, holder: Incarnation, head: &Head) -> Option<&'a LogStatus> {
        self.of(holder)?.logs.iter().find(|log| log.epoch == head.epoch)
    }

    /// The disk as its owner sees it, if that serves it under this head.
    pub fn served(&self, head: &Head) -> Option<&'a DiskStatus> {
        let owner = head.owner()?;
        self.of(owner).filter(|_| self.log_of(owner, head).is_some_and(|log| log.role == Role::Owner))
    }

    /// A host remembers its last trouble for a while, so that counts only if nothing shows it to be over.
    pub fn trouble(&self, head: Option<&Head>) -> Option<&'a Trouble> {
        if let Some(by_owner) = head.and_then(|head| self.served(head)) {
            return by_owner.trouble.as_ref();
        }
        let is_current = |trouble: &&Trouble| match (trouble, head) {
            (Trouble::NoHolder(holders), Some(head)) => head.holders().eq(holders.iter().copied()),
            (Trouble::WentBack { witnessed, .. }, Some(head)) => *witnessed == head.epoch.number,
            _ => true,
        };
        let informed = self.all().filter(|disk| disk.head.is_none() || disk.head.as_ref() == head);
        informed.filter_map(|disk| disk.trouble.as_ref()).find(is_current)
    }

    fn of(&self, host: Incarnation) -> Option<&'a DiskStatus> {
        self.0.iter().find(|(id, _)| *id == host).map(|(_, disk)| *disk)
    }
}
