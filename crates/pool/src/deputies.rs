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
const ASKERS_PER_DEPUTY: u32 = 16;
/// Over all hot pages.
const MAX_ASKERS: usize = 1 << 14;
/// Below this load, differences between hosts are chance.
const LEAST_BUSY_LOAD: u32 = 32;
/// A page that few hosts ask for is not worth another copy.
const HOT_ASKERS: usize = 4;

struct Asker {
    load: u32,
    /// Itself, if it is a deputy.
    deputy: Option<Incarnation>,
}

#[derive(Default)]
struct HotPage {
    askers: Map<Incarnation, Asker>,
    /// The latest deputy, and how many more it can take.
    vacancies: Option<(Incarnation, u32)>,
}

impl HotPage {
    /// Appoints the quietest asker when the latest deputy has enough to do.
    fn next_deputy(&mut self, greatest_load: f64) -> Option<Incarnation> {
        let (deputy, vacancies) = match self.vacancies {
            Some((deputy, vacancies @ 1..)) => (deputy, vacancies),
            _ => {
                let others = self.askers.iter_mut().filter(|(host, asker)| asker.deputy != Some(**host));
                let (host, quietest) = others.min_by_key(|(_, asker)| asker.load)?;
                if f64::from(quietest.load) > greatest_load {
                    return None;
                }
                quietest.deputy = Some(*host);
                (*host, ASKERS_PER_DEPUTY)
            }
        };
        self.vacancies = Some((deputy, vacancies - 1));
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
    /// As an asker: whom to ask in place of the home.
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

    /// Whom this asker should ask next time, if not this home.
    pub fn choose(&mut self, page: PageId, asker: Incarnation, askers_load: u32) -> Option<Incarnation> {
        if !self.is_busy() || self.hot_askers >= MAX_ASKERS {
            return None;
        }
        let hot = self.hot.entry(page).or_default();
        let known = hot.askers.get(&asker).map(|asker| asker.deputy);
        self.hot_askers += usize::from(known.is_none());
        let is_hot = hot.askers.len() >= HOT_ASKERS;
        let deputy = known.flatten().or_else(|| is_hot.then(|| hot.next_deputy(self.others_load))?);
        hot.askers.insert(asker, Asker { load: askers_load, deputy });
        deputy.filter(|deputy| *deputy != asker)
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

    /// A host that is a page's deputy asks the home itself.
    pub fn unassign(&mut self, page: PageId) {
        self.assigned.remove(&page);
    }
}
