//! Keeps a VM that reconnects by a plain name from getting anything but the disk that it had (R28, R33).
//!
//! NBD doesn't tell such a VM from a new one, but a Unix socket names its process. So the disk's pinned name is written
//! down for each process, in `SOCKET.clients/PID/NAME`, and kept until the client itself hangs up. That folder outlives
//! the daemon, and goes with a reboot, as the VMs do. The file ends in a `+` for each further connection that the
//! process has yet to hang up.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::UnixStream;
use tokio::runtime::Handle;
use tokio::sync::Mutex;

const PRUNE_EVERY: Duration = Duration::from_secs(60);
/// `PF_FORKNOEXEC` among a process's flags.
const IS_FORK: u64 = 0x40;
/// Programs whose writes are their own, so that none outlives its sender unseen. Any other may be a relay, as `qemu-nbd` is.
const END_CLIENTS: [&str; 4] = ["qemu-io", "qemu-img", "nbdcopy", "fio"];
/// An emulator may export its disk, so it may be a relay. Its clients get no connections of their own, though.
const EMULATORS: [&str; 2] = ["qemu-kvm", "kvm"];
/// The other emulators' names go on with their architectures.
const EMULATOR_PREFIX: &str = "qemu-system-";

/// A client's process. Its start tells it from a later one with the same number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Process {
    pid: i32,
    start_ticks: u64,
    /// Its program is known not to be a relay (R10).
    pub is_end_client: bool,
    /// Its program is known to connect only for itself, so a new connection takes the place of a lost one (R28).
    connects_for_itself: bool,
}

/// What proc_pid_stat(5) says of a process.
struct Stat {
    process: Process,
    program: String,
    parent: i32,
    /// It has started no program of its own since its parent made it.
    is_fork: bool,
}

impl Process {
    /// Empty if the daemon can't see it, as from inside a container. A relay may fork for each connection, so a fork is
    /// followed by the process that it is a copy of. Either may be the one that lives on.
    pub fn at_other_end(socket: &UnixStream) -> Vec<Process> {
        let first = socket.peer_cred().ok().and_then(|peer| Stat::of(peer.pid()?));
        let original = |child: &Stat| Stat::of(child.parent).filter(|it| child.is_fork && it.program == child.program);
        std::iter::successors(first, original).map(|stat| stat.process).collect()
    }
}

#[cfg(test)]
impl Process {
    pub fn numbered(pid: i32) -> Process {
        Process { pid, start_ticks: 0, is_end_client: false, connects_for_itself: false }
    }

    pub fn end_client(pid: i32) -> Process {
        Process { is_end_client: true, connects_for_itself: true, ..Process::numbered(pid) }
    }
}

impl Stat {
    fn of(pid: i32) -> Option<Stat> {
        let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
        // The second field is the program's name, which may have any bytes.
        let stat = String::from_utf8_lossy(&stat);
        let (program, rest) = stat.split_once('(')?.1.rsplit_once(')')?;
        let field = |number: usize| rest.split_whitespace().nth(number - 3)?.parse::<u64>().ok();
        let is_end_client = END_CLIENTS.contains(&program);
        let connects_for_itself = is_end_client || EMULATORS.contains(&program) || program.starts_with(EMULATOR_PREFIX);
        let process = Process { pid, start_ticks: field(22)?, is_end_client, connects_for_itself };
        let parent = field(4)?.try_into().ok()?;
        Some(Stat { process, program: program.into(), parent, is_fork: field(9)? & IS_FORK != 0 })
    }
}

#[derive(Clone)]
pub struct PlainNames {
    files: Arc<Mutex<Files>>,
    /// An empty file, which is there once a client's process couldn't be seen.
    mark_of_unknown: Arc<Path>,
    runtime: Handle,
}

struct Files {
    folder: PathBuf,
    /// How many of the connections that each file stands for are open.
    connections: HashMap<PathBuf, usize>,
    pruned: Option<Instant>,
}

/// One connection by a plain name. Unless the client has ended it, its process is expected back.
pub struct Binding {
    names: PlainNames,
    entries: Vec<Entry>,
    pub stage: Stage,
}

/// How far a client has got with what it has asked for.
#[derive(Clone, Copy)]
pub enum Stage {
    /// It may only be listing the exports.
    Asked,
    Served,
    EndedByClient,
}

/// A connection's place in one process's file.
struct Entry {
    file: PathBuf,
    replaces_lost: bool,
}

impl PlainNames {
    pub fn beside(socket: &Path) -> PlainNames {
        let path = |suffix: &str| PathBuf::from(OsString::from_iter([socket.as_os_str(), suffix.as_ref()]));
        let files = Files { folder: path(".clients"), connections: HashMap::new(), pruned: None };
        let mark_of_unknown = path(".unknown-clients").into();
        PlainNames { files: Arc::new(Mutex::new(files)), mark_of_unknown, runtime: Handle::current() }
    }

    pub async fn note_unknown_client(&self) -> io::Result<()> {
        let mark = self.mark_of_unknown.clone();
        self.with_files(move |_| fs::write(mark, "")).await
    }

    pub fn has_had_unknown_client(&self) -> bool {
        self.mark_of_unknown.exists()
    }

    /// Fails if one of the processes has lost a connection to something else of this name. `pinned` is None for an image, which
    /// needs no binding.
    pub async fn bind(
        &self,
        processes: Vec<Process>,
        name: &str,
        pinned: Option<String>,
    ) -> io::Result<Option<Binding>> {
        let (names, name) = (self.clone(), name.to_owned());
        self.with_files(move |files| {
            let mut binding = Binding { names, entries: Vec::new(), stage: Stage::Asked };
            for (generation, process) in processes.into_iter().enumerate() {
                binding.entries.extend(files.bind(process, generation > 0, &name, pinned.clone())?);
            }
            Ok(pinned.is_some().then_some(binding))
        })
        .await
    }

    /// The lock comes first, so that any number of clients take one thread.
    async fn with_files<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Files) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let mut files = self.files.clone().lock_owned().await;
        self.runtime.spawn_blocking(move || work(&mut files)).await?
    }
}

impl Files {
    /// A relay, or a parent's forks, may serve any number of clients, so a new connection says nothing of one that it has lost.
    fn bind(
        &mut self,
        process: Process,
        is_parent: bool,
        name: &str,
        pinned: Option<String>,
    ) -> io::Result<Option<Entry>> {
        let own_folder = self.folder.join(process.pid.to_string());
        let (file, start) = (own_folder.join(name), format!("{} ", process.start_ticks));
        let written = match fs::read_to_string(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            read => read?,
        };
        let had = written.strip_prefix(&start).map(|rest| rest.trim_end_matches('+'));
        if had.is_some() && had != pinned.as_deref() {
            return Err(io::Error::other("it has been reopened or replaced since this process lost its connection"));
        }
        let Some(pinned) = pinned else { return Ok(None) };
        let open = self.connections.get(&file).copied().unwrap_or(0);
        let replaces_lost =
            had.is_some() && process.connects_for_itself && !is_parent && open <= written.matches('+').count();
        if had.is_none() {
            self.prune();
            fs::create_dir_all(own_folder)?;
            fs::write(&file, start + &pinned + &"+".repeat(open))?;
        } else if !replaces_lost {
            fs::File::options().append(true).open(&file)?.write_all(b"+")?;
        }
        self.connections.insert(file.clone(), open + 1);
        Ok(Some(Entry { file, replaces_lost }))
    }

    fn unbind(&mut self, Entry { file, replaces_lost }: Entry, stage: Stage) -> io::Result<()> {
        if let Some(count @ 2..) = self.connections.remove(&file) {
            self.connections.insert(file.clone(), count - 1);
        }
        if matches!((stage, replaces_lost), (Stage::Served, _) | (Stage::Asked, true)) {
            return Ok(());
        }
        match fs::read_to_string(&file)?.strip_suffix('+') {
            Some(rest) => fs::File::options().write(true).open(&file)?.set_len(rest.len() as u64),
            None => fs::remove_file(file),
        }
    }

    /// Forgets the processes that have ended.
    fn prune(&mut self) {
        if self.pruned.is_some_and(|at| at.elapsed() < PRUNE_EVERY) {
            return;
        }
        self.pruned = Some(Instant::now());
        for entry in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            if matches!(Path::new("/proc").join(entry.file_name()).try_exists(), Ok(false)) {
                _ = fs::remove_dir_all(entry.path());
            }
        }
    }
}

impl Drop for Binding {
    fn drop(&mut self) {
        for entry in self.entries.drain(..) {
            let (names, stage) = (self.names.clone(), self.stage);
            self.names.runtime.spawn(async move { names.with_files(move |files| files.unbind(entry, stage)).await });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_is_forgotten_only_once_it_has_hung_up_every_connection() {
        for (restarts, reconnects) in [(false, false), (true, false), (false, true), (true, true)] {
            let folder = tempfile::tempdir().unwrap();
            let daemon = || Files { folder: folder.path().into(), connections: HashMap::new(), pruned: None };
            let process = Process::end_client(std::process::id().cast_signed());
            let bind = |files: &mut Files, pinned: &str| files.bind(process, false, "vm", Some(pinned.into()));
            let mut files = daemon();
            let [lost, kept] = [(); 2].map(|()| bind(&mut files, "vm@1").unwrap().unwrap());
            files.unbind(lost, Stage::Served).unwrap();
            if restarts {
                files = daemon();
                bind(&mut files, "vm@1").unwrap();
            }
            if reconnects {
                let again = bind(&mut files, "vm@1").unwrap().unwrap();
                files.unbind(again, Stage::EndedByClient).unwrap();
            }
            files.unbind(kept, Stage::EndedByClient).unwrap();
            assert_eq!(bind(&mut files, "vm@1.2").is_ok(), reconnects, "after a restart: {restarts}");
        }
    }

    #[test]
    fn a_listing_neither_marks_a_process_nor_clears_it() {
        for (has_lost, is_parent) in [(false, false), (true, false), (false, true), (true, true)] {
            let folder = tempfile::tempdir().unwrap();
            let mut files = Files { folder: folder.path().into(), connections: HashMap::new(), pruned: None };
            let process = Stat::of(std::process::id().cast_signed()).unwrap().process;
            let bind = |files: &mut Files, pinned: &str| files.bind(process, is_parent, "vm", Some(pinned.into()));
            for stage in has_lost.then_some(Stage::Served).into_iter().chain([Stage::Asked]) {
                let entry = bind(&mut files, "vm@1").unwrap().unwrap();
                files.unbind(entry, stage).unwrap();
            }
            assert_eq!(bind(&mut files, "vm@1.2").is_err(), has_lost, "as a parent: {is_parent}");
        }
    }
}
