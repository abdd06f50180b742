//! `backlog-crash`: in a burst, with the buffers full, an owner dies, and then the host that would succeed it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use blockpool_nbd::ClientError;
use futures::future::join_all;
use serde_json::{Value, json};

use super::vm::{self, Plug, Vm};
use crate::cluster::{Arrival, Node};
use crate::content::BLOCK_BYTES;
use crate::desktops::disk_name;
use crate::scenario::figures::MIB;
use crate::scenario::rig::Rig;
use crate::scenario::{Findings, Report, Rival, Scale, Setup, burst};

const BLOCK: u64 = BLOCK_BYTES as u64;
const QUIET_REQUESTS_PER_SECOND: f64 = 4.0;
const QUIET_BLOCKS: u64 = 1024;
/// As under QEMU.
const MOST_IN_FLIGHT: u64 = 16;
/// A prime, so that a writer visits every other block once before it comes round.
const STRIDE: u64 = 7919;
/// Shorter waits are not recorded.
const STALL: Duration = Duration::from_millis(50);
/// By then the other hosts have missed a dead owner.
const SECOND_DEATH_AFTER: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(200);
const STUCK_AFTER: Duration = Duration::from_secs(120);

/// What the guests and whoever kills their hosts tell each other.
#[derive(Default)]
struct Board {
    started: u32,
    is_over: bool,
    dead_hosts: BTreeSet<usize>,
    /// By desktop: the host that last answered it, and when.
    answered: Vec<(usize, Instant)>,
    /// When guests that had lost their host were first answered by another.
    served_again: Vec<Instant>,
    /// Of guests that kept their host.
    stalls: Vec<Range<Instant>>,
}

struct Shared(Mutex<Board>);

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Board> {
        self.0.lock().expect("not poisoned")
    }

    fn wait_until(&self, what: &str, every: Duration, mut is_so: impl FnMut() -> Result<bool>) -> Result<()> {
        let began = Instant::now();
        while began.elapsed() < STUCK_AFTER && !self.lock().is_over {
            std::thread::sleep(every);
            if is_so()? {
                return Ok(());
            }
        }
        bail!("gave up waiting until {what}")
    }
}

/// With N = 1 the successor dies once the copies are restored, and with N = 2 before it can have taken over.
pub fn run(setup: &Setup) -> Result<Report> {
    anyhow::ensure!(setup.against != Rival::Array, "the bare array has no hosts to fail");
    anyhow::ensure!(setup.scale.hosts >= 5, "--hosts must be at least 5, since two die and three are needed");
    let mut findings = Findings::default();
    for replicas in [1, 2] {
        let setup = Setup { scale: Scale { replicas, ..setup.scale.clone() }, ..setup.clone() };
        findings.figures.extend(Rig::with(&setup, play).with_context(|| format!("N = {replicas}"))?.findings.figures);
    }
    Ok(Report::new(setup, findings))
}

fn play(rig: &Rig) -> Result<Findings> {
    let (scale, desktops) = (rig.scale(), vm::create_disks(rig, rig.scale().desktops)?);
    let answered = desktops.iter().map(|desktop| (desktop.host, Instant::now())).collect();
    let board = &Shared(Mutex::new(Board { answered, ..Board::default() }));
    let findings = std::thread::scope(|scope| {
        let crashes = scope.spawn(|| {
            let findings = crash_owners(rig, board);
            board.lock().is_over = true;
            findings
        });
        let lives = vm::run(rig, &desktops, async |vm, plug| work(vm, plug, scale, board).await);
        board.lock().is_over = true;
        lives.and(crashes.join().expect("crashing doesn't panic"))
    })?;
    rig.drain_and_check().map(|()| findings)
}

/// Half of the desktops offer ten times what the array can take. The others make three reads to a write.
async fn work(vm: &Vm<'_>, mut plug: Plug, scale: &Scale, board: &Shared) -> Result<()> {
    let writers = scale.desktops / 2;
    let is_writer = vm.desktop < writers;
    let writers_rate = burst::offered_per_second(scale) / f64::from(writers);
    let per_second = if is_writer { writers_rate } else { QUIET_REQUESTS_PER_SECOND };
    // The writers have room to fill the hosts' whole memory without an overwrite.
    let slots = if is_writer {
        (scale.pool_bytes() / u64::from(writers) / BLOCK).next_power_of_two()
    } else {
        QUIET_BLOCKS / 2
    };
    let (began, mut done) = (Instant::now(), 0);
    board.lock().started += 1;
    while !board.lock().is_over {
        tokio::time::sleep_until((began + Duration::from_secs_f64(done as f64 / per_second)).into()).await;
        let (sent, due) = (Instant::now(), (began.elapsed().as_secs_f64() * per_second) as u64);
        let request = async |number: u64| match number * STRIDE % slots * 2 * BLOCK {
            offset if is_writer || number.is_multiple_of(4) => vm.write(&plug, offset, BLOCK as u32).await,
            offset => vm.read(&plug, offset, BLOCK as u32).await,
        };
        let answers = join_all((done..due.clamp(done + 1, done + MOST_IN_FLIGHT)).map(request)).await;
        done += answers.len() as u64;
        let errors: Vec<_> = answers.into_iter().filter_map(Result::err).collect();
        if errors.is_empty() {
            board.lock().note_answer(vm.desktop, plug.host, sent);
            continue;
        }
        let is_dead = board.lock().dead_hosts.contains(&plug.host);
        let is_excused = |error: &anyhow::Error| {
            is_dead && error.downcast_ref().is_some_and(|error| !matches!(error, ClientError::Server(_)))
        };
        errors.into_iter().find(|error| !is_excused(error)).map_or(Ok(()), Err)?;
        let living: Vec<usize> = (0..scale.hosts).filter(|host| !board.lock().dead_hosts.contains(host)).collect();
        plug = vm.plug_in(living[vm.random(done).below(living.len() as u64) as usize], Arrival::Restart).await?;
    }
    Ok(())
}

impl Board {
    fn note_answer(&mut self, desktop: u32, host: usize, sent: Instant) {
        let now = Instant::now();
        if std::mem::replace(&mut self.answered[desktop as usize], (host, now)).0 != host {
            self.served_again.push(now);
        } else if now - sent >= STALL {
            self.stalls.push(sent..now);
        }
    }
}

fn crash_owners(rig: &Rig, board: &Shared) -> Result<Findings> {
    let scale = rig.scale();
    board.wait_until("all guests have started", POLL, || Ok(board.lock().started == scale.desktops))?;
    std::thread::sleep(scale.spread() / 4);
    let names: &[&str] = if scale.replicas == 1 { &["one_peer_first", "one_peer_second"] } else { &["two_peers"] };
    let mut findings = Findings::default();
    for name in names {
        let figures = crash_owner(rig, board);
        rig.lab.resume(Node::Array);
        findings = findings.with(name, figures?);
    }
    let dead_hosts = board.lock().dead_hosts.clone();
    dead_hosts.into_iter().try_for_each(|host| rig.lab.restart(Node::Host(host))).map(|()| findings)
}

/// Kills all holders of the first disk but one, and times the recovery from the last death. The array is back by then.
fn crash_owner(rig: &Rig, board: &Shared) -> Result<Value> {
    let disk = rig.lab.disks()?.into_iter().find(|disk| disk.name == disk_name(0)).context("the first disk is gone")?;
    let holders = disk.owner.iter().chain(&disk.peers).take(rig.scale().replicas);
    let index_of = |name: &String| (0..rig.scale().hosts).find(|host| Node::Host(*host).to_string() == *name);
    let victims: Vec<usize> = holders.filter_map(index_of).collect();
    anyhow::ensure!(victims.len() == rig.scale().replicas, "the first disk lacks holders: {disk:?}");
    let unlogged_bytes = pause_array_until_buffers_are_full(rig, board, Node::Host(victims[0]))?;

    let disks = board.lock().answered.iter().filter(|(host, _)| victims.contains(host)).count();
    board.lock().dead_hosts.extend(&victims);
    let mut killed = Instant::now();
    for (delay, victim) in [Duration::ZERO, SECOND_DEATH_AFTER].into_iter().zip(&victims) {
        std::thread::sleep(delay);
        killed = Instant::now();
        rig.lab.kill(Node::Host(*victim))?;
    }
    rig.lab.resume(Node::Array);

    for victim in victims.iter().map(|host| Node::Host(*host).to_string()) {
        board.wait_until("the copies are restored", POLL, || Ok(!rig.volumes.any_disk_depends_on(&victim)?))?;
    }
    let copies_restored = killed.elapsed();
    let is_served = || Ok(board.lock().answered.iter().all(|(_, at)| *at > killed + copies_restored));
    board.wait_until("every guest is served", POLL, is_served)?;
    let board = board.lock();
    let stalls = board.stalls.iter().map(|stall| stall.end.saturating_duration_since(stall.start.max(killed)));
    let serving_again = board.served_again.last().map(|at| at.saturating_duration_since(killed));
    Ok(json!({
        "disks": disks,
        "unlogged_mib": unlogged_bytes / MIB,
        "serving_again_s": serving_again.as_ref().map(Duration::as_secs_f64),
        "others_longest_stall_s": stalls.max().unwrap_or_default().as_secs_f64(),
        "copies_restored_s": copies_restored.as_secs_f64(),
    }))
}

/// Logging keeps up with the burst, so only a pause fills the buffers. They are full when the owner holds writers back,
/// and what is not logged has all but stopped growing. Gives how many bytes that is.
fn pause_array_until_buffers_are_full(rig: &Rig, board: &Shared, owner: Node) -> Result<f64> {
    rig.lab.pause(Node::Array);
    let mut unlogged_bytes = 0.0;
    board.wait_until("the buffers are full", Duration::from_secs(1), || {
        let running = (0..rig.scale().hosts).map(Node::Host).filter(|host| rig.lab.is_running(*host));
        let now =
            running.map(|host| Ok(rig.lab.metrics(host)?.sum("blockpool_unlogged_bytes"))).sum::<Result<f64>>()?;
        let blocks_per_second = (now - std::mem::replace(&mut unlogged_bytes, now)) / BLOCK as f64;
        let holds_writers_back = rig.lab.metrics(owner)?.sum("blockpool_disks_throttled") > 0.0;
        Ok(holds_writers_back && blocks_per_second < rig.scale().array_iops as f64 / 2.0)
    })?;
    Ok(unlogged_bytes)
}
