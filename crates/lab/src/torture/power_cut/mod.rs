//! The whole site loses power under load: every host, etcd, and the array with what it had not flushed. After a reopen
//! each disk must be as it was at some moment, and no older than it was promised to be (R18).

mod timeline;
mod writer;

use super::check::Promise;
use super::fence_agent;
use super::history::{Time, seconds};
use super::line::lock;
use super::rig::Rig;
use super::{Draw, Plan, streams};
use crate::array::Loss;
use crate::cluster::{Backend, Node};
use anyhow::{Context, Result, ensure};
use blockpool_block::Random;
use serde_json::{Value, json};
use std::thread::sleep;
use std::time::{Duration, Instant};
use writer::{Role, Writer};

/// What a power cut may cost while the array keeps up.
const MOST_LOSS: Duration = Duration::from_secs(10);
/// Long enough that a disk which logged nothing would lose more than that.
const CALM_MILLIS: (u64, u64) = (11_000, 16_000);
const ROUGH_MILLIS: (u64, u64) = (1_500, 7_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weather {
    /// The array keeps up.
    Calm,
    /// Rings fill and wrap round, disks move and are drained, and a host may crash just before the rest.
    Rough,
    /// The same, but an owner has always died before the cut, and its disks are served although nobody has fenced it.
    Unfenced,
}

impl Weather {
    fn is_rough(self) -> bool {
        self != Weather::Calm
    }
}

struct Cut {
    at: Time,
    /// How many blocks the hosts had written directly since the last cut.
    direct_blocks: u64,
    /// How many disks the cut has left with a chain that begins in another ring.
    disks_with_stretches: usize,
}

/// The first cut is calm and the others are rough, all on the same disks. With files, one more finds a former owner
/// unfenced. Gives the figures of each.
pub fn play(rig: &Rig, plan: &Plan, image: usize, random: &mut Random) -> Result<Value> {
    let mut writers: Vec<Writer> =
        Role::ALL.iter().map(|role| Writer::create(rig, *role, image)).collect::<Result<_>>()?;
    let mut figures = Vec::new();
    let planned = (0..plan.power_cuts).map(|cut| if cut == 0 { Weather::Calm } else { Weather::Rough });
    let unfenced = (plan.power_cuts > 0 && plan.backend != Backend::StandIn).then_some(Weather::Unfenced);
    let (mut weathers, mut rough_direct_blocks) = (planned.chain(unfenced).peekable(), 0);
    while let Some(weather) = weathers.next() {
        for writer in writers.iter_mut().filter(|writer| writer.is_nearly_full()) {
            remove(rig, writer)?;
            *writer = Writer::create(rig, writer.role(), image)?;
        }
        // A short rough cut may come before the streams' first batch. They must not all do so.
        let owes_direct_writes = weather == Weather::Calm || weathers.peek().is_none() && rough_direct_blocks == 0;
        let cut = write_until_cut(rig, &writers, weather, owes_direct_writes, random)?;
        let Cut { at: cut_at, direct_blocks, disks_with_stretches } = cut;
        rough_direct_blocks += if weather.is_rough() { direct_blocks } else { 0 };
        reopen(rig, &writers)?;
        let most_loss = (weather == Weather::Calm).then(|| MOST_LOSS * plan.slowdown);
        let losses = writers.iter().map(|writer| judge(rig, writer, cut_at, most_loss));
        let most_seconds = losses.collect::<Result<Vec<f64>>>()?.into_iter().fold(0.0, f64::max);
        figures.push(json!({"calm": weather == Weather::Calm, "most_seconds_lost": most_seconds, "direct_blocks": direct_blocks, "disks_with_stretches": disks_with_stretches}));
    }
    writers.iter().try_for_each(|writer| remove(rig, writer))?;
    Ok(figures.into())
}

/// A stream's disk is released first. Its volume alone must then be the disk, whatever the cuts have left in it.
fn remove(rig: &Rig, writer: &Writer) -> Result<()> {
    let name = writer.name();
    if writer.role().is_stream() {
        let disk = rig.eventually(|| writer.read_through_host(rig))?;
        rig.remove_disk("release", writer.export())?;
        let is_filled = writer.read_volume(rig)? == disk;
        rig.expect(Promise::WritesSurvive, is_filled, || format!("the released volume of {name} is not the disk"));
        rig.operate(&["disk", "adopt", name])?;
    }
    rig.remove_disk("delete", writer.export())
}

fn write_until_cut(
    rig: &Rig,
    writers: &[Writer],
    weather: Weather,
    owes_direct_writes: bool,
    random: &mut Random,
) -> Result<Cut> {
    rig.recorder.note(format!("writing until a power cut: {weather:?}"));
    let start = |writer: &Writer| {
        // A stream draws from a copy, so that a seed gives the same cuts with the streams as without.
        let seed = if writer.role().is_stream() {
            random.clone().next_u64() ^ writer.role() as u64
        } else {
            random.next_u64()
        };
        rig.runtime.spawn(writer.clone().work(weather.is_rough(), seed))
    };
    let tasks: Vec<_> = writers.iter().map(start).collect();
    let outcome = await_cut(rig, writers, weather, owes_direct_writes, random);

    let (nodes, cut_at) = (rig.lab.nodes(), rig.recorder.now());
    // The file server must outlive the others by a moment, since it undoes its own unflushed changes.
    let has_file_server = rig.lab.spec().backend == Backend::Mount;
    let ends_at_once = |node: &&Node| !(has_file_server && **node == Node::Array);
    nodes.iter().filter(ends_at_once).for_each(|node| rig.lab.signal(*node, libc::SIGKILL));
    if has_file_server {
        // Drawing from a copy leaves each seed's later faults the same on every back end.
        let seed = random.clone().next_u64();
        let lost = rig.lab.cut_mounts_power(Loss { mount: None, seed: weather.is_rough().then_some(seed) })?;
        rig.recorder.note(format!("the file server: {lost:?}"));
    }
    for task in tasks {
        task.abort();
        _ = rig.runtime.block_on(task);
    }
    rig.recorder.note("the site has lost power");
    nodes.iter().try_for_each(|node| rig.lab.kill(*node))?;
    let has_stretches = |writer: &&Writer| rig.rings(writer.name()).is_ok_and(|rings| rings.stretches > 0);
    let disks_with_stretches = writers.iter().filter(has_stretches).count();
    nodes.iter().try_for_each(|node| rig.lab.start(*node))?;
    nodes.iter().try_for_each(|node| rig.lab.wait_until_serving(*node))?;
    fence_agent::set_reachable(rig.lab, true)?;
    Ok(Cut { at: cut_at, direct_blocks: outcome?, disks_with_stretches })
}

/// Gives how many blocks the hosts have written directly.
fn await_cut(
    rig: &Rig,
    writers: &[Writer],
    weather: Weather,
    owes_direct_writes: bool,
    random: &mut Random,
) -> Result<u64> {
    rig.eventually(|| {
        let idle = writers.iter().find(|writer| lock(writer.timeline()).acknowledged_rounds() == 0);
        idle.map_or(Ok(()), |writer| anyhow::bail!("{} takes no write", writer.name()))
    })?;
    let (least, most) = if weather == Weather::Calm { CALM_MILLIS } else { ROUGH_MILLIS };
    let end = Instant::now() + random.millis(least, most);
    while weather.is_rough() && Instant::now() < end {
        writers.iter().filter(|writer| writer.role() == Role::Drained).try_for_each(|writer| writer.drain(rig))?;
        sleep(random.millis(0, 1000));
    }
    sleep(end.saturating_duration_since(Instant::now()));
    let count = || rig.hosts().into_iter().filter_map(|host| streams::blocks_written_directly(rig, host)).sum::<u64>();
    if owes_direct_writes {
        // If none comes, the report says so.
        _ = rig.eventually(|| (count() > 0).then_some(()).context("no block has been written directly"));
    }
    rig.hosts().into_iter().try_for_each(|host| rig.inspect(host).map(drop))?;
    let direct_blocks = count();
    if weather == Weather::Rough && random.one_in(2) {
        let host = Node::Host(random.index(rig.lab.spec().hosts));
        rig.recorder.note(format!("{host} goes first"));
        rig.lab.kill(host)?;
        sleep(random.millis(0, 4000));
    } else if weather == Weather::Unfenced {
        let (first, has_stretch) = lose_an_owner(rig, writers)?;
        // It had just applied all its batches. Its successor can apply none.
        if !has_stretch {
            rig.await_copies(&[first])?;
            lose_an_owner(rig, writers)?;
        }
        sleep(random.millis(0, 4000));
    }
    Ok(direct_blocks)
}

/// Kills the owner of the disk that is flooded, and so seldom without batches to apply. Returns when that disk has a new
/// ring. Gives the host, and whether the chain begins in another ring.
fn lose_an_owner(rig: &Rig, writers: &[Writer]) -> Result<(Node, bool)> {
    let name = writers.iter().find(|writer| writer.role() == Role::Flood).context("no disk is flooded")?.name();
    let owner = rig.lab.disks()?.into_iter().find(|row| row.name == name).and_then(|row| row.owner);
    let (host, before) = (rig.lab.node(&owner.context("the flooded disk has no owner")?)?, rig.rings(name)?);
    rig.recorder.note(format!("{host} goes first, and is not fenced"));
    fence_agent::set_reachable(rig.lab, false)?;
    rig.lab.kill(host)?;
    rig.eventually(|| {
        let rings = rig.rings(name)?;
        ensure!(rings.generation > before.generation, "{name} has opened no ring");
        Ok((host, rings.stretches > 0))
    })
}

fn reopen(rig: &Rig, writers: &[Writer]) -> Result<()> {
    let is_ours = |name: &str| writers.iter().any(|writer| writer.name() == name);
    let rows = || anyhow::Ok(Vec::from_iter(rig.lab.disks()?.into_iter().filter(|row| is_ours(&row.name))));
    // A disk that was between two hosts may have been clean.
    let before = rig.eventually(|| {
        let rows = rows()?;
        ensure!(rows.iter().all(|row| matches!(row.state.as_str(), "waiting" | "clean")), "not all wait: {rows:?}");
        Ok(rows)
    })?;
    if rig.lab.spec().mounts.is_some() {
        // These hosts share one kernel, which has not been rebooted.
        for host in rig.hosts() {
            rig.operate(&["fence", &host.to_string(), "--powered-off"])?;
        }
    }
    rig.operate(&["disk", "reopen", "--all", "--accept-data-loss"])?;
    for (before, after) in before.iter().zip(rows()?) {
        rig.expect(Promise::PowerCutLeavesAPastState, before.redo_log == after.redo_log, || {
            format!("the power cut damaged the redo log of {}", before.name)
        });
    }
    Ok(())
}

/// Gives the age at the cut of the oldest acknowledged write that is lost, in seconds.
fn judge(rig: &Rig, writer: &Writer, cut_at: Time, most_loss: Option<Duration>) -> Result<f64> {
    let (name, found) = (writer.name(), rig.eventually(|| writer.read_through_host(rig))?);
    rig.operate(&["drain", name])?;
    let is_on_array = writer.read_from_array(rig)? == found;
    rig.expect(Promise::WritesSurvive, is_on_array, || {
        format!("what the array holds of {name} after a drain is not the reopened disk")
    });

    let timeline = lock(writer.timeline()).restart_from(found.clone());
    let kept = timeline.rounds_kept_in(&found);
    rig.expect(Promise::PowerCutLeavesAPastState, kept.is_ok(), || format!("{name} {}", kept.clone().unwrap_err()));
    let Ok(kept) = kept else { return Ok(0.0) };
    let (promised, acknowledged) = (timeline.promised_rounds(), timeline.acknowledged_rounds());
    rig.recorder.note(format!("{name} has {kept} of {acknowledged} rounds of writes, and was promised {promised}"));
    if promised > 0 {
        rig.expect(Promise::PowerCutKeepsWhatWasFlushed, kept >= promised, || {
            format!("{name} has {kept} rounds of writes, although {promised} were drained or flushed")
        });
    }
    let lost_seconds = timeline.acknowledged_at(kept).map_or(0.0, |at| seconds(cut_at.saturating_sub(at)));
    if let Some(most_loss) = most_loss {
        rig.expect(Promise::PowerCutCostsSeconds, lost_seconds <= most_loss.as_secs_f64(), || {
            format!("{name} has lost a write that was acknowledged {lost_seconds:.1} s before the cut")
        });
    }
    Ok(lost_seconds)
}
