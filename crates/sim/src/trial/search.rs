//! Runs trials.

use crate::trial::model::tamper::Tamperer;
use crate::trial::model::verdict::{Verdict, Violation};
use crate::trial::play::goals::Ending;
use crate::trial::play::world::World;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

#[derive(Debug, PartialEq, Eq)]
pub struct Trial {
    pub violation: Option<Violation>,
    /// How often each notable thing has happened.
    pub coverage: BTreeMap<&'static str, u64>,
}

#[derive(Debug, Default)]
pub struct Findings {
    pub trials: u64,
    /// By seed.
    pub violations: BTreeMap<u64, Violation>,
    pub coverage: BTreeMap<&'static str, u64>,
}

/// A traced trial prints every event.
pub fn run(seed: u64, is_traced: bool) -> Trial {
    play(World::new(seed, is_traced))
}

/// Like [`run`], and makes that ending likely. The trial's coverage says whether it was reached.
pub fn run_towards(seed: u64, goal: Ending) -> Trial {
    let mut world = World::new(seed, false);
    world.goal = Some(goal);
    play(world)
}

fn play(mut world: World) -> Trial {
    let played = catch_unwind(AssertUnwindSafe(|| world.play())).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string()).or(panic.downcast_ref().cloned());
        Verdict::Panic.because(text.unwrap_or_default())
    });
    let violation = played.err().map(|it| Violation { detail: format!("at {:?}: {}", world.now, it.detail), ..it });
    let broken = world.broken_invariant.take().inspect(|detail| world.trace(|| detail.clone()));
    let violation = violation.or(broken.map(|detail| Violation { verdict: Verdict::Invariant, detail }));
    Trial { violation, coverage: std::mem::take(&mut world.coverage) }
}

/// For the fuzzer: plays a trial while the script damages messages. It checks nothing, but lets a host's panic through.
pub fn run_tampered(seed: u64, script: &[u8]) {
    let mut world = World::new(seed, false);
    world.tamperer = Some(Tamperer::new(script));
    _ = world.play();
}

/// Takes the seeds in order until `enough` have shown a violation that `counts`. Each thread first calls `prepare`.
pub fn search(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    enough: usize,
    counts: impl Fn(&Violation) -> bool + Sync,
    prepare: impl Fn() + Sync,
) -> Findings {
    let shared = Mutex::new((seeds, Findings::default()));
    let lock = || shared.lock().expect("no thread panics with the lock");
    let work = || {
        prepare();
        loop {
            let Some(seed) = Some(lock()).filter(|it| it.1.violations.len() < enough).and_then(|mut it| it.0.next())
            else {
                return;
            };
            let Trial { violation, coverage } = run(seed, false);
            let findings = &mut lock().1;
            findings.trials += 1;
            findings.violations.extend(violation.filter(&counts).map(|violation| (seed, violation)));
            coverage.into_iter().for_each(|(what, count)| *findings.coverage.entry(what).or_default() += count);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    std::mem::take(&mut lock().1)
}
