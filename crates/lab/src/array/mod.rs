//! The stand-in array: one NBD server with a fixed budget of ops a second, thin clones, and sessions that can be
//! fenced. It knows nothing of versions or fingerprints.
//!
//! It stands in for an array's behaviour, not its durability: a flush survives the end of the process, but is not
//! synced to this machine's disk.

mod budget;
mod connection;
mod control;
mod counters;
mod faults;
mod folder_files;
mod folders;
mod layer;
mod metrics;
mod mount;
mod notices;
mod options;
mod patterns;
mod sessions;
mod shelf;
mod state;
mod volume;
mod volumes;

pub use control::{Control, Written};
pub use counters::{Count, Counters};
pub use faults::{MountFault, Scope};
pub use mount::{Loss, Lost, unmount};
pub use options::Options;

use anyhow::{Context, ensure};
use budget::Budget;
use bytesize::ByteSize;
use counters::Meter;
use faults::Faults;
use folder_files::FolderFiles;
use mount::Mounts;
use notices::Notices;
use patterns::Patterns;
use sessions::Sessions;
use state::Array;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use volumes::Volumes;

/// Thousands of desktops may connect in the same moment.
const BACKLOG: u32 = 4096;
const MAX_THREADS: usize = 6;

impl Options {
    /// Serves until the process is ended.
    pub fn run(self) -> anyhow::Result<()> {
        crate::allow_many_open_files()?;
        let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        runtime.block_on(async {
            println!("serving NBD on {}", self.start()?);
            std::future::pending().await
        })
    }

    /// Serves for as long as the current runtime lives. Gives the NBD address.
    pub fn start(&self) -> anyhow::Result<SocketAddr> {
        ensure!(self.iops >= 1.0, "--iops must be at least 1");
        ensure!((1.0..=1000.0).contains(&self.write_cost), "--write-cost must be between 1 and 1000");
        ensure!(self.bandwidth != Some(ByteSize(0)), "--bandwidth must be more than 0");
        let volumes = Volumes::load(self).with_context(|| format!("can't use {}", self.dir.display()))?;
        let (sessions, budget, meter) = (Sessions::default(), Arc::new(Budget::new(self)), Arc::<Meter>::default());
        let patterns = self.store_patterns.then(|| Patterns::new(&self.dir));
        let export = |folder| Mounts::new(folder, self, budget.clone(), meter.clone(), patterns.clone());
        let mounts = self.export.as_deref().map(export).transpose().context("can't use the exported folder")?;
        let (folders, notices) = (FolderFiles::open(self, patterns)?, Notices::new(&self.dir));
        let array =
            Arc::new(Array { volumes, folders, notices, sessions, budget, meter, faults: Faults::default(), mounts });
        if let Some(mounts) = &array.mounts {
            array.volumes.names().iter().try_for_each(|name| array.export(name))?;
            mounts.heal(None).context("can't mount, which needs root and /dev/fuse")?;
        }
        let address = serve(self.listen, array.clone(), connection::serve)?;
        self.metrics.map(|address| serve(address, array, metrics::serve)).transpose()?;
        Ok(address)
    }
}

fn serve<F>(
    address: SocketAddr,
    array: Arc<Array>,
    handle: fn(TcpStream, Arc<Array>) -> F,
) -> anyhow::Result<SocketAddr>
where
    F: Future<Output = std::io::Result<()>> + Send + 'static,
{
    let listener = listen(address).with_context(|| format!("can't listen on {address}"))?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => drop(tokio::spawn(handle(stream, array.clone()))),
                Err(error) => {
                    eprintln!("can't accept a connection: {error}");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    });
    Ok(address)
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
