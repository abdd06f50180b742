use super::*;
use crate::access::{Access, Transport};
use crate::testing::negotiated;
use blockpool_figures::{Op, Stage, Tap};
use std::cell::Cell;

thread_local!(static NOW: Cell<Time> = Cell::default());

/// Sets the clock.
fn at(seconds: u64) -> Time {
    NOW.set(Time::default() + Duration::from_secs(seconds));
    NOW.get()
}

fn connect(activity: &mut Activity, name: &str, access: Access) -> Tap {
    let opened = negotiated(1, access, Transport::Unix).export;
    let mut opened = Opened { name: name.into(), asked_at: NOW.get(), ..opened };
    activity.admit(&mut opened);
    opened.tap
}

fn review(activity: &mut Activity, second: u64) {
    at(second);
    activity.review(Reads::default, Duration::default);
}

fn read_from_array(activity: &Activity, tap: &mut Tap, seconds: std::ops::Range<u64>) {
    let (arrived, now) = (at(seconds.start), at(seconds.end));
    tap.arrive(arrived);
    activity.note_wait(DiskId(1), Cause::Array, 1);
    tap.answer(Op::Read, 4096, arrived, now);
    tap.note_sent();
}

/// Of each boot that has changed: its number, its stage, and the seconds of its opening and of its wait for the array.
fn boots(activity: &mut Activity) -> Vec<(u64, Stage, [u64; 2])> {
    let seconds = |boot: &Boot| [Cause::Opening, Cause::Array].map(|cause| boot.waits.of(cause).as_secs());
    let boots = activity.take_records(Upto::Now, Reads::default(), 0).boots;
    boots.into_iter().map(|(number, _, boot)| (number, boot.stage, seconds(&boot))).collect()
}

#[test]
fn recent_reads_forget_a_cold_start() {
    let reads = |second: u64| Reads { array: second.min(60), local: second.saturating_sub(60), remote: 0 };
    let mut activity = Activity::new(|| NOW.get());
    let review = |activity: &mut Activity, second| {
        at(second);
        activity.review(|| reads(second), Duration::default);
    };
    (0..=100).for_each(|second| review(&mut activity, second));
    assert_eq!(activity.recent_reads(reads(100)), reads(100));
    (101..=400).for_each(|second| review(&mut activity, second));
    assert_eq!(activity.recent_reads(reads(400)), Reads { local: 300, remote: 0, array: 0 });
}

#[test]
fn only_exports_with_clients_are_kept_without_a_bound() {
    let mut activity = Activity::new(|| NOW.get());
    let busy = connect(&mut activity, "busy", Access::ReadOnly);
    busy.note_error();
    at(1);
    (0..1000).for_each(|number| drop(connect(&mut activity, &format!("vm{number}"), Access::ReadOnly)));
    review(&mut activity, 10);
    assert_eq!(activity.traffic().len(), 1 + MOST_IDLE_EXPORTS);
    review(&mut activity, 400);
    connect(&mut activity, "busy", Access::ReadOnly).note_error();
    assert_eq!(Vec::from_iter(activity.traffic().values().map(|it| it.traffic.errors)), [2]);
}

#[test]
fn a_boot_is_the_first_five_minutes_of_an_attachment_and_its_attach() {
    let (mut activity, writer) = (Activity::new(|| NOW.get()), Access::Writer(Token(1)));
    for tried in [0..1, 2..3] {
        at(tried.end);
        activity.note_attach(Token(1), Time::default() + Duration::from_secs(tried.start));
    }
    at(50);
    let mut tap = connect(&mut activity, "vm", writer);
    read_from_array(&activity, &mut tap, 60..62);
    assert_eq!(boots(&mut activity), [(0, Stage::UnderWay, [3, 2])]);
    assert_eq!(boots(&mut activity), []);

    drop(tap);
    review(&mut activity, 63);
    let mut tap = connect(&mut activity, "vm", writer);
    read_from_array(&activity, &mut tap, 340..345);
    review(&mut activity, 350);
    read_from_array(&activity, &mut tap, 351..360);
    assert_eq!(boots(&mut activity), [(0, Stage::Over, [3, 7])]);
    connect(&mut activity, "vm", writer);
    assert_eq!(boots(&mut activity), []);
}

#[test]
fn a_boot_ends_with_its_guest_and_only_an_attach_begins_one() {
    let mut activity = Activity::new(|| NOW.get());
    for token in [1, 2] {
        activity.note_attach(Token(token), NOW.get());
        let mut guest = connect(&mut activity, "vm", Access::Writer(Token(token)));
        read_from_array(&activity, &mut guest, 10 * token..11 * token);
    }
    review(&mut activity, 30);
    let mut backup = connect(&mut activity, "vm", Access::ReadOnly);
    read_from_array(&activity, &mut backup, 30..40);
    let mut migrated = connect(&mut activity, "vm", Access::Incoming(Token(3)));
    read_from_array(&activity, &mut migrated, 40..50);
    assert_eq!(boots(&mut activity), [(0, Stage::Over, [0, 1]), (1, Stage::Over, [0, 2])]);
}

#[test]
fn a_boot_whose_guest_a_leaving_daemon_hangs_up_on_is_cut_short() {
    for (has_guest_gone, stage) in [(true, Stage::Over), (false, Stage::CutShort)] {
        at(0);
        let mut activity = Activity::new(|| NOW.get());
        activity.note_attach(Token(1), NOW.get());
        let mut guest = Some(connect(&mut activity, "vm", Access::Writer(Token(1))));
        read_from_array(&activity, guest.as_mut().unwrap(), 1..3);
        guest.take_if(|_| has_guest_gone);
        activity.note_leaving();
        drop(guest);
        review(&mut activity, 4);
        assert_eq!(boots(&mut activity), [(0, stage, [0, 2])]);
    }
}

#[test]
fn a_disks_recent_usage_is_of_five_to_ten_minutes_and_each_op_counts_in_one_period() {
    let (mut activity, mut ops) = (Activity::new(|| NOW.get()), 0);
    let mut tap = connect(&mut activity, "vm", Access::ReadOnly);
    for second in (0..1000).step_by(10) {
        read_from_array(&activity, &mut tap, second..second + 1);
        assert_eq!(activity.take_records(Upto::Now, Reads::default(), 0).period.guest_ops, 1);
        review(&mut activity, second + 10);
        ops += activity.take_records(Upto::EndOfPeriod, Reads::default(), 0).period.guest_ops;
    }
    let (over, usage) = activity.recent_usage(DiskId(1)).unwrap();
    assert_eq!((ops, over.as_secs(), usage.sources().array, usage.waits.total().as_secs()), (100, 400, 40, 40));
}
