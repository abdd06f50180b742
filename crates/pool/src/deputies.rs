//! Spreads the load of hot pages. A home that is busier than other homes tells all hosts that its pages are hot, or if
//! it is far busier, the whole image. For a while they then ask through a deputy, which asks the home once for several.
//!
//! Deputies are computed and not appointed. A host that had to hear of each from its home would have burdened that
//! home already, since with prefetch it asks for a page only a few times.

use crate::page::PageId;
use crate::{Ask, Message, Pool, Route};
use blockpool_block::{ImageId, Incarnation, Map, Time};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;

/// Loads are halved this often.
const PERIOD: Duration = Duration::from_secs(15);
/// How long pages stay hot after a host has last heard so.
const HOT_FOR: Duration = Duration::from_secs(4);
/// At this many times its askers' load, a home has more than its share of popular pages.
const BUSY: f64 = 1.4;
/// Which shows only once all homes have had this much to do.
const LEAST_TELLING_LOAD: f64 = 256.0;
/// At this many times, all hosts are reading the same few pages, and will go on to other homes' together.
const FAR_BUSIER: f64 = 3.0;
/// Below this load, differences between hosts are chance.
const LEAST_BUSY_LOAD: u32 = 32;
/// A page that few hosts ask for is not worth a second hop.
const HOT_ASKERS: usize = 6;
const REMEMBERED_ASKERS: usize = 64;
const ASKERS_PER_DEPUTY: usize = 16;

/// Pages to ask deputies for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Hot {
    Home(Incarnation),
    Image(ImageId),
}

#[derive(Default)]
pub struct Deputies {
    /// The asks that this host has lately served as a home, or would have if no image were hot.
    pub load: u32,
    /// The moving average of its askers' loads.
    others_load: f64,
    period_start: Time,
    /// The latest, while this home was far busier.
    askers: VecDeque<(PageId, Incarnation)>,
    /// When this host last heard that each is hot.
    hot: Map<Hot, Time>,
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

    /// Counts an ask to this home, and says what is hot.
    fn count_ask(&mut self, now: Time, me: Incarnation, from: Incarnation, ask: &Ask) -> Option<Hot> {
        let page = PageId { image: ask.image.id, number: ask.page };
        let is_for_many = ask.route == Route::Relayed && self.has_heard(now, Hot::Image(page.image));
        self.load = self.load.saturating_add(if is_for_many { ASKERS_PER_DEPUTY as u32 } else { 1 });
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
        self.keep_time(now);
        self.hot.insert(hot, now);
    }

    pub fn is_hot(&self, now: Time, image: ImageId, home: Incarnation) -> bool {
        self.has_heard(now, Hot::Image(image)) || self.has_heard(now, Hot::Home(home))
    }

    fn has_heard(&self, now: Time, hot: Hot) -> bool {
        self.hot.get(&hot).is_some_and(|heard| now.since(*heard) < HOT_FOR)
    }
}

impl Pool {
    pub(crate) fn weigh_ask(&mut self, from: Incarnation, ask: &Ask) {
        if ask.route == Route::ToDeputy {
            return;
        }
        let (now, deputies) = (self.now, &mut self.deputies);
        deputies.keep_time(now);
        let Some(hot) = deputies.count_ask(now, self.config.me, from, ask) else { return };
        // Among few hosts, deputies would take little off one home, and add a hop to its misses.
        let pays = matches!(hot, Hot::Image(_)) || self.peers.homes.hosts().len() > 2 * ASKERS_PER_DEPUTY;
        if pays && !deputies.has_heard(now + HOT_FOR / 2, hot) {
            deputies.note_hot(now, hot);
            self.peers.homes.hosts().to_vec().into_iter().for_each(|host| self.send(host, Message::Hot(hot)));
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
