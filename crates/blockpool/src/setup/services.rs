//! Starting and stopping a host's two services.

use anyhow::{Context, Result, ensure};
use blockpool_cluster::etcd::{Etcd, VOTERS};
use blockpool_config::{Managed, Seat};
use std::time::Duration;
use tokio::time::{Instant, sleep};

pub const DAEMON: &str = "blockpool";
pub const ETCD: &str = "blockpool-etcd";

/// Outlasts the turn of another host's learner that has died.
const SEATED_WITHIN: Duration = Duration::from_secs(90);
const POLL: Duration = Duration::from_millis(50);

/// Also at each boot. Returns once it runs.
pub fn start(unit: &str) -> Result<()> {
    systemctl(&["enable", "--now"], unit)
}

pub fn stop(unit: &str) -> Result<()> {
    systemctl(&["disable", "--now"], unit)
}

/// Returns once this host votes in etcd.
pub async fn wait_for_seat(managed: &Managed) -> Result<()> {
    wait_until(managed, async || Ok(votes(managed)?.then_some(()))).await
}

/// Returns once this host votes in etcd, or etcd has enough members without it. Gives how many vote.
pub async fn wait_for_members(managed: &Managed, etcd: &Etcd) -> Result<usize> {
    wait_until(managed, async || {
        let (votes, census, own) = (votes(managed)?, etcd.census().await?, managed.as_moved()?.peer_url());
        let (is_listed, voters) = (census.voters().any(|voter| voter.peer_url == own), census.voters().count());
        Ok(if is_listed { votes } else { voters >= VOTERS }.then_some(voters.min(VOTERS)))
    })
    .await
}

fn votes(managed: &Managed) -> Result<bool> {
    Ok(matches!(managed.seat()?, Seat::Voting { .. }))
}

async fn wait_until<T>(managed: &Managed, look: impl AsyncFn() -> Result<Option<T>>) -> Result<T> {
    let deadline = Instant::now() + SEATED_WITHIN;
    loop {
        if let Some(found) = look().await? {
            return Ok(found);
        }
        ensure!(
            Instant::now() < deadline,
            "this host has yet to become a member of etcd, and goes on trying; check that all members run and can reach \
             {}, and see `journalctl -u {ETCD}`",
            managed.peer_port()
        );
        sleep(POLL).await;
    }
}

fn systemctl(verb: &[&str], unit: &str) -> Result<()> {
    let ran = std::process::Command::new("systemctl").args(verb).arg(unit).output().context("can't run systemctl")?;
    let said = String::from_utf8_lossy(&ran.stderr);
    ensure!(ran.status.success(), "systemctl failed ({}); see `journalctl -u {unit}`, and run this again", said.trim());
    Ok(())
}
