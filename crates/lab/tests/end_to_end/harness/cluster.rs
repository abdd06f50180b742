//! A lab in a temporary folder, with the operator's commands at hand.

use super::{Run, assert_same, nbd, program, tool, wait_until};
use blockpool_lab::cluster::{Lab, LabSpec, Metrics, Node, scrape};
use serde_json::Value;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::TempDir;

pub struct Cluster {
    // In the order that they must be dropped.
    lab: Lab,
    dir: TempDir,
    _slot: File,
}

impl Cluster {
    /// Three hosts with 128 MiB each and N=1, before a fast array.
    pub fn start() -> Cluster {
        Cluster::with(|_| {})
    }

    pub fn with(change: impl FnOnce(&mut LabSpec)) -> Cluster {
        let mut spec = LabSpec { hosts: 3, memory_bytes: 128 << 20, replicas: 1, ..LabSpec::default() };
        spec.array.iops = 100_000;
        spec.array.latency = Duration::from_micros(200);
        spec.programs = program("blockpool").parent().map(Path::to_owned);
        change(&mut spec);
        let slot = Cluster::slot();
        let dir = tempfile::Builder::new().prefix("bp-").tempdir().unwrap();
        let lab = Lab::up(&dir.path().join("lab"), &spec).expect("the lab should start");
        Cluster { lab, dir, _slot: slot }
    }

    /// Waits for a turn to run a cluster, so that there is one for every two cores at most. File locks count the
    /// turns, since some test runners give each test a process.
    pub fn slot() -> File {
        let slots = std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 2).clamp(1, 8));
        loop {
            for slot in 0..slots {
                let file = File::create(format!("{}/slot-{slot}", env!("CARGO_TARGET_TMPDIR"))).unwrap();
                if file.try_lock().is_ok() {
                    return file;
                }
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// A place for a test's own file.
    pub fn path(&self, name: &str) -> String {
        self.dir.path().join(name).to_str().unwrap().to_owned()
    }

    pub fn file(&self, name: &str, content: &[u8]) -> String {
        std::fs::write(self.path(name), content).unwrap();
        self.path(name)
    }

    /// Runs `blockpool` with these words, and gives its output.
    #[track_caller]
    pub fn ok(&self, words: &str) -> String {
        self.lab.command(&words.split(' ').collect::<Vec<_>>()).succeeds()
    }

    /// Runs `blockpool` with these words, and gives its one line of complaint.
    #[track_caller]
    pub fn fails(&self, words: &str) -> String {
        self.lab.command(&words.split(' ').collect::<Vec<_>>()).fails()
    }

    #[track_caller]
    pub fn import(&self, image: &str, content: &[u8]) {
        self.ok(&format!("image import {image} {}", self.file(&format!("{image}.raw"), content)));
    }

    /// Imports under a name that an image with other content may have had.
    #[track_caller]
    pub fn import_anew(&self, image: &str, content: &[u8]) {
        self.ok(&format!("image import {image} {} --reuse-name", self.file(&format!("{image}.raw"), content)));
    }

    /// Reopens disks whose files are damaged or old, with the code that the refusal gives. Gives what the command said.
    #[track_caller]
    pub fn reopen_damaged(&self, names: &str) -> String {
        let refusal = self.fails(&format!("disk reopen {names} --accept-data-loss"));
        let code = refusal.split_once("--accept-damage ").and_then(|(_, rest)| rest.split_whitespace().next());
        self.ok(&format!("disk reopen {names} --accept-data-loss --accept-damage {}", code.expect(&refusal)))
    }

    /// Its row of `disk list --json`.
    #[track_caller]
    pub fn disk(&self, name: &str) -> Value {
        let rows: Vec<Value> = serde_json::from_str(&self.ok("disk list --json")).unwrap();
        rows.into_iter().find(|row| row["name"] == name).expect("the disk should be listed")
    }

    /// The export that only this image will ever have.
    #[track_caller]
    pub fn pinned_name(&self, image: &str) -> String {
        let rows: Vec<Value> = serde_json::from_str(&self.ok("image list --json")).unwrap();
        let row = rows.into_iter().find(|row| row["name"] == image).expect("the image should be listed");
        row["pinned_name"].as_str().unwrap().to_owned()
    }

    pub fn socket(&self, host: usize) -> PathBuf {
        self.lab.hosts()[host].socket.clone()
    }

    pub fn uri(&self, host: usize, export: &str) -> String {
        self.lab.hosts()[host].nbd.replace("{disk}", export)
    }

    /// Past the cache.
    pub fn array_uri(&self, volume: &str) -> String {
        self.lab.array().expect("the lab has a stand-in array").nbd.replace("{disk}", volume)
    }

    /// A disk's plain name is read-only. [`Cluster::start_guest`] gives a client that can write.
    #[track_caller]
    pub fn connect(&self, host: usize, export: &str) -> nbd::Client {
        nbd::Client::connect(&self.socket(host), export)
    }

    /// Whether the host accepts a handshake for this export.
    pub fn is_exported(&self, host: usize, export: &str) -> bool {
        nbd::Client::negotiating(&self.socket(host)).go(export.as_bytes()).unwrap() == nbd::REPLY_ACK
    }

    /// All of an export, as nbdcopy reads it.
    #[track_caller]
    pub fn content(&self, uri: &str) -> Vec<u8> {
        let copy = tempfile::NamedTempFile::new_in(self.dir.path()).unwrap();
        tool("nbdcopy").arg(uri).arg(copy.path()).succeeds();
        std::fs::read(copy.path()).unwrap()
    }

    /// Checks that for some seconds a drain of the disk neither ends nor changes its volume.
    #[track_caller]
    pub fn assert_waits_for_a_fence(&self, disk: &str) {
        let (before, mut drain) = (self.volume(disk), self.lab.command(&["drain", disk]).start());
        std::thread::sleep(Duration::from_secs(4));
        assert!(drain.is_running(), "the drain of {disk} doesn't wait for the fence: {:?}", drain.finish());
        assert_same(&format!("the volume of {disk}, which must wait for a fence,"), &self.volume(disk), &before);
    }

    /// Whether a thread of the host's writer process is inside a write.
    pub fn is_in_a_write(&self, host: Node) -> bool {
        let threads_of = |pid| std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        let threads = self.writer_pids(host).into_iter().flat_map(threads_of);
        let mut calls = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("syscall")).ok());
        calls.any(|call| call.starts_with(&format!("{} ", libc::SYS_pwrite64)))
    }

    pub fn metrics(&self, host: usize) -> Metrics {
        self.lab.metrics(Node::Host(host)).unwrap()
    }

    pub fn array_metrics(&self) -> Metrics {
        scrape(&self.lab.array().expect("the lab has a stand-in array").metrics).unwrap()
    }

    /// Kills every process at the same moment, and starts them again.
    pub fn cut_power(&self) {
        let nodes = self.lab.nodes();
        nodes.iter().for_each(|node| self.lab.signal(*node, libc::SIGKILL));
        nodes.iter().for_each(|node| self.lab.kill(*node).unwrap());
        nodes.iter().for_each(|node| self.lab.start(*node).unwrap());
        nodes.iter().for_each(|node| self.lab.wait_until_serving(*node).unwrap());
    }

    /// Replaces etcd with an empty one. The hosts are left as they are.
    pub fn lose_etcd(&self) {
        self.lab.lose_etcd().unwrap();
    }

    #[track_caller]
    pub fn wait_for_state(&self, disk: &str, state: &str) {
        wait_until(&format!("{disk} is {state}"), || self.disk(disk)["state"] == state);
    }
}

impl std::ops::Deref for Cluster {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.lab
    }
}

impl Drop for Cluster {
    /// Shows the hosts' logs after a failure. A host that panicked fails a test that would otherwise have passed.
    fn drop(&mut self) {
        let logs = logs_under(self.dir.path());
        let failed = std::thread::panicking();
        let panicked = logs.iter().any(|(_, log)| log.contains("panicked at"));
        if failed || panicked {
            let ended = Vec::from_iter(self.nodes().into_iter().filter(|node| !self.is_running(*node)));
            eprintln!("--- not running: {ended:?}");
            for (path, log) in logs.iter().filter(|(path, _)| !path.to_string_lossy().contains("etcd")) {
                let lines: Vec<&str> = log.lines().collect();
                eprintln!("--- {}\n{}", path.display(), lines[lines.len().saturating_sub(30)..].join("\n"));
            }
        }
        assert!(failed || !panicked, "a process of the lab panicked");
    }
}

/// Keeps out of the mounts, which may hang.
fn logs_under(dir: &Path) -> Vec<(PathBuf, String)> {
    let mut logs = Vec::new();
    for path in std::fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.extension().is_some_and(|extension| extension == "log") {
            let log = String::from_utf8_lossy(&std::fs::read(&path).unwrap_or_default()).into_owned();
            logs.push((path, log));
        } else if !path.ends_with("mounts") {
            logs.extend(logs_under(&path));
        }
    }
    logs.sort();
    logs
}
