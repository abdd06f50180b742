//! Which of a redo log's rings are in use, as the disk's record lists them (R23).

use super::Ring;
use super::layout::{RINGS, RingId, ring_of};
use crate::Epoch;
use serde::{Deserialize, Serialize};

/// For each ring in use, its generation: the epoch that opened it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rings(pub [Option<Epoch>; RINGS]);

impl Rings {
    pub fn only(ring: &Ring) -> Rings {
        let mut rings = Rings::default();
        rings.0[ring.id()] = Some(ring.generation());
        rings
    }

    /// With the rings that a chain runs through. A new record lists none, and one that `blockpool recover` made can't.
    pub fn with_chain(mut self, ring: &Ring) -> Rings {
        if let Some(predecessor) = ring.predecessor() {
            self = self.with_chain(predecessor);
        }
        for stretch in &ring.note().stretches {
            self.0[ring_of(stretch.start.position)].get_or_insert_default();
        }
        self.0[ring.id()] = Some(ring.generation());
        self
    }

    pub fn in_use(self) -> impl Iterator<Item = RingId> {
        (0..RINGS).filter(move |id| self.0[*id].is_some())
    }

    /// A ring for the successor of the chain that ends in `followed`, or None if it must wait for a fence.
    /// `newest_unfenced` is the last epoch whose owner was not fenced before the notes were read.
    ///
    /// A ring that was opened after `followed` has no note. Once nobody can write one, it serves again. Otherwise a few
    /// quick moves would use up the rings. The first ring is taken last, since it is the shortest.
    pub fn to_open(self, followed: &Ring, newest_unfenced: Option<Epoch>) -> Option<RingId> {
        let Rings(generations) = self.with_chain(followed);
        let is_in_chain = |id: &RingId| Rings::default().with_chain(followed).0[*id].is_some();
        let newest_unfenced = newest_unfenced.filter(|_| !planted!(UnnotedRingIsFree));
        let is_abandoned = |generation: Epoch| generation > followed.generation() && Some(generation) > newest_unfenced;
        let candidates = || (1..RINGS).chain([0]).filter(|id| !is_in_chain(id));
        let abandoned = candidates().find(|id| generations[*id].is_some_and(is_abandoned));
        abandoned.or_else(|| candidates().find(|id| generations[*id].is_none()))
    }
}
