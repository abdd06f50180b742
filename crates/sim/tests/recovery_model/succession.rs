//! `blockpool recover` gives the array to a new cluster, while hosts of earlier clusters may still write.
//!
//! There are two empty etcds, as when an operator starts over or two operators don't know of each other. Each has one
//! host, and the cluster whose etcd was lost has one too. A host's write may land at any time until its session is
//! fenced. The array may crash once, which loses a marker that wasn't flushed and ends the commands that are running.

use crate::{assert_breaks, assert_sound};
use stateright::{Model, Property};
use std::collections::BTreeSet;

/// The number of the run that drew it. The cluster whose etcd was lost is 0.
type Cluster = u8;

const ETCDS: usize = 2;
const OLD_HOST: usize = ETCDS;
const MOST_RUNS: usize = 3;
/// The runs that are explored, and those that [`NEVER_STUCK`] adds.
const CLUSTERS: usize = 2 * (MOST_RUNS + 1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Claim {
    token: u8,
    predecessor: Cluster,
    cluster: Cluster,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    former_owners: BTreeSet<usize>,
    has_been_served: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Etcd {
    claim: Option<Claim>,
    /// Set when a claim ends. Hosts wait for it.
    cluster: Option<Cluster>,
    record: Option<Record>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    // A run of `recover`.
    ReadEtcd,
    ReadMarker,
    StopDaemons,
    Claim,
    NameSuccessor,
    PlaceMarker,
    FlushMarker,
    ConfirmMarker,
    ListSessions,
    WriteRecord,
    EndClaim,
    // A host.
    FindMarker,
    RegisterSession,
    RereadMarker,
    AwaitFences,
    Serve,
    SendWrite,
    WriteLands,
}

use Step::*;

const RECOVER: &[Step] = &[
    ReadEtcd,
    ReadMarker,
    StopDaemons,
    Claim,
    NameSuccessor,
    PlaceMarker,
    FlushMarker,
    ConfirmMarker,
    ListSessions,
    WriteRecord,
    EndClaim,
];
const HOST: &[Step] = &[FindMarker, RegisterSession, RereadMarker, AwaitFences, Serve, SendWrite, WriteLands];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    etcd: usize,
    steps_done: usize,
    claim_seen: Option<Claim>,
    marker_seen: Cluster,
    claim: Option<Claim>,
    unfenced: BTreeSet<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Session {
    #[default]
    None,
    Registered,
    Fenced,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    steps_done: usize,
    cluster: Cluster,
    session: Session,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    marker: Cluster,
    flushed_marker: Cluster,
    /// Each is created exclusively. Its draft is renamed to the marker, which can happen only once.
    successors: [Option<Cluster>; CLUSTERS],
    etcds: [Etcd; ETCDS],
    hosts: [Host; ETCDS + 1],
    runs: Vec<Run>,
    has_crashed: bool,
    /// For the properties: the clusters whose daemons were asked to stop.
    stopped: BTreeSet<Cluster>,
    /// For the properties: the new clusters that have served the disk, in order.
    servers: Vec<Cluster>,
    has_late_write_landed: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    Recover {
        etcd: usize,
    },
    RunStep(usize, Step),
    HostStep(usize, Step),
    /// The host gives its session up, or is reported off.
    Fence(usize),
    ArrayCrashes,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    Omits(Step),
    ListsSessionsBeforeMarker,
    ReadsMarkerAfterStoppingDaemons,
    OverwritesSuccessor,
    WritesRecordWithoutClaim,
}

#[derive(Clone, Debug)]
struct Succession {
    runs: usize,
    flaw: Option<Flaw>,
}

impl Succession {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// False if the run fails at this step.
    fn advance_run(&self, world: &mut World, index: usize) -> bool {
        let mut run = world.runs[index].clone();
        let step = RECOVER[run.steps_done];
        let went_well = self.has(Flaw::Omits(step)) || self.run_step(world, step, &mut run, index as u8 + 1).is_some();
        run.steps_done += 1;
        world.runs[index] = if went_well && run.steps_done < RECOVER.len() { run } else { Run::ended() };
        went_well
    }

    fn run_step(&self, world: &mut World, step: Step, run: &mut Run, me: u8) -> Option<()> {
        let unfenced =
            (0..world.hosts.len()).filter(|host| world.hosts[*host].session == Session::Registered).collect();
        let etcd = &mut world.etcds[run.etcd];
        let holds_claim = run.claim.is_some() && etcd.claim == run.claim;
        match step {
            ReadEtcd => run.claim_seen = etcd.cluster.is_none().then_some(etcd.claim)?,
            ReadMarker => run.marker_seen = world.marker,
            StopDaemons => _ = world.stopped.insert(run.marker_seen),
            Claim => {
                (etcd.cluster.is_none() && etcd.claim == run.claim_seen).then_some(())?;
                let marker =
                    if self.has(Flaw::ReadsMarkerAfterStoppingDaemons) { world.marker } else { run.marker_seen };
                let earlier = run.claim_seen.filter(|claim| [claim.predecessor, claim.cluster].contains(&marker));
                run.claim = Some(Claim {
                    token: me,
                    ..earlier.unwrap_or(Claim { token: me, predecessor: marker, cluster: me })
                });
                (etcd.claim, etcd.record, run.unfenced) = (run.claim, None, unfenced);
            }
            NameSuccessor => {
                let successor = &mut world.successors[run.claim?.predecessor as usize];
                if successor.is_none() || self.has(Flaw::OverwritesSuccessor) {
                    *successor = Some(run.claim?.cluster);
                }
            }
            PlaceMarker => {
                let predecessor = run.claim?.predecessor;
                if world.marker == predecessor || self.has(Flaw::OverwritesSuccessor) {
                    world.marker = world.successors[predecessor as usize]?;
                }
            }
            FlushMarker => world.flushed_marker = world.marker,
            ConfirmMarker => (world.marker == run.claim?.cluster).then_some(())?,
            ListSessions if self.has(Flaw::ListsSessionsBeforeMarker) => {}
            ListSessions => run.unfenced = unfenced,
            WriteRecord => {
                (holds_claim || self.has(Flaw::WritesRecordWithoutClaim)).then_some(())?;
                etcd.record = Some(Record { former_owners: run.unfenced.clone(), has_been_served: false });
            }
            EndClaim => {
                holds_claim.then_some(())?;
                (etcd.cluster, etcd.claim) = (Some(run.claim?.cluster), None);
            }
            _ => unreachable!("{step:?} is a host's"),
        }
        Some(())
    }

    /// None if the host can't take this step now.
    fn host_step(&self, world: &mut World, step: Step, index: usize) -> Option<()> {
        let (host, etcd) = (world.hosts[index].clone(), world.etcds.get_mut(index));
        match step {
            FindMarker => {
                let cluster = etcd.map_or(Some(0), |etcd| etcd.cluster)?;
                world.hosts[index].cluster = (world.marker == cluster).then_some(cluster)?;
            }
            RegisterSession => world.hosts[index].session = Session::Registered,
            RereadMarker => (world.marker == host.cluster).then_some(())?,
            AwaitFences | Serve if index == OLD_HOST => {}
            AwaitFences => {
                let mut former_owners = etcd?.record.as_ref()?.former_owners.iter();
                former_owners.all(|former| world.hosts[*former].session == Session::Fenced).then_some(())?;
            }
            Serve => {
                (host.session != Session::Fenced).then_some(())?;
                etcd?.record.as_mut()?.has_been_served = true;
                world.servers.push(host.cluster);
            }
            SendWrite => (host.session != Session::Fenced).then_some(())?,
            WriteLands => world.has_late_write_landed |= world.servers.last().is_some_and(|last| *last != host.cluster),
            _ => unreachable!("{step:?} is a command's"),
        }
        Some(())
    }

    /// Runs `recover` once more with nothing else going on.
    fn run_alone(&self, world: &mut World, etcd: usize) {
        world.runs.push(Run { etcd, ..Run::default() });
        let index = world.runs.len() - 1;
        while world.runs[index].steps_done < RECOVER.len() && self.advance_run(world, index) {}
    }
}

impl Run {
    fn ended() -> Run {
        Run { steps_done: RECOVER.len(), ..Run::default() }
    }
}

const NO_LATE_WRITE: &str = "no write of another cluster lands once a new cluster has served the disk";
const DAEMONS_WERE_ASKED: &str = "the array is taken only from a cluster whose daemons were asked to stop";
const RECORD_IS_KEPT: &str = "recover changes no record that has been served";
/// A run that finds a successor named already places that one's marker and fails, so each earlier run can cost one.
const NEVER_STUCK: &str = "running it again ends any recovery";

impl Model for Succession {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        events.extend((0..ETCDS).filter(|_| world.runs.len() < self.runs).map(|etcd| Event::Recover { etcd }));
        for (index, run) in world.runs.iter().enumerate() {
            events.extend(RECOVER.get(run.steps_done).map(|step| Event::RunStep(index, *step)));
        }
        for (index, host) in world.hosts.iter().enumerate() {
            let next = HOST.get(host.steps_done);
            events.extend(next.map(|step| Event::HostStep(index, *step)));
            let is_quiet = host.session == Session::Registered && next != Some(&WriteLands);
            events.extend(is_quiet.then_some(Event::Fence(index)));
        }
        events.extend((!world.has_crashed && world.marker != world.flushed_marker).then_some(Event::ArrayCrashes));
    }

    fn next_state(&self, before: &World, event: Event) -> Option<World> {
        let mut world = before.clone();
        match event {
            Event::Recover { etcd } => world.runs.push(Run { etcd, ..Run::default() }),
            Event::RunStep(index, _) => _ = self.advance_run(&mut world, index),
            Event::HostStep(index, step) => {
                if !self.has(Flaw::Omits(step)) {
                    self.host_step(&mut world, step, index)?;
                }
                world.hosts[index].steps_done += 1;
            }
            Event::Fence(index) => world.hosts[index].session = Session::Fenced,
            Event::ArrayCrashes => {
                (world.marker, world.has_crashed) = (world.flushed_marker, true);
                world.runs.fill(Run::ended());
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LATE_WRITE, |_, world: &World| !world.has_late_write_landed),
            Property::always(DAEMONS_WERE_ASKED, |_, world: &World| {
                (0..).zip(world.successors).all(|(cluster, next)| next.is_none() || world.stopped.contains(&cluster))
            }),
            Property::always(RECORD_IS_KEPT, |_, world: &World| {
                let mut served =
                    world.etcds.iter().filter(|etcd| etcd.cluster.is_some_and(|it| world.servers.contains(&it)));
                served.all(|etcd| etcd.record.as_ref().is_some_and(|record| record.has_been_served))
            }),
            Property::always(NEVER_STUCK, |model: &Succession, world: &World| {
                (0..ETCDS).all(|etcd| {
                    let mut world = world.clone();
                    (0..=MOST_RUNS).for_each(|_| model.run_alone(&mut world, etcd));
                    world.etcds[etcd].cluster.is_some()
                })
            }),
            Property::sometimes("two new clusters serve in turn", |_, world: &World| world.servers.len() == 2),
        ]
    }
}

#[test]
fn a_new_cluster_is_safe_from_earlier_ones() {
    assert_sound(Succession { runs: 2, flaw: None });
}

#[test]
#[ignore = "22 million states; run it after changing the protocol"]
fn a_new_cluster_is_safe_with_three_runs_at_once() {
    assert_sound(Succession { runs: MOST_RUNS, flaw: None });
    assert_breaks(Succession { runs: MOST_RUNS, flaw: Some(Flaw::OverwritesSuccessor) }, NO_LATE_WRITE);
}

#[test]
fn each_guard_is_needed() {
    for (flaw, property) in [
        (Flaw::Omits(RereadMarker), NO_LATE_WRITE),
        (Flaw::Omits(AwaitFences), NO_LATE_WRITE),
        (Flaw::Omits(FlushMarker), NO_LATE_WRITE),
        (Flaw::ListsSessionsBeforeMarker, NO_LATE_WRITE),
        (Flaw::ReadsMarkerAfterStoppingDaemons, DAEMONS_WERE_ASKED),
        (Flaw::WritesRecordWithoutClaim, RECORD_IS_KEPT),
    ] {
        assert_breaks(Succession { runs: 2, flaw: Some(flaw) }, property);
    }
}
