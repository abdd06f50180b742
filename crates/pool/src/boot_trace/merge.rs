//! Merges the boots of several desktops into one trace.
//!
//! The boots are played side by side. In each round, every boot goes on until it has read something that no boot had
//! read before. So one that is behind catches up at once, and they stay aligned however much each adds or leaves out.
//! A block enters the trace at the moment when enough of them have read it.
//!
//! A login reads many blocks again, when a host may have evicted them. The votes for such a block begin anew.

use super::step::{Boot, Step};
use crate::page::{Mask, runs};
use blockpool_block::{ImageId, Map};

/// With this many boots or more, a block needs two votes, so that no single desktop can add any. With fewer, that
/// would lose too much of what desktops leave out by chance.
const BOOTS_FOR_QUORUM: usize = 4;
/// A block that a boot reads again within so many steps is taken to be still on its host.
const RECENT_STEPS: usize = 256;

pub fn merge(boots: &[Boot]) -> Vec<Step> {
    let mut votes = Votes { boots: boots.len(), pages: Map::default(), tallies: Vec::new(), seen: Vec::new() };
    let mut rests: Vec<_> = boots.iter().map(|boot| boot.steps.iter()).collect();
    let mut trace = Vec::new();
    while rests.iter().any(|rest| rest.len() > 0) {
        // A boot that is still going on can't vote on what lies beyond its latest read.
        let voters = boots.iter().zip(&rests).filter(|(boot, rest)| boot.is_complete || rest.len() > 0).count();
        for (boot, rest) in rests.iter_mut().enumerate() {
            rest.any(|step| votes.cast(boot, *step, voters >= BOOTS_FOR_QUORUM, &mut trace));
        }
    }
    trace
}

struct Votes {
    boots: usize,
    /// From a page's number to its place in `tallies`.
    pages: Map<u64, usize>,
    tallies: Vec<Tally>,
    /// For each page in turn, what each boot has read of it.
    seen: Vec<Mask>,
}

#[derive(Default)]
struct Tally {
    read_by_any: Mask,
    in_trace: Mask,
    /// The blocks that have lately had their first vote, and how long the trace was at the last of those.
    recent: Mask,
    recent_at: usize,
}

impl Votes {
    /// Returns whether the step has a block that no boot had read.
    fn cast(&mut self, boot: usize, step: Step, needs_second: bool, trace: &mut Vec<Step>) -> bool {
        let (page, mask) = step.place(ImageId(0));
        let place = *self.pages.entry(page.number).or_insert_with(|| {
            self.tallies.push(Tally::default());
            self.seen.resize(self.seen.len() + self.boots, 0);
            self.tallies.len() - 1
        });
        let (tally, seen) = (&mut self.tallies[place], &mut self.seen[place * self.boots..][..self.boots]);
        if trace.len() - tally.recent_at > RECENT_STEPS {
            tally.recent = 0;
        }
        let again = mask & seen[boot] & !tally.recent;
        seen.iter_mut().chain([&mut tally.read_by_any, &mut tally.in_trace]).for_each(|votes| *votes &= !again);

        let (vote, new) = (mask & !seen[boot], mask & !tally.read_by_any);
        if new != 0 {
            (tally.recent, tally.recent_at) = (tally.recent | new, trace.len());
        }
        let elected = if needs_second { vote & tally.read_by_any } else { vote } & !tally.in_trace;
        trace.extend(runs(elected).map(|run| Step::new(page.addr(run.start), run.end - run.start)));
        seen[boot] |= mask;
        tally.read_by_any |= mask;
        tally.in_trace |= elected;
        new != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    fn boot(blocks: impl IntoIterator<Item = u64>) -> Boot {
        Boot { reader: 0, steps: blocks.into_iter().map(|start| Step::new(start, 1)).collect(), is_complete: true }
    }

    fn merged(boots: &[Boot]) -> Vec<u64> {
        merge(boots).into_iter().flat_map(Step::range).collect()
    }

    #[test]
    fn what_one_boot_leaves_out_is_in_its_place_however_far_they_have_drifted() {
        let order = merged(&[boot((0..1000).filter(|n| n % 2 == 0 || *n > 950)), boot(0..1000)]);
        assert_eq!(order.len(), 1000);
        assert!((0..).zip(order).take(300).all(|(place, block): (u64, u64)| block <= 2 * place));
        let [a, b] = [3, 7].map(|left_out| boot((0..1000).filter(|n| n / 10 % 10 != left_out)));
        assert!((0..).zip(merged(&[a, b])).all(|(place, block): (u64, u64)| place.abs_diff(block) <= 20));
    }

    #[test]
    fn boots_that_are_still_going_on_do_not_cut_the_trace_short() {
        let begun = Boot { is_complete: false, ..boot(0..10) };
        assert_eq!(merged(&[boot(0..100), begun.clone(), begun.clone(), begun]), Vec::from_iter(0..100));
    }

    #[test]
    fn blocks_that_boots_read_again_much_later_are_in_the_trace_again() {
        let reads = || (0..1000).chain(990..1000).chain(0..600);
        for boots in [1, 3, 5] {
            assert_eq!(merged(&vec![boot(reads()); boots]), Vec::from_iter((0..1000).chain(0..600)));
        }
    }

    proptest! {
        #[test]
        fn one_desktop_among_four_can_neither_add_a_block_nor_remove_one_nor_change_the_order(
            hostile in prop::collection::vec(0..2000_u64, 0..3000),
            place in 0..4_usize,
        ) {
            let mut boots = vec![boot(0..1000); 3];
            boots.insert(place, boot(hostile));
            let order = merged(&boots);
            prop_assert!(order.iter().copied().eq(0..1000));
        }

        #[test]
        fn few_boots_merge_into_their_union(reads in prop::collection::vec([0..1000_u64, 1..300], 0..40)) {
            let steps = |reads: &[[u64; 2]]| reads.iter().flat_map(|[start, length]| Step::of(*start..start + length)).collect();
            let boots: Vec<Boot> = reads.chunks(14).map(|reads| Boot { steps: steps(reads), ..boot([]) }).collect();
            let union: BTreeSet<u64> = reads.iter().flat_map(|[start, length]| *start..start + length).collect();
            let mut order = merged(&boots);
            order.sort_unstable();
            prop_assert!(order.into_iter().eq(union));
        }
    }
}
