//! One round: new content, a new cluster, and each job on nbdkit and on blockpool in turn.

use super::figure::{Figure, Target};
use super::fio::{Job, Timing, Until, cpu_time};
use super::rivals::{Nbdkit, round_trip_micros};
use crate::cluster::{Lab, LabSpec, Node};
use anyhow::{Result, ensure};
use blockpool_block::Random;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

const HOSTS: usize = 4;
const HOST_MEMORY_BYTES: u64 = 2 << 30;
const IMAGE_BYTES: u64 = 512 << 20;
/// The working set of local hits and of writes.
const SPAN_BYTES: u64 = 128 << 20;

pub struct Round<'a> {
    dir: &'a Path,
    content: Vec<u8>,
    nbdkit: Nbdkit,
    time: Duration,
    pub figures: Vec<Figure>,
}

impl Round<'_> {
    pub fn new(dir: &Path, seed: u64, time: Duration) -> Result<Round<'_>> {
        let mut random = Random::new(seed);
        let content: Vec<u8> = (0..IMAGE_BYTES / 8).flat_map(|_| random.next_u64().to_le_bytes()).collect();
        std::fs::write(dir.join("image"), &content)?;
        Ok(Round { nbdkit: Nbdkit::start(dir, &dir.join("image"))?, dir, content, time, figures: Vec::new() })
    }

    /// A desktop's clone, whose blocks are in its own host's memory or in the pool.
    pub fn reads(&mut self) -> Result<()> {
        let lab = self.lab("reads", 1)?;
        lab.run(&["image", "import", "image", &self.dir.join("image").to_string_lossy()])?;
        lab.run(&["disk", "clone", "vm-0", "vm-1", "vm-2", "--from", "image"])?;
        let disks = (0..3).map(|host| attach(&lab, host, &format!("vm-{host}"))).collect::<Result<Vec<_>>>()?;
        self.check_clone(&disks[0])?;

        let job = Job { span_bytes: SPAN_BYTES, ..self.job(false) };
        // The first run makes the local copies.
        Job { deep: true, ..job }.run(&disks[0], &[])?;
        let (ours, rival) = self.read_from("local", &lab, 0, &disks[0], job)?;
        self.latency("local hit", ours, rival);
        let (ours, rival) = self.read_from("local", &lab, 0, &disks[0], Job { deep: true, ..job })?;
        self.throughput("local hit", ours, rival, Target::AtLeast(1.0), Target::AtMost(0.5));

        // Each block is read once, and few enough of them that reading ahead can't make them local.
        let job = Job { span_bytes: IMAGE_BYTES, until: Until::Requests(8000), ..job };
        let (ours, rival) = self.read_from("remote", &lab, 1, &disks[1], job)?;
        self.latency("remote hit", ours, rival);
        let one_block = ours.p50_micros;
        let (ours, _) = self.read_from(
            "remote",
            &lab,
            2,
            &disks[2],
            Job { request_bytes: 128 << 10, until: Until::Requests(300), ..job },
        )?;
        self.add(
            "remote 128 KiB p50 against a round trip, µs",
            ours.p50_micros,
            round_trip_micros()?,
            Target::AtMost(3.0),
        );
        self.add("remote 128 KiB p50 against a remote hit, µs", ours.p50_micros, one_block, Target::None);
        disks.iter().try_for_each(|disk| self.check_clone(disk))
    }

    pub fn writes(&mut self, replicas: usize) -> Result<()> {
        let lab = self.lab(&format!("writes-{replicas}"), replicas)?;
        lab.run(&["disk", "create", "vm", "--size", &SPAN_BYTES.to_string()])?;
        let (name, disk, job) = (format!("write N={replicas}"), attach(&lab, 0, "vm")?, self.job(true));
        let (rival, ours) = (self.nbdkit.run(job)?, job.run(&disk, &pids(&lab))?);
        self.latency(&name, ours, rival);
        let job = Job { deep: true, ..job };
        let (rival, ours) = (self.nbdkit.run(job)?, job.run(&disk, &pids(&lab))?);
        self.throughput(&name, ours, rival, Target::None, Target::None);

        let written = read_whole(&disk)?;
        lab.run(&["drain"])?;
        let volume = lab.array().map(|array| array.nbd.replace("{disk}", "vm")).unwrap_or_default();
        ensure!(read_whole(&volume)? == written, "after the drain, the array differs from the disk");
        if replicas == 1 { self.idle(&lab, &disk) } else { Ok(()) }
    }

    /// The owner of a disk whose client is connected and silent.
    fn idle(&mut self, lab: &Lab, disk: &str) -> Result<()> {
        let runtime = tokio::runtime::Runtime::new()?;
        let client = runtime.block_on(blockpool_nbd::Client::connect(&disk.parse()?))?;
        runtime.block_on(client.write(0, &[1; 4096]))?;
        lab.run(&["drain"])?;
        let before = cpu_time(&pids(lab)[..1])?;
        std::thread::sleep(self.time);
        let share = (cpu_time(&pids(lab)[..1])? - before).div_duration_f64(self.time);
        self.add("idle owner against a core, %", share * 100.0, 100.0, Target::AtMost(0.01));
        Ok(())
    }

    fn lab(&self, name: &str, replicas: usize) -> Result<Lab> {
        let spec = LabSpec { hosts: HOSTS, memory_bytes: HOST_MEMORY_BYTES, replicas, ..LabSpec::default() };
        Lab::up(&self.dir.join(name), &spec)
    }

    fn job(&self, write: bool) -> Job {
        Job { write, request_bytes: 4096, deep: false, span_bytes: SPAN_BYTES, until: Until::Time(self.time) }
    }

    /// Fails unless most blocks came from `source`, or the median would be of something else.
    fn read_from(&self, source: &str, lab: &Lab, host: usize, uri: &str, job: Job) -> Result<(Timing, Timing)> {
        let (rival, name) = (self.nbdkit.run(job)?, "blockpool_read_bytes_total");
        let before = lab.metrics(Node::Host(host))?;
        let ours = job.run(uri, &pids(lab))?;
        let (after, label) = (lab.metrics(Node::Host(host))?, format!("source=\"{source}\""));
        let share = (after.get(name, &label) - before.get(name, &label)) / (after.sum(name) - before.sum(name));
        ensure!(share > 0.6, "only {:.0}% of the reads were {source}", share * 100.0);
        Ok((ours, rival))
    }

    fn check_clone(&self, uri: &str) -> Result<()> {
        ensure!(read_whole(uri)? == self.content, "{uri} gave wrong bytes");
        Ok(())
    }

    fn latency(&mut self, name: &str, ours: Timing, rival: Timing) {
        self.add(&format!("{name} p50, µs"), ours.p50_micros, rival.p50_micros, Target::None);
        self.add(&format!("{name} p99, µs"), ours.p99_micros, rival.p99_micros, Target::None);
        self.add(&format!("{name} CPU at depth 1, µs"), ours.cpu_micros, rival.cpu_micros, Target::None);
    }

    fn throughput(&mut self, name: &str, ours: Timing, rival: Timing, rate: Target, cpu: Target) {
        self.add(&format!("{name} at 4 x 32, thousands a second"), ours.per_second / 1e3, rival.per_second / 1e3, rate);
        self.add(&format!("{name} CPU at 4 x 32, µs"), ours.cpu_micros, rival.cpu_micros, cpu);
    }

    fn add(&mut self, name: &str, ours: f64, rival: f64, target: Target) {
        self.figures.push(Figure { name: name.into(), ours, rival, target });
    }
}

/// Gives the URI. fio and nbdcopy open several connections at once.
fn attach(lab: &Lab, host: usize, disk: &str) -> Result<String> {
    Ok(lab.attach(disk, host, &["--multi-conn"])?.uri)
}

fn pids(lab: &Lab) -> Vec<u32> {
    lab.hosts().iter().map(|host| host.pid).collect()
}

fn read_whole(uri: &str) -> Result<Vec<u8>> {
    let output = Command::new("nbdcopy").args(["--request-size=2097152", uri, "-"]).output()?;
    ensure!(output.status.success(), "can't read {uri}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}
