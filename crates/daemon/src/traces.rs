//! Leaves a notice on the array, and its name on the host's own disk. That shows an older copy even without etcd (R19).

use anyhow::{Result, ensure};
use blockpool_array::notices::Notices;
use blockpool_block::ClusterId;
use blockpool_cluster::tls::write_file;
use blockpool_config::{HostConfig, Managed};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::time::{sleep, timeout};

/// Each costs the array about four ops.
const LEAVE_TRACE_EVERY: Duration = Duration::from_secs(60);
/// An array that is full or silent is no reason not to start, or not to end.
const TRACE_WITHIN: Duration = Duration::from_secs(2);
/// A daemon starts while the array is silent.
const JUDGED_WITHIN: Duration = Duration::from_secs(10);
const FILE_MODE: u32 = 0o644;

/// A host's last trace, on a site with its own etcd. `recover` may run on any machine there, so daemons check it too.
#[derive(Serialize, Deserialize)]
struct Kept {
    cluster: ClusterId,
    trace: u64,
    /// Just after it was left.
    at: SystemTime,
    /// The last traces that this machine has left on other arrays, as when it is lent to another site.
    #[serde(default)]
    elsewhere: Vec<(ClusterId, u64)>,
}

impl Kept {
    fn path(host: &HostConfig) -> PathBuf {
        blockpool_config::lasting_path(&host.nbd_socket.with_added_extension("trace"))
    }

    fn read(host: &HostConfig) -> Option<Kept> {
        serde_json::from_slice(&std::fs::read(Kept::path(host)).ok()?).ok()
    }

    fn write(&self, host: &HostConfig) -> Result<()> {
        let path = std::path::absolute(Kept::path(host))?;
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        Ok(write_file(&path.with_file_name(""), &name, serde_json::to_vec(self)?, FILE_MODE)?)
    }

    /// An array with no trace of this host may be another site's, and one with a later trace has seen its replacement.
    async fn shows_older_copy(&self, notices: &Notices, host: &HostConfig) -> Result<bool> {
        let traces = notices.traces_of(&host.name).await?;
        let is_last = |trace: u64| trace == self.trace || self.elsewhere.iter().any(|(_, last)| *last == trace);
        Ok(!traces.is_empty() && traces.iter().all(|(trace, at)| !is_last(*trace) && *at <= self.at))
    }

    fn has_run_in(&self, cluster: ClusterId) -> bool {
        self.cluster == cluster || self.elsewhere.iter().any(|(other, _)| *other == cluster)
    }
}

/// For a site with its own etcd: whether the array is older than the one that this host has last used.
pub async fn is_older_copy(notices: &Notices, host: &HostConfig) -> Result<bool> {
    let Some(kept) = Kept::read(host) else { return Ok(false) };
    kept.shows_older_copy(notices, host).await
}

#[derive(Clone)]
pub struct Tracer {
    pub notices: Notices,
    pub cluster: ClusterId,
    pub host: HostConfig,
    pub managed: Option<Managed>,
    /// With the last trace of this run.
    pub turn: Arc<tokio::sync::Mutex<Option<u64>>>,
}

impl Tracer {
    /// Within one cluster etcd shows what has gone back. After a recovery only this host can.
    pub async fn check_recovery(&self) -> Result<()> {
        let kept = Kept::read(&self.host).filter(|kept| self.managed.is_none() && !kept.has_run_in(self.cluster));
        let Some(kept) = kept else { return Ok(()) };
        ensure!(
            !matches!(timeout(JUDGED_WITHIN, kept.shows_older_copy(&self.notices, &self.host)).await, Ok(Ok(true))),
            "etcd was recovered from an older copy of the array than this host has last used; empty etcd again, and \
             either mount the right array and run `blockpool recover`, or if all disks are to go on from this copy, run \
             `blockpool recover --allow-older`; if this machine only comes from another site, delete {}",
            Kept::path(&self.host).display()
        );
        Ok(())
    }

    pub async fn run(self) {
        loop {
            self.leave_trace().await;
            sleep(LEAVE_TRACE_EVERY).await;
        }
    }

    pub async fn leave_last_trace(&self) {
        _ = timeout(TRACE_WITHIN, self.leave_trace()).await;
    }

    async fn leave_trace(&self) {
        let mut last = self.turn.lock().await;
        let leave = async {
            if let Some(last) = *last {
                // A new trace would make an older copy pass for the array.
                ensure!(self.notices.has_trace(last).await?, "the array has gone back");
            }
            let elsewhere = self.traces_elsewhere().await?;
            let (trace, tracer) = (self.notices.leave_trace(&self.host.name).await?, self.clone());
            tokio::task::spawn_blocking(move || tracer.keep(trace, elsewhere)).await??;
            *last = Some(trace);
            anyhow::Ok(self.notices.remove_earlier_traces(&self.host.name, trace).await?)
        };
        if let Err(error) = leave.await {
            tracing::debug!(%error, "can't leave a trace on the array");
        }
    }

    /// Leaves out those on this array. They are about to be removed, and then only an older copy has them.
    async fn traces_elsewhere(&self) -> Result<Vec<(ClusterId, u64)>> {
        let host = self.host.clone();
        let Some(mut kept) = tokio::task::spawn_blocking(move || Kept::read(&host)).await? else {
            return Ok(Vec::new());
        };
        if kept.cluster != self.cluster {
            let here = self.notices.traces_of(&self.host.name).await?;
            kept.elsewhere.push((kept.cluster, kept.trace));
            kept.elsewhere.retain(|(cluster, last)| *cluster != self.cluster && here.iter().all(|(it, _)| it != last));
        }
        Ok(kept.elsewhere)
    }

    fn keep(&self, trace: u64, elsewhere: Vec<(ClusterId, u64)>) -> Result<()> {
        match &self.managed {
            Some(managed) => Ok(managed.set_trace(trace)?),
            None => Kept { cluster: self.cluster, trace, at: SystemTime::now(), elsewhere }.write(&self.host),
        }
    }
}
