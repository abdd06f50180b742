//! What blockpool is held against: a server with no network and no copies, and the network alone.

use super::fio::{Job, Timing};
use anyhow::{Context, Result, ensure};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

const ROUND_TRIPS: usize = 10_000;

/// `nbdkit memory`.
pub struct Nbdkit {
    process: Child,
    uri: String,
}

impl Nbdkit {
    pub fn start(dir: &Path, content: &Path) -> Result<Nbdkit> {
        let (socket, ready) = (dir.join("nbdkit.sock"), dir.join("nbdkit.pid"));
        let mut command = Command::new("nbdkit");
        command.args(["--foreground", "--exit-with-parent", "--unix"]).arg(&socket).arg("--pidfile").arg(&ready);
        let process = command.arg("memory").arg(content.metadata()?.len().to_string()).spawn();
        let process = process.context("can't run nbdkit; `scripts/install-tools test` installs it")?;
        let mut nbdkit = Nbdkit { process, uri: format!("nbd+unix:///?socket={}", socket.display()) };
        while !ready.exists() {
            ensure!(nbdkit.process.try_wait()?.is_none(), "nbdkit ended at once");
            std::thread::sleep(Duration::from_millis(10));
        }
        ensure!(Command::new("nbdcopy").arg(content).arg(&nbdkit.uri).status()?.success(), "can't fill nbdkit");
        Ok(nbdkit)
    }

    pub fn run(&self, job: Job) -> Result<Timing> {
        job.run(&self.uri, &[self.process.id()])
    }
}

impl Drop for Nbdkit {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// The median, for 4 KiB each way over loopback TCP between two threads that sleep.
pub fn round_trip_micros() -> Result<f64> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (mut near, (mut far, _)) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?);
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let mut block = [1; 4096];
    std::thread::spawn(move || while far.read_exact(&mut block).and_then(|()| far.write_all(&block)).is_ok() {});
    let mut times = Vec::new();
    for _ in 0..ROUND_TRIPS {
        let start = Instant::now();
        near.write_all(&block).and_then(|()| near.read_exact(&mut block))?;
        times.push(start.elapsed());
    }
    times.sort();
    Ok(times[ROUND_TRIPS / 2].as_secs_f64() * 1e6)
}
