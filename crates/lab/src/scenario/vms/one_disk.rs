//! One disk that is written at random for minutes, so that its map grows and its segments must be cleaned.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde_json::json;

use super::vm::{self, Plug, Vm};
use crate::cluster::Node;
use crate::desktops::{FREE_BYTES, FREE_START, Latencies};
use crate::scenario::Findings;
use crate::scenario::figures::{MIB, latency_us};
use crate::scenario::rig::Rig;
use crate::scenario::setup::Then;

/// Writes in flight. Each lane has pages of its own.
const LANES: u64 = 16;
const DATABASE_PAGE_BYTES: u64 = 8 << 10;
const DATABASE_WRITES_PER_SECOND: f64 = 2000.0;
/// How much of a database a run overwrites. The cleaner is in its steady state by the last third of that.
const DATABASE_OVERWRITTEN: f64 = 1.5;
const FILL_BYTES: u64 = 1 << 20;

struct RandomWrites {
    page_bytes: u64,
    area_bytes: u64,
    /// Whether the area is first written from front to back, which is not measured.
    is_filled: bool,
    /// Infinite for as many as are taken.
    per_second: f64,
}

/// Counts since the load began.
#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    writes: f64,
    array_ops: f64,
}

pub fn scatter(rig: &Rig) -> Result<Findings> {
    RandomWrites { page_bytes: 4 << 10, area_bytes: FREE_BYTES, is_filled: false, per_second: f64::INFINITY }.run(rig)
}

pub fn database(rig: &Rig) -> Result<Findings> {
    let pages = (DATABASE_WRITES_PER_SECOND * rig.scale().spread_s / DATABASE_OVERWRITTEN) as u64;
    let area_bytes = (pages.max(1) * DATABASE_PAGE_BYTES).next_multiple_of(FILL_BYTES);
    ensure!(area_bytes <= FREE_BYTES, "the disk is too small for so long a run; give a shorter --spread");
    let per_second = DATABASE_WRITES_PER_SECOND;
    RandomWrites { page_bytes: DATABASE_PAGE_BYTES, area_bytes, is_filled: true, per_second }.run(rig)
}

impl RandomWrites {
    fn run(&self, rig: &Rig) -> Result<Findings> {
        let latencies = RefCell::<Latencies>::default();
        let read = || {
            let array_ops = rig.lab.metrics(Node::Array)?.sum("array_ops_total");
            anyhow::Ok(Reading { at: Instant::now(), writes: latencies.borrow().count() as f64, array_ops })
        };
        let life = async |vm: &Vm, plug: Plug| {
            if self.is_filled {
                self.fill(vm, &plug).await?;
                // On a thread of its own, since it enters another runtime.
                std::thread::scope(|scope| scope.spawn(|| rig.volumes.drain()).join().expect("it doesn't panic"))?;
            }
            let mut readings = vec![read()?];
            for third in 0..3 {
                self.write_for(vm, &plug, rig.scale().spread() / 3, third, &latencies).await?;
                readings.push(read()?);
            }
            Ok(readings)
        };
        let readings = vm::run(rig, &vm::create_disks(rig, 1)?, life)?.remove(0);
        let between = |from: Reading, to: Reading| {
            let writes = to.writes - from.writes;
            json!({
                "writes_per_second": writes / (to.at - from.at).as_secs_f64(),
                "array_ops_per_write": (to.array_ops - from.array_ops) / writes,
            })
        };
        let findings = Findings::default()
            .with("area_mib", (self.area_bytes as f64 / MIB).into())
            .with("write_us", latency_us(&latencies.borrow()))
            .with("whole_load", between(readings[0], readings[3]))
            .with("last_third", between(readings[2], readings[3]));
        if rig.setup.after_load == Then::CarryOn {
            return Ok(findings);
        }
        rig.volumes.drain()?;
        let findings = findings.with("with_the_drain", between(readings[0], read()?));
        rig.drain_and_check().map(|()| findings)
    }

    async fn fill(&self, vm: &Vm<'_>, plug: &Plug) -> Result<()> {
        let lane = async |lane: u64| {
            for offset in (lane * FILL_BYTES..self.area_bytes).step_by((LANES * FILL_BYTES) as usize) {
                vm.write(plug, FREE_START + offset, FILL_BYTES as u32).await?;
            }
            anyhow::Ok(())
        };
        try_join_all((0..LANES).map(lane)).await.map(drop)
    }

    async fn write_for(
        &self,
        vm: &Vm<'_>,
        plug: &Plug,
        length: Duration,
        round: u64,
        latencies: &RefCell<Latencies>,
    ) -> Result<()> {
        let (began, sent) = (Instant::now(), Cell::new(0.0));
        let lane = async |lane: u64| {
            let mut random = vm.random(round * LANES + lane);
            while began.elapsed() < length {
                let due = began + Duration::from_secs_f64(sent.replace(sent.get() + 1.0) / self.per_second);
                if due > Instant::now() {
                    tokio::time::sleep_until(due.into()).await;
                }
                let (page, at) =
                    (random.below(self.area_bytes / self.page_bytes / LANES) * LANES + lane, Instant::now());
                vm.write(plug, FREE_START + page * self.page_bytes, self.page_bytes as u32).await?;
                latencies.borrow_mut().record(at.elapsed());
            }
            anyhow::Ok(())
        };
        try_join_all((0..LANES).map(lane)).await.map(drop)
    }
}
