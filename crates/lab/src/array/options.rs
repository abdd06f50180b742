//! The array's options.

use bytesize::ByteSize;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// Where to serve NBD
    #[arg(long, default_value = "127.0.0.1:10809")]
    pub listen: SocketAddr,
    /// Where to serve Prometheus metrics
    #[arg(long)]
    pub metrics: Option<SocketAddr>,
    /// The folder that holds the volumes
    #[arg(long)]
    pub dir: PathBuf,
    /// Ops a second, shared by all clients. Each started 64 KiB of a read or write is one, as is any other request
    #[arg(long, default_value_t = 20_000.0)]
    pub iops: f64,
    /// The least time that a request takes
    #[arg(long, default_value = "5ms", value_parser = humantime::parse_duration)]
    pub latency: Duration,
    /// Bytes a second, read and written together
    #[arg(long)]
    pub bandwidth: Option<ByteSize>,
    /// How many ops of the budget each op of a write uses
    #[arg(long, default_value_t = 1.0)]
    pub write_cost: f64,
    /// Lose most unflushed writes when the process ends; with --export, keep track of them for `mount-power-cut`
    #[arg(long)]
    pub volatile_cache: bool,
    /// Store a block of the lab's generated content as its pattern, after checking all its bytes
    #[arg(long)]
    pub store_patterns: bool,
    /// Also be a file server for this folder, on the same budget
    #[arg(long, value_name = "DIR")]
    pub export: Option<PathBuf>,
    /// Mount the exported folder here, as one more client (needs root)
    #[arg(long = "mount", value_name = "DIR", requires = "export")]
    pub mount_points: Vec<PathBuf>,
}
