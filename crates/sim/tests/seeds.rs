//! The real code passes, and the trials reach what they are for.

use blockpool_sim::scale::{Trouble, measure};
use blockpool_sim::{Ending, Scene, run, run_towards, search};

const THREADS: usize = 4;

/// Everything that a trial counts, and that should be common.
const REACHED: &[&str] = &[
    "attach",
    "change landed by a second path",
    "change sent through a helper",
    "connection closed by its host",
    "delete",
    "drain",
    "durable flush",
    "fence on a shared mount",
    "folder checked",
    "handover",
    "helper died amid an errand",
    "home volume checked",
    "host left in good order",
    "read",
    "read answered by a front end",
    "read of an image",
    "rename landed unheard",
    "reopen",
    "request failed",
    "request for a reused name",
    "request without a mount",
    "reset or revert",
    "rewrite under an incoming token",
    "rot noticed",
    "session fenced",
    "snapshot",
    "snapshot deleted or disk grown",
    "switch",
    "takeover from a rescue file",
    "write",
    "write refused",
    "write to a full array",
];

#[test]
fn no_seed_breaks_a_rule() {
    let findings = search(0..1000, THREADS, 5, |_| true, || {});
    assert!(findings.violations.is_empty(), "replay with `blockpool-sim replay SEED`: {:#?}", findings.violations);
    for what in REACHED {
        assert!(findings.coverage.get(what).is_some_and(|count| *count >= 50), "{what}: {:#?}", findings.coverage);
    }
    for rare in ["host reported off", "write-through after a rollback"] {
        assert!(findings.coverage.contains_key(rare), "{rare}: {:#?}", findings.coverage);
    }
}

/// Far more trials than any ending needs.
const STEERED_TRIALS: usize = 1000;

/// Seeds shift with the core, so it plays until each ending is reached. See journal/bugs/simulator-misjudges-rare-endings.md.
#[test]
fn rare_endings_that_are_right_break_no_rule() {
    let goals =
        [(Ending::KeptLog, Scene::GoingBack), (Ending::LateRename, Scene::Chaos), (Ending::FencedUpkeep, Scene::Chaos)];
    std::thread::scope(|scope| goals.map(|(goal, scene)| _ = scope.spawn(move || reach(goal, scene))));
}

fn reach(goal: Ending, scene: Scene) {
    let reaches = |seed: &u64| {
        let trial = run_towards(*seed, goal);
        assert_eq!(trial.violation, None, "seed {seed} towards {goal:?}");
        trial.coverage.contains_key(goal.name())
    };
    let seed = (0..).filter(|seed| Scene::of(*seed) == scene).take(STEERED_TRIALS).find(reaches);
    println!("{goal:?} is reached by seed {}", seed.unwrap_or_else(|| panic!("no trial reaches {goal:?}")));
}

#[test]
fn a_seed_plays_the_same_every_time() {
    for seed in 0..10 {
        assert_eq!(run(seed, false), run(seed, false));
    }
}

#[test]
fn a_fleet_boots_and_drains_while_hosts_fail() {
    measure(16, 33, Trouble::Crashes, 0).unwrap();
    measure(16, 33, Trouble::Lapses, 0).unwrap();
}
