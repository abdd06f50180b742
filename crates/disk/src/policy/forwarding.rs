//! Bounds the blocks that this host has asked one owner for. They share a lane with that owner's writes and heartbeats.

use blockpool_block::{DiskId, HostId, Map, Time};
use futures::channel::oneshot;
use std::collections::VecDeque;

/// 4 MiB, which take a third of a second at 100 Mbit/s.
const WINDOW_BLOCKS: u64 = 1024;

/// A read's size, and where it is told to go on.
type Waiting = (u64, oneshot::Sender<()>);

#[derive(Default)]
pub(crate) struct Forwarding {
    hosts: Map<HostId, Host>,
}

#[derive(Default)]
struct Host {
    flying_blocks: u64,
    /// The disks take turns, so the reads of one that hangs don't keep the others waiting.
    waiting: VecDeque<(DiskId, VecDeque<Waiting>)>,
    answered_at: Time,
}

impl Forwarding {
    /// Once the result has a value, the blocks count until they are [released](Forwarding::release).
    pub fn request(&mut self, owner: HostId, disk: DiskId, blocks: u64) -> oneshot::Receiver<()> {
        let (host, (sender, receiver)) = (self.hosts.entry(owner).or_default(), oneshot::channel());
        match host.waiting.iter_mut().find(|(waiting, _)| *waiting == disk) {
            Some((_, reads)) => reads.push_back((blocks, sender)),
            None => host.waiting.push_back((disk, [(blocks, sender)].into())),
        }
        self.release(owner, 0);
        receiver
    }

    pub fn release(&mut self, owner: HostId, blocks: u64) {
        let host = self.hosts.entry(owner).or_default();
        host.flying_blocks -= blocks;
        while host.flying_blocks < WINDOW_BLOCKS
            && let Some((disk, mut reads)) = host.waiting.pop_front()
        {
            let (blocks, sender) = reads.pop_front().expect("a disk is listed only while it has reads");
            host.flying_blocks += sender.send(()).map_or(0, |()| blocks);
            host.waiting.extend((!reads.is_empty()).then_some((disk, reads)));
        }
    }

    pub fn note_answer(&mut self, now: Time, host: HostId) {
        self.hosts.entry(host).or_default().answered_at = now;
    }

    /// If so, its other answers may be queued behind that one.
    pub fn has_answered_after(&self, host: HostId, time: Time) -> bool {
        self.hosts.get(&host).is_some_and(|host| host.answered_at > time)
    }
}
