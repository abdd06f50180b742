//! The order in which a host makes the boots' pages resident. What comes last is left out, or evicted, first.
//!
//! 1. The images in use come before the others.
//! 2. Among either, the pages whose home this host is come first. So the pool has a boot before any host has a copy.
//! 3. Of the other hosts' pages, those of images that this host's `guests` don't run come last.
//!    If the boots don't fit, the blocks that the others have in `common` come first.
//! 4. The keeper has shuffled each boot's pages, always alike, and images take turns with a slice of theirs. So what fits
//!    is the same part from round to round, an equal share of each boot, and spread evenly over it.
//! 5. Each host begins a slice at a page of its own, so that hosts which start together don't all ask the same home.

use blockpool_block::{ImageId, Residence};
use std::collections::VecDeque;

/// How likely an image is to be booted.
#[derive(Clone, Copy, PartialEq)]
pub enum Demand {
    Here,
    Elsewhere,
    Nowhere,
}

/// What is done with a page. Each comes once in each pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pass {
    /// It is made resident if this host is its home.
    Own,
    /// It is only compared with the other boots.
    Compare,
    /// Its common blocks are made resident, if another host is its home.
    Common,
    /// So are the rest.
    Others,
}

/// The shares of two boots differ by no more than one of these.
const SLICES: usize = 32;

#[derive(Clone, Copy)]
pub struct Place {
    pub image: ImageId,
    /// In the boot's list of pages.
    pub index: usize,
    pub pass: Pass,
    is_in_use: bool,
}

impl Place {
    pub fn residence(&self) -> Residence {
        if self.pass == Pass::Own && self.is_in_use { Residence::Essential } else { Residence::Spare }
    }

    /// How many blocks may be resident, with this page's. Images that nobody uses leave more to the rest of the cache.
    pub fn limit_blocks(&self, room: usize, lent: usize) -> usize {
        let share = room / 3 * if self.is_in_use { 3 } else { 2 };
        if self.residence() == Residence::Essential { share } else { share.saturating_sub(lent) }
    }
}

/// One image's part in one stage of the order.
struct Turn {
    image: ImageId,
    pages: usize,
    pass: Pass,
    is_in_use: bool,
    slice: usize,
    /// How many of the slice's pages have had their turn.
    done: usize,
}

pub struct Order {
    /// No stage is empty.
    stages: VecDeque<VecDeque<Turn>>,
    /// This host's rank, among so many.
    rank: (usize, usize),
}

impl Turn {
    fn slice(&self) -> std::ops::Range<usize> {
        let slices = SLICES.min(self.pages);
        self.slice * self.pages / slices..(self.slice + 1) * self.pages / slices
    }
}

impl Order {
    /// Each boot has its count of pages, and its image's demand.
    pub fn new(
        boots: impl Iterator<Item = (ImageId, usize, Demand)> + Clone,
        compares: bool,
        rank: (usize, usize),
    ) -> Order {
        use Demand::{Elsewhere, Here, Nowhere};
        let stage = |(demands, pass): (&[Demand], Pass)| {
            let chosen = boots.clone().filter(|boot| boot.1 > 0 && demands.contains(&boot.2));
            let is_in_use = demands != [Nowhere];
            VecDeque::from_iter(chosen.map(|(image, pages, _)| Turn {
                image,
                pages,
                pass,
                is_in_use,
                slice: 0,
                done: 0,
            }))
        };
        let compared: &[Demand] = if compares { &[Here] } else { &[] };
        let stages = [
            (&[Here, Elsewhere][..], Pass::Own),
            (compared, Pass::Compare),
            (compared, Pass::Common),
            (&[Here], Pass::Others),
            (&[Elsewhere], Pass::Others),
            (&[Nowhere], Pass::Own),
            (&[Nowhere], Pass::Others),
        ]
        .map(stage);
        Order { stages: stages.into_iter().filter(|stage| !stage.is_empty()).collect(), rank }
    }

    pub fn peek(&self) -> Option<Place> {
        let turn @ &Turn { image, pass, is_in_use, done, .. } = self.stages.front()?.front()?;
        let (slice, (rank, hosts)) = (turn.slice(), self.rank);
        let index = slice.start + (slice.len() * rank / hosts.max(1) + done) % slice.len();
        Some(Place { image, index, pass, is_in_use })
    }

    pub fn advance(&mut self) {
        let Some(stage) = self.stages.front_mut() else { return };
        let turn = stage.front_mut().expect("no stage is empty");
        turn.done += 1;
        if turn.done == turn.slice().len() {
            let ended = stage.pop_front().filter(|turn| turn.slice().end < turn.pages);
            stage.extend(ended.map(|turn| Turn { slice: turn.slice + 1, done: 0, ..turn }));
            self.stages.retain(|stage| !stage.is_empty());
        }
    }

    /// Leaves out the rest of this image's pages, in the stage of this one.
    pub fn skip(&mut self, place: Place) {
        for stage in &mut self.stages {
            stage.retain(|turn| (turn.image, turn.pass) != (place.image, place.pass));
        }
        self.stages.retain(|stage| !stage.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn each_page_has_one_turn_as_own_and_one_as_anothers(boots: Vec<(u8, u8)>, rank in 0..7_usize) {
            let demands = [Demand::Here, Demand::Elsewhere, Demand::Nowhere];
            let boots = (0..).zip(boots.iter().take(5)).map(|(id, (pages, nth))| (ImageId(id), usize::from(*pages), demands[usize::from(nth % 3)]));
            let (mut order, mut turns) = (Order::new(boots.clone(), false, (rank, 7)), Vec::new());
            while let Some(place) = order.peek() {
                turns.push((place.image, place.index, place.pass));
                order.advance();
            }
            turns.sort();
            let all = boots.flat_map(|(id, pages, _)| (0..pages).flat_map(move |index| [(id, index, Pass::Own), (id, index, Pass::Others)]));
            prop_assert!(turns.into_iter().eq(all));
        }
    }
}
