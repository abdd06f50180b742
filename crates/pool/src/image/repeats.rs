//! When an ask is sent again, or given up.
//!
//! A guest's ask is repeated only if it is lost, since the repeat of one that waits in a queue makes that queue longer.
//! A home answers each ask at once, if only with `Delayed`, and renews that while it works. Pings share their lane. So an
//! ask is lost if a ping is answered that was sent after the home's next word was due.

use super::open_page::{OpenAsk, OpenPage, Stage};
use super::overdue::PATIENCE_TICKS;
use super::waiter::Client;
use crate::io::Io;
use crate::members::{Members, PROBE_AFTER_TICKS};
use crate::message::{Message, Need};
use crate::page::PageId;
use blockpool_block::{TICK, Time};

/// An ask is sent again no more often than this.
const REPEAT_TICKS: u32 = 3;
/// A home renews its `Delayed` this often. The asker waits twice as long.
const RENEW_TICKS: u32 = 5;

pub enum Verdict {
    Wait,
    Repeat,
    GiveUp,
}

/// Call at each tick. It tells the hosts whose guests wait for this page that this host is still at work.
pub fn renew_delays(io: &mut Io, page: PageId, open: &OpenPage) {
    for waiter in open.waiters() {
        let ticks = io.now().since(waiter.began()).div_duration_f64(TICK) as u32;
        if let Client::Host { host, need: Need::Now } = waiter.client()
            && (ticks + 1).is_multiple_of(RENEW_TICKS)
        {
            io.send(host, Message::Delayed { page, mask: waiter.wanted(), need: Need::Now });
        }
    }
}

pub fn note_delayed(ask: &mut OpenAsk, now: Time) {
    if matches!(ask.stage, Stage::Sent | Stage::Delayed) {
        (ask.stage, ask.awaited_until, ask.is_repeated) = (Stage::Delayed, now + TICK * 2 * RENEW_TICKS, false);
    }
}

/// A prefetch may be waiting its turn at the array, so for long it says nothing against the host. The homes of asks that
/// wait for the window are watched too, or several that stand still would be found one after another.
pub fn is_late(ask: &OpenAsk) -> bool {
    ask.need == Need::Now && ask.stage == Stage::Queued
        || ask.ticks >= if ask.need.is_counted_on() { PROBE_AFTER_TICKS } else { PATIENCE_TICKS }
}

/// For an ask that is late. It notes a repeat.
pub fn judge(members: &Members, ask: &mut OpenAsk, now: Time) -> Verdict {
    let (is_due, is_old) = (ask.ticks.is_multiple_of(REPEAT_TICKS), ask.ticks >= PATIENCE_TICKS);
    // No ping travels in the lane of the others.
    if ask.need != Need::Now {
        return match () {
            () if is_old || !members.is_prompt(ask.to) => Verdict::GiveUp,
            () if is_due => Verdict::Repeat,
            () => Verdict::Wait,
        };
    }
    if ask.stage == Stage::Queued || !members.has_answered_ping_after(ask.to, ask.awaited_until) {
        Verdict::Wait
    } else if is_old && ask.is_repeated {
        Verdict::GiveUp
    } else if is_due {
        (ask.awaited_until, ask.is_repeated) = (now, true);
        Verdict::Repeat
    } else {
        Verdict::Wait
    }
}
