//! One torture run, from a new lab to the verdict.

use super::cells::{self, Extras};
use super::clerk::Office;
use super::episode::Episode;
use super::fault::Deck;
use super::guest::{Guest, Habits};
use super::history::{Via, What};
use super::report::{Report, percentiles};
use super::rig::{Managed, Rig, on_new_lab};
use super::streams::{DirectWrites, Streams};
use super::unfenced::Absences;
use super::workload::Mix;
use super::{Draw, ambush, chores, crowd, fence_agent, finale, power_cut, watcher};
use crate::abilities::Ability;
use crate::cluster::{ArraySpec, Backend, LabSpec, Node};
use anyhow::Result;
use blockpool_block::Random;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

/// Together the disks are at least twice the hosts' memory, so that blocks are evicted all the time.
const DISKS: usize = 10;
const DISK_BYTES: u64 = 48 << 20;
/// With the least that a host accepts, a takeover often finds no room.
const MEMORY_BYTES: [u64; 3] = [16 << 20, 48 << 20, 48 << 20];
/// How many more episodes may be played for what the others have not met. The report then shows what is missing.
const MOST_EXTRA_EPISODES: u32 = 30;

const AT_WORK: Habits = Habits {
    mix: Mix::Everything,
    requests_per_second: 250,
    stay: Some(Duration::from_secs(4)),
    restarts: true,
    patience: None,
    linger: Duration::from_secs(10),
};

#[derive(Clone, Debug)]
pub struct Plan {
    /// Picks the faults and the requests. How they interleave is up to the machine.
    pub seed: u64,
    /// Faults go on for at least this long, and until there have been at least `faults`. On the mount they also go
    /// on until each of its own kinds has been dealt, and with the stand-in array and no crowd until a write has met a
    /// host with too few peers. With files there are absences besides, which count for neither. Then they go on
    /// until each half of the time has had direct writes, and on the mount until commands have been killed and paused.
    pub duration: Duration,
    pub faults: u64,
    /// How often the whole site loses power under load, once the faults are over.
    pub power_cuts: u32,
    pub hosts: usize,
    pub replicas: usize,
    pub backend: Backend,
    pub crowd: bool,
    /// How many times slower the guests work, move and lose patience. 1 unless the machine is emulated.
    pub slowdown: u32,
    /// This and the next are as in `LabSpec`.
    pub mounts: Option<PathBuf>,
    pub programs: Option<PathBuf>,
}

impl Plan {
    fn has_fence_agent(&self) -> bool {
        self.backend == Backend::Mount || self.crowd && self.backend == Backend::Files
    }
}

pub fn run(dir: &Path, plan: &Plan) -> Result<Report> {
    let namespaces = Ability::Namespaces.is_here_or_leave_out("every fault that cuts a host off")?;
    let mut random = Random::new(plan.seed);
    let array = ArraySpec {
        iops: 4_000,
        latency: Duration::from_millis(2),
        extra_args: vec!["--volatile-cache".to_owned()],
        ..ArraySpec::default()
    };
    let spec = LabSpec {
        hosts: plan.hosts,
        replicas: plan.replicas,
        array,
        backend: plan.backend,
        mounts: plan.mounts.clone(),
        etcd_members: if random.one_in(2) { 3 } else { 1 },
        failure_domains: random.one_in(2).then_some(3),
        memory_bytes: MEMORY_BYTES[random.index(MEMORY_BYTES.len())],
        namespaces,
        settings: if plan.has_fence_agent() { fence_agent::settings(dir)? } else { Vec::new() },
        programs: plan.programs.clone(),
        ..LabSpec::default()
    };
    on_new_lab(dir, &spec, Managed::ByCommands { slowdown: plan.slowdown }, |rig, report| {
        report.figures = json!({"scenario": "torture", "seed": plan.seed, "replicas": plan.replicas, "backend": plan.backend, "crowd": plan.crowd, "slowdown": plan.slowdown, "hosts": plan.hosts, "memory_bytes": spec.memory_bytes, "cuts": namespaces});
        let outcome = torture(rig, plan, &mut random, report);
        report.figures["reported_off_by_agent"] = json!(fence_agent::check_requests(rig));
        outcome
    })
}

fn torture(rig: &Rig, plan: &Plan, random: &mut Random, report: &mut Report) -> Result<()> {
    let images = [rig.import_image("red", DISK_BYTES, 0)?, rig.import_image("blue", DISK_BYTES, 4096)?];
    let make = |index: usize| match (format!("vm-{index}"), index % 3) {
        (name, 2) => rig.create_disk(&name, DISK_BYTES),
        (name, image) => rig.clone_disk(&name, images[image]),
    };
    let disks: Vec<usize> = (0..DISKS).map(make).collect::<Result<_>>()?;
    let mut start = |export: usize, habits: Habits| {
        Guest::start(
            &rig.dialler,
            export,
            export % rig.lab.spec().hosts,
            habits.slowed(plan.slowdown),
            random.next_u64(),
        )
    };
    let mut guests: Vec<Guest> = disks.iter().map(|disk| start(*disk, AT_WORK)).collect();
    let readers = images.map(|image| start(image, Habits { mix: Mix::ReadOnly, restarts: false, ..AT_WORK }));

    // A file that is read while it is written may show a torn sector.
    let (has_stand_in, seed) = (plan.backend == Backend::StandIn, random.next_u64());
    let array_watcher = has_stand_in.then(|| tokio::spawn(watcher::watch_array(rig.dialler.clone(), seed)));
    let (is_over, seed) = (AtomicBool::new(false), random.next_u64());
    // Once the cells have split, a rack may be missing from one.
    rig.await_guests(&guests, 1, Guest::working_since)?;
    chores::check_domains(rig)?;
    let extras = plan.crowd.then(|| Extras::register(rig)).transpose()?;
    let office = (plan.backend == Backend::Mount).then(|| Office::open(rig)).transpose()?;
    let mut streams = Streams::start(rig, images[1], plan.slowdown, !plan.seed)?;
    let direct_writes = &DirectWrites::new();
    let owes_episodes = |report: &mut Report| {
        let halves = direct_writes.by_half();
        report.figures["direct_blocks_by_half"] = json!(halves);
        halves.contains(&0) || office.as_ref().is_some_and(Office::owes_interruptions)
    };
    let outcome = std::thread::scope(|scope| {
        let clerks = office.as_ref().map(|office| scope.spawn(|| office.work(rig, seed.rotate_left(32), &is_over)));
        let splitter = extras.as_ref().map(|extras| scope.spawn(|| extras.come_and_go(rig, !seed, &is_over)));
        scope.spawn(|| watcher::operate(rig, &disks, seed, &is_over));
        for host in rig.hosts() {
            let is_over = &is_over;
            scope.spawn(move || direct_writes.follow(rig, host, is_over));
        }
        let stage = Stage { guests: &mut guests, streams: &mut streams, images: &images };
        let outcome = play_episodes(rig, plan, stage, random, report, owes_episodes);
        is_over.store(true, Ordering::Relaxed);
        report.figures["cell_splits"] = json!(splitter.and_then(|splitter| splitter.join().ok()));
        outcome.and(clerks.map_or(Ok(()), |clerks| clerks.join().expect("the clerks don't panic")))
    });
    report.count_moves(&guests);
    report.measure(&rig.recorder.history());
    outcome?;
    report.figures["commands"] = json!(office.map(|office| office.close(rig)).transpose()?);

    let (streaming, stopped) = streams.into_guests();
    rig.stop_guests(&stopped)?;
    guests.extend(streaming);
    cells::await_merge(rig)?;
    finale::outlast_etcd(rig, &guests)?;
    finale::lose_etcd(rig, &guests)?;
    rig.stop_guests(&guests).and_then(|()| rig.stop_guests(&readers))?;
    array_watcher.inspect(|watcher| watcher.abort());
    let disks: Vec<usize> = guests.iter().chain(&stopped).map(|guest| guest.export).collect();
    let fast_array = ArraySpec { iops: 1_000_000, ..rig.lab.spec().array.clone() };
    finale::read_back(rig, &disks, &fast_array)?;
    finale::lose_power(rig, &[&disks[..], &images].concat())?;
    report.figures["power_cuts"] = power_cut::play(rig, plan, images[0], random)?;
    if has_stand_in { finale::lose_too_many(rig, images[0], disks[1]) } else { Ok(()) }
}

/// The load that episodes strike.
struct Stage<'a> {
    guests: &'a mut Vec<Guest>,
    streams: &'a mut Streams,
    images: &'a [usize],
}

/// `owes_episodes` is asked once the plan has been met.
fn play_episodes(
    rig: &Rig,
    plan: &Plan,
    Stage { guests, streams, images }: Stage,
    random: &mut Random,
    report: &mut Report,
    owes_episodes: impl Fn(&mut Report) -> bool,
) -> Result<()> {
    let bait = rig.clone_disk("bait", images[0])?;
    let mut ambushes = ambush::AMBUSHES.into_iter().filter(|fault| fault.is_possible(rig.lab.spec())).cycle();
    let (mut end, mut deck) = (Instant::now() + plan.duration, Deck::new(rig.lab.spec(), plan.crowd));
    let (mut absences, mut recoveries) = (Absences::new(rig, images[0], plan.seed.rotate_left(16))?, Vec::new());
    let (is_plain, switched) = (plan.backend == Backend::StandIn && !plan.crowd, guests[0].export);
    let owes_starving = |faults| is_plain && faults < 5 * plan.faults && !has_written_with_too_few_peers(rig, switched);
    let mut extra_episodes = 0..MOST_EXTRA_EPISODES;
    while Instant::now() < end
        || report.faults < plan.faults
        || deck.owes_faults()
        || absences.owes_faults()
        || owes_starving(report.faults)
        || owes_episodes(report) && extra_episodes.next().is_some()
    {
        streams.renew_if_due(rig)?;
        let is_flood = random.one_in(4);
        guests[..DISKS].iter().for_each(|guest| guest.set_habits(draw_habits(random, is_flood).slowed(plan.slowdown)));
        if is_flood {
            report.episodes_with_full_buffers += u64::from(await_full_buffers(rig));
        }
        if plan.crowd {
            crowd::boot(rig, guests, DISKS, random)?;
        }
        std::thread::sleep(random.millis(0, 700));
        let (faults, recovery) = Episode::play(rig, guests, &mut deck, random)?;
        recoveries.push(recovery);
        faults.into_iter().for_each(|fault| report.count_fault(fault));
        if let Some(fault) = (report.faults < 10 || random.one_in(3)).then(|| ambushes.next()).flatten() {
            ambush::play(rig, fault, bait, random)?;
            report.count_fault(fault);
        }
        if let Some(fault) = absences.draw() {
            let habits = Habits { patience: Some(Duration::from_secs(2)), ..AT_WORK };
            guests[..DISKS].iter().for_each(|guest| guest.set_habits(habits.slowed(plan.slowdown)));
            let began = Instant::now();
            // The first disk may be in write-through mode, and then its writes wait for the fence.
            absences.play(fault, &guests[1..DISKS])?;
            end += began.elapsed();
        }
        if random.one_in(5) {
            // The first disk is the one whose write-through is switched.
            chores::renew(rig, &mut guests[1 + random.index(DISKS - 1)], images, random)?;
        }
    }
    report.figures["unfenced"] = json!(absences.counts());
    report.figures["recovery_ms"] = percentiles(recoveries);
    guests.iter().for_each(|guest| guest.set_habits(AT_WORK.slowed(plan.slowdown)));
    Ok(())
}

/// Few faults leave a host with too few peers, and that host may have no guest. The `switched` disk doesn't count, since
/// it is safe without peers while it is written through.
fn has_written_with_too_few_peers(rig: &Rig, switched: usize) -> bool {
    let history = rig.recorder.history();
    history.events.iter().any(|event| {
        let What::TooFewPeers { host } = event.what else { return false };
        let during = history.requests.iter().filter(|request| (event.from..event.until).contains(&request.sent));
        let mut lines = during.filter(|request| request.action.written().is_some()).map(|it| history.connection_of(it));
        lines.any(|line| line.via == Via::Host(host) && line.export != switched)
    })
}

/// Some guests wait out any fault, and the others are restarted elsewhere, before or after the leases end.
fn draw_habits(random: &mut Random, is_flood: bool) -> Habits {
    let patience = (!random.one_in(3)).then(|| random.millis(200, 4000));
    let habits = Habits { patience, stay: (!random.one_in(3)).then(|| random.millis(1000, 8000)), ..AT_WORK };
    if is_flood && !random.one_in(4) { Habits { mix: Mix::Flood, requests_per_second: 2500, ..habits } } else { habits }
}

/// Whether some host came to hold writers back.
fn await_full_buffers(rig: &Rig) -> bool {
    let is_full = |host: Node| rig.lab.metrics(host).is_ok_and(|it| it.sum("blockpool_disks_throttled") > 0.0);
    let came_to = (0..40).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        rig.hosts().into_iter().any(is_full)
    });
    rig.recorder.note(if came_to { "flood, with buffers full" } else { "flood" });
    came_to
}
