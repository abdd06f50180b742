//! A process of this machine, known in a way that no later one with its number passes for.

use blockpool_vhost::PrivateMapping;
use procfs::process::MMPermissions;
use serde::{Deserialize, Serialize};
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use tokio::net::UnixStream;

/// A QEMU gets its disks by one of these, or through a monitor that one of these opens.
const QEMU_OPTIONS: [&str; 6] = ["-blockdev", "-drive", "-cdrom", "-qmp", "-mon", "-monitor"];

/// These open an export once. They ask for its block status, so their handshakes look like QEMU's.
const TOOLS: [&str; 3] = ["nbdcopy", "nbddump", "nbdinfo"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: i32,
    /// In clock ticks since the machine's boot.
    started: u64,
}

/// A process of this machine that can't be seen from here, by the inode of its pidfd. Nothing shows when it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HiddenProcess(u64);

impl HiddenProcess {
    /// None before Linux 6.9, where all pidfds have one inode.
    fn opposite(socket: &UnixStream) -> Option<HiddenProcess> {
        const PID_FS_MAGIC: rustix::fs::FsWord = 0x5049_4446;
        let (mut pidfd, mut length): (libc::c_int, _) = (-1, size_of::<libc::c_int>() as libc::socklen_t);
        let (socket, value) = (socket.as_raw_fd(), (&raw mut pidfd).cast());
        // SAFETY: `value` has `length` bytes. On success it holds a new descriptor, which nothing else owns.
        let pidfd = unsafe {
            let status = libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERPIDFD, value, &raw mut length);
            (status == 0).then(|| OwnedFd::from_raw_fd(pidfd))?
        };
        rustix::fs::fstatfs(&pidfd).ok().filter(|it| it.f_type == PID_FS_MAGIC)?;
        Some(HiddenProcess(rustix::fs::fstat(&pidfd).ok()?.st_ino))
    }
}

/// What the kernel tells of a client at the Unix socket.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct LocalClient {
    pub process: Option<Process>,
    /// Only without the above.
    pub hidden: Option<HiddenProcess>,
}

impl LocalClient {
    pub fn opposite(own: &UnixStream) -> io::Result<LocalClient> {
        let process = own.peer_cred()?.pid().and_then(Process::with_pid);
        let hidden = if process.is_none() { HiddenProcess::opposite(own) } else { None };
        Ok(LocalClient { process, hidden })
    }
}

impl Process {
    /// None if it has ended, or can't be seen from here, as in another container.
    pub fn with_pid(pid: i32) -> Option<Process> {
        let stat = procfs::process::Process::new(pid).and_then(|it| it.stat()).ok()?;
        Some(Process { pid, started: stat.starttime })
    }

    fn is_qemu(self) -> bool {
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

    /// It may wait for the process. Unless that has this one's user and no more rights, it takes `CAP_SYS_PTRACE`.
    pub fn private_mappings(self) -> procfs::ProcResult<Vec<PrivateMapping>> {
        let maps = procfs::process::Process::new(self.pid)?.maps()?.into_iter();
        let private = maps.filter(|it| it.inode != 0 && it.perms.contains(MMPermissions::PRIVATE));
        Ok(private.map(|it| PrivateMapping { addresses: it.address.0..it.address.1, inode: it.inode }).collect())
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

    /// Whether it is known to be an NBD client itself. Any other program may be a relay.
    pub fn is_known_client(self) -> bool {
        self.program().is_some_and(|name| TOOLS.contains(&&*name) || self.reconnects_unasked())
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
