//! Shares the pacer's rate among a host's disks: whole passes, by rank and then in turn.

use super::disks::Disks;
use crate::interface::io::Work;
use crate::policy::pacing::renewal::Renewal;
use crate::policy::pacing::urgency::{Rank, Turn};
use crate::safety::destage::Destage;
use crate::safety::destage::extents::ImageCache;
use crate::safety::disk::Disk;
use crate::shared::Shared;
use blockpool_block::{DiskId, Time};
use std::cmp::Reverse;

/// The next pass begins while this many seconds' work is left before it, so that it has read back its blocks by its turn.
const LOOKAHEAD_SECONDS: f64 = 0.1;

#[derive(Default)]
pub(crate) struct Scheduler {
    /// In the order in which they are served.
    passes: Vec<Scheduled>,
    renewal: Renewal,
    /// When the pacer will let the next request go.
    wake_at: Option<Time>,
}

struct Scheduled {
    disk: DiskId,
    work: Work,
    rank: Rank,
    /// As of this run of the scheduler.
    unsent_ops: usize,
    awaited_ops: usize,
    is_hung: bool,
    awaits_first_answer: bool,
}

fn destage_of(disks: &mut Disks, disk: DiskId) -> Option<&mut Destage> {
    disks.get_mut(disk).and_then(Disk::as_owner).map(|(owner, _)| owner.destage_mut())
}

impl Scheduler {
    pub fn is_busy_with(&self, work: Work) -> bool {
        self.passes.iter().any(|pass| pass.work == work)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    pub fn run(&mut self, shared: &mut Shared, disks: &mut Disks, images: &dyn ImageCache) {
        let now = shared.io.now();
        shared.array.timing.note_buffers(&shared.memory);
        self.review_passes(shared, disks);
        for owner in disks.owners() {
            owner.forget_failed_flush(shared);
        }
        let another_hangs = self.passes.iter().any(|pass| pass.is_hung);
        let is_owned = |disk| disks.get(disk).and_then(Disk::owner).is_some();
        if self.renewal.is_allowed(now) && shared.array.session.wants_renewal(&mut shared.io, is_owned) {
            // No pass begins, and those that are making progress end first.
            if self.passes.iter().all(|pass| pass.is_hung) {
                self.renewal.begun(now);
                shared.array.session.renew();
                disks.touch_all();
            }
        } else {
            self.begin_passes(shared, disks, images, another_hangs);
        }
        let Shared { io, array, memory, .. } = shared;
        // A hung pass must not keep the slots from other disks. While it hangs, each new pass risks only one request.
        let in_flight = self.passes.iter().filter(|pass| !pass.is_hung).map(|pass| pass.awaited_ops).sum();
        let mut free_slots = memory.limits().requests_in_flight.saturating_sub(in_flight);
        let mut sent_all = true;
        for scheduled in self.passes.iter().filter(|pass| !pass.is_hung) {
            if let Some(pass) = destage_of(disks, scheduled.disk).and_then(|it| it.pass_mut(scheduled.work)) {
                sent_all &= pass.send(io, array, another_hangs, &mut free_slots);
            }
        }
        self.wake_at = if sent_all { None } else { array.pacer.next_send() };
    }

    /// Forgets the passes that have ended, and notes how the others stand.
    fn review_passes(&mut self, shared: &Shared, disks: &mut Disks) {
        self.passes.retain_mut(|scheduled| {
            let Some(destage) = destage_of(disks, scheduled.disk) else { return false };
            destage.drop_passes_of_ended_sessions(&shared.array.session);
            let Some(pass) = destage.pass(scheduled.work) else { return false };
            scheduled.is_hung = pass.is_hung(shared.io.now(), &shared.array.pacer);
            scheduled.awaits_first_answer = pass.awaits_first_answer();
            scheduled.awaited_ops = pass.awaited_ops();
            scheduled.unsent_ops = destage.unsent_ops(scheduled.work);
            if scheduled.is_hung {
                destage.cut_short(shared.io.now(), scheduled.work);
            }
            true
        });
    }

    /// The requests that would be sent before those of a new pass of this rank. Where one volume hangs others may, so
    /// then no pass counts before its volume has answered.
    fn ops_ahead_of(&self, rank: Rank, another_hangs: bool) -> usize {
        let is_doubtful = |pass: &Scheduled| pass.is_hung || another_hangs && pass.awaits_first_answer;
        self.passes.iter().filter(|pass| pass.rank <= rank && !is_doubtful(pass)).map(|pass| pass.unsent_ops).sum()
    }

    fn begin_passes(&mut self, shared: &mut Shared, disks: &mut Disks, images: &dyn ImageCache, another_hangs: bool) {
        let enough_ops = shared.array.pacer.ops_per_second() * LOOKAHEAD_SECONDS;
        let mut due: Vec<(Turn, Work, DiskId)> = Vec::new();
        for (disk, owner) in disks.iter().filter_map(|disk| Some((disk, disk.owner()?))) {
            let turns = owner.turns(shared, disk.record(), disk.demand());
            due.extend(turns.map(|(work, turn)| (turn, work, disk.record().id)));
        }
        due.sort_by_key(|(turn, ..)| (turn.rank, Reverse((turn.is_overdue, turn.age))));
        for (turn, work, id) in due {
            if turn.rank != Rank::Prompt && self.ops_ahead_of(turn.rank, another_hangs) as f64 > enough_ops {
                break;
            }
            let Some(disk) = disks.get_mut(id) else { continue };
            let Some((owner, view)) = disk.as_owner() else { continue };
            if owner.begin_pass(shared, view, images, work, turn) {
                let (rank, unsent_ops) = (turn.rank, owner.destage_mut().unsent_ops(work));
                let scheduled = Scheduled {
                    disk: id,
                    work,
                    rank,
                    unsent_ops,
                    awaited_ops: 0,
                    is_hung: false,
                    awaits_first_answer: true,
                };
                self.passes.insert(self.passes.partition_point(|pass| pass.rank <= rank), scheduled);
            }
            disk.step_view(shared);
        }
    }
}
