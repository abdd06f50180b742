//! What one disk's or one host's trouble costs the other disks. Each trouble gets a new cluster, on the slow mount.

mod guest;
mod schedule;
mod trouble;

pub use trouble::Trouble;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde_json::{Value, json};

use super::figures::nearest_rank;
use super::report::four_digits;
use super::rig::Rig;
use super::{Findings, Report, Rival, Setup, name};
use crate::cluster::Backend;
use crate::content::Image;
use crate::desktops::{Assignment, Group};
use guest::{Guest, Habit, Kind, Log, Wait};
use schedule::{Schedule, sleep_until};

/// Guests connect, and their disks find owners and peers.
const WARM_UP: Duration = Duration::from_secs(3);
/// The p99 is judged from this long after the trouble begins.
const GRACE: Duration = Duration::from_secs(5);
const KINDS: [(&str, Kind); 3] = [("write", Kind::Write), ("read", Kind::Read), ("cold_read", Kind::ColdRead)];

/// Plays these troubles, or else all.
pub fn run(setup: &Setup, troubles: &[Trouble]) -> Result<Report> {
    ensure!(setup.against == Rival::Blockpool, "only blockpool can be measured here");
    ensure!(setup.scale.spread() > GRACE, "--spread, which is how long each trouble lasts, must be over {GRACE:?}");
    let setup = Setup { backend: Backend::Mount, ..setup.clone() };
    let mut findings = Findings::default();
    for &trouble in if troubles.is_empty() { Trouble::value_variants() } else { troubles } {
        eprintln!("{}...", name(&trouble));
        let report = Rig::with(&setup, |rig| play(rig, trouble)).context(name(&trouble))?;
        findings.figures.extend(report.findings.figures);
        findings.series.extend(report.findings.series);
    }
    Ok(Report::new(&setup, findings))
}

fn play(rig: &Rig, trouble: Trouble) -> Result<Findings> {
    let scale = rig.scale();
    let ordinary = (0..scale.desktops as usize).map(|desktop| (desktop % scale.hosts, Habit::Ordinary));
    let culprits = trouble.culprits().iter().map(|habit| (0, *habit));
    let image = Image::new(rig.setup.seed, 0);
    let guest = |(desktop, (host, habit))| Guest { desktop, host, habit, image };
    let guests: Vec<Guest> = (0..).zip(ordinary.chain(culprits)).map(guest).collect();
    let assignment = |&Guest { desktop, host, .. }: &Guest| {
        let (power_on, load, group) = (Duration::ZERO, scale.boot(), Group::Ordinary);
        Assignment { desktop, image: image.index, host, power_on, load, group }
    };
    rig.create_disks(&guests.iter().map(assignment).collect::<Vec<_>>())?;

    let normal_from = Instant::now() + WARM_UP;
    let trouble_from = normal_from + scale.spread() / 2;
    let schedule = Schedule { normal_from, trouble_from, end: trouble_from + scale.spread() };
    let logs: Vec<Log> = std::thread::scope(|scope| {
        let threads: Vec<_> = guests.iter().map(|guest| scope.spawn(|| guest.play(rig.lab, schedule))).collect();
        sleep_until(trouble_from);
        trouble.inflict(rig.lab, scale.desktops, schedule.end)?;
        threads.into_iter().map(|thread| thread.join().expect("a guest doesn't panic")).collect::<Result<_>>()
    })?;
    rig.volumes.drain()?;
    guests.iter().zip(&logs).try_for_each(|(guest, log)| guest.check_array(rig, log))?;

    let is_bystander = |guest: &Guest| guest.habit == Habit::Ordinary && Some(guest.host) != trouble.host();
    let bystanders = guests.iter().zip(&logs).filter(|(guest, _)| is_bystander(guest));
    let disks: Vec<&[Wait]> = bystanders.map(|(_, log)| &log.waits[..]).collect();
    let mut figures = judge(&disks, schedule);
    figures["changes"] = super::figures::changes(rig.lab)?;
    let culprits = &logs[scale.desktops as usize..];
    figures["culprits_mib"] = (culprits.iter().map(|log| log.flooded_bytes).sum::<u64>() >> 20).into();
    let mut findings = Findings::default().with(&name(&trouble), figures);
    for (kind_name, kind) in KINDS {
        findings.series.insert(format!("{}/{kind_name}_ms", name(&trouble)), longest_by_second(&disks, kind, schedule));
    }
    Ok(findings)
}

/// From the trouble's beginning on, in milliseconds.
fn longest_by_second(disks: &[&[Wait]], kind: Kind, Schedule { trouble_from, end, .. }: Schedule) -> Vec<f64> {
    let mut longest = vec![0.0_f64; (end - trouble_from).as_secs() as usize];
    for wait in disks.iter().copied().flatten().filter(|wait| wait.kind == kind && wait.began >= trouble_from) {
        if let Some(longest) = longest.get_mut((wait.began - trouble_from).as_secs() as usize) {
            *longest = longest.max(four_digits(wait.took.as_secs_f64() * 1e3));
        }
    }
    longest
}

/// `disks` has each bystander's waits.
fn judge(disks: &[&[Wait]], schedule: Schedule) -> Value {
    let in_trouble = disks.iter().copied().flatten().filter(|wait| wait.began + wait.took >= schedule.trouble_from);
    let longest = in_trouble.map(|wait| wait.took).max().unwrap_or_default();
    let mut figures = json!({ "longest_wait_s": longest.as_secs_f64() });
    for (name, kind) in KINDS {
        let worst_p99_ms = |from: Instant, until: Instant| {
            let p99_ms = |waits: &&[Wait]| {
                let of_kind = waits.iter().filter(|wait| wait.kind == kind).flat_map(Wait::with_those_held_back);
                let within = of_kind.filter(|wait| (from..until).contains(&wait.began));
                nearest_rank(&within.map(|wait| wait.took.as_secs_f64() * 1e3).collect::<Vec<_>>(), 99)
            };
            // A disk with no request of this kind was stuck in one of another.
            disks.iter().map(|waits| p99_ms(waits).unwrap_or(longest.as_secs_f64() * 1e3)).fold(0.0, f64::max)
        };
        let normal = worst_p99_ms(schedule.normal_from, schedule.trouble_from);
        let troubled = worst_p99_ms(schedule.trouble_from + GRACE, schedule.end);
        figures[name] = json!({ "normal_p99_ms": normal, "p99_ms": troubled, "times_normal": troubled / normal });
    }
    figures
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_of_one_disk_shows_in_the_p99_unless_it_is_over_within_the_grace() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let schedule = Schedule { normal_from: start, trouble_from: start + 10 * second, end: start + 30 * second };
        let wait = |tick: u32, took| Wait { kind: Kind::Write, began: start + second * tick / 100, took };
        let calm: Vec<Wait> = (0..3000).map(|tick| wait(tick, second / 1000)).collect();
        let times_normal = |stall_at: usize| {
            let mut stalled = calm.clone();
            stalled.splice(stall_at..stall_at + 100, [wait(stall_at as u32, second)]);
            let figures = judge(&[&calm, &stalled], schedule);
            assert_eq!(figures["longest_wait_s"], 1.0);
            figures["write"]["times_normal"].as_f64().unwrap()
        };
        assert_eq!(times_normal(1100), 1.0);
        assert!(times_normal(2000) > 500.0);
    }
}
