use super::*;
use crate::HostId;

fn host(number: u32) -> Incarnation {
    Incarnation { host: HostId(number), run: 1 }
}

fn at_tick(tick: u32) -> Time {
    Time::default() + TICK * tick
}

#[test]
fn silence_counts_from_the_first_unanswered_question_and_each_use_has_its_patience() {
    let mut detector = FailureDetector::default();
    let uses = [Patience::Lookup, Patience::Home, Patience::Log];
    for tick in 0..10 {
        detector.tick();
        detector.asked(host(0));
        assert_eq!(uses.map(|patience| detector.is_silent(host(0), patience)), [tick >= 2, tick >= 5, tick >= 7]);
    }
    detector.answered(at_tick(10), host(0), None);
    (0..10).for_each(|_| detector.tick());
    assert!(!detector.is_silent(host(0), Patience::Lookup) && !detector.is_awaited(host(0)));
}

#[test]
fn a_broken_link_is_silence_until_an_answer_or_for_a_second_if_nothing_is_asked() {
    let mut detector = FailureDetector::default();
    let [answers, is_asked, is_left_alone] = [0, 1, 2].map(host);
    let hosts = [answers, is_asked, is_left_alone];
    hosts.iter().for_each(|host| detector.link_broke(at_tick(0), *host));
    detector.answered(at_tick(1), answers, None);
    for (tick, silent) in [(9, [false, true, true]), (10, [false, true, false])] {
        detector.keep_only(at_tick(tick), |host| host == is_asked);
        assert_eq!(hosts.map(|host| detector.is_silent(host, Patience::Log)), silent);
    }
    assert!(!detector.has_link_just_broken(at_tick(10), is_asked));
}

/// Plays rounds among `hosts` hosts, and returns those in which the first is slow. `is_late` gets host and round.
fn play(detector: &mut FailureDetector, hosts: u32, rounds: u32, is_late: impl Fn(u32, u32) -> bool) -> Vec<u32> {
    let timed = (0..hosts).map(|number| (host(number), Duration::ZERO)).collect();
    let mut slow = Vec::new();
    for round in 0..rounds {
        let now = at_tick(round);
        detector.tick();
        detector.begin_round(now, &timed, |_| true, 2);
        for number in 0..hosts {
            let delay = Duration::from_millis(if is_late(number, round) { 90 } else { 1 });
            detector.answered(now + delay, host(number), Some(now));
        }
        slow.extend(detector.is_slow(now, host(0)).then_some(round));
    }
    slow
}

fn slow_rounds(hosts: u32, is_late: impl Fn(u32, u32) -> bool) -> Vec<u32> {
    play(&mut FailureDetector::default(), hosts, 600, is_late)
}

#[test]
fn a_host_is_slow_from_its_tenth_late_round_until_15_seconds_after_its_last() {
    assert_eq!(slow_rounds(2, |host, round| host == 0 && (100..200).contains(&round)), Vec::from_iter(110..350));
}

#[test]
fn four_separate_late_rounds_make_a_host_slow() {
    assert_eq!(slow_rounds(2, |host, round| host == 0 && [100, 110, 120, 130].contains(&round))[0], 131);
}

#[test]
fn neither_one_pause_nor_lateness_all_round_makes_a_host_slow() {
    assert_eq!(slow_rounds(2, |host, round| host == 0 && (100..108).contains(&round)), []);
    assert_eq!(slow_rounds(2, |host, round| host == 0 || round % 2 == 0), []);
}

#[test]
fn it_takes_a_quorum_of_better_hosts() {
    assert_eq!(slow_rounds(4, |host, _| host < 3), []);
    assert_eq!(slow_rounds(4, |host, _| host < 2)[0], 10);
}

#[test]
fn a_host_that_is_no_longer_asked_stays_slow_but_does_not_fall_silent() {
    let mut detector = FailureDetector::default();
    play(&mut detector, 2, 20, |host, _| host == 0);
    detector.asked(host(0));
    detector.keep_only(at_tick(20), |_| false);
    (0..10).for_each(|_| detector.tick());
    assert!(detector.is_slow(at_tick(30), host(0)) && !detector.is_silent(host(0), Patience::Lookup));
    detector.keep_only(at_tick(170), |_| false);
    assert!(detector.is_empty());
}
