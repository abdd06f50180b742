//! Checks that each cell of a disk behaves as one linearizable register. Knows nothing of how hosts work.
//!
//! A write, with the reads that returned it, took effect no later than the first of them ended, and was still in force
//! when the last of them began. The history is wrong if two writes each have to come before the other (Gibbons and
//! Korach, 1997). That is exact where values are unique. Where they recur, a read that could have come from several
//! writes teaches us nothing, so there is never a false alarm.

use crate::content::{CELLS_PER_BLOCK, Cell, Value, cells_of};
use blockpool_block::{Block, BlockAddr, Map, Set};
use std::ops::RangeInclusive;

/// Orders all that clients see. Finer than time, since much happens in one instant.
pub type Moment = u64;

/// Counts a guest's restarts, reconnections and moves. No write may follow one of a later life (A2, A3).
pub type Life = u32;

/// What a state may have of a write that was never answered, and that a later read has shown to be gone.
#[derive(Clone, Copy, PartialEq)]
pub enum Unanswered {
    StaysGone,
    /// The state is from before that read, and has the write as one that was open then (R18).
    MayReturn,
}

#[derive(Clone, Copy, Debug)]
struct Version {
    value: Value,
    life: Life,
    sent: Moment,
    /// If it took effect at all, it had by then.
    effective_by: Moment,
    /// It was not yet overwritten at this moment.
    in_force_at: Moment,
    is_acknowledged: bool,
    /// It was acknowledged or read.
    took_effect: bool,
}

impl Version {
    fn new(value: Value, life: Life, sent: Moment) -> Version {
        let (effective_by, in_force_at) = (Moment::MAX, sent);
        Version { value, life, sent, effective_by, in_force_at, is_acknowledged: false, took_effect: false }
    }

    fn acknowledged(self, now: Moment) -> Version {
        Version { is_acknowledged: true, ..self.read_between(0, now) }
    }

    fn precedes(&self, other: &Version) -> bool {
        self.effective_by < other.in_force_at || self.life < other.life
    }

    fn read_between(self, began: Moment, ended: Moment) -> Version {
        let (effective_by, in_force_at) = (self.effective_by.min(ended), self.in_force_at.max(began));
        Version { effective_by, in_force_at, took_effect: true, ..self }
    }
}

#[derive(Default)]
pub struct History {
    cells: Map<Cell, Vec<Version>>,
    /// Every write of an earlier one has taken effect, or never will.
    latest_life: Life,
    unordered_blocks: Set<BlockAddr>,
}

impl History {
    /// Cells that are given no first value hold zeros for ever.
    pub fn begin_with(&mut self, cell: Cell, value: Value) {
        self.cells.insert(cell, vec![Version::new(value, 0, 0).acknowledged(0)]);
    }

    pub fn write(&mut self, cell: Cell, value: Value, life: Life, sent: Moment) {
        let version = Version::new(value, life, sent);
        self.cells.get_mut(&cell).expect("guests write only cells with a first value").push(version);
    }

    pub fn end_lives_before(&mut self, life: Life, now: Moment) {
        if life > self.latest_life {
            self.latest_life = life;
            for ghost in self.cells.values_mut().flatten().filter(|version| version.life < life) {
                ghost.effective_by = ghost.effective_by.min(now);
            }
        }
    }

    pub fn has_ended_lives_before(&self, life: Life) -> bool {
        life <= self.latest_life
    }

    /// The write was refused, so it must never take effect.
    pub fn retract(&mut self, cell: Cell, sent: Moment) -> Result<(), String> {
        let versions = self.cells.get_mut(&cell).expect("guests write only cells with a first value");
        match versions.extract_if(.., |version| version.sent == sent).any(|version| version.took_effect) {
            true => Err(format!("a write of cell {cell} was read, and then refused")),
            false => Ok(()),
        }
    }

    pub fn acknowledge(&mut self, cell: Cell, life: Life, sent: Moment, now: Moment) {
        self.end_lives_before(life, now);
        for version in self.cells.get_mut(&cell).into_iter().flatten().filter(|version| version.sent == sent) {
            *version = version.acknowledged(now);
        }
    }

    /// Checks a read, and learns from it.
    pub fn read(&mut self, cell: Cell, value: Value, began: Moment, ended: Moment) -> Result<(), String> {
        let Some(versions) = self.cells.get_mut(&cell) else { return self.check(cell, value, began, ended) };
        let found = {
            let mut sources = sources(versions, began, ended, |candidate| candidate == value);
            (sources.next(), sources.next())
        };
        match found {
            (None, _) => return self.check(cell, value, began, ended),
            (Some(only), None) => versions[only] = versions[only].read_between(began, ended),
            (Some(_), Some(_)) => {}
        }
        Ok(())
    }

    /// Checks that a read could have returned this value.
    pub fn check(&self, cell: Cell, value: Value, began: Moment, ended: Moment) -> Result<(), String> {
        let versions = self.cells.get(&cell).map_or(&[][..], Vec::as_slice);
        let is_untouched = versions.is_empty() && value == Value::Zero;
        let is_unordered = self.unordered_blocks.contains(&(cell / CELLS_PER_BLOCK)) && value != Value::Garbage;
        if is_untouched
            || is_unordered
            || sources(versions, began, ended, |candidate| candidate == value).next().is_some()
        {
            return Ok(());
        }
        let right: Vec<Value> = sources(versions, began, ended, |_| true).map(|index| versions[index].value).collect();
        Err(format!("cell {cell} holds {value:?}, and should hold one of {right:?}"))
    }

    /// Whether the value can be that of the write sent at that moment, or of a later one.
    pub fn is_as_new_as(&self, cell: Cell, value: Value, sent: Moment) -> bool {
        let mut versions = self.cells.get(&cell).into_iter().flatten();
        self.unordered_blocks.contains(&(cell / CELLS_PER_BLOCK))
            || versions.any(|version| version.value == value && version.effective_by >= sent)
    }

    /// Whether every write of `value` had surely taken effect before the one write of `than` was sent.
    pub fn is_older(&self, cell: Cell, value: Value, than: Value) -> bool {
        let writes_of =
            |value| self.cells.get(&cell).into_iter().flatten().filter(move |version| version.value == value);
        let effective_by = writes_of(value).map(|version| version.effective_by).max();
        let sent = writes_of(than).map(|version| version.sent).min().filter(|_| matches!(than, Value::Unique { .. }));
        let is_ordered = !self.unordered_blocks.contains(&(cell / CELLS_PER_BLOCK));
        is_ordered && effective_by.zip(sent).is_some_and(|(effective_by, sent)| effective_by < sent)
    }

    /// Whether each cell of this content has been written to the block at some time.
    pub fn has_had(&self, addr: BlockAddr, block: &Block) -> bool {
        let has_had = |cell, versions: &Vec<Version>| versions.iter().any(|it| it.value == Value::of(block, cell));
        cells_of(addr..addr + 1).all(|cell| self.cells.get(&cell).is_none_or(|versions| has_had(cell, versions)))
    }

    /// Whether each cell of this content is what was last sent there.
    pub fn was_written_last(&self, addr: BlockAddr, block: &Block) -> bool {
        let last = |cell| self.cells.get(&cell)?.last();
        cells_of(addr..addr + 1).all(|cell| last(cell).is_none_or(|last| last.value == Value::of(block, cell)))
    }

    /// The latest moment at which the disk may have held all these values at once.
    pub fn last_moment_of(&self, cells: &[(Cell, Value)], unanswered: Unanswered) -> Result<Moment, String> {
        let is_ordered = |cell: Cell| !self.unordered_blocks.contains(&(cell / CELLS_PER_BLOCK));
        let ordered = cells.iter().filter(|(cell, value)| is_ordered(*cell) || *value == Value::Garbage);
        let spans: Vec<_> =
            ordered.map(|&(cell, value)| (cell, value, self.spans_of(cell, value, unanswered))).collect();
        // Each cell in turn pushes the moment back to its own latest, until none has to.
        let (mut moment, mut pushed_by) = (Moment::MAX, None);
        loop {
            let before = moment;
            for (cell, value, spans) in &spans {
                let latest = spans.iter().filter(|span| *span.start() <= moment).map(|span| *span.end()).max();
                match latest {
                    None => return Err(format!("cell {cell} never held {value:?} together with {pushed_by:?}")),
                    Some(latest) if latest < moment => (moment, pushed_by) = (latest, Some((cell, value))),
                    Some(_) => {}
                }
            }
            if moment == before {
                return Ok(moment);
            }
        }
    }

    /// The disk can't have held all these values at once before this moment.
    pub fn first_moment_of(&self, cells: &[(Cell, Value)]) -> Moment {
        let first_sent = |&(cell, value): &(Cell, Value)| {
            self.cells.get(&cell)?.iter().filter(|version| version.value == value).map(|version| version.sent).min()
        };
        let ordered = cells.iter().filter(|(cell, _)| !self.unordered_blocks.contains(&(cell / CELLS_PER_BLOCK)));
        ordered.filter_map(first_sent).max().unwrap_or(0)
    }

    /// When the cell may have held the value: from the sending of a write until a later one had surely taken effect.
    fn spans_of(&self, cell: Cell, value: Value, unanswered: Unanswered) -> Vec<RangeInclusive<Moment>> {
        let versions = self.cells.get(&cell).map_or(&[][..], Vec::as_slice);
        let span = |(index, version): (usize, &Version)| {
            let others = versions[..index].iter().chain(&versions[index + 1..]);
            let outlives_reads = unanswered == Unanswered::MayReturn && !version.took_effect;
            let later = others.filter(|other| other.took_effect && version.precedes(other));
            let is_outlived =
                |other: &Version| outlives_reads && other.sent < version.sent && other.life <= version.life;
            let ends = later.map(|other| if is_outlived(other) { version.effective_by } else { other.effective_by });
            version.sent..=ends.min().unwrap_or(Moment::MAX)
        };
        let matching = versions.iter().enumerate().filter(|(_, version)| version.value == value);
        matching.map(span).filter(|span| !span.is_empty()).collect()
    }

    /// After a power cut that no open write survived, and that left these values. They count as written at the
    /// moment after `cut`, over whatever the volume may still hold. Writes that were sent since are still to come.
    pub fn accept_loss_leaving(&mut self, cells: &[(Cell, Value)], drained: Moment, cut: Moment) {
        for &(cell, value) in cells {
            let versions = self.cells.get_mut(&cell).expect("only cells with a first value are salvaged");
            let to_come: Vec<_> = versions.extract_if(.., |version| version.sent > cut).collect();
            loosen(versions, drained, cut);
            versions.push(Version::new(value, 0, cut + 1).acknowledged(cut + 1));
            versions.extend(to_come);
        }
    }

    /// After the operator accepts a loss, each cell may settle on any value that it had since the last drain (R8).
    /// A write that is still open may later bring back the lost rest of its block, so such blocks keep no order.
    pub fn accept_loss(&mut self, drained: Moment, now: Moment) {
        for (cell, versions) in &mut self.cells {
            if versions.iter().any(|version| !version.is_acknowledged && version.life >= self.latest_life) {
                self.unordered_blocks.insert(cell / CELLS_PER_BLOCK);
            }
            loosen(versions, drained, now);
        }
    }
}

/// Keeps the versions that were possible since `drained`, in no order among themselves.
fn loosen(versions: &mut Vec<Version>, drained: Moment, now: Moment) {
    let unordered = |old| Version { life: 0, effective_by: now, in_force_at: 0, took_effect: false, ..old };
    *versions = sources(versions, drained, now, |_| true).map(|index| unordered(versions[index])).collect();
}

/// The versions that a read could have returned, newest first.
fn sources(
    versions: &[Version],
    began: Moment,
    ended: Moment,
    matches: impl Fn(Value) -> bool,
) -> impl Iterator<Item = usize> {
    (0..versions.len()).rev().filter(move |&index| {
        let read = versions[index].read_between(began, ended);
        let conflicts = |other: &Version| other.took_effect && other.precedes(&read) && read.precedes(other);
        matches(read.value) && !versions[index + 1..].iter().chain(&versions[..index]).any(conflicts)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Value = Value::Common(0);
    const A: Value = Value::Common(1);
    const B: Value = Value::Common(2);

    fn after_sending_a() -> History {
        let mut history = History::default();
        history.begin_with(0, OLD);
        history.write(0, A, 1, 1);
        history
    }

    #[test]
    fn an_acknowledged_write_hides_the_old_value_from_later_reads_only() {
        let mut history = after_sending_a();
        history.acknowledge(0, 1, 1, 3);
        assert!(history.read(0, OLD, 2, 4).is_ok());
        assert!(history.read(0, OLD, 5, 6).is_err());
        assert!(history.read(0, B, 5, 6).is_err());
    }

    #[test]
    fn an_unanswered_write_stays_once_it_was_read() {
        let mut history = after_sending_a();
        assert!(history.read(0, OLD, 2, 3).is_ok());
        assert!(history.read(0, A, 4, 5).is_ok());
        assert!(history.read(0, OLD, 6, 7).is_err());
    }

    #[test]
    fn concurrent_writes_settle_on_one_order() {
        let mut history = after_sending_a();
        history.write(0, B, 1, 2);
        history.acknowledge(0, 1, 1, 3);
        history.acknowledge(0, 1, 2, 4);
        assert!(history.read(0, A, 5, 6).is_ok());
        assert!(history.read(0, B, 7, 8).is_err());
    }

    #[test]
    fn a_ghost_may_not_follow_a_later_life() {
        let mut history = after_sending_a();
        history.write(0, B, 2, 2);
        history.acknowledge(0, 2, 2, 3);
        assert!(history.read(0, A, 4, 5).is_err());
    }

    #[test]
    fn a_state_is_one_that_the_disk_had_only_if_no_earlier_write_is_missing() {
        let mut history = after_sending_a();
        history.begin_with(1, OLD);
        history.acknowledge(0, 1, 1, 2);
        history.write(1, B, 1, 3);
        history.acknowledge(1, 1, 3, 4);
        let last_moment =
            |first, second| history.last_moment_of(&[(0, first), (1, second)], Unanswered::StaysGone).ok();
        assert_eq!(last_moment(OLD, OLD), Some(2));
        assert_eq!(last_moment(A, OLD), Some(4));
        assert_eq!(last_moment(A, B), Some(Moment::MAX));
        assert_eq!(last_moment(OLD, B), None);
        assert_eq!(last_moment(B, B), None);
    }

    #[test]
    fn a_write_that_a_read_has_shown_to_be_gone_returns_only_in_a_state_from_before_later_writes() {
        let mut history = after_sending_a();
        history.begin_with(1, OLD);
        history.write(1, B, 2, 2);
        history.acknowledge(1, 2, 2, 3);
        history.read(0, OLD, 4, 5).unwrap();
        let last_moment = |unanswered| history.last_moment_of(&[(0, A), (1, OLD)], unanswered).ok();
        assert_eq!((last_moment(Unanswered::StaysGone), last_moment(Unanswered::MayReturn)), (None, Some(3)));
    }

    #[test]
    fn a_value_is_older_only_if_it_can_not_have_come_later() {
        let (mut history, unique) = (after_sending_a(), Value::Unique { write: 2, index: 0 });
        history.write(0, unique, 1, 2);
        assert!(history.is_older(0, OLD, unique) && !history.is_older(0, A, unique));
        history.write(0, OLD, 1, 3);
        assert!(!history.is_older(0, OLD, unique));
    }

    #[test]
    fn an_accepted_loss_allows_one_step_back_but_not_past_a_drain() {
        let mut history = after_sending_a();
        history.acknowledge(0, 1, 1, 2);
        history.write(0, B, 1, 4);
        history.acknowledge(0, 1, 4, 5);
        history.accept_loss(3, 6);
        assert!(history.read(0, OLD, 7, 8).is_err());
        assert!(history.read(0, A, 7, 8).is_ok());
        assert!(history.read(0, B, 9, 10).is_err());
    }
}
