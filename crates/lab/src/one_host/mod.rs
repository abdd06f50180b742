//! `blockpool-lab one-host`: the most that one host serves, with any version's programs.

mod fio;

use crate::cluster::{ArraySpec, Lab, LabSpec, Node};
use crate::scenario::{self, Rival, Scale, Scenario, Setup};
use anyhow::{Context, Result};
use fio::{Amount, DEPTH, Direction, Load, Timing};
use std::path::{Path, PathBuf};
use std::time::Duration;

const HOSTS: usize = 4;
const HOST_MEMORY_BYTES: u64 = 8_000_000_000;
const DISKS: usize = 8;
/// A figure of fio is the median of so many runs.
const PASSES: usize = 3;

#[derive(clap::Args)]
pub struct OneHost {
    /// The folder of another version's two programs
    #[arg(long)]
    programs: Option<PathBuf>,
    /// Measure only these
    #[arg(long, value_delimiter = ',', default_value = "reads,writes,long-writes,boots,storm")]
    only: Vec<Part>,
    /// The length of each timed run
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    time: Duration,
    /// How many MiB each of the eight disks writes in one run. It reads twice as many from other hosts
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u64).range(4..=256))]
    mib: u64,
    /// Set `host.clock_may_stop` [default: false in the scenarios, and otherwise what the hosts find]
    #[arg(long, value_name = "BOOL")]
    clock_may_stop: Option<bool>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Part {
    Reads,
    Writes,
    /// More than the buffers take, so logging sets the pace
    LongWrites,
    /// The scenario warm-boots
    Boots,
    /// The scenario storm-small, for its CPU time
    Storm,
}

impl OneHost {
    /// Prints a Markdown table, a row at a time.
    pub fn run(self) -> Result<()> {
        println!("| measure | figure | all hosts' CPU for a request, µs |\n|---|--:|--:|");
        self.only.iter().try_for_each(|part| match part {
            Part::Reads => self.reads(tempfile::tempdir()?.path()),
            Part::Writes => self.writes(tempfile::tempdir()?.path()),
            Part::LongWrites => self.long_writes(tempfile::tempdir()?.path()),
            Part::Boots => self.scenario(Scenario::WarmBoots, "33 warm boots, median wait, s"),
            Part::Storm => self.scenario(Scenario::StormSmall, "`storm-small`, median wait, s"),
        })
    }

    /// Each clone reads a part of the image of its own.
    fn reads(&self, dir: &Path) -> Result<()> {
        let (lab, image, part_bytes) = (self.lab(dir)?, dir.join("image"), 2 * (self.mib << 20));
        fio::make_image(&image, DISKS as u64 * part_bytes)?;
        lab.run(&["image", "import", "image", &image.to_string_lossy()])?;
        std::fs::remove_file(image)?;
        let clones = |host| clones_on(&lab, host);
        let once = Load::once(Direction::Read, fio::IMAGE_RECORD_BYTES, part_bytes);
        let (local, check) = (clones(0)?, Load { direction: Direction::Check, ..once });
        check.run(&lab, &local)?;
        let timed = |request_bytes| Load { request_bytes, amount: Amount::For(self.time), ..once };
        for kib in [4, 1024] {
            let alone = median(|_| Load { depth: 1, ..timed(kib << 10) }.run(&lab, &local[..1]))?;
            print_latency(&format!("One read of {kib} KiB"), alone);
        }
        for kib in [4, 64] {
            print_rate("Reads", kib, median(|_| timed(kib << 10).run(&lab, &local))?);
        }
        check.run(&lab, &local)?;
        let timing = median(|pass| check.run(&lab, &clones(pass + 1)?))?;
        // A home that answers late is passed over.
        let (mut from_array, mut all, name) = (0.0, 0.0, "blockpool_read_bytes_total");
        for host in 1..=PASSES {
            let metrics = lab.metrics(Node::Host(host))?;
            from_array += metrics.get(name, "source=\"array\"");
            all += metrics.sum(name);
        }
        let name = format!("Reads from other hosts ({:.0}% from the array)", 100.0 * from_array / all);
        print_rate(&name, fio::IMAGE_RECORD_BYTES >> 10, timing);
        Ok(())
    }

    /// Each run fits the buffers.
    fn writes(&self, dir: &Path) -> Result<()> {
        let part_bytes = self.mib << 20;
        let (lab, disks) = self.empty_disks(dir, part_bytes)?;
        for (kib, bytes) in [(4, part_bytes / 16), (1024, part_bytes / 4)] {
            let load = Load { depth: 1, ..Load::once(Direction::Write, kib << 10, bytes) };
            print_latency(&format!("One write of {kib} KiB"), median(|_| write_and_check(load, &lab, &disks[..1]))?);
        }
        for (kib, bytes) in [(4, part_bytes / 4), (64, part_bytes), (1024, part_bytes)] {
            let load = Load::once(Direction::Write, kib << 10, bytes);
            print_rate("Writes", kib, median(|_| write_and_check(load, &lab, &disks))?);
        }
        Ok(())
    }

    fn long_writes(&self, dir: &Path) -> Result<()> {
        let load = Load::once(Direction::Write, 1 << 20, 4 * (self.mib << 20));
        let (lab, disks) = self.empty_disks(dir, load.part_bytes)?;
        write_and_check(load, &lab, &disks).map(|timing| print_rate("Writes for four times as long", 1024, timing))
    }

    fn empty_disks(&self, dir: &Path, part_bytes: u64) -> Result<(Lab, Vec<String>)> {
        let (lab, image) = (self.lab(dir)?, dir.join("zeros"));
        // In 0.2.0 a small disk has a small redo log, which would hold its writes up.
        std::fs::File::create(&image)?.set_len(4 * DISKS as u64 * part_bytes)?;
        lab.run(&["image", "import", "image", &image.to_string_lossy()])?;
        clones_on(&lab, 0).map(|disks| (lab, disks))
    }

    fn scenario(&self, scenario: Scenario, name: &str) -> Result<()> {
        let setup = Setup::new(scenario, Rival::Blockpool, Scale::of(scenario));
        let report = scenario::run(&Setup { programs: self.programs.clone(), settings: self.settings(), ..setup })?;
        let figure = |path| report.figure(path).with_context(|| format!("the report lacks {path}"));
        println!("| {name} | {:.2} | {:.1} |", figure("wait_s/median")?, figure("hosts/cpu_us_per_request")?);
        Ok(())
    }

    fn settings(&self) -> Vec<String> {
        Vec::from_iter(self.clock_may_stop.map(|may_stop| format!("host.clock_may_stop={may_stop}")))
    }

    /// Its array has no limits.
    fn lab(&self, dir: &Path) -> Result<Lab> {
        let array = ArraySpec { iops: 1_000_000, latency: Duration::ZERO, ..ArraySpec::default() };
        let (programs, settings) = (self.programs.clone(), self.settings());
        Lab::up(
            &dir.join("lab"),
            &LabSpec { hosts: HOSTS, memory_bytes: HOST_MEMORY_BYTES, array, programs, settings, ..LabSpec::default() },
        )
    }
}

/// Clones the image, and gives their URIs.
fn clones_on(lab: &Lab, host: usize) -> Result<Vec<String>> {
    let has_attachments = lab.run(&["disk", "attach", "--help"]).is_ok();
    let make_one = |number| {
        let disk = format!("vm-{host}-{number}");
        lab.run(&["disk", "clone", "--from", "image", &disk])?;
        Ok(match has_attachments {
            true => lab.attach(&disk, host, &["--multi-conn"])?.uri,
            false => lab.host(host).nbd.replace("{disk}", &disk),
        })
    };
    (0..DISKS).map(make_one).collect()
}

fn write_and_check(load: Load, lab: &Lab, disks: &[String]) -> Result<Timing> {
    lab.run(&["drain"])?;
    let timing = load.run(lab, disks)?;
    Load { direction: Direction::Check, depth: DEPTH, ..load }.run(lab, disks).map(|_| timing)
}

fn median(pass: impl FnMut(usize) -> Result<Timing>) -> Result<Timing> {
    let mut timings = (0..PASSES).map(pass).collect::<Result<Vec<_>>>()?;
    timings.sort_by(|a, b| a.per_second.total_cmp(&b.per_second));
    Ok(timings[PASSES / 2])
}

fn print_latency(name: &str, timing: Timing) {
    println!("| {name}, µs | {:.1} | {:.1} |", timing.p50_micros, timing.cpu_micros);
}

fn print_rate(name: &str, kib: u64, Timing { per_second, cpu_micros, .. }: Timing) {
    match kib {
        4 => println!("| {name}, 4 KiB, thousands a second | {:.0} | {cpu_micros:.1} |", per_second / 1e3),
        _ => println!("| {name}, {kib} KiB, GB/s | {:.2} | {cpu_micros:.1} |", per_second * (kib << 10) as f64 / 1e9),
    }
}
