//! When a pass of write-back commits what it has done so far. journal/write-back-in-rounds.md has the reasons.

use crate::state::disk::{Disk, State};
use crate::state::marks::needs_write_back;
use crate::state::owner::Owner;
use blockpool_block::Time;
use blockpool_store::{Epoch, Position};
use std::time::Duration;

/// A commit takes a few dozen ops, so a smaller round would be mostly that.
const FEWEST_RUNS: usize = 32;

/// What a busy array takes for a run of blocks. A group can't be cut short, so it is sized to last as long as a round.
const TIME_FOR_RUN: Duration = Duration::from_millis(5);

/// Enough for a fence, a new session and a few rounds, also on a slow array.
const LEAST_STAY: Duration = Duration::from_secs(5);

/// One owner's rounds of write-back.
#[derive(Clone, Copy)]
pub(super) struct Rounds {
    owned_since: Time,
}

impl Rounds {
    /// The epoch before counts too if it was this host's, since naming a session takes a new one (S13). Earlier ones
    /// don't, so that rounds stay short while peers keep failing.
    pub fn of(disk: &Disk, epoch: Epoch) -> Rounds {
        let now = disk.io.now();
        let before = disk.state().last_owned.replace((epoch.number, now));
        let owned_since = before.filter(|(number, _)| epoch.number.checked_sub(1) == Some(*number));
        Rounds { owned_since: owned_since.map_or(now, |(_, began)| began) }
    }

    /// The size of the round's next group, or None to end it.
    ///
    /// A takeover loses the round that is under way, so each lasts only as long as the disk had been owned before it.
    pub fn next_runs(self, disk: &Disk, goal: Position, round_began: Time, may_end: bool) -> Option<usize> {
        let age = disk.io.now().since(self.owned_since);
        let ends = may_end && (age > 2 * round_began.since(self.owned_since) || is_outdated(disk, goal));
        (!ends).then(|| FEWEST_RUNS.max(age.div_duration_f64(TIME_FOR_RUN) as usize))
    }
}

pub(super) fn is_home_awaited(state: &State) -> bool {
    state.home_waiters > 0 && state.serving().and_then(Owner::view).is_some_and(needs_write_back)
}

/// Whether all who wait need another pass than the one with this goal. That one skips what has been written over since,
/// and joins adjacent trims.
pub(super) fn is_outdated(disk: &Disk, goal: Position) -> bool {
    let state = disk.state();
    state.home_waiters > 0 && state.serving().is_some_and(|owner| Some(goal) < owner.awaited_at_home)
}

/// Until when an owner puts off a change of hands, so that a drain ends however often the disk is moved (D8).
pub(crate) fn stays_until(state: &State) -> Time {
    if state.drains > 0 && state.owner.is_some() { state.arrived_at + LEAST_STAY } else { Time::default() }
}
