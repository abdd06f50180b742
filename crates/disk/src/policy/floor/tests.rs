use super::*;
use blockpool_block::TICK;

const NEED: f64 = 1000.0;
const IDLE_SECONDS: f64 = 0.005;
/// As on 120 hosts, where each late one has this without the floor.
const PACERS_WINDOW: f64 = 0.2;
const HOSTS: usize = 8;
const ANSWERS_IN_TICK: u32 = 5;

/// The hosts stand in a ring, and each hears the two before it.
struct Site {
    floors: [Floor; HOSTS],
    needs: [f64; HOSTS],
    /// By how much each clock is ahead.
    leads: [Duration; HOSTS],
    is_pressed: bool,
    path_seconds: f64,
    /// What the array takes from each host in a second.
    fair_pace: f64,
    now: Duration,
    seconds: f64,
    mean_seconds: f64,
}

impl Site {
    fn new() -> Site {
        let (floors, leads, now) = Default::default();
        let (needs, path_seconds, seconds) = ([NEED; HOSTS], IDLE_SECONDS, IDLE_SECONDS);
        Site {
            floors,
            needs,
            leads,
            is_pressed: false,
            path_seconds,
            fair_pace: f64::INFINITY,
            now,
            seconds,
            mean_seconds: seconds,
        }
    }

    fn at_its_need() -> Site {
        let mut site = Site { path_seconds: 0.02, ..Site::new() };
        assert_eq!(site.run(80), NEED);
        site
    }

    fn window_of(&self, host: usize) -> f64 {
        let gap = self.floors[host].gap(self.now + self.leads[host], 1e-3);
        gap.map_or(0.0, |gap| 1e-3 / gap.as_secs_f64()).max(PACERS_WINDOW)
    }

    /// Gives the lowest of the floors' paces after these ticks.
    fn run(&mut self, ticks: usize) -> f64 {
        for _ in 0..ticks {
            for _ in 0..ANSWERS_IN_TICK {
                self.now += TICK / ANSWERS_IN_TICK;
                let window = (0..HOSTS).map(|host| self.window_of(host)).sum::<f64>() / HOSTS as f64;
                self.seconds = self.path_seconds.max(window / self.fair_pace);
                self.mean_seconds += (self.seconds - self.mean_seconds) / 8.0;
                for (floor, lead) in self.floors.iter_mut().zip(self.leads) {
                    floor.learn(self.now + lead, self.seconds);
                }
            }
            (0..HOSTS).for_each(|host| self.tick(host));
        }
        (0..HOSTS).map(|host| self.pace_of(host)).fold(f64::INFINITY, f64::min)
    }

    fn tick(&mut self, host: usize) {
        let pace = Pace {
            needed_ops_per_second: self.needs[host],
            mean_seconds: self.mean_seconds,
            idle_seconds: Some(IDLE_SECONDS),
            window: PACERS_WINDOW,
            bearable_window: 1.0,
            is_pressed: self.is_pressed,
            time_of_day: self.now + self.leads[host],
        };
        self.floors[host].tick(pace, f64::INFINITY);
        let news = self.floors[host].to_tell(self.now + self.leads[host]);
        for other in [host + 1, host + 2].map(|other| other % HOSTS) {
            self.floors[other].hear(self.now + self.leads[other], news);
        }
    }

    fn pace_of(&self, host: usize) -> f64 {
        (self.floors[host].window() / self.mean_seconds).round()
    }

    /// The latencies in the next five minutes, the quickest first.
    fn latencies(&mut self) -> Vec<f64> {
        let mut all = Vec::from_iter((0..3000).map(|_| (self.run(1), self.seconds).1));
        all.sort_by(f64::total_cmp);
        all
    }
}

#[test]
fn an_array_that_slows_down_cuts_the_floor_and_it_grows_back_within_five_seconds() {
    let mut site = Site::at_its_need();
    let before = site.floors[0].window();
    site.fair_pace = NEED / 10.0;
    site.run(100);
    assert!(site.floors[0].window() < 0.3 * before, "{} of {before}", site.floors[0].window());
    site.fair_pace = f64::INFINITY;
    assert_eq!(site.run(50), NEED);
}

/// The pacers don't give way here, as they would.
#[test]
fn on_an_array_that_the_pacers_fill_it_never_lengthens_the_queue_by_much() {
    const FULL_SECONDS: f64 = 0.012;
    for (is_pressed, most) in [(true, 2.0), (false, 3.0)] {
        let all = Site { is_pressed, fair_pace: PACERS_WINDOW / FULL_SECONDS, ..Site::new() }.latencies();
        assert!(all[2999] < most * FULL_SECONDS, "{is_pressed}: {}", all[2999]);
    }
}

#[test]
fn a_full_array_behind_a_long_path_is_kept_busy_with_a_short_queue_whatever_the_clocks_say() {
    for apart in [0, 330, 86_400_123].map(Duration::from_millis) {
        let leads = std::array::from_fn(|host| apart * host as u32);
        let mut site = Site { leads, path_seconds: 0.04, fair_pace: NEED / 10.0, ..Site::new() };
        site.run(100);
        let all = site.latencies();
        assert!(
            all[450] > site.path_seconds && all[2999] < 3.0 * site.path_seconds,
            "{apart:?}: {} {}",
            all[450],
            all[2999]
        );
    }
}

#[test]
fn a_queue_that_no_rest_can_drain_stops_growing() {
    let mut site = Site::at_its_need();
    site.fair_pace = 2.0;
    site.run(300);
    let median = site.latencies()[1500];
    assert!(median < 2.0, "{median}");
}

#[test]
fn a_host_that_falls_due_amid_the_others_queue_gets_its_share_within_a_second() {
    let mut site = Site { path_seconds: 0.04, fair_pace: NEED / 10.0, ..Site::new() };
    site.needs[0] = 0.0;
    site.run(300);
    site.needs[0] = 3.0 * NEED;
    site.run(10);
    let times = site.pace_of(0) / site.pace_of(4);
    assert!((2.5..3.5).contains(&times), "{times}");
}

/// Whenever between two rests the path becomes longer.
fn most_ticks_to_whole_floor(path_seconds: f64) -> usize {
    let ticks = (0..21).map(|ticks_before| {
        let mut site = Site::new();
        assert_eq!(site.run(200 + ticks_before), NEED);
        site.path_seconds = path_seconds;
        (1..200).find(|_| site.run(1) == NEED).expect("it grows back")
    });
    ticks.max().unwrap()
}

#[test]
fn a_longer_path_has_the_whole_floor_again_after_three_seconds() {
    let ticks = [0.02, 0.25].map(most_ticks_to_whole_floor);
    assert!(ticks[0] <= 25 && ticks[1] <= 30, "{ticks:?}");
}

#[test]
fn an_array_that_stands_still_every_three_seconds_leaves_a_late_host_much_of_its_floor() {
    for is_pressed in [false, true] {
        let mut site = Site { is_pressed, ..Site::new() };
        let paces = (0..1200).map(|tick| {
            site.path_seconds = if tick % 30 < 25 { 0.014 } else { 0.05 };
            site.run(1)
        });
        let pace = paces.sum::<f64>() / 1200.0;
        assert!(pace > 0.5 * NEED, "{is_pressed}: {pace}");
    }
}

#[test]
fn news_that_makes_no_sense_leaves_the_floor_as_it_is() {
    let mut site = Site::at_its_need();
    for figure in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY, f32::MAX, f32::MIN].map(Some) {
        let news = FloorNews { slowdown: figure, answers: figure, share: figure, clock_millis: Some([0x7f; 4]) };
        site.floors[0].hear(site.now, news);
        assert_eq!(site.run(10), NEED);
    }
}

/// Its buffers fill, and its last answers were slow.
fn pressed_pace(time_of_day: Duration, needed_ops_per_second: f64) -> Pace {
    let (mean_seconds, idle_seconds, window) = (10.0 * IDLE_SECONDS, Some(IDLE_SECONDS), PACERS_WINDOW);
    Pace {
        needed_ops_per_second,
        mean_seconds,
        idle_seconds,
        window,
        bearable_window: 1.0,
        is_pressed: true,
        time_of_day,
    }
}

#[test]
fn a_starved_hosts_floor_does_not_grow_without_answers() {
    let mut floor = Floor::default();
    (0..100).for_each(|tick| floor.tick(pressed_pace(TICK * tick, NEED), f64::INFINITY));
    assert_eq!(floor.window(), PACERS_WINDOW);
}

#[test]
fn a_starved_hosts_floor_that_has_not_been_used_for_seconds_begins_anew() {
    let mut floor = Floor { allowed: 10.0, ..Floor::default() };
    (0..40).for_each(|tick| floor.tick(pressed_pace(TICK * tick, 0.0), f64::INFINITY));
    floor.tick(pressed_pace(TICK * 40, NEED), f64::INFINITY);
    assert!(floor.window() < 2.0 * PACERS_WINDOW, "{}", floor.window());
}

#[test]
fn on_a_starved_host_one_slow_answer_in_a_rest_is_no_longer_path() {
    for (answers, is_path) in [(1, false), (3, true)] {
        let (former, mean_seconds) = ([Some((IDLE_SECONDS, 1.0)); 2], 10.0 * IDLE_SECONDS);
        let mut floor = Floor { former, mean_seconds, ..Floor::default() };
        floor.rests.set_latency(Duration::ZERO, mean_seconds);
        (0..answers).for_each(|_| floor.learn(Duration::from_millis(2148), mean_seconds));
        floor.tick(pressed_pace(Duration::from_millis(2500), NEED), f64::INFINITY);
        assert_eq!(floor.window() > 5.0, is_path, "{}", floor.window());
    }
}
