//! The machines' records, as series on one clock: seconds since the agreed start.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::cluster::Node;
use crate::desktops::{Assignment, DesktopOutcome, Outcome};
use crate::fleet::record::{Echo, Entry, Hardware, Record, Step};
use crate::json_file;
use crate::scenario::causes::Reported;
use crate::scenario::figures::nearest_rank;

pub type Span = Range<f64>;

/// Each value holds until the next.
#[derive(Default)]
pub struct Series(Vec<(f64, f64)>);

impl Series {
    pub fn at(&self, time: f64) -> f64 {
        self.0[..self.0.partition_point(|(at, _)| *at <= time)].last().map_or(0.0, |(_, value)| *value)
    }

    /// The value at the span's start, and then each new one.
    pub fn during(&self, span: &Span) -> impl Iterator<Item = (f64, f64)> {
        let later = self.0.iter().copied().filter(move |(at, _)| span.start < *at && *at <= span.end);
        [(span.start, self.at(span.start))].into_iter().chain(later)
    }

    /// Of a counter, which begins anew when its process does.
    fn growth(&self, span: &Span) -> f64 {
        let values: Vec<f64> = self.during(span).map(|(_, value)| value).collect();
        values.windows(2).map(|pair| if pair[1] < pair[0] { pair[1] } else { pair[1] - pair[0] }).sum()
    }
}

pub struct Machine {
    pub name: String,
    pub hardware: Hardware,
    pub series: BTreeMap<String, Series>,
    pub echoes: Vec<(f64, Echo)>,
    steps: Vec<(Step, f64)>,
    /// When its processes' metrics were read.
    scrapes: Vec<f64>,
    /// Of its last sample.
    pub end: f64,
    pub ready: Vec<DesktopOutcome>,
    pub booting: Vec<DesktopOutcome>,
    pub planned: usize,
    pub errors: u64,
    pub reported: Option<Reported>,
}

impl Machine {
    fn load(path: &Path, plan: &[Assignment], all: &mut Outcome) -> Result<Machine> {
        let Record { entries, desktops, reported } = json_file::read(path)?;
        let start = Record::start(&entries).with_context(|| format!("{} was saved before `play`", path.display()))?;
        let (mut hardware, mut series) = (None, BTreeMap::<String, Series>::new());
        let (mut echoes, mut steps, mut scrapes, mut end) = (Vec::new(), Vec::new(), Vec::new(), 0.0);
        for (time, entry) in entries.into_iter().map(|(time, entry)| (time - start, entry)) {
            match entry {
                Entry::Hardware(found) => hardware = Some(found),
                Entry::Reached(step) => steps.push((step, time)),
                Entry::Sample(sample) => {
                    end = time;
                    scrapes.extend(sample.changed.keys().any(|name| name.starts_with("host-")).then_some(time));
                    echoes.extend(sample.echoes.into_iter().map(|echo| (time, echo)));
                    for (name, value) in sample.changed {
                        series.entry(name).or_default().0.push((time, value));
                    }
                }
            }
        }
        let hardware = hardware.with_context(|| format!("the recorder of {} never started", path.display()))?;
        let machine = Machine {
            name: path.file_stem().unwrap_or_default().to_string_lossy().into_owned(),
            planned: plan.iter().filter(|desktop| hardware.nodes.contains(&Node::Host(desktop.host))).count(),
            hardware,
            series,
            echoes,
            steps,
            scrapes,
            end,
            ready: desktops.outcome.desktops.clone(),
            booting: desktops.booting,
            errors: desktops.outcome.errors,
            reported,
        };
        all.merge(desktops.outcome);
        Ok(machine)
    }

    pub fn reached(&self, step: Step) -> Option<f64> {
        self.steps.iter().find(|(reached, _)| *reached == step).map(|(_, time)| *time)
    }

    /// A time of its desktops, on the common clock.
    pub fn clock(&self, time: std::time::Duration) -> f64 {
        self.reached(Step::DesktopsStart).unwrap_or(0.0) + time.as_secs_f64()
    }

    /// Those that have powered on.
    pub fn desktops(&self) -> impl Iterator<Item = &DesktopOutcome> {
        self.ready.iter().chain(&self.booting)
    }

    pub fn all_ready(&self) -> Option<f64> {
        let last = self.ready.iter().map(|desktop| desktop.ready).max()?;
        (self.ready.len() == self.planned).then(|| self.clock(last))
    }

    pub fn wait(&self, percent: usize) -> f64 {
        rank(self.desktops().map(|desktop| desktop.wait.as_secs_f64()), percent)
    }

    /// The series whose names begin with the pattern's first part, and have the parts that follow each `*`.
    pub fn matching<'a>(&'a self, pattern: &'a str) -> impl Iterator<Item = &'a Series> {
        let matches = move |name: &str| {
            let mut parts = pattern.split('*');
            let rest = name.strip_prefix(parts.next()?)?;
            parts.try_fold(rest, |rest, part| Some(rest.split_once(part)?.1)).map(drop)
        };
        self.series.iter().filter(move |(name, _)| matches(name).is_some()).map(|(_, series)| series)
    }

    pub fn growth(&self, pattern: &str, span: &Span) -> f64 {
        self.matching(pattern).map(|series| series.growth(span)).sum()
    }

    pub fn rate(&self, pattern: &str, span: &Span) -> f64 {
        self.growth(pattern, span) / (span.end.min(self.end) - span.start)
    }

    /// The first reading after its desktops were ready at which its hosts had nothing unlogged.
    pub fn all_logged(&self) -> Option<f64> {
        let ready = self.all_ready()?;
        let is_logged = |time: f64| self.matching("host-*/blockpool_unlogged_bytes").all(|it| it.at(time) == 0.0);
        self.scrapes.iter().copied().find(|time| *time > ready && is_logged(*time))
    }

    /// In milliseconds.
    pub fn round_trips(&self, span: &Span) -> impl Iterator<Item = f64> {
        let during = self.echoes.iter().filter(|(time, _)| span.contains(time));
        during.map(|(_, Echo(_, micros))| *micros as f64 / 1e3)
    }

    pub fn round_trip(&self, span: &Span, percent: usize) -> f64 {
        rank(self.round_trips(span), percent)
    }

    /// Through its busiest device, since a tunnel's bytes pass through two. In bytes a second.
    pub fn traffic(&self, direction: &str, span: &Span) -> f64 {
        let devices = self.series.keys().filter(|name| name.starts_with(direction) && !name.ends_with("/lo"));
        devices.map(|device| self.rate(device, span)).fold(0.0, f64::max)
    }
}

pub struct Run {
    machines: Vec<Machine>,
    /// Of all desktops together.
    pub outcome: Outcome,
}

impl Run {
    pub fn load(paths: &[PathBuf], plan: &[Assignment]) -> Result<Run> {
        let mut outcome = Outcome::default();
        let machines = paths.iter().map(|path| Machine::load(path, plan, &mut outcome)).collect::<Result<Vec<_>>>()?;
        let addresses: std::collections::BTreeSet<IpAddr> = machines.iter().map(|it| it.hardware.address).collect();
        ensure!(addresses.len() == machines.len(), "a machine's record is given twice");
        let run = Run { machines, outcome };
        ensure!(run.array().is_some(), "the record of the array's machine is missing");
        ensure!(run.desktops().next().is_some(), "no desktop has powered on in these records");
        Ok(run)
    }

    /// The machines that run desktops.
    pub fn hosts(&self) -> Vec<&Machine> {
        self.machines.iter().filter(|machine| machine.planned > 0).collect()
    }

    pub fn array(&self) -> Option<&Machine> {
        self.machines.iter().find(|machine| machine.hardware.nodes.contains(&Node::Array))
    }

    pub fn desktops(&self) -> impl Iterator<Item = &DesktopOutcome> {
        self.machines.iter().flat_map(Machine::desktops)
    }

    pub fn end(&self) -> f64 {
        self.machines.iter().map(|machine| machine.end).fold(0.0, f64::max)
    }

    /// From the start until that share of the machines had come so far, or else until the records end.
    pub fn until(&self, percent: usize, reached: fn(&Machine) -> Option<f64>) -> Span {
        let times = self.hosts().into_iter().map(|machine| reached(machine).unwrap_or(f64::INFINITY));
        0.0..rank(times, percent).min(self.end())
    }

    /// Over all machines. Not a number, if the hosts' build has no such metric.
    pub fn growth(&self, pattern: &str, span: &Span) -> f64 {
        if self.matching(pattern).next().is_none() {
            return f64::NAN;
        }
        self.machines.iter().map(|machine| machine.growth(pattern, span)).sum()
    }

    pub fn matching<'a>(&'a self, pattern: &'a str) -> impl Iterator<Item = &'a Series> {
        self.machines.iter().flat_map(move |machine| machine.matching(pattern))
    }

    /// The highest value that any of these gauges had.
    pub fn peak(&self, pattern: &str, span: &Span) -> f64 {
        self.matching(pattern).flat_map(|series| series.during(span)).map(|(_, value)| value).fold(0.0, f64::max)
    }
}

/// Not a number, if there are no values.
pub fn rank(values: impl Iterator<Item = f64>, percent: usize) -> f64 {
    nearest_rank(&values.collect::<Vec<f64>>(), percent).unwrap_or(f64::NAN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_is_followed_through_its_processs_restart() {
        let counter = Series(vec![(-9.0, 100.0), (2.0, 130.0), (4.0, 5.0), (6.0, 12.0), (8.0, 50.0)]);
        assert_eq!(counter.growth(&(0.0..7.0)), 30.0 + 12.0);
        assert_eq!(counter.growth(&(4.0..8.0)), 45.0);
    }
}
