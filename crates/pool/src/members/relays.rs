//! Spreads the load of hot pages. A home that is busier than other homes tells all hosts that its pages are hot, or if
//! it is far busier, the whole image. For a while they then ask through a *relay*, which asks the home once for several.
//!
//! Relays are computed and not appointed. With prefetch a host asks for a page only a few times, so by the time that
//! it had heard of a relay from the page's home, it would have burdened that home already.

use crate::io::Io;
use crate::message::{Ask, Hot, Message, Route};
use crate::page::PageId;
use blockpool_block::{ImageId, Incarnation, Map, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// Loads are halved this often.
const PERIOD: Duration = Duration::from_secs(15);
/// How long pages stay hot after a host has last heard so.
const HOT_FOR: Duration = Duration::from_secs(4);
/// At this many times its askers' load, a home has more than its share of popular pages.
const BUSY: f64 = 1.4;
/// That is told from chance only once the askers have had this much load.
const LEAST_TELLING_LOAD: f64 = 256.0;
/// At this many times, all hosts are reading the same few pages, and will go on to other homes' together.
const FAR_BUSIER: f64 = 3.0;
/// Below this load, differences between hosts are chance.
const LEAST_BUSY_LOAD: u32 = 32;
/// A page that few hosts ask for is not worth a second hop.
const HOT_ASKERS: usize = 6;
const REMEMBERED_ASKERS: usize = 64;
const ASKERS_PER_RELAY: usize = 16;

#[derive(Default)]
pub struct Relays {
    /// The asks that this host has lately served as a home, or would have if no image were hot.
    load: u32,
    /// The moving average of its askers' loads.
    others_load: f64,
    period_start: Time,
    /// Who asked for what, most recently first, while this home was far busier.
    askers: VecDeque<(PageId, Incarnation)>,
    /// When this host last heard that each is hot.
    hot: Map<Hot, Time>,
}

impl Relays {
    /// How busy this host has lately been as a home.
    pub fn load(&mut self, now: Time) -> u32 {
        self.decay(now);
        self.load
    }

    /// Counts an ask that this host serves, and tells all `homes` if that makes anything hot.
    pub fn count_ask(&mut self, io: &mut Io, homes: &[Incarnation], from: Incarnation, ask: &Ask) {
        if ask.route == Route::ToRelay {
            return;
        }
        let now = io.now();
        self.decay(now);
        let Some(hot) = self.weigh_ask(now, io.me(), from, ask) else { return };
        // Among few hosts, relays would take little off one home, and add a hop to its misses.
        let pays = matches!(hot, Hot::Image(_)) || homes.len() > 2 * ASKERS_PER_RELAY;
        let is_announced = self.has_heard(now + HOT_FOR / 2, hot);
        if pays && !is_announced {
            self.note_hot(now, hot);
            homes.iter().for_each(|host| io.send(*host, Message::Hot(hot)));
        }
    }

    fn decay(&mut self, now: Time) {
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

    /// Counts an ask to this home, and says what is hot.
    fn weigh_ask(&mut self, now: Time, me: Incarnation, from: Incarnation, ask: &Ask) -> Option<Hot> {
        let page = ask.page_id();
        let is_for_many = ask.route == Route::FromRelay && self.has_heard(now, Hot::Image(page.image));
        self.load = self.load.saturating_add(if is_for_many { ASKERS_PER_RELAY as u32 } else { 1 });
        self.others_load += (f64::from(ask.load) - self.others_load) / 32.0;
        let is_busier = |times: f64| self.load >= LEAST_BUSY_LOAD && f64::from(self.load) > self.others_load * times;
        let is_busy = is_busier(BUSY) && self.others_load >= LEAST_TELLING_LOAD;
        if is_busier(FAR_BUSIER) && self.count_askers(page, from) >= HOT_ASKERS {
            return Some(Hot::Image(page.image));
        }
        is_busy.then_some(Hot::Home(me))
    }

    fn count_askers(&mut self, page: PageId, latest: Incarnation) -> usize {
        if !self.askers.contains(&(page, latest)) {
            self.askers.truncate(REMEMBERED_ASKERS);
            self.askers.push_front((page, latest));
        }
        self.askers.iter().filter(|(asked, _)| *asked == page).count()
    }

    pub fn note_hot(&mut self, now: Time, hot: Hot) {
        self.decay(now);
        self.hot.insert(hot, now);
    }

    pub fn is_hot(&self, now: Time, image: ImageId, home: Incarnation) -> bool {
        self.has_heard(now, Hot::Image(image)) || self.has_heard(now, Hot::Home(home))
    }

    fn has_heard(&self, now: Time, hot: Hot) -> bool {
        self.hot.get(&hot).is_some_and(|heard| now.since(*heard) < HOT_FOR)
    }
}

/// Hosts form groups, whose members take turns window by window. So one hot page falls evenly on all hosts.
pub fn relay_for(page: PageId, window: usize, asker: Incarnation, hosts: &[Incarnation]) -> Option<Incarnation> {
    let groups = hosts.len().div_ceil(ASKERS_PER_RELAY);
    let group = hosts.iter().position(|host| *host == asker)? % groups;
    let members = (hosts.len() - group).div_ceil(groups);
    Some(hosts[group + groups * ((page.key() as u16 as usize + window) % members)])
}
