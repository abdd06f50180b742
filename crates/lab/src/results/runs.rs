//! Making a run, and keeping its report together with where it came from.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::{CpuInfo, Current, Meminfo, Uptime};
use serde::{Deserialize, Serialize};

use super::build::Build;
use super::measurements::Measurement;
use crate::json_file;
use crate::scenario::Report;

/// Added to a measurement's name for the runs of the earlier build.
const BEFORE: &str = "-before";

pub fn of_before(measurement: &str) -> String {
    format!("{measurement}{BEFORE}")
}

pub fn is_of_before(name: &str) -> bool {
    name.ends_with(BEFORE)
}

#[derive(Serialize, Deserialize)]
pub struct Run {
    pub commit: String,
    pub command: String,
    pub machine: String,
    /// How many cores other programs were using just before the run, if that is known.
    pub busy_cores: Option<f64>,
    /// Absent if the run failed.
    pub report: Option<Report>,
}

/// All that is kept, by the name of the measurement.
#[derive(Default)]
pub struct Runs(pub BTreeMap<String, Vec<Run>>);

impl Runs {
    pub fn load(folder: &Path) -> Result<Runs> {
        let load = |entry: std::io::Result<std::fs::DirEntry>| {
            let path = entry?.path();
            Ok((path.file_stem().unwrap_or_default().to_string_lossy().into_owned(), json_file::read(&path)?))
        };
        let entries = std::fs::read_dir(folder).with_context(|| format!("can't read {}", folder.display()))?;
        entries.map(load).collect::<Result<_>>().map(Runs)
    }

    /// A measurement that is in several folders gets the runs of all of them.
    pub fn combine(folders: impl Iterator<Item = PathBuf>) -> Result<Runs> {
        let mut all = Runs::default();
        for folder in folders {
            for (name, runs) in Runs::load(&folder)?.0 {
                runs.into_iter().for_each(|run| all.add(name.clone(), run));
            }
        }
        Ok(all)
    }

    /// Only a measurement's first report keeps its series.
    pub fn add(&mut self, name: String, mut run: Run) {
        if let Some(report) = run.report.as_mut().filter(|_| self.reports(&name).next().is_some()) {
            report.findings.series.clear();
        }
        self.0.entry(name).or_default().push(run);
    }

    /// Replaces the folder's runs of these measurements. The earlier build's go too, because figures can be compared
    /// only if they were taken in turn.
    pub fn save(&self, folder: &Path) -> Result<()> {
        let path = |name: &str| folder.join(format!("{name}.json"));
        for (name, runs) in &self.0 {
            json_file::write(&path(name), runs)?;
            let before = of_before(name);
            if !self.0.contains_key(&before) && path(&before).exists() {
                std::fs::remove_file(path(&before))?;
            }
        }
        Ok(())
    }

    pub fn of(&self, name: &str) -> &[Run] {
        self.0.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn reports(&self, name: &str) -> impl Iterator<Item = &Report> + use<'_> {
        self.of(name).iter().filter_map(|run| run.report.as_ref())
    }

    pub fn failures(&self, name: &str) -> usize {
        self.of(name).len() - self.reports(name).count()
    }

    pub fn spread(&self, name: &str, figure: &str) -> Option<Spread> {
        let mut values: Vec<f64> = self.reports(name).filter_map(|report| report.figure(figure)).collect();
        values.sort_by(f64::total_cmp);
        let median = (values.get(values.len() / 2)? + values[(values.len() - 1) / 2]) / 2.0;
        Some(Spread { least: values[0], median, most: values[values.len() - 1] })
    }
}

/// A figure over several runs.
#[derive(Clone, Copy)]
pub struct Spread {
    pub least: f64,
    pub median: f64,
    pub most: f64,
}

impl Spread {
    /// The range pairs the best run of one with the worst of the other.
    pub fn over(self, other: Spread) -> Spread {
        Spread { least: self.least / other.most, median: self.median / other.median, most: self.most / other.least }
    }
}

pub fn measure(measurement: &Measurement, build: &Build, options: &[String], seed: u32) -> Result<Run> {
    let words: Vec<&str> = measurement.arguments.split(' ').chain(options.iter().map(String::as_str)).collect();
    let (scenario, busy_cores, out) = (words[0], busy_cores(), tempfile::NamedTempFile::new()?);
    let mut command = build.command(scenario)?;
    command.args(&words[1..]).arg(format!("--seed={seed}")).arg("--out").arg(out.path());
    let report = command.stdin(Stdio::null()).status()?.success().then(|| json_file::read(out.path())).transpose()?;
    let programs = if build.has_lab_for(scenario) { "" } else { " --programs DIR" };
    let command = format!("blockpool-lab run {}{programs}", words.join(" "));
    Ok(Run { commit: build.name.clone(), command, machine: machine(), busy_cores, report })
}

pub fn checked_out_commit() -> Result<String> {
    let git = Command::new("git").args(["rev-parse", "--short", "HEAD"]).output().context("can't run git")?;
    ensure!(git.status.success(), "this folder is not a checkout; name the build's commit with --commit");
    Ok(String::from_utf8(git.stdout)?.trim().to_owned())
}

fn machine() -> String {
    let cores = std::thread::available_parallelism().map_or(0, usize::from);
    let model = CpuInfo::current().ok().and_then(|cpus| cpus.model_name(0).map(String::from)).unwrap_or_default();
    let memory_bytes = Meminfo::current().map_or(0, |memory| memory.mem_total);
    format!("{cores} cores of {model}, {} GiB", memory_bytes >> 30)
}

fn busy_cores() -> Option<f64> {
    let idle_seconds = || Uptime::current().ok().map(|uptime| uptime.idle);
    let before = idle_seconds()?;
    std::thread::sleep(Duration::from_secs(1));
    let cores = std::thread::available_parallelism().ok()?.get() as f64;
    Some((cores - (idle_seconds()? - before)).max(0.0).round())
}
