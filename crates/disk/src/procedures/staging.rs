//! Keeps the array busy for a heavy writer: stages the blocks of its closed cuts while its batches go one at a time (S3).

use super::array::Array;
use super::room;
use crate::policy::memory::RoomToCompress;
use crate::state::disk::{Disk, State};
use crate::state::log::to_store;
use blockpool_block::{BLOCK_BYTES, Time};
use blockpool_store::{Cut, Epoch, Reservation, Staged, Stager};
use futures::future::join;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

/// A staged cut takes a segment of its own. That is worth its ops from this part of a full segment on.
const LEAST_SEGMENT_SHARE: usize = 16;
/// If the pacer takes more round trips for a cut, the few between two batches hardly count.
const MOST_ROUND_TRIPS: f64 = 32.0;
/// Enough to outlast a checkpoint. They take at most half of the room that an array has until it counts as scarce.
const MOST_CUTS: usize = 8;

pub(super) struct Staging<'a> {
    disk: &'a Disk,
    epoch: Epoch,
    stager: Stager,
    /// The cuts up to this sequence number have been staged, passed over, or taken for a batch.
    claimed: Cell<u64>,
    /// By each cut's last sequence number. None while its blocks are on their way.
    cuts: RefCell<BTreeMap<u64, Option<Staged>>>,
}

enum Step<'a> {
    Stage(Reservation, Cut, Time, RoomToCompress<'a>),
    Discard(Staged),
}

impl<'a> Staging<'a> {
    pub fn new(disk: &'a Disk, epoch: Epoch, stager: Stager) -> Self {
        Staging { disk, epoch, stager, claimed: Cell::default(), cuts: RefCell::default() }
    }

    /// One cut is compressed while another is written. It never ends.
    pub async fn run(&self) {
        join(self.work(), self.work()).await;
    }

    /// For the batch of the cut that ends at this sequence number. It waits if that is being staged.
    pub async fn take(&self, through: u64) -> Option<Staged> {
        self.claimed.update(|claimed| claimed.max(through));
        self.disk.until(|_| (!matches!(self.cuts.borrow().get(&through), Some(None))).then_some(())).await;
        self.cuts.borrow_mut().remove(&through)?
    }

    async fn work(&self) {
        let disk = self.disk;
        loop {
            match disk.until(|state| self.next_step(state)).await {
                Step::Discard(staged) => Box::pin(self.stager.discard(&Array::of(disk), staged)).await,
                Step::Stage(reservation, cut, since, room) => {
                    let array = Array::for_writes_since(disk, since).compressing_in(Some(room));
                    let staged = Box::pin(self.stager.stage(&array, reservation, &cut, disk.config.store.codec)).await;
                    // After a failure the batch writes its own blocks, and reports what it meets.
                    match staged {
                        Ok(staged) => self.cuts.borrow_mut().insert(cut.sequence, Some(staged)),
                        Err(_) => self.cuts.borrow_mut().remove(&cut.sequence),
                    };
                    disk.notify();
                }
            }
        }
    }

    fn next_step(&self, state: &State) -> Option<Step<'a>> {
        let (disk, cuts) = (self.disk, &mut *self.cuts.borrow_mut());
        let owner = state.serving().filter(|owner| owner.head.epoch == self.epoch)?;
        let logged = owner.marks.as_ref()?.newest().through;
        // A failing batch may need their room, and a reset makes the log forget.
        let is_failing = state.troubles.logging.is_some();
        let mut useless = cuts.extract_if(.., |through, it| it.is_some() && (is_failing || *through <= logged));
        if let Some((_, staged)) = useless.next() {
            return staged.map(Step::Discard);
        }
        let least_bytes = disk.config.store.segment_bytes as usize / LEAST_SEGMENT_SHARE;
        let cut = owner.log.closed_cuts().find(|cut| cut.through > self.claimed.get() && cut.bytes() >= least_bytes)?;
        // The batches of several heavy writers overlap as it is, and need the room to compress.
        let is_heaviest = 2 * owner.log.bytes() > disk.memory.own.bytes();
        let is_usual = !is_failing && !state.awaits_replacement() && room::is_plentiful(disk);
        let is_quick = disk.pacer.borrow().round_trips_for(disk.io.now(), cut.bytes()) <= MOST_ROUND_TRIPS;
        if !is_heaviest || !is_quick || !is_usual || cuts.len() >= MOST_CUTS {
            return None;
        }
        let room = disk.memory.room_to_compress((cut.bytes() / BLOCK_BYTES).min(disk.memory.cut_writes))?;
        let reservation = self.stager.reserve().ok()?;
        self.claimed.set(cut.through);
        cuts.insert(cut.through, None);
        Some(Step::Stage(reservation, to_store(cut.through, cut.entries()), cut.since, room))
    }
}
