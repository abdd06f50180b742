//! Asks a page's *second home* too, if a guest waits and the home is late. The first answer counts.
//!
//! A home that has to wait for the blocks itself says so at once, and is then not late. So a queue at the array brings
//! no second asks, which would make it longer. Nor does a full link (`window.rs`). All hosts choose the same second home, so it too reads a block only once.

use super::home::Home;
use super::open_page::{OpenAsk, Stage, Turn};
use super::pages::Pages;
use super::window::{Window, is_flying};
use crate::members::Members;
use crate::message::Need;
use crate::page::PageId;
use crate::services::Services;
use blockpool_block::Time;
use std::collections::VecDeque;

/// If more asks than this are late within a tick, this host's own link is probably full, and second answers would add to
/// that. The others then wait until pings have shown that their home lags.
const MOST_LATE_IN_A_TICK: u32 = 2;

#[derive(Default)]
pub struct SecondAsks {
    /// The pages of guests' asks, and when those were sent. The oldest is first.
    sent: VecDeque<(Time, PageId)>,
    /// Those that go to a host that lags.
    at_once: Vec<PageId>,
    late_this_tick: u32,
}

/// A second home is passed only if it is silent, as when a rack has stopped. Otherwise an array that hangs, or this
/// host's own slow link, would have it ask one host after another.
fn is_hopeless(members: &Members, ask: &OpenAsk) -> bool {
    match ask.turn {
        Turn::First => ask.timed_from.is_some() && !members.is_prompt(ask.to),
        Turn::Second => !members.answers(ask.to),
        Turn::Overtaken | Turn::Again => false,
    }
}

impl SecondAsks {
    pub fn note_sent(&mut self, members: &Members, page: PageId, ask: &OpenAsk) {
        self.sent.extend(ask.timed_from.map(|sent_at| (sent_at, page)));
        self.review(members, page, ask);
    }

    /// Call when its host may have begun to lag.
    pub fn review(&mut self, members: &Members, page: PageId, ask: &OpenAsk) {
        if is_hopeless(members, ask) {
            self.at_once.push(page);
        }
    }

    pub fn tick(&mut self) {
        self.late_this_tick = 0;
    }

    pub fn due(&self, members: &Members) -> Option<Time> {
        self.sent.front().map(|(sent_at, _)| *sent_at + members.patience())
    }

    /// Call after each input. Only a timeout comes after all that has arrived, so only that finds an ask late.
    pub fn advance(
        &mut self,
        services: &mut Services,
        pages: &mut Pages,
        home: &mut Home,
        window: &mut Window,
        is_timeout: bool,
    ) {
        for page in std::mem::take(&mut self.at_once) {
            double(services, pages, home, window, page, is_hopeless);
        }
        while let Some(&(sent_at, page)) = self.sent.front() {
            let is_unanswered =
                |ask: &OpenAsk| ask.turn == Turn::First && ask.timed_from == Some(sent_at) && ask.stage == Stage::Sent;
            if pages.get(page).is_some_and(|open| open.asks().iter().any(is_unanswered)) {
                if !is_timeout || services.io.now() < sent_at + services.members.patience() {
                    return;
                }
                self.late_this_tick += 1;
                if self.late_this_tick <= MOST_LATE_IN_A_TICK {
                    double(services, pages, home, window, page, |_, ask| is_unanswered(ask));
                }
            }
            self.sent.pop_front();
        }
    }
}

fn double(
    services: &mut Services,
    pages: &mut Pages,
    home: &mut Home,
    window: &mut Window,
    page: PageId,
    is_late: impl Fn(&Members, &OpenAsk) -> bool,
) {
    let Services { io, members, .. } = services;
    // A home that waits for the array is not late before this host's own read would have ended.
    let own_wait = home.array_reads().expected_wait(io.now());
    let is_late = |ask: &OpenAsk| {
        let has_had_time =
            ask.stage != Stage::Delayed || ask.timed_from.is_some_and(|at| io.now().since(at) >= own_wait);
        is_late(members, ask) && has_had_time
    };
    let first = pages.get(page).and_then(|open| open.asks().iter().find(|ask| is_late(ask)));
    if first.is_none_or(|ask| is_flying(members, ask) && window.is_busy_beside(members, pages, ask.to)) {
        return;
    }
    let Some(open) = pages.get_mut(page) else { return };
    let (mut mask, mut late_host) = (0, None);
    for ask in open.asks_mut().iter_mut().filter(|ask| is_late(ask)) {
        (mask, late_host, ask.turn) = (mask | ask.mask, Some(ask.to), Turn::Overtaken);
    }
    let Some(late_host) = late_host else { return };
    members.probe(io, late_host);
    io.stats.second_asks += 1;
    let to = members.second_home_of(page, late_host);
    if to == io.me() {
        return home.load(services, pages, page, mask, Need::Now);
    }
    let ask = OpenAsk { turn: Turn::Second, ..OpenAsk::timed(mask, to, io.now()) };
    window.note_sent(page, &ask);
    open.add_ask(ask);
    io.send(to, ask.message(open.image().clone(), page));
}
