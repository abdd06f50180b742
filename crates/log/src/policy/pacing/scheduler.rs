//! Shares the pacer's rate among a host's disks: whole passes in turn, the oldest data first.

use super::renewal::Renewal;
use crate::context::Context;
use crate::safety::destage::Urgency;
use crate::safety::destage::extents::ImageCache;
use crate::safety::disk::{Disk, Ownership};
use blockpool_block::{DiskId, Time};
use std::collections::{BTreeMap, VecDeque};

/// The next pass begins while this many seconds' work is left, so that its bitmap is flushed by its turn.
const LOOKAHEAD_SECONDS: f64 = 0.1;

#[derive(Default)]
pub(crate) struct Scheduler {
    passes: VecDeque<DiskId>,
    renewal: Renewal,
    /// When the pacer will let the next extent go.
    pub wake_at: Option<Time>,
}

impl Scheduler {
    pub fn is_busy(&self) -> bool {
        !self.passes.is_empty()
    }

    pub fn run(&mut self, cx: &mut Context, disks: &mut BTreeMap<DiskId, Disk>, images: &dyn ImageCache) {
        let (mut unsent, mut unanswered, mut hung) = (0, 0, 0);
        self.passes.retain(|id| {
            let Some(owner) = disks.get_mut(id).and_then(Disk::owner_mut) else { return false };
            let Some(extents) = owner.unsent_extents(cx) else { return false };
            if owner.pass_is_hung(cx) {
                owner.cut_pass_short();
                hung += 1
            } else if owner.awaits_first_answer() {
                unanswered += extents
            } else {
                unsent += extents
            }
            true
        });
        if let Some(session) = cx.session.spoiled().filter(|_| self.renewal.is_allowed(cx.now)) {
            // No pass begins, and those that are making progress end first.
            if self.passes.len() == hung {
                self.renewal.begun(cx.now);
                cx.session.give_up(session);
            }
        } else {
            // Where one volume hangs others may, so no pass counts as work in hand before its volume has answered.
            self.begin_passes(cx, disks, images, if hung > 0 { unsent } else { unsent + unanswered }, hung > 0);
        }
        let sent_all = self.passes.iter().all(|id| match disks.get_mut(id) {
            Some(Disk { ownership: Ownership::Owner(owner), view, .. }) if !owner.pass_is_hung(cx) => {
                owner.send_extents(cx, view.record(), hung > 0)
            }
            _ => true,
        });
        self.wake_at = if sent_all { None } else { cx.pacer.next_send() };
    }

    fn begin_passes(
        &mut self,
        cx: &mut Context,
        disks: &mut BTreeMap<DiskId, Disk>,
        images: &dyn ImageCache,
        mut unsent: usize,
        another_hangs: bool,
    ) {
        let rate = cx.pacer.ops_per_second();
        let has_enough = |unsent: usize| unsent as f64 > rate * LOOKAHEAD_SECONDS;
        let urgency = |disk: &Disk| disk.owner()?.urgency(cx, disk.view.record(), disk.demand());
        let has_arrived = |disk: &Disk| disk.owner().is_some_and(|owner| owner.short_pass(cx).is_some());
        let is_eligible = |disk: &&Disk| !has_enough(unsent) || disk.view.record().write_through || has_arrived(disk);
        let mut due: Vec<_> =
            disks.values().filter(is_eligible).filter_map(|disk| Some((urgency(disk)?, disk.id))).collect();
        due.sort();
        for (urgency, id) in due {
            let Some(Disk { ownership: Ownership::Owner(owner), view, .. }) = disks.get_mut(&id) else { continue };
            let goes_first = urgency.goes_first();
            if has_enough(unsent) && !goes_first {
                break;
            }
            let extents = if let Urgency::Arrived(extents) = urgency { extents } else { cx.pacer.pass_extents() };
            if owner.begin_pass(cx, view, images, extents) {
                unsent += owner.unsent_extents(cx).filter(|_| !another_hangs).unwrap_or(0);
                if goes_first { self.passes.push_front(id) } else { self.passes.push_back(id) }
            }
            view.step(cx);
        }
    }
}
