//! What torture knows about each host's power, and about whether anyone could have heard from it.
//!
//! A fence agent may only hit a host that was silent both on the network and on the mount (R20). Such a host may be
//! powered off at any moment until the cluster has settled, so it counts against N when torture wants a crash of its own.

use super::line::lock;
use crate::cluster::{Lab, Node};
use anyhow::Result;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Well below a lease and the agent's grace, each of which must pass before a host is powered off.
const NOTICED_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Silence {
    /// Its daemon may not answer some other host.
    Network,
    /// It can't read or write its session's files.
    Mount,
    Both,
}

pub struct Power(Mutex<Vec<Host>>);

#[derive(Clone, Default)]
struct Host {
    off_network_since: Option<Instant>,
    off_mount_since: Option<Instant>,
    /// It answers again, but an order from before may still be carried out.
    was_silent: bool,
    /// The agent has ended it, and it has not been started since.
    is_powered_off: bool,
}

/// What the agent found.
pub struct Hit {
    pub was_running: bool,
    pub was_silent: bool,
}

impl Host {
    fn is_or_was_silent(&self) -> bool {
        let is_noticed = |since: Option<Instant>| since.is_some_and(|since| since.elapsed() >= NOTICED_AFTER);
        self.was_silent || is_noticed(self.off_network_since) && is_noticed(self.off_mount_since)
    }
}

impl Power {
    pub fn new(hosts: usize) -> Power {
        Power(Mutex::new(vec![Host::default(); hosts]))
    }

    /// Call it before the harm is done. Nodes that are not hosts are ignored.
    pub fn silence(&self, nodes: &[Node], silence: Silence) {
        let mut hosts = self.hosts();
        for index in nodes.iter().filter_map(index_of) {
            if silence != Silence::Mount {
                hosts[index].off_network_since.get_or_insert_with(Instant::now);
            }
            if silence != Silence::Network {
                hosts[index].off_mount_since.get_or_insert_with(Instant::now);
            }
        }
    }

    /// Every host but these answers again.
    pub fn end_silence(&self, except: &[Node]) {
        for (index, host) in self.hosts().iter_mut().enumerate() {
            if !except.contains(&Node::Host(index)) {
                host.was_silent = host.is_or_was_silent();
                (host.off_network_since, host.off_mount_since) = (None, None);
            }
        }
    }

    /// Every host runs, and no order is left, so nothing from before excuses a power-off.
    pub fn forget(&self) {
        self.hosts().fill(Host::default());
    }

    /// The hosts that the agent has ended, or might.
    pub fn at_risk(&self) -> Vec<Node> {
        self.select(|host| host.is_powered_off || host.is_or_was_silent())
    }

    pub fn powered_off(&self) -> Vec<Node> {
        self.select(|host| host.is_powered_off)
    }

    /// Ends the host's processes, whatever state it is in. Then does `after`, before the host can be started again.
    pub fn cut(&self, lab: &Lab, node: Node, after: impl FnOnce()) -> Result<Hit> {
        let mut hosts = self.hosts();
        let Some(host) = index_of(&node).map(|index| &mut hosts[index]) else { anyhow::bail!("{node} is no host") };
        let hit = Hit { was_running: lab.is_running(node), was_silent: host.is_powered_off || host.is_or_was_silent() };
        host.is_powered_off = true;
        lab.kill(node)?;
        after();
        Ok(hit)
    }

    /// Starts a node that has ended, without waiting for it.
    pub fn start(&self, lab: &Lab, node: Node) -> Result<()> {
        let mut hosts = self.hosts();
        if let Some(host) = index_of(&node).map(|index| &mut hosts[index]) {
            host.was_silent |= std::mem::take(&mut host.is_powered_off);
        }
        lab.start(node)
    }

    fn select(&self, is_wanted: impl Fn(&Host) -> bool) -> Vec<Node> {
        self.hosts()
            .iter()
            .enumerate()
            .filter(|(_, host)| is_wanted(host))
            .map(|(index, _)| Node::Host(index))
            .collect()
    }

    fn hosts(&self) -> MutexGuard<'_, Vec<Host>> {
        lock(&self.0)
    }
}

fn index_of(node: &Node) -> Option<usize> {
    if let Node::Host(index) = node { Some(*index) } else { None }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_host_that_was_silent_both_ways_for_a_while_is_at_risk() {
        let (power, hosts) = (Power::new(4), [0, 1, 2, 3].map(Node::Host));
        power.silence(&hosts[..2], Silence::Network);
        power.silence(&hosts[1..3], Silence::Mount);
        assert_eq!(power.at_risk(), []);
        std::thread::sleep(NOTICED_AFTER);
        power.end_silence(&[]);
        assert_eq!(power.at_risk(), [hosts[1]]);
        power.forget();
        assert_eq!(power.at_risk(), []);
    }
}
