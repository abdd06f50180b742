//! When a pass of write-back commits what it has done so far. journal/write-back-in-rounds.md has the reasons.

use crate::state::disk::Disk;
use blockpool_block::Time;
use blockpool_store::Epoch;
use std::time::Duration;

/// A commit takes a few dozen ops, so a smaller round would be mostly that.
const FEWEST_RUNS: usize = 32;

/// What a busy array takes for a run of blocks. A group can't be cut short, so it is sized to last as long as a round.
const TIME_FOR_RUN: Duration = Duration::from_millis(5);

/// The write-back of one checkpoint, in one round or more.
#[derive(Clone, Copy)]
pub(super) struct Pass {
    owned_since: Time,
    /// How far that checkpoint goes.
    pub through: Option<u64>,
}

impl Pass {
    /// The epoch before counts too if it was this host's, since naming a session takes a new one (S13). Earlier ones
    /// don't, so that rounds stay short while peers keep failing.
    pub fn first_of(disk: &Disk, epoch: Epoch) -> Pass {
        let now = disk.io.now();
        let before = disk.state().last_owned.replace((epoch.number, now));
        let owned_since = before.filter(|(number, _)| epoch.number.checked_sub(1) == Some(*number));
        Pass { owned_since: owned_since.map_or(now, |(_, began)| began), through: None }
    }

    /// The size of the round's next group, or None to end it.
    ///
    /// A takeover loses the round that is under way, so each lasts only as long as the disk had been owned before it.
    pub fn next_runs(self, disk: &Disk, round_began: Time, may_end: bool) -> Option<usize> {
        let age = disk.io.now().since(self.owned_since);
        let ends = may_end && (age > 2 * round_began.since(self.owned_since) || self.is_outdated(disk));
        (!ends).then(|| FEWEST_RUNS.max(age.div_duration_f64(TIME_FOR_RUN) as usize))
    }

    /// Whether all who wait need another pass, which could begin now. That one skips what has been written over since,
    /// and joins adjacent trims.
    pub fn is_outdated(self, disk: &Disk) -> bool {
        let state = disk.state();
        let Some(owner) = state.serving().filter(|_| state.home_waiters > 0) else { return false };
        let logged = owner.marks.as_ref().map(|marks| marks.newest().through);
        self.through < Some(owner.awaited_at_home) && Some(owner.awaited_at_home) <= logged
    }
}
