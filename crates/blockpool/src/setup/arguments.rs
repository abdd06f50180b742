//! The grammar of these commands. Its doc comments are the help text and the manual.

use clap::{Args, Subcommand};
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

pub const USUAL_ARRAY: &str = "/srv/blockpool";
/// Time enough to walk from host to host.
pub const USUAL_VALIDITY: &str = "1h";
/// Up to a week, for a roll-out. A token that is valid for longer would be a password.
const VALIDITIES: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(7 * 24 * 3600);

#[derive(Subcommand)]
pub enum Command {
    /// Make a new cluster, with this machine as its first host
    ///
    /// It makes the certificates and the configuration, marks the array, starts etcd and the daemon, and prints the
    /// command for the other hosts. Mount the array first. If it is interrupted, run it again.
    Init {
        /// This machine's address on the network between the hosts
        #[arg(long, value_name = "IP")]
        address: IpAddr,
        /// How many other hosts hold each write before it is acknowledged [default: 1, or with --recover what the site had]
        #[arg(long, value_name = "N")]
        replicas: Option<usize>,
        /// The array is that of a cluster whose hosts are all gone: bring its images and disks back
        // Gains a site that is rebuilt from its array alone. Off, since an array that is marked usually has a cluster to
        // join. Use it when no old host will come back (journal/init-and-join.md).
        #[arg(long)]
        recover: bool,
        /// With --recover: go on from this folder, although a new machine can't tell whether it is an older copy
        #[arg(long, requires = "recover")]
        allow_older: bool,
        #[command(flatten)]
        host: HostOptions,
    },
    /// Make this machine a host of a cluster
    ///
    /// It gets a certificate and the configuration, starts the daemon, and becomes a member of etcd if that has fewer
    /// than three. Mount the array first. If it is interrupted, run it again.
    Join {
        /// From `blockpool init` or `blockpool invite`
        token: String,
        /// This machine's address on the network between the hosts [default: the one that leads to the others]
        #[arg(long, value_name = "IP")]
        address: Option<IpAddr>,
        #[command(flatten)]
        host: HostOptions,
    },
    /// Print a `blockpool join` command, which works on any number of machines until it expires
    Invite {
        /// For how long, up to 7days
        #[arg(long, value_name = "TIME", default_value = USUAL_VALIDITY, value_parser = parse_validity)]
        valid_for: Duration,
    },
    /// Look after the etcd that `blockpool init` has set up
    #[command(subcommand)]
    Etcd(EtcdCommand),
}

#[derive(Subcommand)]
pub enum EtcdCommand {
    /// Be the service blockpool-etcd, which runs a member of etcd whenever this host is to have one
    #[command(hide = true)]
    Run,
    /// Set this host's etcd data aside, and start its service again
    ///
    /// For an etcd that has lost most of its members. Stop blockpool-etcd on every host, run this on each with the same
    /// address, and then run `blockpool recover`. See docs/recovery.md.
    Reset {
        /// The host that starts the new etcd, or that is in it already
        #[arg(long, value_name = "IP")]
        first: IpAddr,
    },
}

#[derive(Args)]
pub struct HostOptions {
    /// Where the shared storage is mounted
    #[arg(long, value_name = "DIR", default_value = USUAL_ARRAY)]
    pub array: PathBuf,
    /// For all that the daemon holds [default: a quarter of the machine's, and at most 8GiB]
    #[arg(long, value_name = "SIZE", value_parser = blockpool_admin::parse_size)]
    pub memory: Option<u64>,
    /// The host's name [default: the machine's]
    #[arg(long)]
    pub name: Option<String>,
    /// The failure domain, such as a rack. Writes are mirrored to other domains
    #[arg(long, value_name = "NAME")]
    pub domain: Option<String>,
}

pub fn parse_validity(text: &str) -> anyhow::Result<Duration> {
    let time = humantime::parse_duration(text).ok().filter(|time| VALIDITIES.contains(time));
    time.ok_or_else(|| anyhow::anyhow!("give a time from 1s to 7days, such as 30min"))
}
