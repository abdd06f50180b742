//! Spreads the load of hot pages. A home that is busier than the hosts who ask it sends them to a deputy: a
//! quiet host that reads the same page, and so has its blocks or is about to.

use crate::page::PageId;
use blockpool_block::{Incarnation, Map, Time};
use std::time::Duration;

/// Loads are halved this often, and askers go back to the homes.
const PERIOD: Duration = Duration::from_secs(15);
const MAX_PAGES: usize = 4096;
/// A home is busy at this many times its askers' load.
const BUSY: f64 = 1.2;
const ASKERS_PER_DEPUTY: u32 = 8;
/// Over all hot pages.
const MAX_ASKERS: usize = 1 << 14;
/// Below this load, differences between hosts are chance.
const LEAST_BUSY_LOAD: u32 = 32;
/// A page that few hosts ask for is not worth another copy.
const HOT_ASKERS: usize = 4;

#[derive(Default)]
struct HotPage {
    /// Each asker's deputy. That of a deputy is itself.
    askers: Map<Incarnation, Option<Incarnation>>,
    /// The latest deputy, and how many more it can take.
    vacancies: Option<(Incarnation, u32)>,
}

impl HotPage {
    /// When the latest deputy has enough to do, the next quiet asker is appointed. Not the quietest so far: that is
    /// whoever came first, for every page alike, and its load has changed since.
    fn next_deputy(&mut self, asker: Incarnation, is_quiet: bool) -> Option<Incarnation> {
        let (deputy, vacancies) = match self.vacancies {
            Some((deputy, vacancies @ 1..)) => (deputy, vacancies - 1),
            _ if is_quiet => (asker, ASKERS_PER_DEPUTY),
            _ => return None,
        };
        self.vacancies = Some((deputy, vacancies));
        Some(deputy)
    }
}

#[derive(Default)]
pub struct Deputies {
    /// Asks that this host has served lately.
    pub load: u32,
    /// The moving average of its askers' loads.
    others_load: f64,
    period_start: Time,
    /// As a busy home.
    hot: Map<PageId, HotPage>,
    hot_askers: usize,
    /// As an asker: whom to ask in place of the home, or this host if it is a deputy.
    assigned: Map<PageId, Incarnation>,
}

impl Deputies {
    pub fn keep_time(&mut self, now: Time) {
        let periods = now.since(self.period_start).as_secs() / PERIOD.as_secs();
        if periods > 0 {
            let halvings = periods.min(31) as u32;
            let others_load = self.others_load / f64::from(1_u32 << halvings);
            *self = Deputies { load: self.load >> halvings, others_load, period_start: now, ..Deputies::default() };
        }
    }

    pub fn count_ask(&mut self, askers_load: u32) {
        self.load = self.load.saturating_add(1);
        self.others_load += (f64::from(askers_load) - self.others_load) / 64.0;
    }

    fn is_busy(&self) -> bool {
        self.load >= LEAST_BUSY_LOAD && f64::from(self.load) > self.others_load * BUSY
    }

    /// Whom this asker should ask next time, if not this home. If that is the asker itself, it is a deputy.
    pub fn choose(&mut self, page: PageId, asker: Incarnation, askers_load: u32) -> Option<Incarnation> {
        if !self.is_busy() || self.hot_askers >= MAX_ASKERS {
            return None;
        }
        let hot = self.hot.entry(page).or_default();
        let known = hot.askers.get(&asker).copied();
        self.hot_askers += usize::from(known.is_none());
        let is_hot = hot.askers.len() >= HOT_ASKERS;
        let is_quiet = f64::from(askers_load) <= self.others_load;
        let deputy = known.flatten().or_else(|| is_hot.then(|| hot.next_deputy(asker, is_quiet))?);
        hot.askers.insert(asker, deputy);
        deputy
    }

    pub fn assign(&mut self, page: PageId, deputy: Incarnation) {
        if self.assigned.len() >= MAX_PAGES {
            self.assigned.clear();
        }
        self.assigned.insert(page, deputy);
    }

    pub fn assigned(&self, page: PageId) -> Option<Incarnation> {
        self.assigned.get(&page).copied()
    }
}
