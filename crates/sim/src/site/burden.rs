//! What busy neighbours do to one machine's messages. journal/steady-on-uneven-machines.md compares this with the echoes
//! between sixty real ones.

use super::hardware::log_normal;
use crate::queue::{MILLISECOND, Nanos, SECOND};
use blockpool_block::Random;
use std::ops::Range;

/// What the median machine adds to a message that it sends or gets.
const MEDIAN_DELAY: f64 = 0.6 * MILLISECOND as f64;
const SIGMA_OF_MACHINES: f64 = 1.5;
/// Neighbours come and go: the delay has another factor in each spell.
const SPELLS: Range<Nanos> = 2 * SECOND..10 * SECOND;
const SIGMA_OF_SPELLS: f64 = 0.8;
/// The median machine stops in one spell of so many. One with four times its delay does twice as often.
const SPELLS_PER_STOP: f64 = 30.0;
const MEDIAN_STOP: f64 = 300.0 * MILLISECOND as f64;
const SIGMA_OF_STOPS: f64 = 0.7;
/// No stop is a fault, so none outlasts a lease in etcd.
const LONGEST_STOP: Nanos = 1500 * MILLISECOND;

pub struct Burden {
    /// Nothing else draws from it, so every build meets the same spells.
    spells: Random,
    times_the_median: f64,
    spell_ends: Nanos,
    mean_delay: f64,
    /// No message gets in or out meanwhile.
    stop: Range<Nanos>,
}

impl Burden {
    pub fn new(seed: u64) -> Burden {
        let mut spells = Random::new(seed);
        let times_the_median = log_normal(&mut spells, SIGMA_OF_MACHINES);
        Burden { spells, times_the_median, spell_ends: 0, mean_delay: 0.0, stop: 0..0 }
    }

    /// When a message that reaches the machine's edge at this time is through.
    pub fn pass(&mut self, now: Nanos, jitter: &mut Random) -> Nanos {
        while self.spell_ends <= now {
            self.begin_spell();
        }
        let resumes = if self.stop.contains(&now) { self.stop.end } else { now };
        resumes + (self.mean_delay * (0.5 + jitter.fraction())) as Nanos
    }

    fn begin_spell(&mut self) {
        let (start, random) = (self.spell_ends, &mut self.spells);
        self.spell_ends += SPELLS.start + random.below(SPELLS.end - SPELLS.start);
        self.mean_delay = MEDIAN_DELAY * self.times_the_median * log_normal(random, SIGMA_OF_SPELLS);
        let length = ((MEDIAN_STOP * log_normal(random, SIGMA_OF_STOPS)) as Nanos).min(LONGEST_STOP);
        if random.fraction() * SPELLS_PER_STOP < self.times_the_median.sqrt() {
            self.stop = start..start + length;
        }
    }
}
