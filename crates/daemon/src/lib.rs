//! `blockpool host`: drives one host's state machines with real sockets and clocks.
//!
//! The `driver` owns the host, and serves the sockets that requests wait on. While it is full, it lends `shards` of
//! them to workers. The background thread runs what is slow or rare: most `handshakes`, the array, etcd and dialling
//! (`background_io`), and the metrics page. A few more threads compress batches (`compute`). Those report through the
//! `mailbox`.

mod acceptor;
mod access;
mod activity;
mod addresses;
mod array_watch;
mod background_io;
mod catalog;
mod clients;
mod clock;
mod compute;
mod config_check;
mod copies;
mod damaged_disks;
mod driver;
mod errands;
mod fence_agent;
mod former_owners;
mod generation;
mod handshakes;
mod heap;
mod history;
mod home_locks;
mod idle_users;
mod image_list;
mod keeper;
mod lifecycle;
mod lingering;
mod listeners;
mod lock_holder;
mod log_limit;
mod log_writer;
mod long_answers;
mod lost_indexes;
mod machine_memory;
mod mailbox;
mod managed;
mod metrics;
mod migrations;
mod name;
mod opened;
mod overrun;
mod polling;
mod process;
mod progress;
mod recovery;
mod revocations;
mod shards;
mod sweeper;
#[cfg(test)]
mod testing;
mod traces;
mod users;
mod vhost_clients;
mod vhost_sockets;
mod waiting_room;
mod wire;

pub use config_check::check_config;
pub use generation::Generation;
pub use keeper::find_etcd;
pub use lost_indexes::MendIndex;
pub use machine_memory::check as check_memory;
pub use traces::is_older_copy;
pub use users::{disk_open_here, holders_here, token_open_here};
pub use vhost_sockets::open_logs_here;

use anyhow::Context;
use blockpool_array::MOST_FILE_THREADS;
use blockpool_config::{Config, HostConfig};
use log_writer::{LastLines, LogWriter};
use std::io::IsTerminal;
use std::mem::ManuallyDrop;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// Runs until the host has left the cluster.
pub fn run(config: &Config, host: &HostConfig, mend_index: MendIndex) -> anyhow::Result<()> {
    machine_memory::check(host.memory).inspect_err(|_| process::end_soon())?;
    let heap = heap::Heap::prepare(driver::block_bytes(usize::try_from(host.memory)?))?;
    let _last_lines = start_logging()?;
    process::end_soon_after_fatal_panics();
    serve(config, host, heap, mend_index).inspect_err(|_| process::end_soon())
}

fn serve(config: &Config, host: &HostConfig, heap: heap::Heap, mend_index: MendIndex) -> anyhow::Result<()> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime
        .worker_threads(1)
        .max_blocking_threads(MOST_FILE_THREADS)
        .thread_name("background")
        .enable_all()
        .build()?;
    let tls = tokio::runtime::Builder::new_multi_thread().worker_threads(1).thread_name("tls").enable_all().build()?;
    // An array that hangs must not keep the process alive, so no thread is joined. Nor is any detached: glibc's
    // `pthread_detach` may crash if its thread ends just then (journal/quick-ci.md).
    let (runtime, tls) = (ManuallyDrop::new(runtime), ManuallyDrop::new(tls));
    let (mut driver, ending) = runtime.block_on(lifecycle::start(config, host, tls.handle(), mend_index))?;
    process::release_code();
    driver.run(heap).context("the event loop failed")?;
    runtime.block_on(ending)?
}

/// Runs this host's member of etcd, whenever it is to have one, until SIGTERM.
pub async fn run_keeper(config_file: &std::path::Path) -> anyhow::Result<()> {
    let config = Config::load(config_file)?;
    let managed = config.etcd.managed.as_ref().context("this site runs an etcd of its own")?;
    let _last_lines = start_logging()?;
    keeper::run(&config, config_file, managed).await
}

/// Runs the process that makes a daemon's writes to an array of files, until that daemon has gone and they have returned.
pub fn run_writer() -> anyhow::Result<()> {
    process::prepare_helper(c"blockpool-write");
    blockpool_array::serve_writes().context("writer")
}

/// Runs the process that keeps a migration's log alive if the daemon's vhost-user device goes away.
pub fn run_standby() -> anyhow::Result<()> {
    process::prepare_helper(c"blockpool-stand");
    let lifeline = std::os::fd::AsFd::as_fd(&std::io::stdin()).try_clone_to_owned()?;
    blockpool_vhost::stand_by(lifeline.into()).context("standby")
}

/// Runs the process that keeps plain disks' volumes locked while the daemon of this socket is away.
pub fn run_lock_holder(nbd_socket: &std::path::Path) -> anyhow::Result<()> {
    process::prepare_helper(c"blockpool-locks");
    lock_holder::hold(nbd_socket).context("lock holder")
}

/// `BLOCKPOOL_LOG` takes a level, or a list such as `info,blockpool_disk=debug`.
fn start_logging() -> anyhow::Result<LastLines> {
    let filter: Targets = match std::env::var("BLOCKPOOL_LOG") {
        Ok(text) => text.parse().context("BLOCKPOOL_LOG must be a level, such as debug")?,
        Err(_) => Targets::new().with_default(LevelFilter::INFO),
    };
    // A guest could make this crate log without limit. Its errors also come back as values.
    let filter = filter.with_target("virtio_queue", LevelFilter::OFF);
    let writer = LogWriter::start(std::io::stderr())?;
    let lines = tracing_subscriber::fmt::layer().with_writer(writer.clone()).with_ansi(std::io::stderr().is_terminal());
    tracing_subscriber::registry().with(lines.log_internal_errors(false)).with(filter).try_init()?;
    Ok(LastLines(writer))
}
