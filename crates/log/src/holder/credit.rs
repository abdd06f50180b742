//! Space that a peer grants to owners in advance, so that a write it is sent always has room.

use crate::context::Context;
use crate::tally::{Size, Tally};
use blockpool_block::{Incarnation, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// Enough to keep a fast link busy.
const GREATEST_GRANT: usize = 4 << 20;
const FORGET_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Accounts(BTreeMap<Incarnation, Account>);

#[derive(Default)]
struct Account {
    held: Tally,
    spent: u64,
    heard: Time,
}

impl Accounts {
    pub fn tally(&mut self, owner: Incarnation) -> &Tally {
        &self.0.entry(owner).or_default().held
    }

    pub fn total(&self) -> Size {
        self.0.values().fold(Size::default(), |sum, account| sum.plus(account.held.size()))
    }

    /// The sum that the owner may spend up to. Unused grants can't be taken back, so together they are kept small
    /// enough for the reserve to cover.
    pub fn credit(&mut self, cx: &Context, owner: Incarnation, spent: u64) -> u64 {
        let limit = cx.limits.mirrored_bytes;
        let reserve = cx.limits.recovery_bytes.saturating_sub(cx.log_bytes());
        let free = limit.saturating_sub(cx.memory_of(cx.mirrored)).min(reserve);
        let account = self.0.entry(owner).or_default();
        (account.spent, account.heard) = (account.spent.max(spent), cx.now);
        // Others' logs may be stuck here for long (R8), so an owner with nothing here can always send one piece.
        let least = usize::from(account.held.size().entries == 0 && cx.has_reserve());
        let spent = account.spent;
        let grant = (free.min(limit / 8) / self.0.len()).clamp(least, GREATEST_GRANT);
        spent.saturating_add(grant as u64)
    }

    /// `holds_for` says whether any log is still charged to that owner.
    pub fn forget_idle(&mut self, now: Time, holds_for: impl Fn(Incarnation) -> bool) {
        self.0.retain(|owner, account| now.since(account.heard) < FORGET_AFTER || holds_for(*owner));
    }
}
