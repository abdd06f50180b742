//! The guests: bystanders that time their requests, and the culprits. All of them check every answer.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use blockpool_block::Random;
use blockpool_nbd::{Client, ClientError};
use futures::future::{try_join, try_join_all};
use tokio::time::sleep_until;

use super::schedule::Schedule;
use crate::array::Written;
use crate::cluster::{Arrival, Lab, Manager, export_name};
use crate::content::{self, BLOCK_BYTES, IMAGE_BYTES, Image, Pattern};
use crate::desktops::disk_name;
use crate::scenario::rig::Rig;
use crate::scenario::volumes::content_of;

const BLOCK: u64 = BLOCK_BYTES as u64;
const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;
/// A bystander's writes are scattered over this many blocks, in the first GiB. Its cold reads lie beyond that.
const WRITTEN_BLOCKS: u64 = 4096;
const WRITE_SPACING: u64 = 32;
/// More than a host has threads for the array.
const HAMMERING_READS: u64 = 256;
/// After the trouble has ended, a guest that is still waiting for this long fails the run.
const RECOVERY_LIMIT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Habit {
    /// A write and a read of what it wrote every 10 ms, and a cold read every 20 ms.
    Ordinary,
    /// In the trouble: as many reads of its volume, and new writes, as it can.
    Hammer,
    Trim,
    Overwrite,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Write,
    /// Of a block that the guest has written.
    Read,
    /// Of a block of the image, at random.
    ColdRead,
}

#[derive(Clone, Copy)]
pub struct Wait {
    pub kind: Kind,
    pub began: Instant,
    pub took: Duration,
}

#[derive(Default)]
pub struct Log {
    pub waits: Vec<Wait>,
    /// What a culprit has written or trimmed.
    pub flooded_bytes: u64,
    /// The last content of blocks that it wrote. None is zeros.
    written: BTreeMap<u64, Option<Pattern>>,
}

pub struct Guest {
    pub desktop: u32,
    pub host: usize,
    pub habit: Habit,
    pub image: Image,
}

impl Kind {
    fn period(self) -> Duration {
        Duration::from_millis(if self == Kind::ColdRead { 20 } else { 10 })
    }
}

impl Wait {
    /// This, and the requests that fell due while it lasted. Without them a long stall would count only once.
    pub fn with_those_held_back(&self) -> impl Iterator<Item = Wait> {
        let period = self.kind.period();
        std::iter::successors(Some(*self), move |wait| {
            Some(Wait { began: wait.began + period, took: wait.took.checked_sub(period)?, ..*wait })
        })
    }
}

impl Log {
    async fn time<T>(&mut self, kind: Kind, request: impl AsyncFnOnce() -> T) -> T {
        let began = Instant::now();
        let answer = request().await;
        self.waits.push(Wait { kind, began, took: began.elapsed() });
        answer
    }

    fn merge(mut self, other: Log) -> Log {
        self.waits.extend(other.waits);
        self.written.extend(other.written);
        self.flooded_bytes += other.flooded_bytes;
        self
    }
}

impl Guest {
    pub(super) fn play(&self, lab: &Lab, schedule: Schedule) -> Result<Log> {
        self.with_client(&lab.host(self.host).nbd, &Manager::by_commands(lab)?, async |client| {
            let logs = async {
                let (from, end) = (schedule.trouble_from, schedule.end);
                match self.habit {
                    Habit::Ordinary => {
                        let (own, cold) =
                            try_join(self.write_and_read(client, end), self.read_cold(client, end)).await?;
                        Ok(vec![own, cold])
                    }
                    Habit::Hammer => self.hammer(client, schedule).await,
                    Habit::Trim => try_join_all((0..4).map(|lane| self.trim(client, lane, from, end))).await,
                    Habit::Overwrite => {
                        try_join_all((0..16).map(|lane| self.flood(client, move |_| lane, from, end))).await
                    }
                }
            };
            let logs = tokio::time::timeout_at((schedule.end + RECOVERY_LIMIT).into(), logs).await;
            Ok(logs.context("a request was never answered")??.into_iter().fold(Log::default(), Log::merge))
        })
    }

    /// After a drain, and past the cache.
    pub fn check_array(&self, rig: &Rig, log: &Log) -> Result<()> {
        let disk = disk_name(self.desktop);
        let written = rig.volumes.written_to_folder(&disk)?;
        log.written.iter().try_for_each(|(block, content)| {
            let stored = content_of(&written, *block).map(Written::bytes).unwrap_or_default();
            check(*block, *content, &stored).with_context(|| format!("{disk} on the array"))
        })
    }

    fn with_client<T>(&self, uri: &str, manager: &Manager, work: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
        let disk = disk_name(self.desktop);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let outcome = runtime.block_on(async {
            let token = manager.attach(&disk, self.host, Arrival::Start).await?;
            work(&Client::connect(&uri.replace("{disk}", &export_name(&disk, token)).parse()?).await?).await
        });
        outcome.context(disk)
    }

    fn random(&self, purpose: u64) -> Random {
        Random::new(self.pattern(purpose, u64::MAX).0)
    }

    fn pattern(&self, write: u64, block: u64) -> Pattern {
        Pattern::of(&[self.image.seed, self.desktop.into(), write, block])
    }

    async fn write_and_read(&self, client: &Client, end: Instant) -> Result<Log> {
        let (mut log, mut random, mut bytes) = (Log::default(), self.random(0), [0; BLOCK_BYTES]);
        let mut blocks = Vec::new();
        while Instant::now() < end {
            let next = Instant::now() + Kind::Write.period();
            let block = random.below(WRITTEN_BLOCKS) * WRITE_SPACING;
            let pattern = self.pattern(blocks.len() as u64, block);
            pattern.fill(0, &mut bytes);
            log.time(Kind::Write, async || client.write(block * BLOCK, &bytes).await).await?;
            log.written.insert(block, Some(pattern));
            blocks.push(block);

            let block = blocks[random.below(blocks.len() as u64) as usize];
            let read = log.time(Kind::Read, async || client.read(block * BLOCK, BLOCK as u32).await).await?;
            check(block, log.written[&block], &read)?;
            sleep_until(next.into()).await;
        }
        Ok(log)
    }

    async fn read_cold(&self, client: &Client, end: Instant) -> Result<Log> {
        let (mut log, mut random) = (Log::default(), self.random(1));
        while Instant::now() < end {
            let next = Instant::now() + Kind::ColdRead.period();
            let block = (GIB + random.below(IMAGE_BYTES - GIB)) / BLOCK;
            let read = log.time(Kind::ColdRead, async || client.read(block * BLOCK, BLOCK as u32).await).await?;
            check(block, Some(self.image.pattern(block)), &read)?;
            sleep_until(next.into()).await;
        }
        Ok(log)
    }

    /// The first GiB is trimmed beforehand, so that only the disk's own volume can answer reads of it.
    async fn hammer(&self, client: &Client, Schedule { trouble_from, end, .. }: Schedule) -> Result<Vec<Log>> {
        client.trim(0, GIB as u32).await?;
        let read_zeros = async |lane| {
            let mut random = self.random(lane);
            sleep_until(trouble_from.into()).await;
            while Instant::now() < end {
                let block = random.below(GIB / BLOCK);
                match client.read(block * BLOCK, BLOCK as u32).await {
                    Err(ClientError::Server(_)) => {}
                    read => check(block, None, &read?)?,
                }
            }
            Ok(())
        };
        let write_new =
            |lane| self.flood(client, move |write| GIB / MIB + (4 * write + lane) % 4096, trouble_from, end);
        let reads = try_join_all((0..HAMMERING_READS).map(read_zeros));
        Ok(try_join(reads, try_join_all((0..4).map(write_new))).await?.1)
    }

    /// Writes one MiB after another, each where `mib_of` its number says.
    async fn flood(&self, client: &Client, mib_of: impl Fn(u64) -> u64, from: Instant, end: Instant) -> Result<Log> {
        let (mut log, mut bytes) = (Log::default(), vec![0; MIB as usize]);
        sleep_until(from.into()).await;
        for write in (0..).take_while(|_| Instant::now() < end) {
            let offset = mib_of(write) * MIB;
            content::fill(offset, &mut bytes, |block| self.pattern(write, block));
            client.write(offset, &bytes).await?;
            let blocks = offset / BLOCK..(offset + MIB) / BLOCK;
            log.written.extend(blocks.map(|block| (block, Some(self.pattern(write, block)))));
            log.flooded_bytes += MIB;
        }
        Ok(log)
    }

    /// Trims every fourth GiB, round and round, and reads a block of each.
    async fn trim(&self, client: &Client, lane: u64, from: Instant, end: Instant) -> Result<Log> {
        let (mut log, mut random) = (Log::default(), self.random(lane));
        sleep_until(from.into()).await;
        for offset in (lane * GIB..IMAGE_BYTES).step_by(4 << 30).cycle().take_while(|_| Instant::now() < end) {
            client.trim(offset, GIB as u32).await?;
            let block = (offset + random.below(GIB)) / BLOCK;
            check(block, None, &client.read(block * BLOCK, BLOCK as u32).await?)?;
            log.written.insert(block, None);
            log.flooded_bytes += GIB;
        }
        Ok(log)
    }
}

/// `content` is None for zeros.
fn check(block: u64, content: Option<Pattern>, bytes: &[u8]) -> Result<()> {
    let is_right = content.map_or_else(|| bytes.iter().all(|byte| *byte == 0), |pattern| pattern.matches(0, bytes));
    ensure!(bytes.len() == BLOCK_BYTES && is_right, "block {block} is wrong");
    Ok(())
}
