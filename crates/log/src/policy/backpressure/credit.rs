//! Space that a peer grants to owners in advance, so that a write it is sent always has room.

use super::debt::Debt;
use super::memory::Memory;
use super::usage::{LogSize, Usage};
use blockpool_block::{Incarnation, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// Enough to keep a fast link busy.
const GREATEST_GRANT: usize = 4 << 20;
const FORGET_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct CreditAccounts {
    by_owner: BTreeMap<Incarnation, Account>,
    /// Copies need no credit, and may take the logs far beyond their limit. This raises the limit for a while.
    debt: Debt,
    /// As of the last grant.
    held_bytes: usize,
}

#[derive(Default)]
struct Account {
    held: Usage,
    spent: u64,
    heard: Time,
}

impl CreditAccounts {
    pub fn usage(&mut self, owner: Incarnation) -> &Usage {
        &self.by_owner.entry(owner).or_default().held
    }

    pub fn total(&self) -> LogSize {
        self.by_owner.values().fold(LogSize::default(), |sum, account| sum.plus(account.held.size()))
    }

    /// How many bytes the owner may have sent in all, since it began. Unused grants can't be taken back, so together they are kept small
    /// enough for the reserve to cover.
    /// `spent` is None after a copy.
    pub fn credit(&mut self, now: Time, memory: &Memory, owner: Incarnation, spent: Option<u64>) -> u64 {
        let limit = memory.limits().mirrored_bytes;
        self.settle(memory.mirrored_bytes(), limit, spent.is_none());
        let reserve = memory.limits().recovery_bytes.saturating_sub(memory.log_bytes());
        let free = (limit + self.debt.bytes()).saturating_sub(self.held_bytes).min(reserve);
        let account = self.by_owner.entry(owner).or_default();
        (account.spent, account.heard) = (account.spent.max(spent.unwrap_or(0)), now);
        // Others' logs may be stuck here for long (R8), so an owner with nothing here can always send one piece.
        let least = usize::from(account.held.size().entries == 0 && memory.has_reserve());
        let spent = account.spent;
        let grant = (free.min(limit / 8) / self.by_owner.len()).clamp(least, GREATEST_GRANT);
        spent.saturating_add(grant as u64)
    }

    /// Turns into debt as much of a copy as is needed to leave a quarter of the limit free for writers. That must last
    /// them until the whole copy is logged, since a batch frees nothing before its end (R14).
    fn settle(&mut self, held_bytes: usize, limit: usize, is_copy: bool) {
        let before = std::mem::replace(&mut self.held_bytes, held_bytes);
        if is_copy {
            self.debt.add(held_bytes.saturating_sub(before));
        }
        self.debt.repay_from(before.saturating_sub(held_bytes));
        self.debt.limit_to((held_bytes + limit / 4).saturating_sub(limit));
    }

    /// `holds_for` says whether any log is still charged to that owner.
    pub fn forget_idle(&mut self, now: Time, holds_for: impl Fn(Incarnation) -> bool) {
        self.by_owner.retain(|owner, account| now.since(account.heard) < FORGET_AFTER || holds_for(*owner));
    }
}
