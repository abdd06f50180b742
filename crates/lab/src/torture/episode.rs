//! A few faults that overlap, then their undoing, then the wait for the cluster to be whole again.
//!
//! An episode crashes at most N hosts, and the next begins only when the operator's listing shows every copy restored.
//! Pauses, cuts and orderly exits have no such limit, since none of them destroys a copy.

use super::Draw;
use super::check::Promise;
use super::fault::{Deck, Fault};
use super::fence_agent;
use super::guest::Guest;
use super::history::{Time, What, seconds};
use super::mount_faults::{self, MountFaults};
use super::rig::Rig;
use crate::array::{MountFault, Scope};
use crate::cluster::{Backend, Node};
use anyhow::{Result, ensure};
use blockpool_block::Random;
use std::thread::sleep;
use std::time::Duration;

/// Long enough for a lease to end, and for another host to take a disk over without a fence.
const PAST_A_TAKEOVER: Duration = Duration::from_secs(9);
const PAST_THE_REPRIEVE: Duration = Duration::from_secs(38);

pub struct Episode<'a> {
    rig: &'a Rig<'a>,
    random: &'a mut Random,
    disk: usize,
    /// The owner of that disk, then its peers. Faults gather on them, because that is where overlap hurts.
    holders: Vec<Node>,
    /// A host is in here once for each of its crashes.
    crashed: Vec<Node>,
    /// Killed, and not started again.
    down: Vec<Node>,
    /// Started, and perhaps not yet serving.
    starting: Vec<Node>,
    leaving: Vec<Node>,
    /// Hosts with too few peers.
    starved: Vec<Starved>,
    mounts: MountFaults,
}

struct Starved {
    host: usize,
    since: Time,
    /// Restarting one of these gives it a peer. A cut outlasts a restart.
    by_pausing: Vec<Node>,
}

impl<'a> Episode<'a> {
    /// Returns the faults that it was made of, and how long the cluster took to be whole once they were undone.
    pub fn play(
        rig: &'a Rig<'a>,
        guests: &[Guest],
        deck: &mut Deck,
        random: &'a mut Random,
    ) -> Result<(Vec<Fault>, Time)> {
        let disk = guests[random.index(guests.len())].export;
        let focus = rig.eventually(|| rig.status(disk))?;
        let holders = focus.owner.iter().chain(&focus.peers).map(|name| rig.lab.node(name)).collect::<Result<_>>()?;
        let (crashed, down, starting, leaving, starved, mounts) = Default::default();
        let mut episode = Episode { rig, random, disk, holders, crashed, down, starting, leaving, starved, mounts };

        // In every other episode, no host that dies is fenced before the end. The draw is from a copy, which leaves each
        // seed's faults the same on every back end.
        fence_agent::set_reachable(rig.lab, Random::new(episode.random.clone().next_u64()).one_in(2))?;
        let mut faults = Vec::new();
        for index in 0..[1, 2, 2, 3, 3][episode.random.index(5)] {
            if index > 0 {
                sleep(episode.gap());
            }
            let fault = deck.draw(episode.random, index == 0, episode.crashes_left() > 0);
            let victims = episode.inject(fault)?;
            rig.recorder.note(format!("{fault:?} {victims}"));
            faults.push(fault);
            if fault == Fault::TerminateAll {
                break;
            }
        }
        sleep(episode.hold(&faults));
        episode.undo()?;
        Ok((faults, episode.await_recovery(guests)?))
    }

    /// From none, through the middle of a takeover, to just when a membership ends.
    fn gap(&mut self) -> Duration {
        let (least, most) = [(0, 5), (5, 100), (100, 1200), (2000, 4500)][self.random.index(4)];
        self.random.millis(least, most)
    }

    /// The longest outlasts every lease, of which etcd's 3 s and the grace after it are the longest.
    fn hold(&mut self, faults: &[Fault]) -> Duration {
        if faults.contains(&Fault::LongCutFromEtcd) {
            return PAST_THE_REPRIEVE;
        } else if faults.iter().any(|fault| matches!(fault, Fault::PauseCopies | Fault::Unplug)) {
            return PAST_A_TAKEOVER;
        }
        let (least, most) = [(20, 500), (500, 3000), (5500, 8000)][self.random.index(3)];
        self.random.millis(least, most)
    }

    fn crashes_left(&self) -> usize {
        self.rig.lab.spec().replicas.saturating_sub(self.crashed.len())
    }

    /// Says what it chose to strike.
    fn inject(&mut self, fault: Fault) -> Result<String> {
        let host = self.victim();
        match fault {
            Fault::HangMount | Fault::FailMount | Fault::FillArray | Fault::VanishMount => {
                self.mounts.inject(self.rig, fault, host, self.disk, self.random)
            }
            Fault::RestartFileServer => mount_faults::restart_server(self.rig, self.random).map(|()| String::new()),
            _ => Ok(self.strike(fault, host)?.iter().map(Node::to_string).collect::<Vec<_>>().join(" ")),
        }
    }

    /// Returns the processes that it chose.
    fn strike(&mut self, fault: Fault, host: Node) -> Result<Vec<Node>> {
        let lab = self.rig.lab;
        let victims = match fault {
            Fault::KillCopies => {
                let mut hosts: Vec<Node> = self.holders.iter().copied().filter(|it| self.is_up(*it)).collect();
                hosts.retain(|other| *other != host);
                [host].into_iter().chain(hosts).take(self.crashes_left().max(1)).collect()
            }
            Fault::PauseCopies => self.holders.iter().copied().filter(|it| self.is_up(*it)).collect(),
            Fault::TerminateAll => self.rig.hosts().into_iter().filter(|host| self.is_up(*host)).collect(),
            Fault::PauseOthers | Fault::CutFromPeers => self.all_but_too_few(host),
            Fault::PauseEtcd | Fault::RestartEtcd => self.some_of_etcd(),
            Fault::StallEtcd => self.etcd(),
            Fault::PauseArray | Fault::RestartArray => vec![Node::Array],
            _ => vec![host],
        };
        match fault {
            Fault::Kill | Fault::KillCopies | Fault::RestartEtcd => self.kill(&victims)?,
            Fault::KillAndRestart => self.kill(&victims).and_then(|()| self.start(host))?,
            Fault::RestartArray if self.random.one_in(2) => self.kill(&victims)?,
            Fault::RestartArray => self.kill(&victims).and_then(|()| self.start(Node::Array))?,
            Fault::Terminate | Fault::TerminateAll => victims.iter().try_for_each(|host| self.terminate(*host))?,
            Fault::Evacuate => self.evacuate(host)?,
            Fault::Pause | Fault::PauseEtcd | Fault::PauseArray => victims.iter().for_each(|node| lab.pause(*node)),
            Fault::PauseOthers | Fault::PauseCopies => victims.iter().for_each(|node| lab.pause(*node)),
            Fault::PauseDaemon => lab.pause_daemon(host),
            Fault::CrashDaemon => self.crash_daemon(host)?,
            Fault::StallEtcd => {
                victims.iter().for_each(|member| lab.pause(*member));
                sleep(self.random.millis(3000, 7000));
                victims.iter().for_each(|member| lab.resume(*member));
            }
            Fault::Isolate => self.cut(&victims, &others(lab.nodes(), &victims))?,
            Fault::Unplug => {
                lab.cut(&victims, &others(lab.nodes(), &victims))?;
                lab.break_mount(MountFault::Hang, Scope::mount(host))?;
            }
            Fault::CutFromPeers => self.cut(&[host], &victims)?,
            Fault::CutFromEtcd | Fault::LongCutFromEtcd => self.cut(&victims, &self.etcd())?,
            Fault::CutFromArray => self.cut(&victims, &[Node::Array])?,
            Fault::CutLink => return self.cut_link(host),
            Fault::Partition => return self.partition(),
            _ => unreachable!("{fault:?} is not dealt, or doesn't strike processes"),
        }
        if let (Fault::PauseOthers | Fault::CutFromPeers | Fault::Isolate | Fault::Unplug, Node::Host(index)) =
            (fault, host)
        {
            // A signal takes a moment to stop every thread.
            sleep(Duration::from_millis(50));
            let by_pausing = if fault == Fault::PauseOthers { victims.clone() } else { Vec::new() };
            self.starved.push(Starved { host: index, since: self.rig.recorder.now(), by_pausing });
        }
        Ok(if fault == Fault::CutFromPeers { vec![host] } else { victims })
    }

    fn is_up(&self, node: Node) -> bool {
        !self.down.contains(&node) && !self.leaving.contains(&node)
    }

    fn victim(&mut self) -> Node {
        loop {
            let hosts =
                if self.holders.is_empty() || self.random.one_in(3) { self.rig.hosts() } else { self.holders.clone() };
            let host = hosts[self.random.index(hosts.len())];
            if self.is_up(host) {
                return host;
            }
        }
    }

    fn etcd(&self) -> Vec<Node> {
        (0..self.rig.lab.spec().etcd_members).map(Node::Etcd).collect()
    }

    fn some_of_etcd(&mut self) -> Vec<Node> {
        let members = self.etcd();
        if self.random.one_in(2) { members } else { vec![members[self.random.index(members.len())]] }
    }

    /// Every other host, except for N - 1.
    fn all_but_too_few(&mut self, host: Node) -> Vec<Node> {
        let mut hosts = others(self.rig.hosts(), &[host]);
        for _ in 1..self.rig.lab.spec().replicas {
            hosts.swap_remove(self.random.index(hosts.len()));
        }
        hosts
    }

    fn kill(&mut self, nodes: &[Node]) -> Result<()> {
        for host in nodes.iter().filter(|node| matches!(node, Node::Host(_))) {
            self.rig.inspect(*host)?;
            self.crashed.push(*host);
        }
        nodes.iter().for_each(|node| self.rig.lab.signal(*node, libc::SIGKILL));
        for &node in nodes {
            self.rig.lab.kill(node)?;
            self.starting.retain(|other| *other != node);
            self.down.extend(self.is_up(node).then_some(node));
        }
        Ok(())
    }

    fn crash_daemon(&mut self, host: Node) -> Result<()> {
        self.rig.inspect(host)?;
        self.crashed.push(host);
        self.rig.lab.kill_daemon(host)?;
        self.starting.retain(|other| *other != host);
        self.down.push(host);
        if self.random.one_in(2) { self.start(host) } else { Ok(()) }
    }

    fn start(&mut self, node: Node) -> Result<()> {
        self.end_starving(|starved| starved.by_pausing.contains(&node));
        self.down.retain(|other| *other != node);
        self.starting.push(node);
        self.rig.lab.start(node)
    }

    fn terminate(&mut self, host: Node) -> Result<()> {
        self.rig.inspect(host)?;
        self.rig.lab.signal(host, libc::SIGTERM);
        self.leaving.push(host);
        Ok(())
    }

    fn evacuate(&mut self, host: Node) -> Result<()> {
        self.rig.inspect(host)?;
        let outcome = self.rig.operate(&["evacuate", &host.to_string(), "--disconnect"]);
        self.rig.expect(Promise::LeavesCleanly, outcome.is_ok(), || format!("{outcome:?}"));
        self.down.push(host);
        outcome.and_then(|()| self.rig.lab.kill(host))
    }

    /// Both ways, or either one.
    fn cut(&mut self, side: &[Node], other_side: &[Node]) -> Result<()> {
        match self.random.below(4) {
            0 => self.rig.lab.cut_one_way(side, other_side),
            1 => self.rig.lab.cut_one_way(other_side, side),
            _ => self.rig.lab.cut(side, other_side),
        }
    }

    fn cut_link(&mut self, host: Node) -> Result<Vec<Node>> {
        let other = std::iter::repeat_with(|| self.victim()).find(|other| *other != host).unwrap_or(host);
        self.cut(&[host], &[other]).map(|()| vec![host, other])
    }

    fn partition(&mut self) -> Result<Vec<Node>> {
        let mut rest = self.rig.hosts();
        let side: Vec<Node> = (0..rest.len() / 2).map(|_| rest.swap_remove(self.random.index(rest.len()))).collect();
        self.cut(&side, &rest).map(|()| side)
    }

    fn end_starving(&mut self, ends: impl FnMut(&mut Starved) -> bool) {
        for Starved { host, since, .. } in self.starved.extract_if(.., ends) {
            self.rig.recorder.event(since, What::TooFewPeers { host });
        }
    }

    /// Undoes everything but the absence of some hosts, which the cluster must get over by itself.
    fn undo(&mut self) -> Result<()> {
        let lab = self.rig.lab;
        self.end_starving(|_| true);
        self.rig.recorder.note("undo");
        if lab.spec().namespaces {
            lab.heal()?;
        }
        lab.nodes().into_iter().for_each(|node| lab.resume(node));
        self.mounts.undo(self.rig)?;
        fence_agent::set_reachable(lab, true)?;
        others(self.down.clone(), &self.rig.hosts()).into_iter().try_for_each(|service| self.start(service))?;
        self.fence(&self.down)?;
        self.leaving.sort_by_key(|host| !self.starting.contains(host));
        for host in std::mem::take(&mut self.leaving) {
            let status = lab.wait_for_exit(host)?;
            // One that was still starting held nothing, and may not have been listening for the signal yet.
            let is_clean = status.is_some_and(|status| status.success()) || self.starting.contains(&host);
            self.rig.expect(Promise::LeavesCleanly, is_clean, || format!("{status:?}: {}", lab.last_words(host)));
            ensure!(is_clean, "{host} did not leave cleanly");
            if self.starting.contains(&host) {
                // It may have ended before it could clear the run that was killed.
                self.fence(&[host])?;
            }
            self.starting.retain(|other| *other != host);
            self.down.push(host);
        }
        if self.down.len() == lab.spec().hosts {
            self.down.clone().into_iter().try_for_each(|host| self.start(host))?;
        }
        self.starting.drain(..).try_for_each(|node| lab.wait_until_serving(node))
    }

    /// With files and no fence agent it takes the operator's word.
    fn fence(&self, dead: &[Node]) -> Result<()> {
        let spec = self.rig.lab.spec();
        let needs_word = spec.backend != Backend::StandIn && !fence_agent::is_configured(spec);
        if needs_word { dead.iter().try_for_each(|host| self.rig.report_off(*host)) } else { Ok(()) }
    }

    /// The data must be made safe without the hosts that are down. Writes need them only if fewer than N + 1 are left.
    fn await_recovery(&mut self, guests: &[Guest]) -> Result<Time> {
        let (rig, undone) = (self.rig, self.rig.recorder.now());
        let recovery = rig.await_copies(&self.down).and_then(|()| {
            if rig.lab.spec().hosts - self.down.len() <= rig.lab.spec().replicas {
                self.bring_back()?;
            }
            rig.await_guests(guests, undone, Guest::working_since)
        });
        others(rig.hosts(), &self.down).into_iter().try_for_each(|host| rig.inspect(host).map(drop))?;
        recovery?;
        rig.expect(Promise::Recovers, true, String::new);
        let took = rig.recorder.now() - undone;
        rig.recorder.note(format!("recovered in {:.1} s", seconds(took)));
        self.bring_back().map(|()| took)
    }

    fn bring_back(&mut self) -> Result<()> {
        self.rig.start_hosts(&std::mem::take(&mut self.down))
    }
}

fn others(mut nodes: Vec<Node>, except: &[Node]) -> Vec<Node> {
    nodes.retain(|node| !except.contains(node));
    nodes
}
