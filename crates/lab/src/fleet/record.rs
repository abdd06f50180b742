//! What a machine has recorded of itself, and of its desktops.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::net::IpAddr;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::cluster::Node;
use crate::desktops::SoFar;
use crate::scenario::causes::Reported;

const LOG: &str = "log.jsonl";

/// The names under which programs' time is counted. Any other program is counted under its own.
pub const DAEMONS: &str = "daemons";
pub const GENERATORS: &str = "generators";
pub const KERNEL: &str = "kernel";

pub type Values = BTreeMap<String, f64>;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Entry {
    Hardware(Hardware),
    Sample(Sample),
    Reached(Step),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Hardware {
    pub address: IpAddr,
    pub nodes: Vec<Node>,
    pub processor: String,
    pub cores: usize,
    /// The least that a read through a socket takes here.
    pub local_answer: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct Sample {
    pub changed: Values,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub echoes: Vec<Echo>,
}

/// A round trip to that machine, in microseconds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Echo(pub IpAddr, pub u64);

/// Of the measured run.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Step {
    /// The time that all machines were given.
    AgreedStart,
    /// What this machine's desktops count their times from. It is later if the hosts had to start first.
    DesktopsStart,
    Drained,
    Checked,
}

/// A line for each entry, with its time in seconds since 1970. Several processes append to it.
pub struct Log(File);

impl Log {
    pub fn open(work: &Path) -> Result<Log> {
        Ok(Log(File::options().create(true).append(true).open(work.join(LOG))?))
    }

    pub fn append(&self, entry: Entry) -> Result<()> {
        self.append_at(SystemTime::now(), entry)
    }

    pub fn append_at(&self, time: SystemTime, entry: Entry) -> Result<()> {
        let seconds = time.duration_since(SystemTime::UNIX_EPOCH)?.as_millis() as f64 / 1e3;
        Ok((&self.0).write_all((serde_json::to_string(&(seconds, entry))? + "\n").as_bytes())?)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub entries: Vec<(f64, Entry)>,
    pub desktops: SoFar,
    /// What all hosts have measured of the run. Only the array's machine asks them.
    pub reported: Option<Reported>,
}

impl Record {
    /// At any time, even while the machine plays.
    pub fn gather(work: &Path) -> Result<Record> {
        let log = fs::read_to_string(work.join(LOG)).context("nothing has been recorded here")?;
        let whole_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let entries = whole_lines.map(serde_json::from_str).collect::<Result<_, _>>()?;
        Ok(Record { entries, desktops: SoFar::load_all(work)?, reported: None })
    }

    /// The agreed start, in seconds since 1970. None before `play`.
    pub fn start(entries: &[(f64, Entry)]) -> Option<f64> {
        entries.iter().find(|(_, entry)| matches!(entry, Entry::Reached(Step::AgreedStart))).map(|(time, _)| *time)
    }
}

/// Further digits would only fill the log.
pub(super) fn thousandths(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}
