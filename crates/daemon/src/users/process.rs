//! A process of this machine, known in a way that no later one with its number passes for.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: i32,
    /// In clock ticks since the machine's boot.
    started: u64,
}

impl Process {
    /// None if it has ended, or can't be seen from here, as in another container.
    pub fn with_pid(pid: i32) -> Option<Process> {
        let stat = procfs::process::Process::new(pid).and_then(|it| it.stat()).ok()?;
        Some(Process { pid, started: stat.starttime })
    }

    pub fn is_qemu(self) -> bool {
        self.program().is_some_and(|name| name.starts_with("qemu") || name == "kvm")
    }

    /// Whether it is an NBD client that hides a lost connection from its user. Any other program opens an export anew.
    pub fn reconnects_unasked(self) -> bool {
        self.is_qemu() || self.program().is_none_or(|name| matches!(&*name, "nbd-client" | "nbdkit"))
    }

    fn program(self) -> Option<String> {
        Some(procfs::process::Process::new(self.pid).and_then(|it| it.stat()).ok()?.comm)
    }

    /// A failure to look, as for lack of descriptors, doesn't show that it has ended.
    pub fn has_ended(self) -> bool {
        match procfs::process::Process::new(self.pid).and_then(|it| it.stat()) {
            Ok(stat) => stat.starttime != self.started || matches!(stat.state, 'Z' | 'X'),
            Err(error) => matches!(error, procfs::ProcError::NotFound(_)),
        }
    }
}
