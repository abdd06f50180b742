//! `move`: VMs migrate between hosts, and back, while their blocks are overwritten and read.

use std::time::Duration;

use anyhow::{Result, ensure};
use blockpool_block::Random;
use blockpool_workload::ledger::{SECTOR_BYTES, SECTORS};
use futures::future::try_join;
use serde_json::json;
use tokio::time::{Instant, Interval};

use super::vm::{self, Plug, Vm};
use crate::cluster::Arrival;
use crate::scenario::figures::nearest_rank;
use crate::scenario::rig::Rig;
use crate::scenario::{Findings, Rival};

const REQUESTS_PER_SECOND: u32 = 12;
const MEAN_STAY: Duration = Duration::from_secs(4);
const BLOCK_SECTORS: u64 = SECTORS as u64;
/// A VM uses the first 4 MiB of its disk.
const USED_SECTORS: u64 = 8192;
/// A few places of this size take most requests, so that versions of a block follow each other closely.
const SPOT_SECTORS: u64 = 128;
const SPOTS: usize = 6;

pub fn run(rig: &Rig) -> Result<Findings> {
    ensure!(rig.setup.against != Rival::Array, "the bare array has no hosts to move between");
    let (scale, desktops) = (rig.scale(), vm::create_disks(rig, rig.scale().desktops)?);
    let hop = async |vm: &Vm, plug| Hopper::new(vm).hop(plug, scale.hosts, scale.spread()).await;
    let held_ms = vm::run(rig, &desktops, hop)?.concat();
    rig.drain_and_check()?;
    let [median, p99, worst] = [50, 99, 100].map(|percent| nearest_rank(&held_ms, percent));
    Ok(Findings::default()
        .with("migrations", held_ms.len().into())
        .with("handover_ms", json!({ "median": median, "p99": p99, "worst": worst })))
}

struct Hopper<'a> {
    vm: &'a Vm<'a>,
    random: Random,
    /// Each is its first sector.
    spots: [u64; SPOTS],
    pace: Interval,
}

impl<'a> Hopper<'a> {
    fn new(vm: &'a Vm) -> Hopper<'a> {
        let mut random = vm.random(0);
        let spots = [(); SPOTS].map(|()| random.below(USED_SECTORS / SPOT_SECTORS) * SPOT_SECTORS);
        let period = Duration::from_secs(1) / REQUESTS_PER_SECOND;
        let pace = tokio::time::interval_at(Instant::now() + period.mul_f64(random.fraction()), period);
        Hopper { vm, random, spots, pace }
    }

    /// Gives, for each migration, the milliseconds from the source's stop until the destination's first write is answered.
    async fn hop(mut self, mut plug: Plug, hosts: usize, length: Duration) -> Result<Vec<f64>> {
        let (end, mut previous_host, mut held_ms) = (Instant::now() + length, None, Vec::new());
        loop {
            let stay_end = end.min(Instant::now() + MEAN_STAY.mul_f64(2.0 * self.random.fraction()));
            while Instant::now() < stay_end {
                self.request(&plug).await?;
            }
            if stay_end == end {
                return Ok(held_ms);
            }
            let other_host = (plug.host + 1 + self.random.below(hosts as u64 - 1) as usize) % hosts;
            let host = previous_host.replace(plug.host).filter(|_| self.random.below(2) == 0).unwrap_or(other_host);
            let destination = self.arrive(&plug, host).await?;
            let ((offset, length), stopped) = (self.hot_place(BLOCK_SECTORS), Instant::now());
            let first_write = async { self.vm.write(&destination, offset, length).await.map(|()| stopped.elapsed()) };
            let (held, ()) = try_join(first_write, self.vm.hand_over(plug, &destination)).await?;
            held_ms.push(held.as_secs_f64() * 1e3);
            plug = destination;
        }
    }

    /// As under QEMU, the destination reads while the source still writes.
    async fn arrive(&mut self, source: &Plug, host: usize) -> Result<Plug> {
        let destination = self.vm.plug_in(host, Arrival::Incoming).await?;
        for _ in 0..1 + self.random.below(8) {
            let (offset, length) = self.hot_place(SPOT_SECTORS);
            self.vm.read(&destination, offset, length).await?;
            self.request(source).await?;
        }
        Ok(destination)
    }

    async fn request(&mut self, plug: &Plug) -> Result<()> {
        self.pace.tick().await;
        let sectors = match self.random.below(2000) {
            0 => 1 + self.random.below(USED_SECTORS),
            1..10 => 1 + self.random.below(1024),
            10..200 => BLOCK_SECTORS * (2 + self.random.below(15)),
            200..700 => 1 + self.random.below(20),
            _ => BLOCK_SECTORS,
        };
        let is_scattered = self.random.below(3) == 0;
        let (offset, length) =
            if is_scattered { self.place_in(0, USED_SECTORS, sectors) } else { self.hot_place(sectors) };
        match self.random.below(100) {
            0..45 => self.vm.read(plug, offset, length).await,
            45 => Ok(plug.client.flush().await.map(drop)?),
            _ => self.vm.write(plug, offset, length).await,
        }
    }

    fn hot_place(&mut self, sectors: u64) -> (u64, u32) {
        let spot = self.spots[self.random.below(SPOTS as u64) as usize];
        self.place_in(spot, SPOT_SECTORS, sectors)
    }

    /// Gives an offset and a length in bytes. Whole blocks are nearly always aligned, and all else is not.
    fn place_in(&mut self, first_sector: u64, room: u64, sectors: u64) -> (u64, u32) {
        let sectors = sectors.min(room);
        let start = self.random.below(room - sectors + 1);
        let is_aligned = sectors.is_multiple_of(BLOCK_SECTORS) && self.random.below(10) > 0;
        let start = first_sector + if is_aligned { start / BLOCK_SECTORS * BLOCK_SECTORS } else { start };
        (start * SECTOR_BYTES as u64, (sectors * SECTOR_BYTES as u64) as u32)
    }
}
