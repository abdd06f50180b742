//! What the figures cost a request. Run with `make bench`.

use blockpool_block::Time;
use blockpool_figures::{Meter, Op};
use divan::{Bencher, black_box};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

fn main() {
    divan::main();
}

fn now() -> Time {
    Time::default() + Duration::try_from(clock_gettime(ClockId::Boottime)).expect("it is not negative")
}

/// So many hits arrive together, and their replies are sent together. The time is that of all of them.
#[divan::bench(args = [1, 16])]
fn hits(bencher: Bencher, depth: usize) {
    let (mut tap, arrived) = (Meter::new(now).tap(true), now());
    let answered = arrived + Duration::from_micros(2);
    bencher.bench_local(|| {
        for _ in 0..depth {
            tap.arrive(black_box(arrived));
            tap.answer(black_box(Op::Read), black_box(4096), black_box(arrived), black_box(answered));
        }
        tap.note_sent();
    });
}

#[divan::bench]
fn mirrored_write(bencher: Bencher) {
    let (mut tap, mut time) = (Meter::new(now).tap(true), now());
    bencher.bench_local(|| {
        let arrived = time;
        time = time + Duration::from_micros(100);
        tap.arrive(black_box(arrived));
        tap.answer(black_box(Op::Write), black_box(4096), black_box(arrived), black_box(time));
        tap.note_sent();
    });
}
