//! Cancels a migration whose vhost-user disk has lost its log of changed pages, and with it some of the guest's memory.

use super::domain::Uuid;
use super::virsh;
use crate::manager::background::log;
use crate::manager::site::Site;
use anyhow::Result;
use blockpool_daemon::open_logs_here;
use std::time::{Duration, Instant};

/// A migration that ends before the next look costs the VM its run.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The next daemon has all memory sent again. It is waited for so long, while the migration needs twice that.
const AWAIT_DAEMON_FOR: Duration = Duration::from_secs(15);

/// It has a thread of its own, since the watcher's calls to libvirt may wait for the migration.
pub fn start(site: Site, vm: Uuid) -> Result<()> {
    let mut logless_since = None;
    let work = move || {
        loop {
            std::thread::sleep(LOOK_EVERY);
            _ = cancel_if_lost(&site, &vm, &mut logless_since);
        }
    };
    std::thread::Builder::new().name("lost-logs".into()).spawn(work)?;
    Ok(())
}

pub fn has_lost_log(site: &Site, vm: &Uuid) -> bool {
    site.ledger.held(vm).iter().flatten().any(|held| !open_logs_here(&site.socket, held.token).lost().is_empty())
}

fn cancel_if_lost(site: &Site, vm: &Uuid, logless_since: &mut Option<Instant>) -> Result<()> {
    let logs = site.ledger.held(vm)?.into_iter().map(|held| open_logs_here(&site.socket, held.token));
    let lost = Vec::from_iter(logs.filter(|it| !it.has_living()).flat_map(|it| it.lost()));
    if lost.is_empty() {
        *logless_since = None;
    } else if virsh::is_migrating_away(vm)? {
        let seconds_left = virsh::seconds_left_to_migrate(vm).ok().flatten();
        let has_time = seconds_left > Some(2 * AWAIT_DAEMON_FOR.as_secs());
        if logless_since.get_or_insert_with(Instant::now).elapsed() > AWAIT_DAEMON_FOR || !has_time {
            virsh::abort_job(vm)?;
            log(&format!(
                "the migration of VM {vm} is cancelled, since its daemon and a standby were killed; repeat it"
            ));
        }
    } else if virsh::guest_runs(vm)? {
        // The next migration sends all memory.
        lost.iter().try_for_each(std::fs::remove_file)?;
    }
    Ok(())
}
