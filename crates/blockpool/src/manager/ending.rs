//! Handovers and detaches. They name a token, so they may be late or repeated (A6), and are tried until they succeed.

use super::background::{log, spawn};
use super::ledger::{Held, Step};
use super::site::{Manager, Site};
use crate::commands::{Handover, Operator};
use anyhow::{Context, Result, anyhow};
use futures::TryFutureExt;
use futures::future::join_all;
use std::path::Path;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// For how long the hook tries by itself. Its manager can do nothing else with the VM meanwhile.
const IN_THE_HOOK: Duration = Duration::from_secs(5);
/// So that a disk that can't be served doesn't hold up a handover that is owed later.
const EACH_RETRY: Duration = Duration::from_secs(10);
/// A migrated guest may be waiting, so this doesn't grow.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub async fn end_all(site: &Site, vm: &str, step: Step) -> Result<()> {
    end(site, vm, site.ledger.held(vm)?, step).await
}

/// What doesn't succeed at once is left to [`retry`].
pub async fn end(site: &Site, vm: &str, tokens: Vec<Held>, step: Step) -> Result<()> {
    if tokens.is_empty() {
        return Ok(());
    }
    tokens.iter().try_for_each(|held| site.ledger.end(vm, held.token, step))?;
    let owed = Vec::from_iter(tokens.into_iter().map(|held| (step, held)));
    if let Err(error) = attempt(site, &owed, IN_THE_HOOK).await {
        log(&format!("{error:#}; it is tried again until it succeeds"));
        spawn(site, "retry", [])?;
    }
    Ok(())
}

/// In case the process that retries has been killed.
pub fn resume_retries(site: &Site) -> Result<()> {
    if site.ledger.owed()?.is_empty() { Ok(()) } else { spawn(site, "retry", []) }
}

/// Ends when nothing is owed any more.
pub async fn retry(config: &Path, manager: Manager) -> Result<()> {
    let site = Site::load(config, manager)?;
    let _lock = site.ledger.lock_for_retries()?;
    loop {
        let owed = site.ledger.owed()?;
        if owed.is_empty() {
            return Ok(());
        }
        if attempt(&site, &owed, EACH_RETRY).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }
}

async fn attempt(site: &Site, owed: &[(Step, Held)], limit: Duration) -> Result<()> {
    let all = async {
        let operator = site.operator().await?;
        let one = async |(step, held): &(Step, Held)| {
            take(&operator, *step, held).await?;
            site.ledger.settle(*step, held.token)
        };
        join_all(owed.iter().map(one)).await.into_iter().collect::<Result<()>>()
    };
    let steps = Vec::from_iter(owed.iter().map(|(step, held)| format!("{} {} {}", step.word(), held.disk, held.token)));
    within(limit, all).await.with_context(|| format!("can't {}", steps.join(", ")))
}

async fn within(limit: Duration, work: impl Future<Output = Result<()>>) -> Result<()> {
    timeout(limit, work).await.unwrap_or_else(|_| Err(anyhow!("no answer in {limit:?}")))
}

async fn take(operator: &Operator, step: Step, Held { disk, token }: &Held) -> Result<()> {
    let taken = match step {
        Step::Detach => operator.detach(disk, *token).await,
        Step::Retire => operator.end_after_shutdown(disk, *token).await,
        Step::Leave => {
            operator.handover(disk, Handover::From(*token)).and_then(|()| operator.detach(disk, *token)).await
        }
        Step::Handover => operator.handover(disk, Handover::From(*token)).await,
    };
    // Nothing is owed to a disk that has been deleted.
    if taken.is_err() && !operator.has_disk(disk).await? { Ok(()) } else { taken }
}
