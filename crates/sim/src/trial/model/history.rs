//! What was written to one disk, and so what a read or its folder may show.
//!
//! The rules put all writes in one order: by the epoch that made their token current, then by connection (A3), then by
//! arrival (A4). The disk is always the result of some of them in that order, among which are all that are known to
//! have landed. The history is told only what guests and commands see, and which heads land.
//!
//! There are two exceptions. A write may *wait* for a block's old content, if it covers a part of one, or shares a block with
//! an unanswered write that may wait. Its connection's writes to other blocks pass it, until it is known to have landed.
//! And the writes that are unanswered at a takeover may be repeated, which keeps their order only within each block (S6).

use super::content::{CELLS, Value};
use super::verdict::{Checked, Verdict};
use blockpool_block::{Time, Token};
use std::collections::BTreeMap;
use std::ops::Range;

/// A write's place in the order.
type Rank = (u32, u64, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Guest {
        token: Token,
        connection: u64,
        serial: u64,
    },
    /// The first content, or a reset, revert or reopen in the epoch of this number.
    Whole(u32),
}

struct Version {
    /// None is a block that a reopen has left unreadable.
    value: Option<Value>,
    source: Source,
    invoked: Time,
    fate: Fate,
    /// It may wait, and has no answer yet.
    may_hold_up: bool,
    /// Its connection's writes up to this serial number may have passed it.
    passed_through: u64,
}

impl Version {
    fn new(value: Option<Value>, source: Source, invoked: Time, fate: Fate) -> Version {
        Version { value, source, invoked, fate, may_hold_up: false, passed_through: 0 }
    }

    fn land(&mut self, last_serial: u64) {
        (self.fate, self.passed_through) = (Fate::Landed, self.passed_through.min(last_serial));
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Unknown,
    Landed,
    Gone,
}

/// For each cell, the newest write that it must show at least.
#[derive(Clone)]
pub(crate) struct Floor {
    ranks: Vec<Rank>,
    taken_at: Time,
}

pub(crate) struct History {
    cells: Vec<Vec<Version>>,
    /// The number of the epoch that made each token current.
    eras: BTreeMap<Token, u32>,
    /// When a command first returned under a head that lacks it.
    revoked_at: BTreeMap<Token, Time>,
    landed: Vec<Rank>,
    durable: Vec<Rank>,
    /// Only writes from then on can be expected to be durable, since the array has gone back.
    durable_from: Time,
    /// That of the last write that a guest has sent.
    last_serial: u64,
}

impl History {
    pub fn new(values: &[Value]) -> History {
        let first = |value: &Value| Version::new(Some(*value), Source::Whole(0), Time::default(), Fate::Landed);
        let (eras, revoked_at, durable_from, last_serial) = Default::default();
        let (landed, durable) = (vec![Rank::default(); CELLS], vec![Rank::default(); CELLS]);
        History {
            cells: values.iter().map(|it| vec![first(it)]).collect(),
            eras,
            revoked_at,
            landed,
            durable,
            durable_from,
            last_serial,
        }
    }

    fn rank(&self, source: Source) -> Option<Rank> {
        match source {
            Source::Guest { token, connection, serial } => Some((*self.eras.get(&token)?, connection, serial)),
            Source::Whole(era) => Some((era, 0, 0)),
        }
    }

    /// A late copy of an earlier rename may land again once the array has gone back. That moves no write in the order.
    pub fn make_current(&mut self, token: Token, era: u32) {
        self.eras.entry(token).and_modify(|known| *known = era.max(*known)).or_insert(era);
    }

    pub fn revoke(&mut self, token: Token, now: Time) {
        self.revoked_at.entry(token).or_insert(now);
    }

    pub fn floor(&self, now: Time) -> Floor {
        Floor { ranks: self.landed.clone(), taken_at: now }
    }

    pub fn durable_floor(&self) -> Floor {
        Floor { ranks: self.durable.clone(), taken_at: Time::default() }
    }

    /// It may land from now on, unless its token has been revoked.
    pub fn invoke(&mut self, now: Time, source: Source, start: usize, values: impl IntoIterator<Item = Option<Value>>) {
        let is_revoked = matches!(source, Source::Guest { token, .. } if self.revoked_at.contains_key(&token));
        let fate = if is_revoked { Fate::Gone } else { Fate::Unknown };
        let values = Vec::from_iter(values.into_iter().take(CELLS - start));
        let (end, mut may_wait) = (start + values.len(), false);
        if let Source::Guest { connection, serial, .. } = source {
            let holds_up = |it: &Version| {
                it.may_hold_up && matches!(it.source, Source::Guest { connection: its, .. } if its == connection)
            };
            let blocks = start & !1..end.next_multiple_of(2);
            may_wait = blocks != (start..end) || self.cells[blocks].iter().flatten().any(holds_up);
            self.last_serial = serial;
        }
        let passed_through = if may_wait { u64::MAX } else { 0 };
        for (versions, value) in self.cells[start..].iter_mut().zip(values) {
            versions.push(Version { may_hold_up: may_wait, passed_through, ..Version::new(value, source, now, fate) });
        }
    }

    pub fn acknowledge(&mut self, source: Source, cells: Range<usize>) -> Checked {
        let Some(rank) = self.rank(source) else {
            return Verdict::RevokedWrites.because(format!("{source:?} is acknowledged, but was never current"));
        };
        for cell in cells {
            let mut versions = self.cells[cell].iter_mut().rev();
            let Some(version) = versions.find(|it| it.source == source && it.fate != Fate::Gone) else {
                return Verdict::RevokedWrites.because(format!("{source:?} is acknowledged, but can't have landed"));
            };
            version.land(self.last_serial);
            version.may_hold_up = false;
            self.landed[cell] = self.landed[cell].max(rank);
        }
        Ok(())
    }

    /// At a takeover. The writes that have been sent by now may pass those of which nothing has been seen yet.
    pub fn doubt_unanswered_writes(&mut self) {
        let unseen = self.cells.iter_mut().flatten().filter(|version| version.fate == Fate::Unknown);
        unseen.for_each(|version| version.passed_through = version.passed_through.max(self.last_serial));
    }

    /// It was answered with EPERM.
    pub fn refuse(&mut self, source: Source, cells: Range<usize>) -> Checked {
        for version in self.cells[cells].iter_mut().flatten().filter(|version| version.source == source) {
            Verdict::WriteReturns
                .unless(version.fate != Fate::Landed, || format!("{source:?} was read, and then refused"))?;
            version.fate = Fate::Gone;
        }
        Ok(())
    }

    /// What the floor had in these cells has been reported as durable.
    pub fn report_durable(&mut self, floor: &Floor, cells: Range<usize>) {
        for cell in cells {
            let is_it =
                |it: &Version| it.invoked >= self.durable_from && self.rank(it.source) == Some(floor.ranks[cell]);
            if self.cells[cell].iter().rev().any(is_it) {
                self.durable[cell] = self.durable[cell].max(floor.ranks[cell]);
            }
        }
    }

    pub fn acknowledge_durably(&mut self, source: Source, cells: Range<usize>) -> Checked {
        self.acknowledge(source, cells.clone())?;
        let ranks = vec![self.rank(source).unwrap_or_default(); CELLS];
        self.report_durable(&Floor { ranks, taken_at: Time::default() }, cells);
        Ok(())
    }

    pub fn forget_durable(&mut self, now: Time) {
        (self.durable, self.durable_from) = (vec![Rank::default(); CELLS], now);
    }

    pub fn has_durable(&self) -> bool {
        self.durable.iter().any(|rank| *rank != Rank::default())
    }

    /// The versions that a cell with this value may be, with their ranks.
    fn candidates(&self, cell: usize, value: Value) -> impl Iterator<Item = (Rank, usize)> {
        let versions = self.cells[cell].iter().enumerate();
        let matching = versions.filter(move |(_, it)| it.value.is_none_or(|its| its == value) && it.fate != Fate::Gone);
        matching.filter_map(|(index, version)| Some((self.rank(version.source)?, index)))
    }

    /// The oldest version that explains the value. `if_old` is the verdict if all that do are below the floor.
    fn explain(&self, cell: usize, value: Value, floor: Rank, if_old: Verdict) -> Checked<(Rank, usize)> {
        if let Some(found) = self.candidates(cell, value).filter(|(rank, _)| *rank >= floor).min() {
            return Ok(found);
        }
        let version = self.cells[cell].iter().rev().find(|version| version.value == Some(value));
        let verdict = match version {
            None => Verdict::NeverHad,
            Some(version) if version.fate == Fate::Gone => Verdict::WriteReturns,
            Some(version) if self.rank(version.source).is_none() => Verdict::RevokedWrites,
            Some(_) => if_old,
        };
        let found = version.map(|version| (version.source, self.rank(version.source)));
        verdict.because(format!("cell {cell} has {value:x} of {found:?}, and must have at least {floor:?}"))
    }

    /// A read that began when the floor was taken has given these values.
    pub fn observe(&mut self, floor: &Floor, start: usize, values: &[Value]) -> Checked {
        for (cell, &value) in (start..).zip(values) {
            let (rank, index) = self.explain(cell, value, floor.ranks[cell], Verdict::StaleRead)?;
            let newest = self.candidates(cell, value).max().map_or(rank, |(newest, _)| newest);
            if newest == rank {
                self.cells[cell][index].land(self.last_serial);
            }
            self.landed[cell] = self.landed[cell].max(rank);
            // What a revoked token has written is visible by then, or never will be.
            for index in 0..self.cells[cell].len() {
                let Version { source: source @ Source::Guest { token, .. }, fate: Fate::Unknown, .. } =
                    self.cells[cell][index]
                else {
                    continue;
                };
                if self.revoked_at.get(&token).is_some_and(|at| *at < floor.taken_at)
                    && self.rank(source) > Some(newest)
                {
                    self.cells[cell][index].fate = Fate::Gone;
                }
            }
        }
        Ok(())
    }

    /// Each cell that can be read is no older than the floor. Returns the newest write that is surely among them.
    pub fn check_cells(&self, floor: &Floor, values: &[Option<Value>], if_old: Verdict) -> Checked<Rank> {
        let mut newest = Rank::default();
        for (cell, value) in readable(values) {
            newest = newest.max(self.explain(cell, value, floor.ranks[cell], if_old)?.0);
        }
        Ok(newest)
    }

    /// Also demands that they are the disk at one moment.
    pub fn check_state(&self, floor: &Floor, values: &[Option<Value>], if_old: Verdict) -> Checked {
        let newest = self.check_cells(floor, values, if_old)?;
        for (cell, value) in readable(values) {
            let precedes = |it: &Version| {
                let rank @ (era, connection, _) = self.rank(it.source)?;
                let is_passed = (era, connection) == (newest.0, newest.1) && newest.2 <= it.passed_through;
                (it.fate == Fate::Landed && rank < newest && !is_passed).then_some(rank)
            };
            let floor = self.cells[cell].iter().filter_map(precedes).max().unwrap_or_default();
            self.explain(cell, value, floor, Verdict::NeverHad)?;
        }
        Ok(())
    }
}

fn readable(values: &[Option<Value>]) -> impl Iterator<Item = (usize, Value)> {
    values.iter().enumerate().filter_map(|(cell, value)| Some((cell, (*value)?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKEN: Token = Token(1);

    fn write(history: &mut History, serial: u64, cell: usize) -> Source {
        let source = Source::Guest { token: TOKEN, connection: 1, serial };
        history.make_current(TOKEN, 2);
        history.invoke(Time::default(), source, cell, [Some(serial)]);
        source
    }

    #[test]
    fn a_read_may_be_old_only_if_it_began_before_the_answer() {
        let mut history = History::new(&[0; CELLS]);
        let (source, before) = (write(&mut history, 7, 0), history.floor(Time::default()));
        history.acknowledge(source, 0..1).unwrap();
        assert_eq!(history.observe(&before, 0, &[0]), Ok(()));
        assert_eq!(history.observe(&history.floor(Time::default()), 0, &[0]).unwrap_err().verdict, Verdict::StaleRead);
    }

    #[test]
    fn an_earlier_head_that_lands_again_makes_no_write_old() {
        let mut history = History::new(&[0; CELLS]);
        let source = write(&mut history, 7, 0);
        history.acknowledge(source, 0..1).unwrap();
        history.make_current(TOKEN, 1);
        let floor = history.floor(Time::default());
        assert_eq!(history.observe(&floor, 0, &[7]), Ok(()));
        assert_eq!(history.observe(&floor, 0, &[0]).unwrap_err().verdict, Verdict::StaleRead);
    }

    #[test]
    fn a_folder_may_lack_later_writes_but_not_earlier_ones() {
        let mut history = History::new(&[0; CELLS]);
        for (serial, cell) in [(7, 0), (8, 1)] {
            let source = write(&mut history, serial, cell);
            history.acknowledge(source, cell..cell + 1).unwrap();
        }
        let check =
            |values: [Value; 2]| history.check_state(&history.durable_floor(), &values.map(Some), Verdict::DurableLost);
        assert_eq!([[0, 0], [7, 0], [7, 8]].map(check), [Ok(()), Ok(()), Ok(())]);
        assert_eq!(check([0, 8]).unwrap_err().verdict, Verdict::NeverHad);
    }

    #[test]
    fn only_a_write_that_may_wait_is_passed_and_only_before_its_answer() {
        // The earlier writes' cells, how many are answered before the last is sent, and whether that may be there alone.
        for (earlier, answered, may_pass) in [
            (&[(0, 1)][..], 0, true),
            (&[(0, 1)], 1, false),
            (&[(0, 2)], 0, false),
            (&[(0, 1), (0, 4)], 0, true),
            (&[(0, 1), (2, 2)], 0, false),
        ] {
            let mut history = History::new(&[0; CELLS]);
            history.make_current(TOKEN, 2);
            let source = |serial| Source::Guest { token: TOKEN, connection: 1, serial };
            let writes = Vec::from_iter((1..).zip(earlier.iter().copied().chain([(4, 2)])));
            for &(serial, (start, count)) in &writes {
                history.invoke(Time::default(), source(serial), start, vec![Some(serial); count]);
                if serial <= answered {
                    history.acknowledge(source(serial), start..start + count).unwrap();
                }
            }
            writes
                .iter()
                .for_each(|&(it, (start, count))| history.acknowledge(source(it), start..start + count).unwrap());
            let last = writes.len() as Value;
            let state = history.check_state(
                &history.durable_floor(),
                &[0, 0, 0, 0, last, last].map(Some),
                Verdict::DurableLost,
            );
            assert_eq!(state.is_ok(), may_pass, "{earlier:?}, {answered}");
        }
    }

    #[test]
    fn a_takeover_lets_only_unanswered_writes_be_passed_and_only_by_those_that_were_sent_before_it() {
        // The order in which the second write is [s]ent, the [t]akeover lands, and the first write is [a]nswered.
        for (steps, may_pass) in [("sta", true), ("tsa", false), ("sat", false), ("ast", false), ("sa", false)] {
            let mut history = History::new(&[0; CELLS]);
            history.make_current(TOKEN, 2);
            let source = |serial| Source::Guest { token: TOKEN, connection: 1, serial };
            history.invoke(Time::default(), source(1), 0, [Some(1); 2]);
            for step in steps.chars() {
                match step {
                    's' => history.invoke(Time::default(), source(2), 2, [Some(2); 2]),
                    't' => history.doubt_unanswered_writes(),
                    _ => history.acknowledge(source(1), 0..2).unwrap(),
                }
            }
            let state = history.check_state(&history.durable_floor(), &[0, 0, 2, 2].map(Some), Verdict::DurableLost);
            assert_eq!(state.is_ok(), may_pass, "{steps}");
        }
    }

    #[test]
    fn a_revoked_write_that_was_not_there_never_comes() {
        let mut history = History::new(&[0; CELLS]);
        write(&mut history, 7, 0);
        history.revoke(TOKEN, Time { nanos: 1 });
        let floor = history.floor(Time { nanos: 2 });
        history.observe(&floor, 0, &[0]).unwrap();
        assert_eq!(history.observe(&floor, 0, &[7]).unwrap_err().verdict, Verdict::WriteReturns);
    }

    /// Of the first cell, by a read that begins now.
    fn read(history: &mut History, value: Value) -> Result<(), Verdict> {
        history.observe(&history.floor(Time::default()), 0, &[value]).map_err(|violation| violation.verdict)
    }

    #[test]
    fn an_unanswered_write_stays_once_it_was_read() {
        let mut history = History::new(&[0; CELLS]);
        write(&mut history, 7, 0);
        let verdicts = [0, 7, 0, 8].map(|value| read(&mut history, value));
        assert_eq!(verdicts, [Ok(()), Ok(()), Err(Verdict::StaleRead), Err(Verdict::NeverHad)]);
    }

    #[test]
    fn concurrent_writes_settle_in_the_order_of_their_arrival() {
        let mut history = History::new(&[0; CELLS]);
        let [first, second] = [7, 8].map(|serial| write(&mut history, serial, 0));
        history.acknowledge(second, 0..1).unwrap();
        history.acknowledge(first, 0..1).unwrap();
        assert_eq!([7, 8].map(|value| read(&mut history, value)), [Err(Verdict::StaleRead), Ok(())]);
    }

    #[test]
    fn a_ghost_may_not_follow_a_later_life() {
        let mut history = History::new(&[0; CELLS]);
        write(&mut history, 7, 0);
        let later = Source::Guest { token: Token(2), connection: 0, serial: 0 };
        history.make_current(Token(2), 3);
        history.invoke(Time::default(), later, 0, [Some(8)]);
        history.acknowledge(later, 0..1).unwrap();
        assert_eq!([7, 8].map(|value| read(&mut history, value)), [Err(Verdict::StaleRead), Ok(())]);
    }
}
