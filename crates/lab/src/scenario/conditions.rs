//! The conditions of a run: what has happened before it, how alike its images and desktops are, and its machines.

use std::time::Duration;

use bytesize::ByteSize;
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::cluster::Links;
use crate::content;

/// Between yesterday's storm and a second morning, unless another notice is given.
const SHORT_NIGHT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Start {
    /// Nothing: the hosts are new, and no desktop has ever booted
    #[default]
    Cold,
    /// The hosts have prewarmed for up to 15 minutes, and no desktop has ever booted
    Overnight,
    /// A storm and a drain
    Warm,
    /// A storm and a drain, and then every host has lost its memory
    Restart,
    /// A storm and a drain, and the desktops are then cloned from new versions of the images
    Rollout,
    /// A storm, a drain and a short night, on hosts that prewarm
    SecondMorning,
    /// One boot of each image, and then every host has lost its memory
    Rehearsed,
}

impl Start {
    pub fn has_earlier_storm(self) -> bool {
        !matches!(self, Start::Cold | Start::Overnight)
    }

    pub fn restarts_hosts(self) -> bool {
        matches!(self, Start::Restart | Start::Rehearsed)
    }
}

/// The way of a desktop's requests, if it isn't straight to its host's NBD socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Through {
    /// QEMU's block layer, and NBD
    Qemu,
    /// The host's vhost-user socket, with no QEMU on the way, as for a guest under KVM
    VhostUser,
    /// The rival: QEMU's block layer, and one file in the page cache with io_uring. Needs --reads-only
    PageCache,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Conditions")]
#[serde(default)]
pub struct Conditions {
    /// What has happened before a storm
    #[arg(long, value_enum, default_value_t)]
    pub start: Start,
    /// Each desktop of a storm leaves out a random tenth of the trace's regions, and shuffles each run of 64 reads
    #[arg(long)]
    pub vary: bool,
    /// To save time, only the first so many desktops take part in the earlier storm [default: all]
    #[arg(long, value_name = "COUNT")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub earlier_desktops: Option<usize>,
    /// After the earlier storm each of its desktops writes so much, which competes with the boots for the hosts' memory
    #[arg(long, value_name = "BYTES", value_parser = day_bytes)]
    pub day_writes: Option<u64>,
    /// The hosts of a storm prewarm, as installed ones do
    #[arg(long)]
    pub prewarm: bool,
    /// The hosts are ready and idle for so long before a storm [default: 30s on a second morning, or none]
    #[arg(long, value_parser = humantime::parse_duration)]
    pub notice: Option<Duration>,
    /// All images share 90% of their content, as images of one system do
    #[arg(long)]
    pub alike: bool,
    /// All content compresses 2.2 times, as real content does. Segments then take room on this machine's disk
    #[arg(long)]
    pub compressible: bool,
    #[command(flatten)]
    pub links: Links,
    /// Each host's daemon is confined to so many cores of its own
    #[arg(long, value_name = "COUNT")]
    pub host_cores: Option<usize>,
    /// While desktops run, so many threads spin on each host's cores, as guests' processors would
    #[arg(long, value_name = "COUNT", requires = "host_cores")]
    pub busy_guests: Option<usize>,
    /// In `warm-boots`, each desktop is a virtio driver, whose requests go this way. Storms take `vhost-user` too
    #[arg(long, value_enum)]
    pub through: Option<Through>,
    /// Those desktops leave out their writes and flushes
    #[arg(long, requires = "through", required_if_eq("through", "page-cache"))]
    pub reads_only: bool,
}

fn day_bytes(text: &str) -> Result<u64, String> {
    let ByteSize(bytes) = text.parse()?;
    if (1..=content::IMAGE_BYTES).contains(&bytes) { Ok(bytes) } else { Err("it must fit a disk of 40 GiB".into()) }
}

impl Conditions {
    /// The seed carries what kind of content there is, to the array and to the desktops.
    pub fn mark(&self, seed: u64) -> u64 {
        let seed = if self.compressible { content::compressible(seed) } else { seed };
        if self.alike { content::alike(seed) } else { seed }
    }

    /// The options that make a run differ from the usual one with its start.
    pub fn further(&self) -> String {
        let switches = [
            ("--prewarm", self.prewarm),
            ("--alike", self.alike),
            ("--compressible", self.compressible),
            ("--reads-only", self.reads_only),
        ];
        let through = self.through.and_then(|it| Some(format!("--through {}", it.to_possible_value()?.get_name())));
        let switches = switches.into_iter().filter(|(_, is_on)| *is_on).map(|(name, _)| name.to_owned());
        let notice = self.notice.map(|notice| format!("--notice {notice:?}"));
        let day = self.day_writes.map(|bytes| format!("--day-writes {bytes}"));
        let counts = [("--host-cores", self.host_cores), ("--busy-guests", self.busy_guests)];
        let counts = counts.into_iter().filter_map(|(name, count)| Some(format!("{name} {}", count?)));
        Vec::from_iter(
            through.into_iter().chain(switches).chain(day).chain(notice).chain(self.links.options()).chain(counts),
        )
        .join(" ")
    }

    pub fn hosts_prewarm(&self) -> bool {
        self.prewarm || matches!(self.start, Start::Overnight | Start::SecondMorning)
    }

    pub fn idle_time(&self) -> Duration {
        self.notice.unwrap_or(if self.start == Start::SecondMorning { SHORT_NIGHT } else { Duration::ZERO })
    }
}
