//! A fence agent that really ends the host, and the checks on what it is used for (R20).

use super::{Cluster, Event, Notice, machine_of};
use crate::queue::{MILLISECOND, Nanos, SECOND};
use blockpool_block::{ArrayError, HostId, Incarnation, Map};
use blockpool_host::{Input, Message, Output};
use blockpool_log::{AgentAction, EVIDENCE_LASTS, FenceAgent, Record};

/// How old a decision's evidence can be, by a clock that runs slow.
const OLDEST_EVIDENCE: Nanos = EVIDENCE_LASTS.as_nanos() as Nanos * 11 / 10;
/// A host that the issuer has heard from within this time before its decision has answered.
const RECENTLY: Nanos = 800 * MILLISECOND;
const SLOWEST_AGENT: Nanos = 16 * SECOND;

#[derive(Default)]
pub struct Power {
    /// How often an agent has cut a machine's power.
    pub cuts: u64,
    /// A power-off and a real crash that its issuer could not know of have together gone beyond N.
    pub has_excused_loss: bool,
    runs: Map<u64, Run>,
    runs_started: u64,
    crashed_at: Map<Incarnation, Nanos>,
    /// By a host and the machine that it has had news of.
    heard_at: Map<(Incarnation, usize), Nanos>,
    found_silent_at: Map<(Incarnation, usize), Nanos>,
    /// Whose session each fence was for, by caller and tag, while its result is on its way.
    fences: Map<(Incarnation, u64), usize>,
    decided_at: Map<(Incarnation, u64), Nanos>,
}

/// An agent that has yet to reach the power switch. It outlives the host that started it.
struct Run {
    machine: usize,
    action: AgentAction,
    decided_at: Nanos,
    reply_to: (Incarnation, u64),
    /// When it ended with an error, if it does. Its command gets through all the same.
    fails_at: Option<Nanos>,
}

impl Power {
    pub(super) fn fence_answered(&mut self, asker: Incarnation, tag: u64, holder: usize) {
        self.fences.insert((asker, tag), holder);
    }

    pub(super) fn crashed(&mut self, host: Incarnation, now: Nanos) {
        self.crashed_at.insert(host, now);
    }

    /// Notes what a host has been told about others.
    pub(super) fn watch_input(&mut self, now: Nanos, to: Incarnation, input: &Input) {
        match input {
            Input::Message { from, message: Message::Log(_) } => {
                self.heard_at.insert((to, machine_of(*from)), now);
            }
            Input::Array { tag, result } => match (self.fences.remove(&(to, *tag)), result) {
                (Some(holder), Err(ArrayError::Silent)) => _ = self.found_silent_at.insert((to, holder), now),
                (Some(holder), _) => _ = self.heard_at.insert((to, holder), now),
                (None, _) => {}
            },
            _ => {}
        }
    }
}

pub(super) fn host_name(host: HostId) -> String {
    host.0.to_string()
}

fn machine_named(name: &str) -> usize {
    name.parse().expect("hosts learn names only from etcd")
}

impl Cluster {
    /// Call as a host puts something out, before any pause can hold that back.
    pub(super) fn watch_output(&mut self, issuer: Incarnation, output: &Output) {
        let Output::RunAgent { tag, host, action } = output else { return };
        let machine = machine_named(host);
        self.power.decided_at.insert((issuer, *tag), self.now);
        if let Some(how) = self.sign_of_life(issuer, machine).filter(|_| *action == AgentAction::Off) {
            let what = format!("{issuer:?} powers off machine {machine}, which {how}");
            self.notices.push_back(Notice::PoweredOffWrongly(what));
        }
    }

    fn sign_of_life(&self, issuer: Incarnation, machine: usize) -> Option<&'static str> {
        let is_within =
            |times: &Map<_, Nanos>, span| times.get(&(issuer, machine)).is_some_and(|at| self.now - at <= span);
        if is_within(&self.power.heard_at, RECENTLY) {
            Some("has just answered it")
        } else if !is_within(&self.power.found_silent_at, OLDEST_EVIDENCE) {
            Some("it has not lately found silent on the mount")
        } else if self.members.member_since(machine).is_some_and(|since| self.now - since > OLDEST_EVIDENCE) {
            Some("has been a member throughout")
        } else {
            None
        }
    }

    pub(super) fn start_agent(&mut self, issuer: Incarnation, tag: u64, host: &str, action: AgentAction) {
        if action == AgentAction::Status && self.setup.fence_agent != Some(FenceAgent::OffAndStatus) {
            return self.misuse(issuer, "asked for the status of an agent that would have cut the power");
        }
        let decided_at = self.power.decided_at.remove(&(issuer, tag)).unwrap_or(self.now);
        let quickest = self.dice.pick(&[10 * MILLISECOND, SLOWEST_AGENT / 4]);
        let is_slow = self.weather.slow_agents > 0 && self.dice.percent(self.weather.slow_agents);
        let quickest = if is_slow { SLOWEST_AGENT / 2 } else { quickest };
        let mut acts_at = self.now + self.dice.span(quickest, SLOWEST_AGENT);
        let mut run = Run { machine: machine_named(host), action, decided_at, reply_to: (issuer, tag), fails_at: None };
        if self.dice.percent(self.weather.agent_failures) {
            let fails_at = self.dice.between(self.now, acts_at);
            self.events.push(fails_at, Event::Input(issuer, Input::Agent { tag, is_off: false }));
            if action == AgentAction::Status || self.dice.percent(30) {
                return;
            }
            run.fails_at = Some(fails_at);
            acts_at += self.dice.below(SLOWEST_AGENT);
        }
        self.power.runs_started += 1;
        self.power.runs.insert(self.power.runs_started, run);
        self.events.push(acts_at, Event::PowerSwitch(self.power.runs_started));
    }

    pub(super) fn reach_power_switch(&mut self, number: u64) {
        let Some(run) = self.power.runs.remove(&number) else { return };
        if run.action == AgentAction::Off {
            self.cut_power(&run);
        }
        let is_off = self.machines[run.machine].incarnation().is_none();
        if is_off {
            self.mount.sessions_of(run.machine).into_iter().for_each(|session| self.array.end_session(session));
        }
        if run.fails_at.is_none() {
            // A switch obeys in order, so the command of an agent that failed before this one began is behind it.
            let is_overtaken = |other: &Run| other.fails_at.is_some_and(|at| at <= run.decided_at);
            self.power.runs.retain(|_, other| !(is_off && other.machine == run.machine && is_overtaken(other)));
            let ((issuer, tag), at) = (run.reply_to, self.now + self.dice.span(MILLISECOND, SECOND));
            self.events.push(at, Event::Input(issuer, Input::Agent { tag, is_off }));
        }
    }

    /// The agent's kills alone never excuse a loss. Only a real crash does, and only one that the issuer could not
    /// have known of.
    fn cut_power(&mut self, run: &Run) {
        self.power.cuts += 1;
        let Some(victim) = self.machines[run.machine].incarnation() else { return };
        self.note(format_args!("the fence agent ends {victim:?}"));
        self.end_process(run.machine);
        self.notices.push_back(Notice::PoweredOff(run.machine));
        let crashed_unseen =
            |host| self.power.crashed_at.get(&host).is_some_and(|at| at + OLDEST_EVIDENCE >= run.decided_at);
        let is_lost = |record: &&Record| has_lost_log(record, victim, |host| self.is_alive(host));
        let lost: Vec<&Record> = self.etcd.records().filter(is_lost).collect();
        match lost.iter().find(|record| !record.replica_hosts().any(crashed_unseen)) {
            Some(record) => self.notices.push_back(Notice::LostByPowerOff(format!("{victim:?} held {record:?}"))),
            None => self.power.has_excused_loss |= !lost.is_empty(),
        }
    }

    /// Only an order for a dead host whose agent has failed may stand for good.
    pub fn has_needless_order(&self) -> bool {
        let is_running = |host: HostId| self.machines[host.0 as usize].incarnation().is_some();
        self.etcd.orders().list.iter().any(|order| !order.issuers.is_empty() || is_running(order.host))
    }

    /// The operator's word on each order that can't end by itself: an issuer has died, or the host is running again
    /// after its agent failed. The operator first makes sure that no command to the switch is pending.
    pub fn end_stranded_orders(&mut self) {
        for order in self.etcd.orders().list.clone() {
            let machine = order.host.0 as usize;
            let is_running = |run: &Run| run.machine == machine && run.fails_at.is_none_or(|at| at > self.now);
            let is_attended = order.issuers.iter().any(|issuer| self.is_alive(*issuer));
            let is_stranded = !order.issuers.is_empty() || self.machines[machine].incarnation().is_some();
            if is_stranded && !is_attended && !self.power.runs.values().any(is_running) {
                self.note(format_args!("the operator ends {order:?}"));
                self.power.runs.retain(|_, run| run.machine != machine);
                self.etcd.put_orders(self.etcd.orders().without(order.host));
            }
        }
    }
}

/// Judged apart from the hosts' own test, so that a mistake in that can't hide itself.
fn has_lost_log(record: &Record, victim: Incarnation, is_alive: impl Fn(Incarnation) -> bool) -> bool {
    let writer = record.writer.map(|writer| writer.host);
    record.segments.iter().any(|segment| {
        let mut holders = segment.peers.iter().copied().chain(writer);
        holders.clone().any(|host| host == victim) && !holders.any(&is_alive)
    })
}
