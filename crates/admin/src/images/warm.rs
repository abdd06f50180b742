//! Loading an image's boot into the pool, and finding out how much of it is there.

use crate::Operator;
use crate::hosts::contacts::LiveHosts;
use crate::images::borrow::{Search, sample};
use anyhow::{Result, ensure};
use blockpool_block::{BLOCK_BYTES, Cell, Fingerprint, Image};
use blockpool_pool::boot_trace::Step;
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

/// More than a firmware reads of a disk that it can't boot, and less than any kernel.
pub(crate) const LEAST_BOOT_BYTES: u64 = 256 << 10;
/// A save of this many blocks has over a thousand steps, and so a boot.
const LONG_SAVE_BLOCKS: u64 = 4;

/// An image's boot, by its trace.
#[derive(Clone, Copy, Debug)]
pub struct BootInPool {
    pub bytes: u64,
    /// An estimate, for the cell that has least of it.
    pub percent: u32,
}

impl BootInPool {
    pub fn describe(self, image: &str) -> String {
        format!("a boot of {image} reads {}, of which {}% is in the pool", ByteSize(self.bytes), self.percent)
    }
}

impl Operator {
    /// `status` asks this of every image, so a long trace is judged by its header alone.
    pub(crate) async fn has_boot(&self, image: &Image) -> Result<bool> {
        let is_long = self.trace_headers(image.volume.id).await?.iter().any(|(_, it)| it.blocks() >= LONG_SAVE_BLOCKS);
        Ok(is_long || bytes_of(&self.trace_of(image).await?) >= LEAST_BOOT_BYTES)
    }

    /// Returns once the pool has the whole boot, or takes no more of it.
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
        let bar = self.byte_bar("loading", bytes);
        let (mut most, mut last_gain) = (0, Instant::now());
        loop {
            let held = self.held_in_every_cell(&cells, &sample).await;
            if held > most {
                (most, last_gain) = (held, Instant::now());
            }
            if held == sample.len() || last_gain.elapsed() > STALLED_AFTER {
                return Ok(BootInPool { bytes, percent: percent(held, sample.len()) });
            }
            bar.set_position(bytes * held as u64 / sample.len() as u64);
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
        let held = self.held_in_every_cell(&self.by_cell(members).await?, &sample).await;
        Ok(Some(BootInPool { bytes: bytes_of(&trace), percent: percent(held, sample.len()) }))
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

    /// How many of the blocks the cell has that has fewest.
    async fn held_in_every_cell(&self, cells: &[LiveHosts], blocks: &[Fingerprint]) -> usize {
        let ask = async |address| {
            let ask = async { self.contacts.client(address).await.ok()?.holds(blocks.into()).await.ok() };
            timeout(ANSWER_WITHIN, ask).await.ok().flatten().unwrap_or_default()
        };
        let in_cell = async |cell: &LiveHosts| {
            let answers: Vec<Vec<bool>> = join_all(cell.values().map(|host| ask(host.address))).await;
            (0..blocks.len()).filter(|place| answers.iter().any(|holds| holds.get(*place) == Some(&true))).count()
        };
        join_all(cells.iter().map(in_cell)).await.into_iter().min().unwrap_or(0)
    }
}

fn bytes_of(trace: &[Step]) -> u64 {
    trace.iter().map(|step| u64::from(step.blocks())).sum::<u64>() * BLOCK_BYTES as u64
}

fn percent(part: usize, whole: usize) -> u32 {
    (part * 100).checked_div(whole).unwrap_or(100) as u32
}
