//! Finds programs and runs them, so that none hangs a test or outlives it.

use super::{PATIENCE, wait_until};
use rustix::process::{Pid, Signal};
use std::fs::File;
use std::io::{Read, Seek};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

const LAB: &str = env!("CARGO_BIN_EXE_blockpool-lab");

pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

pub fn target_dir() -> &'static Path {
    Path::new(env!("CARGO_TARGET_TMPDIR")).parent().unwrap()
}

/// `blockpool` or `blockpool-lab`.
pub fn program(name: &str) -> PathBuf {
    let path = Path::new(LAB).with_file_name(name);
    assert!(path.exists(), "{} is missing: run `cargo build --workspace` first", path.display());
    path
}

/// An outside program, which `scripts/install-tools` may have unpacked under `target/`.
pub fn tool(name: &str) -> Command {
    let mut command = Command::new(name);
    let path = std::env::var("PATH").unwrap_or_default();
    command.env("PATH", format!("{path}:/usr/sbin:/sbin:{}/tools/bin", target_dir().display()));
    command
}

/// Hosts that run remove their old notices and marks at any time, and `cp` fails if one goes under its hands.
#[track_caller]
pub fn copy_array_folder(from: impl AsRef<Path>, to: impl AsRef<Path>) {
    wait_until("the folder is copied", || {
        let copy = tool("cp").env("LC_ALL", "C").arg("-aT").args([from.as_ref(), to.as_ref()]).start().finish();
        assert!(copy.stderr.lines().all(|line| line.ends_with("No such file or directory")), "{copy:?}");
        copy.status.success()
    });
}

/// Runs Python with libnbd, in which `connect(n)` opens `uris[n]` and `error(f)` names the error that `f` raises.
#[track_caller]
pub fn libnbd(uris: &[&str], script: &str) -> String {
    // Debian's bindings are for Debian's Python, which need not be the first on the path.
    tool("/usr/bin/python3").arg("-c").arg(format!("{}{script}", include_str!("prelude.py"))).args(uris).succeeds()
}

#[derive(Debug)]
pub struct Finished {
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

pub trait Run {
    fn start(&mut self) -> Background;

    /// Gives its standard output.
    #[track_caller]
    fn succeeds(&mut self) -> String {
        self.start().succeeds()
    }

    /// Checks that it fails as ours should, with one line and no panic, and gives that line.
    #[track_caller]
    fn fails(&mut self) -> String {
        let mut child = self.start();
        let finished = child.finish();
        let is_failure = finished.status.code().is_some_and(|code| code != 0 && code != 101);
        assert!(is_failure && finished.stderr.lines().count() == 1, "{} gave {finished:#?}", child.command);
        finished.stderr
    }
}

impl Run for Command {
    fn start(&mut self) -> Background {
        let [stdout, stderr] = [(); 2].map(|()| tempfile::tempfile().unwrap());
        self.stdin(Stdio::null()).stdout(stdout.try_clone().unwrap()).stderr(stderr.try_clone().unwrap());
        let command = format!("{:?} {:?}", self.get_program(), self.get_args().collect::<Vec<_>>());
        let child = self.spawn().unwrap_or_else(|error| panic!("can't run {command}: {error}; try `make test`"));
        Background { command, child, stdout, stderr }
    }
}

/// A running program, killed when this is dropped.
pub struct Background {
    command: String,
    child: Child,
    stdout: File,
    stderr: File,
}

impl Background {
    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, signal: Signal) {
        rustix::process::kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Returns once the main thread has taken the signal. Until then the program's other threads run on.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
        let process = procfs::process::Process::new(self.child.id().cast_signed()).unwrap();
        wait_until("the program has stopped", || process.stat().unwrap().state == 'T');
    }

    /// Kills a program that was started as a process group of its own, and all that it has started.
    pub fn kill_group(self) {
        rustix::process::kill_process_group(Pid::from_child(&self.child), Signal::KILL).unwrap();
    }

    #[track_caller]
    pub fn finish(&mut self) -> Finished {
        let start = Instant::now();
        while self.is_running() {
            assert!(start.elapsed() < PATIENCE, "{} hangs", self.command);
            std::thread::sleep(Duration::from_millis(5));
        }
        Finished { status: self.child.wait().unwrap(), stdout: text(&self.stdout), stderr: text(&self.stderr) }
    }

    #[track_caller]
    pub fn succeeds(&mut self) -> String {
        let Finished { status, stdout, stderr } = self.finish();
        assert!(status.success(), "{}\nended with {status}:\n{stdout}\n{stderr}", self.command);
        stdout
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let was_running = self.is_running();
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            let state = if was_running { "was still running" } else { "had ended" };
            eprintln!("--- {} {state}, and said:\n{}", self.command, text(&self.stderr));
        }
    }
}

fn text(mut file: &File) -> String {
    let mut bytes = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut bytes)).unwrap();
    String::from_utf8_lossy(&bytes).into_owned()
}
