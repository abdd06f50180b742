//! `qemu-storage-daemon`: QEMU's block layer and virtio device, without a machine around them.

use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

/// What QEMU reads from.
#[derive(Clone, Copy)]
pub enum Storage<'a> {
    Nbd { socket: &'a Path, disk: &'a str },
    File { path: &'a Path, aio: &'a str },
}

/// Which of QEMU's threads serves the disk.
#[derive(Clone, Copy)]
pub enum Thread {
    Main,
    /// An iothread that never polls.
    Sleeping,
    /// An iothread as QEMU makes it by default.
    Polling,
    /// An iothread that polls for up to 200 µs, which is longer than a hit takes.
    LongPolling,
}

pub struct Daemon {
    process: Child,
    socket: PathBuf,
    pid_file: PathBuf,
}

impl Daemon {
    pub fn start(dir: &Path, storage: Storage, thread: Thread) -> Result<Daemon> {
        let (socket, pid_file) = (dir.join("virtio.sock"), dir.join("qemu.pid"));
        let protocol = match storage {
            Storage::Nbd { socket, disk } => {
                format!(
                    "file.driver=nbd,file.server.type=unix,file.server.path={},file.export={disk}",
                    socket.display()
                )
            }
            Storage::File { path, aio } => {
                format!("file.driver=file,file.filename={},file.aio={aio},file.locking=off", path.display())
            }
        };
        let iothread = match thread {
            Thread::Main => None,
            Thread::Sleeping => Some("iothread,id=io,poll-max-ns=0"),
            Thread::Polling => Some("iothread,id=io"),
            Thread::LongPolling => Some("iothread,id=io,poll-max-ns=200000"),
        };
        let mut export = "type=vhost-user-blk,id=virtio,node-name=disk,writable=on,addr.type=unix".to_owned();
        export +=
            &format!(",addr.path={}{}", socket.display(), iothread.map_or("", |_| ",iothread=io,fixed-iothread=on"));

        let mut command = Command::new("qemu-storage-daemon");
        command.args(iothread.into_iter().flat_map(|object| ["--object", object]));
        command.arg("--blockdev").arg(format!("driver=raw,node-name=disk,{protocol}"));
        command.arg("--export").arg(export).arg("--pidfile").arg(&pid_file);
        let process =
            command.spawn().context("can't run qemu-storage-daemon; `scripts/install-tools test` installs it")?;
        let mut daemon = Daemon { process, socket, pid_file };
        while !daemon.pid_file.exists() {
            ensure!(daemon.process.try_wait()?.is_none(), "qemu-storage-daemon ended as it started");
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(daemon)
    }

    /// As when its VM shuts down, with a goodbye to the disk's server.
    pub fn stop(mut self) -> Result<()> {
        kill_process(Pid::from_child(&self.process), Signal::TERM)?;
        Ok(self.process.wait().map(drop)?)
    }

    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    pub fn socket(&self) -> &Path {
        &self.socket
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
        _ = std::fs::remove_file(&self.pid_file);
    }
}
