//! Loading an image's boot into the pool, and finding out how much of it is there and on each host.

use crate::Operator;
use crate::hosts::contacts::LiveHosts;
use crate::images::borrow::{Search, sample};
use anyhow::{Result, ensure};
use blockpool_block::{BLOCK_BYTES, Cell, Fingerprint, Image};
use blockpool_pool::boot_trace::{Step, is_kept_resident, is_probe};
use bytesize::ByteSize;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

/// The share of a boot that is in the pool is estimated from this many of its blocks: to within 5 points, 19 times in 20.
const SAMPLE_BLOCKS: usize = 400;
const READS_IN_FLIGHT: usize = 64;
pub(crate) const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(200);
/// Loading has ended when the pool has gained none of the sample for this long.
const STALLED_AFTER: Duration = Duration::from_secs(15);

/// A save of this many blocks has over a thousand steps, and so a boot.
const LONG_SAVE_BLOCKS: u64 = 4;

/// An image's boot, by its trace.
#[derive(Clone, Copy, Debug)]
pub struct BootInPool {
    pub bytes: u64,
    /// An estimate, for the cell that has least of it.
    pub percent: u32,
    /// The same for the host that has least of it in its own memory. Hosts that don't answer are left out.
    pub percent_on_hosts: u32,
    /// Whether every host is to keep it. A short trace, or one that is in order, is only fetched ahead.
    pub is_kept: bool,
}

/// How many blocks of a sample the cell has that has fewest, and the host that has fewest.
#[derive(Clone, Copy)]
struct Held {
    in_cell: usize,
    on_host: usize,
}

impl Held {
    fn of_boot(self, trace: &[Step], sample: &[Fingerprint]) -> BootInPool {
        let percent = |held: usize| (held * 100).checked_div(sample.len()).unwrap_or(100) as u32;
        let (bytes, is_kept) = (bytes_of(trace), is_kept_resident(trace));
        BootInPool { bytes, percent: percent(self.in_cell), percent_on_hosts: percent(self.on_host), is_kept }
    }
}

impl BootInPool {
    pub fn describe(self, image: &str) -> String {
        let BootInPool { bytes, percent, percent_on_hosts, .. } = self;
        let on_hosts = format!("and at least {percent_on_hosts}% on each host");
        format!("a boot of {image} reads {}, of which {percent}% is in the pool {on_hosts}", ByteSize(bytes))
    }
}

impl Operator {
    /// `status` asks this of every image, so a long trace is judged by its header alone.
    pub(crate) async fn has_boot(&self, image: &Image) -> Result<bool> {
        let is_long = self.trace_headers(image.volume.id).await?.iter().any(|(_, it)| it.blocks() >= LONG_SAVE_BLOCKS);
        Ok(is_long || !is_probe(&self.trace_of(image).await?))
    }

    /// Returns once the pool and every host have the whole boot, or take no more of it.
    pub async fn warm_image(&self, name: &str) -> Result<BootInPool> {
        let image = self.image(name).await?;
        self.array.probe().await?;
        self.borrow_trace(&image, Search::Always).await?;
        let trace = self.trace_of(&image).await?;
        ensure!(!trace.is_empty(), "image {name} has no boot trace yet; boot a clone of it, and wait a minute");
        let (bytes, sample) = (bytes_of(&trace), self.sample_of(&image, &trace).await?);
        let cells = self.cells().await?;
        ensure!(!cells.is_empty(), "no host is up; see `blockpool status`");
        for cell in &cells {
            self.start_warming(cell, &image).await?;
        }
        let (bar, is_resident) = (self.byte_bar("loading", bytes), is_kept_resident(&trace));
        let (mut most, mut last_gain) = (0, Instant::now());
        loop {
            let held = self.held(&cells, &sample).await;
            let done = if is_resident { (held.in_cell + held.on_host) / 2 } else { held.in_cell };
            if done > most {
                (most, last_gain) = (done, Instant::now());
            }
            if done == sample.len() || last_gain.elapsed() > STALLED_AFTER {
                return Ok(held.of_boot(&trace, &sample));
            }
            bar.set_position(bytes * done as u64 / sample.len() as u64);
            sleep(POLL).await;
        }
    }

    /// None if the image has no trace. Only the hosts among `members` are asked.
    pub(crate) async fn boot_in_pool(&self, image: &Image, members: &LiveHosts) -> Result<Option<BootInPool>> {
        let trace = self.trace_of(image).await?;
        if trace.is_empty() {
            return Ok(None);
        }
        let sample = self.sample_of(image, &trace).await?;
        let held = self.held(&self.by_cell(members).await?, &sample).await;
        Ok(Some(held.of_boot(&trace, &sample)))
    }

    /// The fingerprints of some of the boot's blocks that aren't zeros. Reading them needs no index.
    async fn sample_of(&self, image: &Image, trace: &[Step]) -> Result<Vec<Fingerprint>> {
        let offsets = sample(trace, SAMPLE_BLOCKS).into_iter().map(|addr| addr.saturating_mul(BLOCK_BYTES as u64));
        let offsets = offsets.filter(|offset| *offset < image.volume.size_bytes);
        let reads: Vec<_> = offsets.map(|offset| self.array.read(&image.volume, offset, BLOCK_BYTES)).collect();
        let fingerprints = stream::iter(reads).buffered(READS_IN_FLIGHT).map_ok(|bytes| Fingerprint::of(&bytes));
        let mut fingerprints: Vec<_> = fingerprints.try_collect().await?;
        fingerprints.retain(|fingerprint| *fingerprint != Fingerprint::ZERO);
        Ok(fingerprints)
    }

    pub(crate) async fn cells(&self) -> Result<Vec<LiveHosts>> {
        self.by_cell(&*self.contacts.members().await?).await
    }

    /// Each cell has a pool of its own. Those with no member are left out.
    async fn by_cell(&self, members: &LiveHosts) -> Result<Vec<LiveHosts>> {
        let of_cell = |cell: Cell| members.clone().into_iter().filter(|(id, _)| cell.contains(id.host)).collect();
        Ok(Cell::all(self.etcd.splits().await?).map(of_cell).filter(|cell: &LiveHosts| !cell.is_empty()).collect())
    }

    /// Any one host of the pool passes it on to the others.
    pub(crate) async fn start_warming(&self, cell: &LiveHosts, image: &Image) -> Result<()> {
        let mut hosts = Vec::from_iter(cell.values());
        hosts.sort_by_key(|host| host.member.unshared);
        for host in hosts {
            let ask = async { self.contacts.client(host.address).await.ok()?.warm(image.clone()).await.ok() };
            if let Ok(Some(())) = timeout(ANSWER_WITHIN, ask).await {
                return Ok(());
            }
        }
        anyhow::bail!("no host of one cell answers; see `blockpool status`")
    }

    async fn held(&self, cells: &[LiveHosts], blocks: &[Fingerprint]) -> Held {
        let ask = async |address| {
            let ask = async { self.contacts.client(address).await.ok()?.holds(blocks.into()).await.ok() };
            timeout(ANSWER_WITHIN, ask).await.ok().flatten()
        };
        let ask_cell = async |cell: &LiveHosts| -> Vec<Vec<bool>> {
            join_all(cell.values().map(|host| ask(host.address))).await.into_iter().flatten().collect()
        };
        let answers = join_all(cells.iter().map(ask_cell)).await;
        let count = |hosts: &[Vec<bool>]| {
            (0..blocks.len()).filter(|place| hosts.iter().any(|holds| holds.get(*place) == Some(&true))).count()
        };
        Held {
            in_cell: answers.iter().map(|cell| count(cell)).min().unwrap_or(0),
            on_host: answers.iter().flat_map(|cell| cell.chunks(1)).map(count).min().unwrap_or(0),
        }
    }
}

fn bytes_of(trace: &[Step]) -> u64 {
    trace.iter().map(|step| u64::from(step.blocks())).sum::<u64>() * BLOCK_BYTES as u64
}
