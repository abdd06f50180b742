use super::*;

const NEED: f64 = 1000.0;
const IDLE_SECONDS: f64 = 0.005;
/// As on 120 hosts, where each late one has this without the floor.
const PACERS_WINDOW: f64 = 0.2;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Load {
    Light,
    #[default]
    Swamped,
    Crowded,
}

#[derive(Default)]
struct Host {
    floor: Floor,
    load: Load,
    time_of_day: Duration,
}

impl Host {
    /// Gives the floor's pace after the tick.
    fn answer(&mut self, seconds: f64) -> f64 {
        self.time_of_day += TICK;
        let pace = Pace {
            needed_ops_per_second: NEED,
            mean_seconds: seconds,
            idle_seconds: Some(IDLE_SECONDS),
            window: PACERS_WINDOW,
            is_swamped: self.load != Load::Light,
            is_crowded: self.load == Load::Crowded,
            time_of_day: self.time_of_day,
        };
        self.floor.learn(seconds);
        self.floor.tick(pace, f64::INFINITY);
        (self.floor.window() / seconds).round()
    }

    fn answer_for(&mut self, ticks: usize, seconds: f64) -> f64 {
        (0..ticks).fold(0.0, |_, _| self.answer(seconds))
    }

    fn at_its_need() -> Host {
        let mut host = Host::default();
        assert_eq!(host.answer_for(30, IDLE_SECONDS), NEED);
        host
    }
}

#[test]
fn a_queue_turns_the_floor_off_and_leaves_it_lower_if_it_comes_back() {
    let mut host = Host::at_its_need();
    assert_eq!(host.answer_for(Rises::TICKS, 0.05), 0.0);
    assert_eq!(host.answer_for(2, IDLE_SECONDS), NEED);
    assert_eq!(host.answer_for(Rises::TICKS, 0.05), 0.0);
    assert!(host.answer_for(2, IDLE_SECONDS) <= 0.5 * NEED);
}

/// All hosts do the same, so the latency follows the window.
#[test]
fn on_a_full_array_it_seldom_lengthens_the_queue_and_never_by_much() {
    const FULL_SECONDS: f64 = 0.012;
    for load in [Load::Swamped, Load::Crowded] {
        let mut host = Host { load, ..Host::default() };
        let slowdowns = Vec::from_iter((0..3000).map(|_| {
            let slowdown = (host.floor.window() / PACERS_WINDOW).max(1.0);
            host.answer(FULL_SECONDS * slowdown);
            slowdown
        }));
        let slowed = slowdowns.iter().filter(|slowdown| **slowdown > 1.25).count();
        assert!(slowed < slowdowns.len() / 20 && slowdowns.iter().all(|it| *it < 2.0), "{load:?}: {slowed}");
    }
}

#[test]
fn hosts_that_have_failed_at_different_moments_try_again_together() {
    let next_try = |failed_at_millis| {
        let mut rounds = Rounds::default();
        (0..3).for_each(|_| rounds.fail(Duration::from_millis(failed_at_millis)));
        (0..100).find(|seconds| rounds.may_grow(Duration::from_secs(*seconds), IDLE_SECONDS))
    };
    assert_eq!([17_000, 33_300, 47_900].map(next_try), [Some(64); 3]);
}

#[test]
fn a_longer_path_has_the_whole_floor_again_after_three_seconds() {
    assert_eq!(Host::at_its_need().answer_for(30, 0.25), NEED);
}

#[test]
fn nothing_is_cut_if_the_latency_stays_high() {
    let mut host = Host::at_its_need();
    let before = host.floor.allowed;
    host.answer_for(USUAL_TICKS, 0.02);
    assert!(host.floor.allowed >= before);
    assert_eq!(host.answer_for(10, 0.02), NEED);
}

#[test]
fn an_array_that_stands_still_every_three_seconds_leaves_a_late_host_much_of_its_floor() {
    for load in [Load::Light, Load::Swamped, Load::Crowded] {
        let mut host = Host { load, ..Host::default() };
        let pace = (0..1200).map(|tick| host.answer(if tick % 30 < 25 { 0.014 } else { 0.05 })).sum::<f64>() / 1200.0;
        assert!(pace > 0.5 * NEED, "{load:?}: {pace}");
    }
}

#[test]
fn a_delay_that_spares_another_host_is_no_queue() {
    let (mut near, mut far) = (Host::at_its_need(), Host::at_its_need());
    for _ in 0..USUAL_TICKS {
        near.answer(IDLE_SECONDS);
        far.floor.hear(near.floor.to_tell());
        far.answer(0.25);
        assert!(far.floor.allowed >= near.floor.allowed && far.floor.queue.is_none());
    }
}
