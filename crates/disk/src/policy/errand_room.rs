//! How many errands may be open at once. A helper refuses what has no room with it. An asker counts its own in the same
//! way and queues the rest, so that it never overfills a helper by itself.
//!
//! Reads have one half of the room, and all that logging needs has the other. A folder or a volume gets only a part of
//! what is free, so one that hangs leaves most of the room to the others.

use crate::interface::message::Errand;
use blockpool_block::{DiskId, FolderOp, VolumeId};
use futures::channel::oneshot;
use std::collections::BTreeMap;

/// At 5 ms a request, a half is 1.6 GB a second. Both are all that a hung mount holds.
const HALF_BYTES: usize = 8 << 20;
/// A small request counts as this much, since it takes a thread all the same.
const LEAST_BYTES: usize = 64 << 10;
/// An account gets more only while the free room is this many times what it holds. Alone, it gets a third.
const FREE_TIMES: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Account {
    is_read: bool,
    disk: DiskId,
    volume: Option<VolumeId>,
}

/// What one errand takes.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    account: Account,
    bytes: usize,
}

impl Load {
    pub fn of(disk: DiskId, errand: &Errand, bytes: usize) -> Load {
        let (is_read, volume) = match errand {
            Errand::ReadHome(volume, _) => (true, Some(volume.id)),
            Errand::Folder(op) => (matches!(op, FolderOp::Read { .. }), None),
        };
        Load { account: Account { is_read, disk, volume }, bytes: bytes.max(LEAST_BYTES) }
    }
}

#[derive(Default)]
pub(crate) struct ErrandRoom {
    /// By `is_read`.
    halves: [usize; 2],
    held: BTreeMap<Account, usize>,
    /// Each account's bytes that wait, by ticket.
    queues: BTreeMap<Account, BTreeMap<u64, (usize, oneshot::Sender<()>)>>,
}

impl ErrandRoom {
    fn held_by(&self, account: Account) -> usize {
        self.held.get(&account).copied().unwrap_or(0)
    }

    fn has_room(&self, account: Account) -> bool {
        FREE_TIMES * self.held_by(account) + self.halves[usize::from(account.is_read)] < HALF_BYTES
    }

    /// Says whether it has. The load must then be given back.
    pub fn take(&mut self, Load { account, bytes }: Load) -> bool {
        let has_room = self.has_room(account);
        if has_room {
            self.halves[usize::from(account.is_read)] += bytes;
            *self.held.entry(account).or_default() += bytes;
        }
        has_room
    }

    /// For a load that `take` has refused. The receiver fires once it has its room.
    pub fn enqueue(&mut self, ticket: u64, load: Load) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.queues.entry(load.account).or_default().insert(ticket, (load.bytes, sender));
        receiver
    }

    /// Ends a load that has its room, or that waits under this ticket. The account that holds least goes next.
    pub fn give_back(&mut self, ticket: Option<u64>, Load { account, bytes }: Load) {
        if ticket.and_then(|ticket| self.dequeue(account, ticket)).is_some() {
            return;
        }
        self.halves[usize::from(account.is_read)] -= bytes;
        match self.held_by(account) - bytes {
            0 => self.held.remove(&account),
            left => self.held.insert(account, left),
        };
        while let Some((_, ticket, account)) = self.next_in_turn() {
            let (bytes, sender) = self.dequeue(account, ticket).expect("it has just been found");
            self.take(Load { account, bytes });
            sender.send(()).ok();
        }
    }

    fn next_in_turn(&self) -> Option<(usize, u64, Account)> {
        let with_room = self.queues.iter().filter(|(account, _)| self.has_room(**account));
        with_room.filter_map(|(account, queue)| Some((self.held_by(*account), *queue.keys().next()?, *account))).min()
    }

    fn dequeue(&mut self, account: Account, ticket: u64) -> Option<(usize, oneshot::Sender<()>)> {
        let queue = self.queues.get_mut(&account)?;
        let found = queue.remove(&ticket);
        if queue.is_empty() {
            self.queues.remove(&account);
        }
        found
    }
}
