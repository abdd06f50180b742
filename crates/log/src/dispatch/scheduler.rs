//! Shares the pacer's rate among a host's disks: whole passes in turn, the oldest data first.

use super::disks::Disks;
use crate::policy::pacing::renewal::Renewal;
use crate::policy::pacing::urgency::Urgency;
use crate::safety::destage::extents::ImageCache;
use crate::safety::disk::Disk;
use crate::shared::Shared;
use blockpool_block::{DiskId, Time};
use std::collections::VecDeque;

/// The next pass begins while this many seconds' work is left, so that its bitmap is flushed by its turn.
const LOOKAHEAD_SECONDS: f64 = 0.1;

#[derive(Default)]
pub(crate) struct Scheduler {
    passes: VecDeque<DiskId>,
    renewal: Renewal,
    /// When the pacer will let the next extent go.
    wake_at: Option<Time>,
}

impl Scheduler {
    pub fn is_busy(&self) -> bool {
        !self.passes.is_empty()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    pub fn run(&mut self, shared: &mut Shared, disks: &mut Disks, images: &dyn ImageCache) {
        let now = shared.io.now();
        let (mut unsent, mut unanswered, mut hung) = (0, 0, 0);
        self.passes.retain(|id| {
            let Some((owner, _)) = disks.get_mut(*id).and_then(Disk::as_owner) else { return false };
            let destage = owner.destage_mut();
            let Some(extents) = destage.unsent_extents(&shared.array.session) else { return false };
            if destage.is_hung(now, &shared.array.pacer) {
                destage.cut_pass_short();
                hung += 1
            } else if destage.awaits_first_answer() {
                unanswered += extents
            } else {
                unsent += extents
            }
            true
        });
        if let Some(session) = shared.array.session.spoiled().filter(|_| self.renewal.is_allowed(now)) {
            // No pass begins, and those that are making progress end first.
            if self.passes.len() == hung {
                self.renewal.begun(now);
                shared.array.session.give_up(session);
            }
        } else {
            // Where one volume hangs others may, so no pass counts as work in hand before its volume has answered.
            self.begin_passes(shared, disks, images, if hung > 0 { unsent } else { unsent + unanswered }, hung > 0);
        }
        let Shared { io, array, .. } = shared;
        let sent_all = self.passes.iter().all(|id| {
            let Some((owner, view)) = disks.get_mut(*id).and_then(Disk::as_owner) else { return true };
            let destage = owner.destage_mut();
            destage.is_hung(now, &array.pacer) || destage.send_extents(io, array, view.record(), hung > 0)
        });
        self.wake_at = if sent_all { None } else { array.pacer.next_send() };
    }

    fn begin_passes(
        &mut self,
        shared: &mut Shared,
        disks: &mut Disks,
        images: &dyn ImageCache,
        mut unsent: usize,
        another_hangs: bool,
    ) {
        let (rate, usual_extents) = (shared.array.pacer.ops_per_second(), shared.array.pacer.pass_extents());
        let has_enough = |unsent: usize| unsent as f64 > rate * LOOKAHEAD_SECONDS;
        let urgency = |disk: &Disk| disk.owner()?.urgency(shared, disk.record(), disk.demand());
        let has_arrived =
            |disk: &Disk| disk.owner().is_some_and(|it| it.admission().short_pass(usual_extents).is_some());
        let is_eligible = |disk: &&Disk| !has_enough(unsent) || disk.record().write_through || has_arrived(disk);
        let mut due: Vec<_> =
            disks.iter().filter(is_eligible).filter_map(|disk| Some((urgency(disk)?, disk.record().id))).collect();
        due.sort();
        for (urgency, id) in due {
            let Some(disk) = disks.get_mut(id) else { continue };
            let Some((owner, view)) = disk.as_owner() else { continue };
            let goes_first = urgency.goes_first();
            if has_enough(unsent) && !goes_first {
                break;
            }
            let extents = if let Urgency::Arrived(extents) = urgency { extents } else { usual_extents };
            if owner.begin_pass(shared, view, images, extents) {
                let extents = owner.destage_mut().unsent_extents(&shared.array.session);
                unsent += extents.filter(|_| !another_hangs).unwrap_or(0);
                if goes_first { self.passes.push_front(id) } else { self.passes.push_back(id) }
            }
            disk.step_view(shared);
        }
    }
}
