//! Processes that outlive whoever started them, and are found again through a file.

use anyhow::{Context, Result, bail};
use procfs::process::Stat;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

/// A pid alone may come to mean another process. With its boot and its start time, it can't.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Process {
    pub pid: i32,
    boot: String,
    started_ticks: u64,
}

impl Process {
    /// Starts `command` in a process group of its own, appending all that it prints to `log`.
    pub fn spawn(command: &mut Command, log: &Path) -> Result<Process> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdout(log.try_clone()?).stderr(log).process_group(0);
        let child = command.spawn().with_context(|| format!("can't run {}", command.get_program().display()))?;
        let pid = i32::try_from(child.id())?;
        let stat = stat_of(pid).context("can't read /proc")?;
        Ok(Process { pid, boot: boot_id(), started_ticks: stat.starttime })
    }

    pub fn load(path: &Path) -> Option<Process> {
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    }

    fn stat(&self) -> Option<Stat> {
        stat_of(self.pid).filter(|stat| stat.starttime == self.started_ticks && self.boot == boot_id())
    }

    /// A paused process counts as running.
    pub fn is_running(&self) -> bool {
        self.stat().is_some_and(|stat| !has_ended(&stat))
    }

    /// Does nothing if the process has ended.
    pub fn signal(&self, signal: i32) {
        if self.is_running() {
            // SAFETY: `kill` takes no pointers.
            unsafe { libc::kill(self.pid, signal) };
        }
    }

    /// Signals all that it has started too, at once. Does nothing if the process has ended.
    pub fn signal_group(&self, signal: i32) {
        if self.is_running() {
            // SAFETY: `killpg` takes no pointers.
            unsafe { libc::killpg(self.pid, signal) };
        }
    }

    /// The running processes of this name in its group, which may have outlived it.
    pub fn group_members(&self, name: &str) -> Vec<Process> {
        let pid_is_reused = stat_of(self.pid).is_some_and(|stat| stat.starttime != self.started_ticks);
        if pid_is_reused || self.boot != boot_id() {
            return Vec::new();
        }
        let all = procfs::process::all_processes().into_iter().flatten();
        let stats = all.filter_map(|process| process.ok()?.stat().ok());
        let members = stats.filter(|stat| stat.pgrp == self.pid && stat.comm == name && !has_ended(stat));
        members.map(|stat| Process { pid: stat.pid, boot: self.boot.clone(), started_ticks: stat.starttime }).collect()
    }

    /// Waits for the end. Only the process's parent learns the status.
    pub fn wait(&self, limit: Duration) -> Result<Option<ExitStatus>> {
        let deadline = Instant::now() + limit;
        while self.is_running() {
            if Instant::now() > deadline {
                bail!("process {} is still running after {limit:?}", self.pid);
            }
            std::thread::sleep(Duration::from_millis(2));
        }
        Ok(self.stat().and_then(|_| self.reap()))
    }

    fn reap(&self) -> Option<ExitStatus> {
        let mut status = 0;
        // SAFETY: `status` outlives the call.
        let reaped = unsafe { libc::waitpid(self.pid, &mut status, libc::WNOHANG) };
        (reaped == self.pid).then(|| ExitStatus::from_raw(status))
    }
}

fn stat_of(pid: i32) -> Option<Stat> {
    procfs::process::Process::new(pid).and_then(|process| process.stat()).ok()
}

/// The main thread turns zombie while the others still hold the process's sockets.
fn has_ended(stat: &Stat) -> bool {
    matches!(stat.state, 'Z' | 'X') && stat.num_threads <= 1
}

fn boot_id() -> String {
    procfs::sys::kernel::random::boot_id().unwrap_or_default().trim().to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reused_pid_is_not_signalled() {
        let process = Process::spawn(Command::new("sleep").arg("60"), Path::new("/dev/null")).unwrap();
        let earlier = Process { started_ticks: process.started_ticks - 1, ..process.clone() };
        assert!(!earlier.is_running());
        earlier.signal(libc::SIGKILL);
        process.signal(libc::SIGTERM);
        let status = process.wait(Duration::from_secs(30)).unwrap().unwrap();
        assert_eq!(status.signal(), Some(libc::SIGTERM));
    }
}
