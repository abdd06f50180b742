//! Where a disk or an image has zeros, as far as is known without reading its blocks.

use crate::{BlockAddr, BlockRange};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fill {
    /// A read gives zeros.
    Zeros,
    /// A read may give anything.
    Data,
    /// The layer below decides: the map below the log, or the image below the map.
    Below,
}

/// The first part of a range, in runs. Each has its end, and begins where the one before it ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey(Vec<(BlockAddr, Fill)>);

impl Survey {
    /// So many take as much memory as one block.
    pub const MOST_RUNS: usize = 256;

    pub fn runs(&self) -> impl Iterator<Item = (BlockAddr, Fill)> {
        self.0.iter().copied().take(Survey::MOST_RUNS)
    }

    /// From the first run that is left to the layer below, to the last. `start` is where the survey begins.
    pub fn undecided(&self, start: BlockAddr) -> Option<BlockRange> {
        let mut below = self.ranges(start).filter(|(_, fill)| *fill == Fill::Below).map(|(range, _)| range);
        let first = below.next()?;
        Some(first.start..below.last().unwrap_or(first).end)
    }

    /// Fills it in from a survey of [`Survey::undecided`]. The result ends at the first block that neither covers.
    pub fn over(&self, start: BlockAddr, below: &Survey) -> Survey {
        let mut at = start;
        Survey::from_iter(std::iter::from_fn(|| {
            let run = match self.run_at(at)? {
                (end, Fill::Below) => below.run_at(at).map(|(its_end, fill)| (end.min(its_end), fill))?,
                run => run,
            };
            at = run.0;
            Some(run)
        }))
    }

    fn run_at(&self, addr: BlockAddr) -> Option<(BlockAddr, Fill)> {
        self.0.get(self.0.partition_point(|(end, _)| *end <= addr)).copied()
    }

    fn ranges(&self, mut start: BlockAddr) -> impl Iterator<Item = (BlockRange, Fill)> {
        self.runs().map(move |(end, fill)| (std::mem::replace(&mut start, end)..end, fill))
    }
}

/// Joins neighbours that are alike, and stops once it is full.
impl FromIterator<(BlockAddr, Fill)> for Survey {
    fn from_iter<I: IntoIterator<Item = (BlockAddr, Fill)>>(parts: I) -> Survey {
        let mut runs: Vec<(BlockAddr, Fill)> = Vec::new();
        for (end, fill) in parts {
            runs.pop_if(|last| last.1 == fill);
            if runs.len() == Survey::MOST_RUNS {
                break;
            }
            runs.push((end, fill));
        }
        Survey(runs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Random;

    #[test]
    fn each_block_has_the_fill_of_the_first_layer_that_decides_it() {
        let mut random = Random::new(1);
        let mut draw = || {
            let length = 1 + random.below(600);
            Vec::from_iter((0..length).map(|_| [Fill::Zeros, Fill::Data, Fill::Below][random.below(3) as usize]))
        };
        for _ in 0..200 {
            let (upper, lower) = (draw(), draw());
            let survey = Survey::from_iter((1..).zip(upper.iter().copied()));
            let Some(rest) = survey.undecided(0) else { continue };
            let both = survey.over(0, &(rest.start + 1..=rest.end).zip(lower.iter().copied()).collect());
            assert!(both.0.len() <= Survey::MOST_RUNS && both.run_at(rest.start).is_some());
            for (addr, fill) in both.ranges(0).flat_map(|(range, fill)| range.map(move |addr| (addr as usize, fill))) {
                let expected = if upper[addr] == Fill::Below { lower[addr - rest.start as usize] } else { upper[addr] };
                assert_eq!(fill, expected);
            }
        }
    }
}
