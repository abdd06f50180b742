//! Handovers and detaches. They name a token, so they may be late or repeated (A6), and are tried until they succeed.

use super::background::{log, logged, spawn};
use super::ledger::{Held, Step};
use super::site::{Manager, Site};
use anyhow::{Context, Result, anyhow};
use blockpool_admin::{Handover, Operator};
use blockpool_block::Token;
use futures::TryFutureExt;
use futures::future::join_all;
use std::collections::BTreeSet;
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

pub async fn end(site: &Site, vm: &str, tokens: Vec<Held>, step: Step) -> Result<()> {
    end_each(site, vm, tokens.into_iter().map(|held| (step, held)).collect()).await
}

pub async fn end_each(site: &Site, vm: &str, steps: Vec<(Step, Held)>) -> Result<()> {
    let owed = steps.into_iter().map(|(step, held)| site.ledger.end(vm, held, step)).collect::<Result<Vec<_>>>()?;
    take_or_leave(site, &owed).await
}

/// Takes the steps that are owed to these disks.
pub async fn settle(site: &Site, is_meant: impl Fn(&str) -> bool) -> Result<()> {
    let mut owed = site.ledger.owed()?;
    owed.retain(|(_, held)| is_meant(&held.disk));
    take_or_leave(site, &owed).await
}

/// What doesn't succeed at once is left to [`retry`].
async fn take_or_leave(site: &Site, owed: &[(Step, Held)]) -> Result<()> {
    if !owed.is_empty()
        && let Err(error) = attempt(site, owed, IN_THE_HOOK).await
    {
        log(&format!("{error:#}; it is tried again until it succeeds"));
        if let Err(error) =
            site.ledger.owed()?.iter().filter(|it| owed.contains(it)).try_for_each(|it| site.ledger.keep(it))
        {
            log(&format!("{error:#}; a reboot of this host would forget that step"));
        }
        spawn(site, "retry", [])?;
    }
    Ok(())
}

/// For a VM with no token: it has been saved and reads these names, or with none it has started again. What doesn't
/// succeed at once is left to [`retry`].
pub async fn tell_of_save(site: &Site, vm: &str, names: &BTreeSet<&str>) -> Result<()> {
    let _lock = site.ledger.lock_for_save(vm)?;
    let owed = site.ledger.owe_save(vm, names);
    if let Err(error) = note_save(site, vm, names).await {
        owed.with_context(|| format!("{error:#}"))?;
        log(&format!("{error:#}; it is tried again until it succeeds"));
        spawn(site, "retry", [])?;
    }
    Ok(())
}

async fn note_save(site: &Site, vm: &str, names: &BTreeSet<&str>) -> Result<()> {
    let noted = within(IN_THE_HOOK, async { site.operator().await?.note_save_of_vm(vm, names).await }).await;
    noted.with_context(|| format!("can't note what VM {vm} needs for a restore"))?;
    site.ledger.settle_save(vm)
}

async fn retry_save(site: &Site, vm: &str) -> Result<()> {
    let _lock = site.ledger.lock_for_save(vm)?;
    let Some(names) = site.ledger.owed_save(vm)? else { return Ok(()) };
    note_save(site, vm, &names.iter().map(String::as_str).collect()).await
}

/// For a host that has just booted, where no manager need ever call.
pub fn resume_all_retries(config: &Path) {
    for manager in [Manager::Libvirt, Manager::Proxmox] {
        if let Ok(site) = Site::load(config, manager) {
            _ = logged(resume_retries(&site));
        }
    }
}

/// In case the process that retries has been killed.
pub fn resume_retries(site: &Site) -> Result<()> {
    if site.ledger.owed()?.is_empty() && site.ledger.vms_with_owed_saves()?.is_empty() {
        Ok(())
    } else {
        spawn(site, "retry", [])
    }
}

/// Ends when nothing is owed any more.
pub async fn retry(config: &Path, manager: Manager) -> Result<()> {
    // A mistake in the file must not cost a guest its handover.
    let mut site = Site::load(config, manager).inspect_err(|error| log(&format!("{error:#}")));
    while site.is_err() && config.exists() {
        sleep(RETRY_PAUSE).await;
        site = Site::load(config, manager);
    }
    let site = site?;
    let _lock = site.ledger.lock_for_retries()?;
    loop {
        let (owed, vms) = (site.ledger.owed()?, site.ledger.vms_with_owed_saves()?);
        if owed.is_empty() && vms.is_empty() {
            return Ok(());
        }
        let saves = join_all(vms.iter().map(|vm| retry_save(&site, vm)));
        let (steps, saves) = tokio::join!(attempt(&site, &owed, EACH_RETRY), saves);
        if steps.is_err() || saves.iter().any(Result::is_err) {
            sleep(RETRY_PAUSE).await;
        }
    }
}

async fn attempt(site: &Site, owed: &[(Step, Held)], limit: Duration) -> Result<()> {
    let all = async {
        let operator = site.operator().await?;
        let one = async |(step, held): &(Step, Held)| {
            if let Some(versions) = site.ledger.owed_reads(held.token)
                && operator.has_disk(&held.disk).await?
            {
                operator.note_late_versions(&held.disk, held.token, &versions).await?;
            }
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

async fn retire(operator: &Operator, disk: &str, token: Token, is_uncovered: bool) -> Result<()> {
    operator.end_reservation(disk, token).await?;
    if is_uncovered {
        operator.uncover(disk, token).await?;
    }
    operator.end_after_shutdown(disk, token).await
}

async fn take(operator: &Operator, step: Step, Held { disk, token }: &Held) -> Result<()> {
    let taken = match step {
        Step::Detach => operator.detach(disk, *token).await,
        Step::Part(parting) => operator.part(disk, *token, parting).await,
        Step::Retire | Step::RetireUncovered => retire(operator, disk, *token, step == Step::RetireUncovered).await,
        Step::Leave => {
            operator.handover(disk, Handover::From(*token)).and_then(|()| operator.detach(disk, *token)).await
        }
        Step::Handover => operator.handover(disk, Handover::From(*token)).await,
    };
    // Nothing is owed to a disk that has been deleted.
    if taken.is_err() && !operator.has_disk(disk).await? { Ok(()) } else { taken }
}
