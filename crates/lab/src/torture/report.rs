//! What a run found, for people and as a line of JSON.

use super::check::Verdict;
use super::fault::Fault;
use super::guest::Guest;
use super::history::{Action, History, Request, Time, Via};
use anyhow::{Result, bail};
use serde::Serialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::path::PathBuf;

#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// What was run, and what was measured in that scenario alone.
    #[serde(flatten)]
    pub figures: Value,
    pub passed: bool,
    pub faults: u64,
    pub faults_by_kind: BTreeMap<Fault, u64>,
    pub episodes_with_full_buffers: u64,
    pub migrations: u64,
    pub guest_restarts: u64,
    pub requests: usize,
    pub read_ms: Value,
    pub write_ms: Value,
    #[serde(flatten)]
    pub verdict: Verdict,
    /// The folder with the logs and the record, if a promise was broken.
    pub evidence: Option<PathBuf>,
}

impl Report {
    pub(super) fn count_fault(&mut self, fault: Fault) {
        self.faults += 1;
        *self.faults_by_kind.entry(fault).or_default() += 1;
    }

    pub(super) fn count_moves(&mut self, guests: &[Guest]) {
        self.migrations = guests.iter().map(|guest| guest.moves().0).sum();
        self.guest_restarts = guests.iter().map(|guest| guest.moves().1).sum();
    }

    /// Takes the latencies of all that guests have asked so far.
    pub(super) fn measure(&mut self, history: &History) {
        let is_served = |it: &&Request| it.is_done() && matches!(history.connection_of(it).via, Via::Host(_));
        let latencies = |wanted: fn(Action) -> bool| {
            let requests = history.requests.iter().filter(is_served).filter(|request| wanted(request.action));
            percentiles(requests.map(|request| request.answered - request.sent).collect())
        };
        self.read_ms = latencies(|action| action == Action::Read);
        self.write_ms = latencies(|action| action.written().is_some());
    }

    pub(super) fn conclude(&mut self, history: &History, verdict: Verdict) {
        (self.requests, self.passed, self.verdict) = (history.requests.len(), verdict.is_clean(), verdict);
    }

    /// Prints the findings, then the line of JSON. Fails if a promise was broken.
    pub fn print(&self) -> Result<()> {
        for (promise, evidence) in &self.verdict.examples {
            println!("BROKEN {promise:?}: {evidence}");
        }
        println!("{} faults, {} migrations, {} requests", self.faults, self.migrations, self.requests);
        for (promise, checked) in &self.verdict.checked {
            let broken = self.verdict.broken.get(promise).copied().unwrap_or(0);
            println!("  {:<26}{checked:>12} checked{broken:>10} broken", format!("{promise:?}"));
        }
        println!("{}", serde_json::to_string(self)?);
        match &self.evidence {
            Some(dir) => bail!("a promise was broken; the logs and the record are in {}", dir.display()),
            None => Ok(()),
        }
    }
}

/// Nearest rank, in milliseconds.
pub(super) fn percentiles(mut times: Vec<Time>) -> Value {
    times.sort_unstable();
    let at = |share: f64| {
        let rank = (share * times.len() as f64).ceil() as usize;
        times.get(rank.saturating_sub(1)).map(|time| (*time / 1000) as f64 / 1000.0)
    };
    json!({"count": times.len(), "p50": at(0.5), "p99": at(0.99), "p99.9": at(0.999), "max": at(1.0)})
}
