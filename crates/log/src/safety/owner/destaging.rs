//! How an owner's parts take part in its destage: who waits for it, and what follows from each pass.

use super::Owner;
use crate::interface::io::Work;
use crate::interface::output::Output;
use crate::policy::idleness::Demand;
use crate::policy::pacing::urgency::{Situation, Turn, Waiter};
use crate::safety::destage::extents::ImageCache;
use crate::safety::destage::{Destage, Progress};
use crate::safety::metadata::record::Record;
use crate::safety::metadata::view::RecordView;
use crate::shared::Shared;
use blockpool_block::{ArrayResult, Block, Pinned, Role};

impl Owner {
    /// The passes that should begin now.
    pub fn turns(
        &self,
        shared: &Shared,
        record: &Record,
        demand: Demand,
    ) -> impl Iterator<Item = (Work, Turn)> + use<> {
        let Shared { io, memory, array, .. } = shared;
        let needs_only_peers =
            record.is_recovering() && !self.replication.lacks_peers() && !self.destage.must_erase_tail();
        let [for_logging, for_applying] = [Work::Logging, Work::Applying].map(|work| self.waiter(shared, demand, work));
        let situation = Situation {
            backlog: self.destage.backlog(io.now(), &self.contents),
            // Nothing is applied before it is logged.
            for_logging: if for_applying >= Waiter::Blocked { for_logging.max(for_applying) } else { for_logging },
            for_applying,
            clients: demand.clients,
        };
        let turn = |work| {
            let may_begin = !needs_only_peers && self.destage.may_begin(io.now(), work);
            let turn = may_begin.then(|| array.timing.turn(memory, &array.pacer, work, &situation))??;
            Some((work, Turn { extents: self.admission.pass_extents(turn.extents), ..turn }))
        };
        [Work::Logging, Work::Applying].map(turn).into_iter().flatten()
    }

    fn waiter(&self, shared: &Shared, demand: Demand, work: Work) -> Waiter {
        let now = shared.io.now();
        let holds_up_guest = self.destage.must_erase_tail() || !self.flushes.is_empty();
        let holds_up_host = shared.hosts.this_host_is_leaving || shared.memory.is_room_wanted(now);
        let waiter = if self.queue.waits_for_flush() || work == Work::Logging && holds_up_guest {
            Waiter::Guest
        } else if holds_up_host || demand.is_draining || self.replication.lacks_peers() {
            Waiter::Blocked
        } else {
            Waiter::Nobody
        };
        waiter.max(self.admission.waiter(now, work, shared.array.pacer.pass_extents()))
    }

    /// Whether something can't go on until this disk's writes are logged or applied.
    pub fn is_awaited(&self, shared: &Shared, demand: Demand) -> bool {
        let is_awaited = |work| self.waiter(shared, demand, work) >= Waiter::Blocked;
        self.contents.dirty_entries() > 0 && (is_awaited(Work::Logging) || is_awaited(Work::Applying))
    }

    /// False if the disk can't be written just now.
    pub fn begin_pass(
        &mut self,
        shared: &Shared,
        view: &mut RecordView,
        images: &dyn ImageCache,
        work: Work,
        turn: Turn,
    ) -> bool {
        let Some(session) = self.destage.session_for(work, &shared.array.session, view) else { return false };
        match work {
            Work::Logging => self.destage.begin_logging(session, &mut self.contents, turn),
            Work::Applying => {
                self.destage.begin_applying(session, (view.record(), &self.contents), (&shared.memory, images), turn);
            }
        }
        true
    }

    pub fn handle_destaged(&mut self, shared: &mut Shared, record: &Record, call: (Work, u64), result: &ArrayResult) {
        let entries_before = self.contents.dirty_entries();
        match self.destage.handle_result(&mut shared.io, (record, &mut self.contents), call, result) {
            None => {}
            Some(Progress::Logged { blocks, replaced }) => {
                self.admission.logged();
                if !replaced.is_empty() {
                    shared.io.output(Output::Overwritten(replaced));
                }
                self.cache(shared, blocks);
                // The peers free their memory, and renew our credit, when they hear of the new watermark.
                shared.hosts.peers.beat_wanted = true;
            }
            Some(Progress::Applied) => {
                self.admission.applied(entries_before.saturating_sub(self.contents.dirty_entries()))
            }
        }
    }

    /// Hands logged blocks to the cache. What that has dropped by the time they are applied is read back from the ring.
    fn cache(&self, shared: &mut Shared, pinned: Vec<Pinned>) {
        let blocks: Vec<Block> = pinned.into_iter().map(|pinned| (*pinned).clone()).collect();
        if self.admission.is_heavy_writer(shared.io.now()) || shared.memory.is_flood(self.contents.dirty_entries()) {
            // These stay out of the pool, so that a flood of writes doesn't evict what desktops read.
            blocks.iter().for_each(|block| _ = shared.memory.store().insert(block, Role::Cached));
        } else if !blocks.is_empty() {
            shared.io.output(Output::Keep(blocks));
        }
    }

    pub fn destage_mut(&mut self) -> &mut Destage {
        &mut self.destage
    }
}
