//! Which copies of a disk's log exist, by the word of the hosts that hold them.
//!
//! A head says only where copies should be, and a crashed host stays a member for seconds. So a copy counts only if
//! the very incarnation that the head names has just said that it holds the log of that epoch.

use crate::hosts::contacts::Survey;
use blockpool_block::{DiskId, Incarnation};
use blockpool_disk::{DiskStatus, Head, LogStatus, Role, Trouble};
use std::collections::HashMap;

/// What the hosts of one survey say of one disk.
#[derive(Default)]
pub(crate) struct Reports<'a>(Vec<(Incarnation, &'a DiskStatus)>);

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

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::HostId;
    use blockpool_disk::Tenure;
    use blockpool_store::Epoch;
    use serde_json::json;

    const OWNER: Incarnation = Incarnation { host: HostId(1), run: 1 };
    const PEER: Incarnation = Incarnation { host: HostId(2), run: 1 };
    const EPOCH: Epoch = Epoch { number: 2, nonce: 1 };

    fn head() -> Head {
        let base = json!({"epoch": EPOCH, "segment": 0, "first_block": 0, "blocks": 1, "digest": vec![0; 8]});
        let tenure = Tenure::Open { owner: OWNER, peers: vec![PEER] };
        Head { tenure, ..Head::first(EPOCH, serde_json::from_value(base).unwrap()) }
    }

    fn holding(epoch: Epoch, role: Role) -> DiskStatus {
        DiskStatus {
            logged: None,
            id: DiskId(1),
            head: None,
            logs: vec![LogStatus { epoch, role, unlogged_bytes: 0, oldest_unlogged: Default::default() }],
            connections: vec![],
            waiting_for_handover: vec![],
            short_of_copies: false,
            throttled: None,
            trouble: None,
            is_held_up: false,
            has_failed_reads: false,
            unchecked_bytes: 0,
        }
    }

    #[test]
    fn only_the_named_incarnation_with_the_heads_epoch_is_a_copy() {
        let counts = |host, epoch| Reports(vec![(host, &holding(epoch, Role::Peer))]).log_of(PEER, &head()).is_some();
        assert!(counts(PEER, EPOCH));
        assert!(!counts(Incarnation { run: 2, ..PEER }, EPOCH));
        assert!(!counts(PEER, Epoch { number: 1, ..EPOCH }));
        assert!(!counts(PEER, Epoch { nonce: 2, ..EPOCH }));
    }

    #[test]
    fn a_head_that_the_owner_has_left_behind_gives_no_all_clear() {
        let is_served = |epoch, role| Reports(vec![(OWNER, &holding(epoch, role))]).served(&head()).is_some();
        assert!(is_served(EPOCH, Role::Owner));
        assert!(!is_served(Epoch { number: 3, ..EPOCH }, Role::Owner));
        assert!(!is_served(EPOCH, Role::Sealed));
    }
}
