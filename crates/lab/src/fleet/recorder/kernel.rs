//! What Linux counts of a machine, as totals that only grow. Times are in seconds.

use std::collections::HashMap;

use anyhow::Result;
use procfs::process::{Process, Stat, StatFlags};
use procfs::{CpuInfo, CpuPressure, Current, CurrentSI, IoPressure, KernelStats, MemoryPressure};

use crate::fleet::record::{DAEMONS, GENERATORS, KERNEL, Values, thousandths};

#[derive(Default)]
pub struct Kernel {
    /// What each process or thread, known by its id and its start, had used at the last reading.
    used: HashMap<(i32, u64, &'static str), f64>,
    /// By program and by thread's name. They keep what those that have ended had used.
    totals: Values,
}

pub fn processor() -> String {
    CpuInfo::current().ok().and_then(|info| info.model_name(0).map(str::to_owned)).unwrap_or_default()
}

impl Kernel {
    pub fn read(&mut self) -> Result<Values> {
        let mut values = machine()?;
        for process in procfs::process::all_processes()?.flatten() {
            self.count(&process);
        }
        values.extend(self.totals.clone());
        values.values_mut().for_each(|value| *value = thousandths(*value));
        Ok(values)
    }

    fn count(&mut self, process: &Process) {
        let Ok(stat) = process.stat() else { return };
        let program = program(process, &stat);
        self.add(&stat, format!("program/{program}"), "user", seconds(stat.utime));
        self.add(&stat, format!("program/{program}"), "system", seconds(stat.stime));
        if ![DAEMONS, GENERATORS].contains(&program.as_str()) {
            return;
        }
        for task in process.tasks().into_iter().flatten().flatten() {
            let (Ok(stat), Ok(times)) = (task.stat(), task.schedstat()) else { continue };
            let thread = format!("thread/{program}/{}", stat.comm);
            self.add(&stat, thread.clone(), "running", times.sum_exec_runtime as f64 / 1e9);
            self.add(&stat, thread, "queued", times.run_delay as f64 / 1e9);
        }
    }

    fn add(&mut self, stat: &Stat, group: String, kind: &'static str, used: f64) {
        let growth = used - self.used.insert((stat.pid, stat.starttime, kind), used).unwrap_or(0.0);
        if growth > 0.0 {
            *self.totals.entry(format!("{group}/{kind}")).or_default() += growth;
        }
    }
}

fn program(process: &Process, stat: &Stat) -> String {
    let command = || process.cmdline().ok().and_then(|words| words.into_iter().nth(1)).unwrap_or_default();
    match stat.comm.as_str() {
        _ if stat.flags & StatFlags::PF_KTHREAD.bits() != 0 => KERNEL.to_owned(),
        "blockpool" if command() == "host" => DAEMONS.to_owned(),
        "blockpool-lab" if command() == "desktops" => GENERATORS.to_owned(),
        "blockpool-lab" if command() == "array" => "array".to_owned(),
        other => other.replace('/', "-"),
    }
}

fn seconds(ticks: u64) -> f64 {
    ticks as f64 / procfs::ticks_per_second() as f64
}

fn machine() -> Result<Values> {
    let stats = KernelStats::current()?;
    let (cpu, or_none) = (stats.total, |ticks: Option<u64>| ticks.unwrap_or(0));
    let times = [
        ("user", cpu.user + cpu.nice),
        ("system", cpu.system),
        ("interrupts", or_none(cpu.irq) + or_none(cpu.softirq)),
        ("stolen", or_none(cpu.steal)),
        ("disk", or_none(cpu.iowait)),
        ("idle", cpu.idle),
    ];
    let mut values = Values::from(times.map(|(name, ticks)| (format!("cpu/{name}"), seconds(ticks))));
    values.insert("context_switches".to_owned(), stats.ctxt as f64);
    // Not every kernel counts for how long some thread was held up.
    let pressures = [
        ("cpu", CpuPressure::current().map(|pressure| pressure.some.total)),
        ("disk", IoPressure::current().map(|pressure| pressure.some.total)),
        ("memory", MemoryPressure::current().map(|pressure| pressure.some.total)),
    ];
    for (name, micros) in pressures {
        values.extend(micros.map(|micros| (format!("held_up/{name}"), micros as f64 / 1e6)));
    }
    for (name, device) in procfs::net::dev_status()? {
        values.insert(format!("sent/{name}"), device.sent_bytes as f64);
        values.insert(format!("received/{name}"), device.recv_bytes as f64);
    }
    let resent = procfs::net::snmp().map(|snmp| snmp.tcp_retrans_segs as f64);
    values.extend(resent.map(|segments| ("segments_resent".to_owned(), segments)));
    Ok(values)
}
