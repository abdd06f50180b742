//! Making a run, and keeping its report together with where it came from.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::{CpuInfo, Current, Meminfo, Uptime};
use serde::{Deserialize, Serialize};

use super::measurements::Measurement;
use crate::json_file;
use crate::scenario::Report;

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
pub struct Runs(pub BTreeMap<String, Vec<Run>>);

impl Runs {
    pub fn load(folder: &Path) -> Result<Runs> {
        let load = |entry: std::io::Result<std::fs::DirEntry>| {
            let path = entry?.path();
            Ok((path.file_stem().unwrap_or_default().to_string_lossy().into_owned(), json_file::read(&path)?))
        };
        std::fs::read_dir(folder)?.map(load).collect::<Result<_>>().map(Runs)
    }

    pub fn reports(&self, name: &str) -> impl Iterator<Item = &Report> + use<'_> {
        self.0.get(name).into_iter().flatten().filter_map(|run| run.report.as_ref())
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

/// `program` is the lab that runs it, and `programs` the folder of another build for that lab to measure.
pub fn measure(measurement: &Measurement, program: &Path, programs: Option<&Path>, commit: String) -> Result<Run> {
    let busy_cores = busy_cores();
    let out = tempfile::NamedTempFile::new()?;
    let mut command = Command::new(program);
    command.arg("run").args(measurement.arguments.split(' ')).arg("--out").arg(out.path());
    command.args(programs.into_iter().flat_map(|folder| [Path::new("--programs"), folder]));
    let report = command.stdin(Stdio::null()).status()?.success().then(|| json_file::read(out.path())).transpose()?;
    let command = format!("blockpool-lab run {}{}", measurement.arguments, programs.map_or("", |_| " --programs DIR"));
    Ok(Run { commit, command, machine: machine(), busy_cores, report })
}

/// Keeps a run, `with_earlier` ones of its measurement or in their place. Only the first keeps its series.
pub fn keep(folder: &Path, name: &str, mut run: Run, with_earlier: bool) -> Result<()> {
    let path = folder.join(format!("{name}.json"));
    let mut runs: Vec<Run> = if with_earlier { json_file::read(&path)? } else { Vec::new() };
    if let Some(report) = run.report.as_mut().filter(|_| runs.iter().any(|run| run.report.is_some())) {
        report.findings.series.clear();
    }
    runs.push(run);
    json_file::write(&path, &runs)
}

pub fn checked_out_commit(dir: &Path) -> Result<String> {
    let git = Command::new("git")
        .current_dir(dir)
        .args(["rev-parse", "--short", "HEAD"])
        .output()
        .context("can't run git")?;
    ensure!(git.status.success(), "{} is not a checkout, so its commit is unknown", dir.display());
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
