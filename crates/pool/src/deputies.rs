//! Spreads the load of hot pages. A home that is far busier than other homes tells all hosts that the image is hot.
//! For a while they then ask for any page of it through a deputy, which asks the home once for several of them.
//!
//! Deputies are computed and not appointed. A host that had to hear of each from its home would have burdened that
//! home already, since with prefetch it asks for a page only a few times.

use crate::page::PageId;
use crate::{Ask, Message, Pool, Route};
use blockpool_block::{ImageId, Incarnation, Map, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// Loads are halved this often.
const PERIOD: Duration = Duration::from_secs(15);
/// How long an image stays hot after a host has last heard so.
const HOT_FOR: Duration = Duration::from_secs(4);
/// A home is busy at this many times its askers' load.
const BUSY: f64 = 3.0;
/// Below this load, differences between hosts are chance.
const LEAST_BUSY_LOAD: u32 = 32;
/// A page that few hosts ask for is not worth a second hop.
const HOT_ASKERS: usize = 6;
const REMEMBERED_ASKERS: usize = 64;
const ASKERS_PER_DEPUTY: usize = 16;

#[derive(Default)]
pub struct Deputies {
    /// The asks that this host has lately served as a home, or would have if there were no deputies.
    pub load: u32,
    /// The moving average of its askers' loads.
    others_load: f64,
    period_start: Time,
    /// The latest, while this home was busy.
    askers: VecDeque<(PageId, Incarnation)>,
    /// When this host last heard that each is hot.
    hot: Map<ImageId, Time>,
}

impl Deputies {
    pub fn keep_time(&mut self, now: Time) {
        let periods = now.since(self.period_start).as_secs() / PERIOD.as_secs();
        if periods > 0 {
            let halvings = periods.min(31) as u32;
            self.load >>= halvings;
            self.others_load /= f64::from(1_u32 << halvings);
            self.period_start = now;
            self.askers.clear();
            self.hot.retain(|_, heard| now.since(*heard) < HOT_FOR);
        }
    }

    /// Counts an ask to this home, and says whether the home is busy because many hosts want that page.
    fn count_ask(&mut self, from: Incarnation, page: PageId, ask: &Ask) -> bool {
        self.load = self.load.saturating_add(if ask.route == Route::Relayed { ASKERS_PER_DEPUTY as u32 } else { 1 });
        self.others_load += (f64::from(ask.load) - self.others_load) / 16.0;
        if self.load < LEAST_BUSY_LOAD || f64::from(self.load) <= self.others_load * BUSY {
            return false;
        }
        if !self.askers.contains(&(page, from)) {
            self.askers.truncate(REMEMBERED_ASKERS);
            self.askers.push_front((page, from));
        }
        self.askers.iter().filter(|(asked, _)| *asked == page).count() >= HOT_ASKERS
    }

    pub fn note_hot(&mut self, now: Time, image: ImageId) {
        self.keep_time(now);
        self.hot.insert(image, now);
    }

    pub fn is_hot(&self, now: Time, image: ImageId) -> bool {
        self.hot.get(&image).is_some_and(|heard| now.since(*heard) < HOT_FOR)
    }
}

impl Pool {
    pub(crate) fn weigh_ask(&mut self, from: Incarnation, page: PageId, ask: &Ask) {
        let (now, image, deputies) = (self.now, ask.image.id, &mut self.deputies);
        deputies.keep_time(now);
        let is_busy = ask.route != Route::ToDeputy && deputies.count_ask(from, page, ask);
        if is_busy && !deputies.is_hot(now + HOT_FOR / 2, image) {
            deputies.note_hot(now, image);
            self.peers.homes.hosts().to_vec().into_iter().for_each(|host| self.send(host, Message::Hot(image)));
        }
    }
}

/// Hosts form groups, whose members take turns window by window. So one hot page falls evenly on all hosts.
pub fn deputy(page: PageId, window: usize, asker: Incarnation, hosts: &[Incarnation]) -> Option<Incarnation> {
    let groups = hosts.len().div_ceil(ASKERS_PER_DEPUTY);
    let group = hosts.iter().position(|host| *host == asker)? % groups;
    let members = (hosts.len() - group).div_ceil(groups);
    Some(hosts[group + groups * ((page.key() as u16 as usize + window) % members)])
}
