//! A process of this machine, known in a way that no later one with its number passes for.

use serde::{Deserialize, Serialize};

/// A QEMU gets its disks by one of these, or through a monitor that one of these opens.
const QEMU_OPTIONS: [&str; 6] = ["-blockdev", "-drive", "-cdrom", "-qmp", "-mon", "-monitor"];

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

    /// The UUID that libvirt has given its QEMU.
    pub fn vm(self) -> Option<String> {
        self.option("-uuid")
    }

    /// The word that follows this one on its command line.
    pub fn option(self, name: &str) -> Option<String> {
        let words = procfs::process::Process::new(self.pid).and_then(|it| it.cmdline()).ok()?;
        words.into_iter().skip_while(|word| word != name).nth(1)
    }

    /// Its number in its own namespace.
    pub fn own_pid(self) -> Option<i32> {
        procfs::process::Process::new(self.pid).and_then(|it| it.status()).ok()?.nspid?.pop()
    }

    /// Whether it is an NBD client that hides a lost connection from its user. Any other program opens an export anew.
    pub fn reconnects_unasked(self) -> bool {
        // QEMU's process can be given any name.
        self.is_qemu()
            || QEMU_OPTIONS.iter().any(|name| self.option(name).is_some())
            || self.program().is_none_or(|name| matches!(&*name, "nbd-client" | "nbdkit"))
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
