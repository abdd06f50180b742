//! The checker on histories that are wrong, each beside one that is only just right.

use super::Promise::*;
use super::*;
use crate::torture::history::{Attachment, Connection, Export};
use crate::torture::stamp::{Stamp, Stretch};
use blockpool_block::Random;

const FIRST: usize = 0;
const SECOND: usize = 1;
const ARRAY: usize = 2;
const RESTARTED_ARRAY: usize = 3;
const DRAINED: usize = 4;

const INITIAL: Stamp = Stamp(1000);
const A: Stamp = Stamp(2000);
const B: Stamp = Stamp(3000);

/// A history of one disk, told in short.
#[derive(Clone)]
struct Story(History);

fn story() -> Story {
    let ways = [Via::Host(0), Via::Host(1), Via::Array, Via::Array, Via::DrainedArray];
    Story(History {
        exports: vec![Export { name: "vm".into(), sectors: 64, initial: INITIAL, is_deleted: false }],
        connections: ways.map(|via| Connection { export: 0, via, attachment: None, abandoned: NEVER }).to_vec(),
        ..History::default()
    })
}

impl Story {
    fn request(mut self, connection: usize, action: Action, sent: Time, answered: Time, outcome: Outcome) -> Story {
        self.0.requests.push(Request { connection, action, sector: 0, sectors: 8, sent, answered, outcome });
        self
    }

    fn write(self, connection: usize, stamp: Stamp, sent: Time, acked: Time) -> Story {
        let outcome = if acked == NEVER { Outcome::Unanswered } else { Outcome::Done(Vec::new()) };
        let action = if stamp == Stamp::ZERO { Action::Trim } else { Action::Write(stamp) };
        self.request(connection, action, sent, acked, outcome)
    }

    fn read(self, connection: usize, first: Stamp, sent: Time, answered: Time) -> Story {
        self.request(connection, Action::Read, sent, answered, Outcome::Done(vec![Stretch { first, sectors: 8 }]))
    }

    /// Moves the last request.
    fn at(mut self, sector: u32, sectors: u32) -> Story {
        let request = self.0.requests.last_mut().unwrap();
        (request.sector, request.sectors) = (sector, sectors);
        self
    }

    fn abandon(mut self, connection: usize, time: Time) -> Story {
        self.0.connections[connection].abandoned = time;
        self
    }

    /// The connection's token could write from the first time on. A command that removed it ran between the other two.
    fn attached(mut self, connection: usize, writable_from: Time, [revocable_from, revoked]: [Time; 2]) -> Story {
        self.0.connections[connection].attachment = Some(self.0.attachments.len());
        let current = writable_from.saturating_add(10);
        self.0.attachments.push(Attachment { export: 0, writable_from, current, revocable_from, revoked });
        self
    }

    fn event(mut self, what: What, from: Time, until: Time) -> Story {
        self.0.events.push(Event { from, until, what });
        self
    }

    fn broken(mut self) -> Vec<Promise> {
        self.0.requests.sort_by_key(|request| request.sent);
        let mut verdict = Verdict::default();
        check(&self.0, &mut verdict);
        verdict.broken.into_keys().collect()
    }
}

#[test]
fn a_read_may_miss_a_write_only_until_it_is_acknowledged() {
    let written = story().write(FIRST, A, 10, 20);
    assert_eq!(written.clone().read(SECOND, INITIAL, 19, 30).broken(), []);
    assert_eq!(written.read(SECOND, INITIAL, 21, 30).broken(), [ReadsAreLatest]);
}

#[test]
fn a_read_may_not_return_the_future_garbage_or_another_blocks_content() {
    let written = story().write(FIRST, A, 10, 20).write(FIRST, B, 30, 40).at(8, 8);
    assert_eq!(written.clone().read(FIRST, A, 50, 60).broken(), []);
    for wrong in [B, A.after(1), Stamp::GARBAGE, Stamp::ZERO] {
        assert_eq!(written.clone().read(FIRST, wrong, 50, 60).broken(), [ReadsAreLatest]);
    }
    assert_ne!(written.read(FIRST, A, 1, 9).broken(), []);
}

#[test]
fn what_one_read_saw_stays_even_if_it_was_never_acknowledged() {
    let unanswered = story().write(FIRST, A, 10, NEVER);
    assert_eq!(unanswered.clone().read(SECOND, INITIAL, 20, 30).read(SECOND, A, 40, 50).broken(), []);
    assert_eq!(unanswered.read(SECOND, A, 20, 30).read(SECOND, INITIAL, 40, 50).broken(), [ReadsAreLatest]);
}

#[test]
fn concurrent_writes_take_one_order() {
    let both = story().write(FIRST, A, 10, 20).write(FIRST, B, 11, 21).read(FIRST, A, 30, 31);
    assert_eq!(both.clone().read(FIRST, A, 40, 41).broken(), []);
    assert_eq!(both.read(FIRST, B, 40, 41).broken(), [ReadsAreLatest]);
}

#[test]
fn a_partial_write_may_not_undo_its_neighbour() {
    let halves = story().write(FIRST, A, 10, 20).at(0, 4).write(FIRST, B, 11, 21).at(4, 4);
    let read = |first| {
        let stretches = vec![Stretch { first, sectors: 4 }, Stretch { first: B, sectors: 4 }];
        halves.clone().request(FIRST, Action::Read, 30, 31, Outcome::Done(stretches))
    };
    assert_eq!(read(A).broken(), []);
    assert_eq!(read(INITIAL).broken(), [ReadsAreLatest]);
}

#[test]
fn repeated_content_is_excused_only_while_some_write_of_it_is_current() {
    let again = story().write(FIRST, Stamp::ZERO, 1, 2).write(FIRST, A, 10, 20).write(FIRST, Stamp::ZERO, 30, 40);
    assert_eq!(again.clone().read(FIRST, Stamp::ZERO, 25, 35).broken(), []);
    assert_eq!(again.read(FIRST, Stamp::ZERO, 25, 29).broken(), [ReadsAreLatest]);
}

#[test]
fn an_abandoned_write_may_not_land_on_the_guests_next() {
    let restarted = story().write(FIRST, A, 10, NEVER).abandon(FIRST, 20).write(SECOND, B, 30, 40);
    assert_eq!(restarted.clone().read(SECOND, A, 35, 38).read(SECOND, B, 50, 60).broken(), []);
    assert_eq!(restarted.clone().read(SECOND, A, 50, 60).broken(), [NoGhostWrites]);
    assert_eq!(restarted.read(SECOND, B, 31, 32).read(SECOND, A, 35, 38).broken(), [NoGhostWrites]);
}

#[test]
fn an_abandoned_write_may_not_land_after_the_guest_has_written_elsewhere() {
    let restarted = story().write(FIRST, A, 10, NEVER).abandon(FIRST, 20).write(SECOND, B, 30, 40).at(8, 8);
    assert_eq!(restarted.clone().read(SECOND, INITIAL, 25, 26).read(SECOND, A, 70, 80).broken(), []);
    assert_eq!(restarted.read(SECOND, INITIAL, 50, 60).read(SECOND, A, 70, 80).broken(), [ReadsAreLatest]);
}

#[test]
fn an_open_write_may_not_land_after_the_next_attach_has_returned() {
    let open = story().attached(FIRST, 0, [20, 30]).write(FIRST, A, 10, NEVER);
    assert_eq!(open.clone().read(SECOND, INITIAL, 25, 26).read(SECOND, A, 50, 60).broken(), []);
    assert_eq!(open.read(SECOND, INITIAL, 31, 32).read(SECOND, A, 50, 60).broken(), [ReadsAreLatest]);
}

#[test]
fn a_write_that_is_sent_after_that_neither_succeeds_nor_lands() {
    let revoked = story().attached(FIRST, 0, [20, 30]);
    assert_eq!(revoked.clone().write(FIRST, A, 29, 40).read(SECOND, A, 50, 60).broken(), []);
    assert_eq!(revoked.clone().write(FIRST, A, 31, 40).broken(), [OnlyRevokedAreRefused]);
    assert_eq!(revoked.write(FIRST, A, 31, NEVER).read(SECOND, A, 50, 60).broken(), [NoGhostWrites]);
}

#[test]
fn a_refusal_needs_a_command_and_is_final() {
    let refused =
        |at| story().attached(FIRST, 0, [20, NEVER]).request(FIRST, Action::Write(A), 10, at, Outcome::Refused);
    assert_eq!(refused(21).read(SECOND, INITIAL, 50, 60).broken(), []);
    assert_eq!(refused(19).broken(), [OnlyRevokedAreRefused]);
    assert_eq!(refused(21).read(SECOND, A, 50, 60).broken(), [NoGhostWrites]);
}

#[test]
fn a_destination_is_answered_without_peers_only_for_what_is_there_already() {
    let cut =
        story().attached(FIRST, 15, [NEVER; 2]).write(SECOND, A, 1, 2).event(What::TooFewPeers { host: 0 }, 10, 50);
    assert_eq!(cut.clone().write(FIRST, A, 20, 30).broken(), []);
    assert_eq!(cut.clone().write(FIRST, B, 20, 30).broken(), [NoUnsafeAcknowledgement]);
    assert_eq!(cut.write(FIRST, A, 26, 30).broken(), [NoUnsafeAcknowledgement]);
}

#[test]
fn a_drain_covers_what_was_acknowledged_before_it_began() {
    let drained = story().write(FIRST, A, 10, 20).write(FIRST, B, 31, 32).event(What::Drain { export: 0 }, 30, 40);
    assert_eq!(drained.clone().read(ARRAY, INITIAL, 39, 45).read(ARRAY, A, 50, 60).broken(), []);
    assert_eq!(drained.clone().read(RESTARTED_ARRAY, INITIAL, 50, 60).broken(), [WritesSurvive, ArrayNeverGoesBack]);
    assert_eq!(drained.read(DRAINED, A, 50, 60).broken(), [WritesSurvive, ArrayNeverGoesBack]);
}

#[test]
fn the_drained_array_is_the_disk() {
    let seen = story().write(FIRST, A, 10, NEVER).read(SECOND, A, 20, 30);
    assert_eq!(seen.clone().read(DRAINED, A, 50, 60).broken(), []);
    assert_ne!(seen.read(DRAINED, INITIAL, 50, 60).broken(), []);
}

#[test]
fn a_write_through_disk_is_current_on_the_array() {
    let through =
        story().event(What::WriteThrough { export: 0 }, 5, 30).write(FIRST, A, 10, 20).write(FIRST, B, 31, 32);
    assert_eq!(through.clone().read(ARRAY, INITIAL, 19, 25).read(ARRAY, A, 40, 50).broken(), []);
    assert_eq!(through.read(ARRAY, INITIAL, 21, 25).broken(), [WritesSurvive, ArrayNeverGoesBack]);
}

#[test]
fn the_array_goes_back_only_by_losing_what_was_not_flushed() {
    let newer = story().write(FIRST, A, 10, 20).write(FIRST, B, 30, 40).read(ARRAY, B, 50, 60);
    assert_eq!(newer.clone().read(RESTARTED_ARRAY, A, 70, 80).broken(), []);
    assert_eq!(newer.read(ARRAY, A, 70, 80).broken(), [ArrayNeverGoesBack]);
}

#[test]
fn a_host_with_too_few_peers_acknowledges_nothing() {
    let cut = story().event(What::TooFewPeers { host: 0 }, 10, 50);
    assert_eq!(cut.clone().write(FIRST, A, 9, 20).write(FIRST, A, 20, 51).write(SECOND, B, 20, 30).broken(), []);
    assert_eq!(cut.write(FIRST, A, 20, 49).broken(), [NoUnsafeAcknowledgement]);
}

#[test]
fn content_that_nobody_wrote_to_stays() {
    assert_eq!(story().read(FIRST, INITIAL, 10, 20).broken(), []);
    assert_eq!(story().read(FIRST, Stamp::ZERO, 10, 20).broken(), [CleanDataIsExpendable]);
}

#[test]
fn a_failing_array_excuses_only_what_read_that_disk_at_that_time() {
    let failing = |export| story().event(What::ReadsFail { export }, 10, 20);
    let fail = |story: Story, action, sent| story.request(FIRST, action, sent, sent + 5, Outcome::Failed("EIO".into()));
    assert_eq!(fail(failing(None), Action::Read, 6).broken(), []);
    assert_eq!(fail(failing(Some(0)), Action::Write(A), 12).at(1, 2).broken(), []);
    assert_eq!(fail(failing(Some(0)), Action::Write(A), 12).broken(), [NoIoErrors]);
    assert_eq!(fail(failing(Some(1)), Action::Read, 12).broken(), [NoIoErrors]);
    assert_eq!(fail(failing(None), Action::Read, 4).broken(), [NoIoErrors]);
    assert_eq!(fail(failing(None), Action::Read, 21).broken(), [NoIoErrors]);
}

#[test]
fn an_error_is_a_breach() {
    assert_eq!(story().request(FIRST, Action::Read, 1, 2, Outcome::Failed("EIO".into())).broken(), [NoIoErrors]);
}

#[test]
fn accepting_a_loss_gives_up_only_the_writes_of_that_time() {
    let lost = story().write(FIRST, A, 10, 20).write(FIRST, B, 30, 40).event(What::LossAccepted { export: 0 }, 25, 50);
    assert_eq!(lost.clone().read(SECOND, A, 60, 70).broken(), []);
    assert_eq!(lost.read(SECOND, INITIAL, 60, 70).broken(), [ReadsAreLatest]);
}

/// Against trying every order, on small random histories of which many are wrong.
#[test]
fn agrees_with_an_exhaustive_search() {
    /// Whether it is a write, the content, and when it was sent and answered.
    type Step = (bool, Stamp, Time, Time);
    fn has_order(content: Stamp, steps: &[Step]) -> bool {
        let may_be_next = |&index: &usize| steps.iter().all(|other| other.3 > steps[index].2);
        steps.iter().all(|step| step.3 == NEVER)
            || (0..steps.len()).filter(may_be_next).any(|index| {
                let (is_write, stamp, ..) = steps[index];
                (is_write || stamp == content) && has_order(stamp, &[&steps[..index], &steps[index + 1..]].concat())
            })
    }

    let (mut random, mut wrong) = (Random::new(1), 0);
    for _ in 0..20_000 {
        let (mut told, mut steps) = (story(), Vec::new());
        for index in 0..7 {
            let is_write = index < 3;
            let stamp = Stamp(1000 * if is_write { index + 2 } else { 1 + random.below(4) });
            let sent = 16 * (random.below(20) + if is_write { 0 } else { 8 }) + index + 1;
            let answered = if is_write && random.below(3) == 0 { NEVER } else { sent + 8 + 16 * random.below(16) };
            told = if is_write {
                told.write(FIRST, stamp, sent, answered)
            } else {
                told.read(FIRST, stamp, sent, answered)
            };
            steps.push((is_write, stamp, sent, answered));
        }
        let is_right = has_order(INITIAL, &steps);
        assert_eq!(told.broken().is_empty(), is_right, "{steps:?}");
        wrong += u32::from(!is_right);
    }
    assert!((2_000..18_000).contains(&wrong), "{wrong}");
}
