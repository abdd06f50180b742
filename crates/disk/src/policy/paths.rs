//! Chooses the path of a request to the array: this host's own, or that of another host, its *helper*.
//!
//! A request that fails or waits too long is *hedged*: it is also sent through a helper. If a helper answers first, new
//! requests take a *detour* through it until the stuck request returns. A host hedges at most twice a second, and takes no
//! such detour while its own path gives slow answers. So an array that is slow for everybody gets hardly any more to do.
//!
//! A request that has no path left *searches*: it goes at once to a helper that the host hasn't tried lately. A refusal
//! costs the array nothing, so that is no hedge.
//!
//! A *race* tells whether the own path alone is slow: a new request goes both ways at once. If helpers keep winning by far,
//! that begins a detour too (journal/any-path-to-the-array.md).

use blockpool_block::{Incarnation, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A request is hedged after this long. A batch is cut within 5 s, so it is still logged within 10 s (P35).
pub(crate) const SILENCE: Duration = Duration::from_secs(2);
/// A host leaves this long between two hedges. An answer within it shows that the array is not slow.
pub(crate) const HEDGE_EVERY: Duration = Duration::from_millis(500);
/// Each hedge that loses doubles both of those, up to eight times their length.
const MOST_DOUBLINGS: u32 = 3;
/// An answer that has taken longer is the end of a hang, and says no more about the next.
const LONGEST_SLOW: Duration = Duration::from_secs(10);
/// This is longer than any gap between hedges, so the trouble that they were for is over.
const FORGET_HEDGES_AFTER: Duration = Duration::from_secs(5);
/// A path that fails is tried again after this long, which keeps its error in the host's status.
pub(crate) const RETRY_FAILED_AFTER: Duration = Duration::from_secs(6);
/// A stuck request may belong to a mount that has been replaced, so a path that hangs is tried again too. Each try that
/// sticks takes a thread, and doubles this.
const RETRY_HUNG_AFTER: Duration = Duration::from_secs(60);
/// On a detour, a request also goes by the own path once it has been sent through this many helpers in vain.
const HELPERS_BEFORE_OWN: usize = 3;
/// A host searches among this many helpers at a time. If all of them refuse, the trouble is probably everybody's.
const MOST_SEARCHED: usize = 6;
/// The gap after a race, unless a helper has won it by far.
const RACE_EVERY: Duration = Duration::from_secs(4);
/// By far is this many times as quickly as the own path's last slow answer.
const BY_FAR: u32 = 4;
/// So many such wins in a row are no chance.
const WINS_FOR_A_DETOUR: u32 = 2;

#[derive(Default)]
pub(crate) struct Paths {
    detour: Option<Detour>,
    /// How many of the requests that have begun a detour are still stuck.
    stuck: u32,
    /// The last that answered first.
    usual_helper: Option<Incarnation>,
    helped_at: Time,
    /// When each was asked in a search since a helper last answered, and whether it has refused.
    searched: BTreeMap<Incarnation, (Time, bool)>,
    /// Hedges go to each helper in turn, whichever request they are for.
    turn: usize,
    last_hedge_at: Option<Time>,
    /// Since a helper last answered.
    vain_hedges: usize,
    doublings: u32,
    /// The own path has given a slow answer, and the next may take as long. A helper that wins until then wins by chance.
    slow_until: Time,
    /// How long that answer took.
    slow_answer: Duration,
    next_race_at: Time,
    /// The races in a row that helpers have won by far.
    wins: u32,
}

struct Detour {
    since: Time,
    /// When the request was made that has begun it.
    stuck_since: Time,
    is_from_race: bool,
    until: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Path {
    Own,
    Through(Incarnation),
}

/// Where one request has been sent.
pub(crate) struct Tries {
    began: Time,
    sent: Vec<Path>,
    is_race: bool,
    /// When a helper last failed it.
    refused_at: Time,
    /// Those of them that have neither answered nor failed.
    pub waiting: Vec<Path>,
}

impl Tries {
    pub fn new(now: Time) -> Tries {
        Tries { began: now, sent: Vec::new(), is_race: false, refused_at: now, waiting: Vec::new() }
    }

    /// The first helper that it was given has not been asked after all.
    pub fn take_back_helper(&mut self) {
        self.is_race = false;
        self.sent.retain(|path| *path == Path::Own);
        self.waiting.retain(|path| *path == Path::Own);
    }

    /// Time in this host's own queue casts doubt on no path.
    pub fn leave_queue(&mut self, now: Time) {
        if self.sent.is_empty() {
            self.began = now;
        }
    }

    fn add(&mut self, path: Path) -> Path {
        if !self.sent.contains(&path) {
            self.sent.push(path);
        }
        self.waiting.push(path);
        path
    }

    fn has_failed(&self, path: Path) -> bool {
        self.sent.contains(&path) && !self.waiting.contains(&path)
    }
}

impl Paths {
    /// The end of a hang that all hosts share may reach a helper first, so a new detour doesn't count yet. Nor is a slow path lost.
    pub fn is_own_lost(&self, now: Time) -> bool {
        self.detour
            .as_ref()
            .is_some_and(|it| now >= it.since + if it.is_from_race { LONGEST_SLOW } else { HEDGE_EVERY })
    }

    fn detour(&self, now: Time) -> Option<&Detour> {
        self.detour.as_ref().filter(|detour| now < detour.until)
    }

    /// The path by which the request is to go now, beside those that it waits for.
    pub fn next(&mut self, now: Time, tries: &mut Tries, helpers: impl FnOnce() -> Vec<Incarnation>) -> Option<Path> {
        // Once a detour's time is up, requests go both ways, so that no guest waits for the trial.
        let is_trial = self.detour.as_ref().is_some_and(|it| tries.began >= it.until) && tries.sent == [Path::Own];
        let is_in_doubt = now >= tries.began + SILENCE || tries.has_failed(Path::Own) || is_trial;
        let path = match self.is_own_next(now, tries) {
            true => Path::Own,
            false if tries.waiting.is_empty() || is_in_doubt => self.usual(now, tries, helpers())?,
            false => self.race(now, tries, helpers)?,
        };
        Some(tries.add(path))
    }

    /// The same for a request that waits for room among the host's errands.
    pub fn next_in_queue(&self, now: Time, tries: &mut Tries) -> Option<Path> {
        self.is_own_next(now, tries).then(|| tries.add(Path::Own))
    }

    fn is_own_next(&self, now: Time, tries: &Tries) -> bool {
        self.detour(now).is_none() && !tries.sent.contains(&Path::Own)
    }

    /// A request that has nowhere else to go is no hedge, so it goes to the usual helper at once.
    fn usual(&mut self, now: Time, tries: &Tries, helpers: Vec<Incarnation>) -> Option<Path> {
        let usual = self.usual_helper.filter(|usual| helpers.contains(usual)).or(helpers.first().copied());
        let Some(usual) = usual.map(Path::Through) else {
            return (!tries.sent.contains(&Path::Own)).then_some(Path::Own);
        };
        let has_no_own = self.is_own_lost(now) || tries.has_failed(Path::Own) || tries.sent.is_empty();
        let has_recovered = tries.waiting.is_empty() && self.helped_at >= tries.refused_at + HEDGE_EVERY;
        if has_no_own && (!tries.sent.contains(&usual) || has_recovered) {
            return Some(usual);
        }
        self.search(now, tries, &helpers).or_else(|| self.hedge(now, tries, &helpers))
    }

    fn search(&mut self, now: Time, tries: &Tries, helpers: &[Incarnation]) -> Option<Path> {
        self.searched.retain(|_, (asked_at, _)| now < *asked_at + FORGET_HEDGES_AFTER);
        if !tries.waiting.is_empty() || self.searched.len() >= MOST_SEARCHED {
            return None;
        }
        let is_tried = |helper| self.searched.contains_key(&helper) || tries.sent.contains(&Path::Through(helper));
        let (turn, helper) = self.in_turn(helpers).find(|(_, helper)| !is_tried(*helper))?;
        self.turn = turn + 1;
        self.searched.insert(helper, (now, false));
        Some(Path::Through(helper))
    }

    /// Whether some request's search may still find a helper, which then serves the others too.
    pub fn is_searching(&self, now: Time) -> bool {
        self.searched.values().any(|(asked_at, has_refused)| !has_refused && now < *asked_at + FORGET_HEDGES_AFTER)
    }

    fn in_turn(&self, helpers: &[Incarnation]) -> impl Iterator<Item = (usize, Incarnation)> {
        (self.turn..self.turn + helpers.len()).map(|turn| (turn, helpers[turn % helpers.len()]))
    }

    /// This path has failed the request, or refused it.
    pub fn handle_failure(&mut self, now: Time, tries: &mut Tries, path: Path) {
        tries.waiting.retain(|waiting| *waiting != path);
        if let Path::Through(helper) = path {
            tries.refused_at = now;
            self.searched.entry(helper).and_modify(|(_, has_refused)| *has_refused = true);
        }
    }

    fn race(&mut self, now: Time, tries: &mut Tries, helpers: impl FnOnce() -> Vec<Incarnation>) -> Option<Path> {
        let is_new = now == tries.began && tries.sent == [Path::Own];
        // Between two such detours every request races, or some would be left to the slow path.
        let has_turn = now >= self.next_race_at || self.wins >= WINS_FOR_A_DETOUR;
        if !is_new || now >= self.slow_until || !has_turn {
            return None;
        }
        let helpers = helpers();
        let winner = self.usual_helper.filter(|usual| self.wins > 0 && helpers.contains(usual));
        let helper = winner.or_else(|| Some(helpers[self.turn.checked_rem(helpers.len())?]))?;
        (self.turn, self.next_race_at, tries.is_race) = (self.turn + 1, now + RACE_EVERY, true);
        Some(Path::Through(helper))
    }

    fn hedge(&mut self, now: Time, tries: &Tries, helpers: &[Incarnation]) -> Option<Path> {
        let (waited, factor, has_own_failed) =
            (now.since(tries.began), 1 << self.doublings, tries.has_failed(Path::Own));
        let is_overdue = has_own_failed || tries.waiting.is_empty() || waited >= SILENCE * factor;
        if self.last_hedge_at.is_some_and(|last| now > last + FORGET_HEDGES_AFTER) {
            self.vain_hedges = 0;
        }
        // Once every helper has been tried in vain, the trouble is probably everybody's.
        let laps = u32::try_from(self.vain_hedges / helpers.len()).unwrap_or(u32::MAX);
        let gap = HEDGE_EVERY * (1 << laps.clamp(self.doublings, MOST_DOUBLINGS));
        if !is_overdue || self.last_hedge_at.is_some_and(|last| now < last + gap) {
            return None;
        }
        let taken = if has_own_failed { &tries.sent } else { &tries.waiting };
        let path = if !tries.sent.contains(&Path::Own) && tries.sent.len() >= helpers.len().min(HELPERS_BEFORE_OWN) {
            Path::Own
        } else {
            let (turn, helper) = self.in_turn(helpers).find(|(_, helper)| !taken.contains(&Path::Through(*helper)))?;
            self.turn = turn + 1;
            Path::Through(helper)
        };
        (self.last_hedge_at, self.vain_hedges) = (Some(now), self.vain_hedges + 1);
        Some(path)
    }

    /// This path was the first to answer the request. Says whether that begins a detour.
    pub fn handle_answer(&mut self, now: Time, tries: &Tries, path: Path) -> bool {
        if tries.sent.len() == 1 && now < tries.began + HEDGE_EVERY {
            self.doublings = self.doublings.saturating_sub(1);
        } else if tries.sent.len() > 1 && tries.sent[0] == path && now >= tries.began + SILENCE {
            self.doublings = MOST_DOUBLINGS.min(self.doublings + 1);
        }
        if tries.is_race {
            let is_won = path != Path::Own && now.since(tries.began) * BY_FAR <= self.slow_answer;
            (self.wins, self.next_race_at) = if is_won { (self.wins + 1, now) } else { (0, now + RACE_EVERY) };
        }
        let Path::Through(helper) = path else {
            self.detour.take_if(|detour| tries.began >= detour.since);
            self.note_own_answer(now, tries.began);
            return false;
        };
        (self.usual_helper, self.helped_at, self.vain_hedges) = (Some(helper), now, 0);
        self.searched.clear();
        let is_only_slow = tries.waiting.contains(&Path::Own) && now < self.slow_until;
        let is_from_race = is_only_slow && tries.is_race && self.wins >= WINS_FOR_A_DETOUR;
        let begins = tries.sent.contains(&Path::Own) && (is_from_race || !is_only_slow) && self.detour(now).is_none();
        if begins {
            let until = now + RETRY_HUNG_AFTER.saturating_mul(1 << self.stuck.min(16));
            self.detour = Some(Detour { since: now, stuck_since: tries.began, is_from_race, until });
            self.stuck += 1;
        }
        begins
    }

    fn note_own_answer(&mut self, now: Time, began: Time) {
        if now >= began + HEDGE_EVERY {
            self.slow_answer = now.since(began).min(LONGEST_SLOW);
            self.slow_until = self.slow_until.max(now + self.slow_answer.max(SILENCE));
        }
    }

    /// The request that began a detour at that time has returned, with an answer or without.
    pub fn handle_return(&mut self, now: Time, since: Time, is_answered: bool) {
        self.stuck -= 1;
        let ended = self.detour.take_if(|detour| detour.since == since);
        if let Some(detour) = ended.filter(|detour| is_answered && now < detour.stuck_since + LONGEST_SLOW) {
            self.note_own_answer(now, detour.stuck_since);
        }
    }
}
