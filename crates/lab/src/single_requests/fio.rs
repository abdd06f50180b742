//! One run of fio's NBD engine, and the CPU that the servers spent on it.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::process::Command;
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub write: bool,
    pub request_bytes: u64,
    /// Four connections at depth 32, and not one at depth 1.
    pub deep: bool,
    pub span_bytes: u64,
    pub until: Until,
}

#[derive(Clone, Copy, Debug)]
pub enum Until {
    Time(Duration),
    /// No place is asked for twice.
    Requests(u64),
}

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub p50_micros: f64,
    pub p99_micros: f64,
    pub per_second: f64,
    pub cpu_micros: f64,
}

impl Job {
    pub fn run(self, uri: &str, servers: &[u32]) -> Result<Timing> {
        let (connections, depth) = if self.deep { (4, 32) } else { (1, 1) };
        let direction = if self.write { "write" } else { "read" };
        let mut fio = Command::new("fio");
        fio.args([
            "--name=single-requests",
            "--ioengine=nbd",
            "--group_reporting",
            "--output-format=json",
            "--randrepeat=0",
        ]);
        // Every write has content of its own, so nothing is saved by deduplication.
        fio.args(self.write.then_some("--refill_buffers"));
        fio.args([format!("--uri={uri}"), format!("--rw=rand{direction}"), "--lat_percentiles=1".into()]);
        fio.args([format!("--bs={}", self.request_bytes), format!("--size={}", self.span_bytes)]);
        fio.args([format!("--numjobs={connections}"), format!("--iodepth={depth}")]);
        match self.until {
            Until::Time(time) => fio.args(["--time_based".into(), format!("--runtime={}ms", time.as_millis())]),
            Until::Requests(count) => fio.arg(format!("--number_ios={count}")),
        };
        time(fio, self.write, servers)
    }
}

/// Runs fio, which must report one group in JSON.
pub fn time(mut fio: Command, is_writing: bool, servers: &[u32]) -> Result<Timing> {
    let direction = if is_writing { "write" } else { "read" };
    let cpu_before = cpu_time(servers)?;
    let output = fio.output().context("can't run fio; `scripts/install-tools test` installs it")?;
    let cpu = cpu_time(servers)? - cpu_before;
    ensure!(output.status.success(), "fio failed: {}", String::from_utf8_lossy(&output.stderr));

    // The engine prints a line of its own before the report.
    let start = output.stdout.iter().position(|byte| *byte == b'{').unwrap_or(0);
    let report: Value = serde_json::from_slice(&output.stdout[start..])?;
    let figures = &report["jobs"][0][direction];
    let number = |value: &Value| value.as_f64().context("fio's report lacks a figure");
    Ok(Timing {
        p50_micros: number(&figures["lat_ns"]["percentile"]["50.000000"])? / 1e3,
        p99_micros: number(&figures["lat_ns"]["percentile"]["99.000000"])? / 1e3,
        per_second: number(&figures["iops"])?,
        cpu_micros: cpu.as_secs_f64() * 1e6 / number(&figures["total_ios"])?,
    })
}

/// Of these processes together, their threads that have ended included.
pub fn cpu_time(pids: &[u32]) -> Result<Duration> {
    let of_one = |pid: &u32| {
        let (mut clock, mut reading) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: both calls only write through the pointers, which are to live values of the right types.
        let read = unsafe {
            libc::clock_getcpuclockid(pid.cast_signed(), &mut clock) == 0
                && libc::clock_gettime(clock, &mut reading) == 0
        };
        ensure!(read, "process {pid} has ended");
        Ok(Duration::new(reading.tv_sec.cast_unsigned(), reading.tv_nsec as u32))
    };
    pids.iter().map(of_one).sum()
}
