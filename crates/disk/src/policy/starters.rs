//! Orders a backlog so that the longest total wait is short: guests that are starting go first come, first served.
//!
//! A start needs about the same writes whenever it gets them. With equal shares all such guests end late together. In
//! the order of their coming, none ends later than the last of those would. See journal/first-come-first-served.md.

use blockpool_block::{DiskId, Incarnation, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A guest keeps its place for this long after its last write, and what another host has told counts as long.
const KEPT_TICKS: u32 = 15;
/// A host's share of the array doubles for each such time by which its first guest came before those of other hosts,
const DOUBLES_FOR_GUEST: Duration = Duration::from_secs(5);
/// and for each such time by which its oldest batch is older. So no host's writes stay unlogged for the others' guests.
const DOUBLES_FOR_BATCH: Duration = Duration::from_secs(7);
/// It is at most this many times an equal share, and at least that part of one.
const MOST_TIMES: f64 = 3.0;
/// That least rises to an equal share between these ages of its oldest batch, however late its guests came.
const YIELDS_LESS_FROM: Duration = Duration::from_secs(12);
const YIELDS_NOTHING_FROM: Duration = Duration::from_secs(20);
/// A tick moves a host's urgency by this part, since it jumps whenever a guest or a batch ends.
const SMOOTHING: f64 = 0.2;
/// A host's own part in the usual urgency that it passes on. The rest is from the hosts before it.
const OWN_WEIGHT: f64 = 0.1;
/// Other hosts' figures beyond this make no sense.
const GREATEST_URGENCY: f32 = 1000.0;

/// The starting guests of one host that have met full buffers.
#[derive(Default)]
pub(crate) struct Line {
    /// When each came, and the ticks since its last write.
    guests: BTreeMap<DiskId, (Time, u32)>,
    first: Option<Time>,
}

impl Line {
    pub fn join(&mut self, disk: DiskId, came: Time) {
        self.guests.insert(disk, (came, 0));
        self.first = Some(self.first.map_or(came, |first| first.min(came)));
    }

    pub fn leave(&mut self, disk: DiskId) {
        self.guests.remove(&disk);
    }

    pub fn guests(&self) -> usize {
        self.guests.len()
    }

    /// When the first of them came.
    pub fn first(&self) -> Option<Time> {
        self.first
    }

    pub fn tick(&mut self) {
        self.guests.values_mut().for_each(|(_, ticks)| *ticks += 1);
        self.guests.retain(|_, (_, ticks)| *ticks < KEPT_TICKS);
        self.first = self.guests.values().map(|(came, _)| *came).min();
    }
}

/// What a host with a [`Line`] knows of itself.
pub(crate) struct Claim {
    pub first_guests_age: Duration,
    pub oldest_batchs_age: Duration,
    /// The line's part of the writers that are slowed. The others keep their share.
    pub part: f64,
}

/// Shares the array between the hosts that have a [`Line`]. Urgencies are binary logarithms of weights.
#[derive(Default)]
pub(crate) struct Urgency {
    own: Option<f64>,
    /// What each host that sends heartbeats here takes to be usual, and the ticks since it said so.
    heard: BTreeMap<Incarnation, (f32, u32)>,
    above_usual: f64,
    part: f64,
    oldest_batchs_age: Duration,
}

impl Urgency {
    pub fn hear(&mut self, host: Incarnation, usual: f32) {
        if (0.0..=GREATEST_URGENCY).contains(&usual) {
            self.heard.insert(host, (usual, 0));
        }
    }

    pub fn tick(&mut self, claim: Option<Claim>) {
        self.heard.values_mut().for_each(|(_, ticks)| *ticks += 1);
        self.heard.retain(|_, (_, ticks)| *ticks < KEPT_TICKS);
        self.part = claim.as_ref().map_or(0.0, |claim| claim.part.min(1.0));
        self.oldest_batchs_age = claim.as_ref().map_or(Duration::ZERO, |claim| claim.oldest_batchs_age);
        self.own = claim.map(|claim| {
            let now = claim.first_guests_age.div_duration_f64(DOUBLES_FOR_GUEST)
                + claim.oldest_batchs_age.div_duration_f64(DOUBLES_FOR_BATCH);
            self.own.map_or(now, |before| before + SMOOTHING * (now - before))
        });
        let sum: f64 = self.heard.values().map(|(usual, _)| f64::from(*usual)).sum();
        let own = self.own.filter(|_| !self.heard.is_empty());
        self.above_usual = own.map_or(0.0, |own| own - sum / self.heard.len() as f64);
    }

    /// The urgency that gets an equal share. It is the logarithm of the mean weight, so that the shares add up.
    pub fn to_tell(&self) -> Option<f32> {
        let weight = self.above_usual.exp2().min(MOST_TIMES * MOST_TIMES);
        Some((self.own? - self.above_usual + (1.0 + OWN_WEIGHT * (weight - 1.0)).log2()) as f32)
    }

    /// How many equal shares this host gets.
    pub fn shares(&self) -> f64 {
        let left = YIELDS_NOTHING_FROM.saturating_sub(self.oldest_batchs_age);
        let least = MOST_TIMES.powf(-left.div_duration_f64(YIELDS_NOTHING_FROM - YIELDS_LESS_FROM).min(1.0));
        1.0 + self.part * (self.above_usual.exp2().clamp(least, MOST_TIMES) - 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::HostId;

    fn claim(seconds: u64, part: f64) -> Option<Claim> {
        Some(Claim { first_guests_age: Duration::from_secs(seconds), oldest_batchs_age: Duration::ZERO, part })
    }

    fn host(number: usize) -> Incarnation {
        Incarnation { host: HostId(number as _), run: 0 }
    }

    #[test]
    fn hosts_in_a_ring_get_shares_by_their_guests_ages_which_add_up() {
        let ages = [20, 25, 15, 20, 20, 15, 25, 20];
        let mut hosts = ages.map(|_| Urgency::default());
        for _ in 0..100 {
            for (number, age) in ages.into_iter().enumerate() {
                hosts[number].tick(claim(age, 1.0));
                let usual = hosts[number].to_tell().unwrap();
                (1..=3).for_each(|step| hosts[(number + step) % ages.len()].hear(host(number), usual));
            }
        }
        let shares = hosts.map(|it| it.shares());
        assert!(shares[1] > 3.5 * shares[2] && (7.5..8.5).contains(&shares.iter().sum::<f64>()), "{shares:?}");
    }

    #[test]
    fn a_host_has_an_equal_share_without_a_line_without_news_or_with_nonsense() {
        let mut urgency = Urgency::default();
        urgency.hear(host(1), 50.0);
        urgency.tick(None);
        assert!(urgency.shares() == 1.0 && urgency.to_tell().is_none());
        urgency.tick(claim(1, 0.1));
        assert!((0.9..1.0).contains(&urgency.shares()));
        for nonsense in [f32::NAN, f32::INFINITY, f32::MIN, f32::MAX].repeat(4) {
            urgency.hear(host(1), nonsense);
            urgency.tick(claim(1, 1.0));
        }
        assert_eq!(urgency.shares(), 1.0);
    }
}
