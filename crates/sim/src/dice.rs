//! The one source of chance in a simulation.

use crate::queue::Nanos;
use blockpool_block::{Random, mix};

pub struct Dice(Random);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(Random::new(mix(seed)))
    }

    pub fn any(&mut self) -> u64 {
        self.0.next_u64()
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        self.0.below(bound)
    }

    pub fn index(&mut self, length: usize) -> usize {
        self.below(length as u64) as usize
    }

    pub fn between(&mut self, least: u64, most: u64) -> u64 {
        least + self.below(most - least + 1)
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        chance > 0 && self.below(100) < chance
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.index(choices.len())]
    }

    /// Every order of magnitude is as likely as the next, because races hide at every scale of time.
    pub fn span(&mut self, least: Nanos, most: Nanos) -> Nanos {
        let floor = least << self.below(u64::from((most / least).max(1).ilog2()) + 1);
        self.between(floor, (2 * floor).min(most.max(floor)))
    }
}
