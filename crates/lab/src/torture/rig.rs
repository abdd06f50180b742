//! A lab with a recorder on it: what every test here starts from.

use super::check::{Promise, Verdict, check};
use super::dialler::{COMMAND_LIMIT, Dialler, Grant};
use super::file_server::FileServer;
use super::guest::Guest;
use super::history::{Action, Export, Recorder, Time, Via, What};
use super::line::{Line, lock};
use super::report::Report;
use super::stamp::{SECTOR_BYTES, Stamp};
use super::workload::{COMMON_CONTENT, Order};
use crate::cluster::{Backend, DiskStatus, Lab, LabSpec, Manager, Node};
use crate::stored::{self, Rings, Storage};
use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use std::fs::{self, File};
use std::path::Path;
use std::process::Stdio;
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

/// When to call the cluster stuck. How fast it should be is a matter for the benchmarks.
pub const STUCK_AFTER: Duration = Duration::from_secs(90);
/// A long wait says this often what it is for.
const NOTE_EVERY: Duration = Duration::from_secs(5);

/// What a host may use beyond `--memory`.
const MEMORY_SLACK_BYTES: u64 = 48 << 20;

pub struct Rig<'a> {
    pub lab: &'a Lab,
    pub recorder: Recorder,
    pub dialler: Dialler,
    /// Has one thread, so that a hang-up has happened before the guest's next connection is made.
    pub runtime: Runtime,
    /// Each of the clerks' rounds shares this. Their deletes wait for fences, so an absence takes it for itself.
    pub fences_come: RwLock<()>,
    verdict: Mutex<Verdict>,
    _files: Option<FileServer>,
}

/// How the guests' manager reaches the cluster.
#[derive(Clone, Copy)]
pub enum Managed {
    /// Each command is a process, which may take this many times longer than usual. It outlives the loss of etcd.
    ByCommands { slowdown: u32 },
    /// For hundreds of guests.
    AsLoad,
}

/// Runs `test` on a new lab, and judges the record even if the test got stuck. The folder is kept only if a promise
/// was broken, and then also holds the record.
pub fn on_new_lab(
    dir: &Path,
    spec: &LabSpec,
    managed: Managed,
    test: impl FnOnce(&Rig, &mut Report) -> Result<()> + Send,
) -> Result<Report> {
    let lab = Lab::up(dir, spec)?;
    let report = lab.within_network(|| {
        let rig = Rig::new(&lab, managed)?;
        let _context = rig.runtime.enter();
        let mut report = Report::default();
        let outcome = test(&rig, &mut report);
        if let Err(error) = &outcome {
            rig.recorder.note(format!("stuck: {error:#}"));
            rig.save_state();
        }
        rig.expect(Promise::Recovers, outcome.is_ok(), || {
            outcome.map_or_else(|why| format!("{why:#}"), |()| String::new())
        });
        lab.down()?;
        rig.check_mount_points();
        rig.judge(report)
    })?;
    drop(lab);
    if report.passed {
        fs::remove_dir_all(dir)?;
    }
    Ok(report)
}

impl<'a> Rig<'a> {
    fn new(lab: &'a Lab, managed: Managed) -> Result<Rig<'a>> {
        let recorder = Recorder::start();
        let hosts = lab.hosts().into_iter().map(|host| host.nbd).collect();
        let stand_in = lab.array().filter(|_| lab.spec().backend == Backend::StandIn);
        let files = stand_in.is_none().then(|| FileServer::start(lab)).transpose()?;
        let array = stand_in.map_or_else(|| FileServer::uri(lab), |array| array.nbd).into();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (manager, command_limit) = match managed {
            Managed::ByCommands { slowdown } => (Manager::by_commands(lab)?, COMMAND_LIMIT * slowdown),
            Managed::AsLoad => (runtime.block_on(Manager::for_load(lab))?, COMMAND_LIMIT),
        };
        let dialler = Dialler { recorder: recorder.clone(), hosts, array, manager: Arc::new(manager), command_limit };
        let (fences_come, verdict) = Default::default();
        Ok(Rig { lab, recorder, dialler, runtime, fences_come, verdict, _files: files })
    }

    /// With the lab down they are bare, and show whatever was written there while a mount was missing.
    fn check_mount_points(&self) {
        let users = self.hosts().into_iter().map(Some).chain([None]);
        for user in users.filter(|_| self.lab.spec().backend == Backend::Mount) {
            let entries = fs::read_dir(self.lab.mount_point(user)).into_iter().flatten().flatten();
            let strays: Vec<_> = entries.map(|entry| entry.path()).collect();
            self.expect(Promise::NothingIsLeftBehind, strays.is_empty(), || {
                format!("a bare mount point got {strays:?}")
            });
        }
    }

    fn judge(&self, mut report: Report) -> Result<Report> {
        let (history, mut verdict) = (self.recorder.history(), lock(&self.verdict).clone());
        check(&history, &mut verdict);
        report.conclude(&history, verdict);
        if !report.passed {
            history.save(&self.lab.dir().join("record.jsonl"))?;
            report.evidence = Some(self.lab.dir().to_owned());
        }
        Ok(report)
    }

    /// What the operator's commands and the hosts' metrics say of a cluster that is stuck.
    fn save_state(&self) {
        for (file, arguments) in
            [("disks.json", &["disk", "list", "--json"][..]), ("status.json", &["status", "--json"])]
        {
            if let Ok(output) = self.lab.command(arguments).output() {
                let _ = fs::write(self.lab.dir().join(file), [output.stdout, output.stderr].concat());
            }
        }
        for host in self.hosts() {
            if let Ok(metrics) = self.lab.metrics(host) {
                let _ = fs::write(self.lab.log_path(host).with_extension("metrics"), metrics.0);
            }
        }
    }

    pub fn expect(&self, promise: Promise, kept: bool, evidence: impl FnOnce() -> String) {
        lock(&self.verdict).expect(promise, kept, evidence);
    }

    pub fn hosts(&self) -> Vec<Node> {
        (0..self.lab.spec().hosts).map(Node::Host).collect()
    }

    pub fn name(&self, export: usize) -> String {
        self.recorder.history().exports[export].name.clone()
    }

    pub fn size_bytes(&self, export: usize) -> u64 {
        u64::from(self.recorder.history().exports[export].sectors) * SECTOR_BYTES as u64
    }

    /// The export that has this one's name now.
    pub fn latest_namesake(&self, export: usize) -> usize {
        let exports = &self.recorder.history().exports;
        exports.iter().rposition(|other| other.name == exports[export].name).unwrap_or(export)
    }

    pub fn add_export(&self, export: Export) -> usize {
        let exports = &mut self.recorder.history().exports;
        exports.push(export);
        exports.len() - 1
    }

    /// Images with different `shift_sectors` hold the same blocks at different addresses.
    pub fn import_image(&self, name: &str, bytes: u64, shift_sectors: u32) -> Result<usize> {
        let (sectors, initial) = ((bytes / SECTOR_BYTES as u64) as u32, COMMON_CONTENT.after(shift_sectors));
        let file = self.lab.dir().join("image.raw");
        fs::write(&file, initial.generate(sectors))?;
        self.operate(&["image", "import", name, &file.display().to_string(), "--reuse-name"])?;
        fs::remove_file(file)?;
        Ok(self.add_export(Export { name: name.to_owned(), sectors, initial, is_deleted: false }))
    }

    pub fn clone_disk(&self, name: &str, image: usize) -> Result<usize> {
        let image = self.recorder.history().exports[image].clone();
        self.operate(&["disk", "clone", name, "--from", &image.name, "--reuse-name"])?;
        Ok(self.add_export(Export { name: name.to_owned(), ..image }))
    }

    pub fn create_disk(&self, name: &str, bytes: u64) -> Result<usize> {
        self.operate(&["disk", "create", name, "--size", &bytes.to_string(), "--reuse-name"])?;
        let sectors = (bytes / SECTOR_BYTES as u64) as u32;
        Ok(self.add_export(Export { name: name.to_owned(), sectors, initial: Stamp::ZERO, is_deleted: false }))
    }

    /// Runs an operator's command, and ends it if it is stuck.
    pub fn operate(&self, arguments: &[&str]) -> Result<()> {
        self.operate_within(STUCK_AFTER, arguments)
    }

    pub fn operate_within(&self, limit: Duration, arguments: &[&str]) -> Result<()> {
        let log = self.lab.dir().join("logs/operator.log");
        let errors = File::options().create(true).append(true).open(&log)?;
        let mut child = self.lab.command(arguments).stdout(Stdio::null()).stderr(errors).spawn()?;
        let began = Instant::now();
        while child.try_wait()?.is_none() && began.elapsed() < limit {
            std::thread::sleep(Duration::from_millis(2));
        }
        let _ = child.kill();
        let (status, command) = (child.wait()?, arguments[..arguments.len().min(5)].join(" "));
        if began.elapsed() > NOTE_EVERY {
            self.recorder.note(format!("`{command}` took {:.1?}", began.elapsed()));
        }
        ensure!(status.success(), "`blockpool {command}` failed or hung ({status}; see {})", log.display());
        Ok(())
    }

    pub fn drain(&self, disks: &[usize]) -> Result<()> {
        let names: Vec<String> = disks.iter().map(|disk| self.name(*disk)).collect();
        let began = self.recorder.now();
        self.operate(&["drain"].into_iter().chain(names.iter().map(String::as_str)).collect::<Vec<_>>())?;
        disks.iter().for_each(|&export| self.recorder.event(began, What::Drain { export }));
        Ok(())
    }

    pub fn status(&self, disk: usize) -> Result<DiskStatus> {
        let name = self.name(disk);
        self.lab.disks()?.into_iter().find(|row| row.name == name).with_context(|| format!("{name} is not listed"))
    }

    /// By the lab's own reading of the disk's redo log.
    pub fn rings(&self, disk: &str) -> Result<Rings> {
        stored::read_rings(&Storage::of_lab(self.lab), disk)
    }

    /// The operator's word, which is refused while the host still seems to run.
    pub fn report_off(&self, host: Node) -> Result<()> {
        self.eventually(|| self.operate(&["fence", &host.to_string(), "--powered-off"]))
    }

    /// Asks until `attempt` succeeds. Its last error says what the cluster is stuck on.
    pub fn eventually<T>(&self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let (began, mut note_after) = (Instant::now(), NOTE_EVERY);
        loop {
            match attempt() {
                Err(error) if began.elapsed() > STUCK_AFTER => bail!("after {STUCK_AFTER:?}, {error:#}"),
                Err(error) if began.elapsed() > note_after => {
                    self.recorder.note(format!("after {note_after:?}, {error:#}"));
                    note_after += NOTE_EVERY;
                }
                Err(_) => std::thread::sleep(Duration::from_millis(50).max(began.elapsed() / 20)),
                Ok(value) => return Ok(value),
            }
        }
    }

    /// Waits until the operator's listing has shown each disk with all its copies, and none of them on `down`.
    pub fn await_copies(&self, down: &[Node]) -> Result<()> {
        let is_down = |name: &String| down.iter().any(|host| host.to_string() == *name);
        let mut whole = std::collections::HashSet::new();
        self.eventually(|| {
            let mut short = None;
            for row in self.lab.disks()? {
                let is_whole = match row.state.as_str() {
                    "clean" | "dirty" => !row.short_of_copies && !row.peers.iter().any(is_down),
                    _ => false,
                };
                let has_lost_owner = !row.peers.is_empty() && row.owner.iter().any(is_down);
                if is_whole && !has_lost_owner {
                    whole.insert(row.name);
                } else if !whole.contains(&row.name) {
                    short = Some(row);
                }
            }
            short.map_or(Ok(()), |row| bail!("copies are not restored: {row:?}"))
        })
    }

    /// Waits until `progress` has passed `since` for every guest.
    pub fn await_guests(&self, guests: &[Guest], since: Time, progress: fn(&Guest) -> Time) -> Result<()> {
        self.eventually(|| match guests.iter().find(|guest| progress(guest) < since) {
            Some(guest) => bail!("{} makes no progress on {:?}", self.name(guest.export), guest.host().map(Node::Host)),
            None => Ok(()),
        })
    }

    pub fn stop_guests(&self, guests: &[Guest]) -> Result<()> {
        guests.iter().for_each(Guest::stop);
        self.eventually(|| match guests.iter().find(|guest| !guest.has_stopped()) {
            Some(guest) => bail!("{} has requests that are never answered", self.name(guest.export)),
            None => Ok(()),
        })
    }

    /// Starts hosts that have ended, and waits until they serve.
    pub fn start_hosts(&self, hosts: &[Node]) -> Result<()> {
        hosts.iter().try_for_each(|host| self.lab.start(*host))?;
        hosts.iter().try_for_each(|host| self.lab.wait_until_serving(*host))
    }

    /// For a host that torture has not ended: it must be running, within its memory.
    pub fn inspect(&self, host: Node) -> Result<u64> {
        let status =
            procfs::process::Process::new(self.lab.pid(host).cast_signed()).and_then(|process| process.status());
        let is_running = self.lab.is_running(host);
        self.expect(Promise::HostsDoNotCrash, is_running, || format!("{host} ended: {}", self.lab.last_words(host)));
        ensure!(is_running, "{host} has crashed");
        let peak_kib = status.ok().and_then(|status| status.vmhwm);
        let (peak_bytes, limit_bytes) =
            (peak_kib.unwrap_or(0) << 10, self.lab.spec().memory_bytes + MEMORY_SLACK_BYTES);
        self.expect(Promise::MemoryIsBounded, peak_bytes <= limit_bytes, || {
            format!("{host} has used {} MiB, where {} are allowed", peak_bytes >> 20, limit_bytes >> 20)
        });
        Ok(peak_bytes)
    }

    pub fn connect(&self, export: usize, via: Via) -> Result<Line> {
        self.eventually(|| self.runtime.block_on(self.dialler.connect(export, via)))
    }

    /// Attaches the disk to this host, and opens it there.
    pub fn start_vm(&self, export: usize, host: usize) -> Result<Line> {
        self.open(self.attach(export, host)?)
    }

    pub fn attach(&self, export: usize, host: usize) -> Result<Grant> {
        let dialler = Dialler { command_limit: STUCK_AFTER, ..self.dialler.clone() };
        self.eventually(|| self.runtime.block_on(dialler.attach(export, host)))
    }

    pub fn open(&self, grant: Grant) -> Result<Line> {
        self.eventually(|| self.runtime.block_on(self.dialler.open(grant)))
    }

    /// Runs `disk delete` or `disk release` until it succeeds, for a disk whose VMs have ended.
    pub fn remove_disk(&self, verb: &str, disk: usize) -> Result<()> {
        self.eventually(|| {
            self.runtime.block_on(self.dialler.detach_all(disk))?;
            self.operate(&["disk", verb, &self.name(disk)])
        })
    }

    /// Sends the requests, a few at a time, and waits until all have succeeded.
    pub fn perform(&self, line: &Line, orders: impl IntoIterator<Item = Order>) -> Result<()> {
        self.perform_within(STUCK_AFTER, line, orders)
    }

    /// `limit` is for each request.
    pub fn perform_within(&self, limit: Duration, line: &Line, orders: impl IntoIterator<Item = Order>) -> Result<()> {
        self.runtime.block_on(perform(limit, line, orders))
    }

    pub fn reads_of_all(&self, export: usize) -> Vec<Order> {
        const STEP: u32 = 512;
        let sectors = self.recorder.history().exports[export].sectors;
        (0..sectors).step_by(STEP as usize).map(|at| (Action::Read, at, STEP.min(sectors - at))).collect()
    }

    /// Reads exports from end to end, each through `via` of its index.
    pub fn read_whole(&self, exports: &[usize], via: impl Fn(usize) -> Via) -> Result<()> {
        let reads = futures::stream::iter(exports).map(|&export| {
            let (orders, via) = (self.reads_of_all(export), via(export));
            async move {
                let line = self.dialler.connect(export, via).await?;
                perform(STUCK_AFTER, &line, orders)
                    .await
                    .with_context(|| format!("reading {} via {via:?}", self.name(export)))
            }
        });
        self.runtime.block_on(reads.buffer_unordered(8).try_collect())
    }
}

async fn perform(limit: Duration, line: &Line, orders: impl IntoIterator<Item = Order>) -> Result<()> {
    let requests = futures::stream::iter(orders).map(|(action, sector, sectors)| async move {
        let answer = tokio::time::timeout(limit, line.send(action, sector, sectors)).await;
        ensure!(matches!(answer, Ok(Ok(true))), "{action:?} of sectors {sector}+{sectors} failed or hung");
        Ok(())
    });
    requests.buffer_unordered(16).try_collect().await
}
