//! Asks the fence agent whether a silent host is off, and marks its session as fenced if it is (R12).
//!
//! No fence waits for the agent. A fence that found its session's holder silent is tried again, and then finds the mark.

use blockpool_array::{Agent, AgentConfigError, Array, FenceConfig};
use blockpool_block::SessionId;
use blockpool_cluster::etcd::Etcd;
use std::collections::HashSet;
use std::hash::Hash;
use std::sync::Mutex;
use std::time::Duration;

/// Between two questions about one host. A BMC serves few callers at once, and many daemons may be asking.
const REST: Duration = Duration::from_secs(5);

/// None if no agent is configured that is known to leave the power alone.
pub fn configured(config: Option<&FenceConfig>) -> Result<Option<Agent>, AgentConfigError> {
    match config.map(Agent::new).transpose() {
        Err(unsafe_agent @ AgentConfigError::MayCutPower) => {
            tracing::warn!("{unsafe_agent}");
            Ok(None)
        }
        checked => checked,
    }
}

pub struct FenceAgent {
    agent: Agent,
    etcd: Etcd,
    array: Array,
    /// All of a dead host's disks find its session silent at once, and only one of them needs to find its holder.
    sessions: Busy<SessionId>,
    hosts: Busy<String>,
}

impl FenceAgent {
    pub fn new(agent: Agent, etcd: Etcd, array: Array) -> FenceAgent {
        FenceAgent { agent, etcd, array, sessions: Busy::default(), hosts: Busy::default() }
    }

    /// Call when a fence has found the session's holder silent.
    pub async fn handle_silence(&self, session: SessionId) {
        let ask = async {
            let Ok(Some(host)) = self.array.holder_of(session).await else { return };
            self.hosts.unless_busy(host.clone(), self.ask_and_rest(&host, session)).await;
        };
        self.sessions.unless_busy(session, ask).await;
    }

    async fn ask_and_rest(&self, host: &str, session: SessionId) {
        match self.ask(host, session).await {
            Ok(Asked::NotYet) => return,
            Ok(Asked::Yes) => {}
            Err(error) => tracing::warn!(%error, "can't fence a silent host by the fence agent's report"),
        }
        tokio::time::sleep(REST).await;
    }

    async fn ask(&self, host: &str, silent: SessionId) -> anyhow::Result<Asked> {
        let Some(entry) = self.etcd.host_named(host).await? else { return Ok(Asked::NotYet) };
        // A member renews its lease, so it is on. An agent that says otherwise has been given another machine's plug.
        if self.etcd.is_member(entry.id).await? {
            return Ok(Asked::NotYet);
        }
        match self.agent.is_off(&entry.name).await {
            Ok(true) => {
                tracing::info!(host = entry.name, "the fence agent says that a silent host is off");
                // Only this one is known to be older than the answer. The host may have been switched on again since.
                self.array.mark_fenced(silent).await?;
            }
            Ok(false) => tracing::warn!(host = entry.name, "the fence agent says that a silent host is on"),
            Err(error) => tracing::warn!(host = entry.name, %error, "the fence agent failed"),
        }
        Ok(Asked::Yes)
    }
}

enum Asked {
    Yes,
    NotYet,
}

/// The subjects that some task is working on.
struct Busy<T>(Mutex<HashSet<T>>);

impl<T> Default for Busy<T> {
    fn default() -> Busy<T> {
        Busy(Mutex::default())
    }
}

impl<T: Clone + Eq + Hash> Busy<T> {
    async fn unless_busy(&self, subject: T, work: impl Future<Output = ()>) {
        let subjects = || self.0.lock().expect("nothing panics under this lock");
        if subjects().insert(subject.clone()) {
            work.await;
            subjects().remove(&subject);
        }
    }
}
