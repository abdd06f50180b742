//! Finds the disks whose owners have ended with writes still to apply, and of which no running host holds a log (R29).

use super::mailbox::{Event, Mailbox};
use blockpool_block::{Incarnation, Set};
use blockpool_cluster::etcd::{Etcd, EtcdError, Roster};
use blockpool_log::Revised;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Guests and commands have this long to take a disk themselves.
const PAUSE: Duration = Duration::from_secs(10);
/// A host that ends in another cell changes nothing in this one's roster.
const LOOK_AT_LEAST_EVERY: Duration = Duration::from_secs(300);
/// A whole site's disks may be abandoned, and one host must not take them all at once.
const DISKS_AT_ONCE: usize = 8;

/// A look reads every record, so only the first member of each cell does it.
pub async fn look_for(etcd: Etcd, me: Incarnation, mut members: watch::Receiver<Arc<Roster>>, mailbox: Mailbox) {
    loop {
        sleep(PAUSE).await;
        let roster = members.borrow_and_update().clone();
        if roster.hosts.iter().filter(|live| !live.member.leaving).map(|live| live.member.id).min() == Some(me) {
            let Ok(disks) = find(&etcd).await else { continue };
            if !disks.is_empty() {
                for disk in disks.into_iter().take(DISKS_AT_ONCE) {
                    tracing::info!(disk = %disk.record.volume, "taking over a disk that its owner has left unapplied");
                    mailbox.post(Event::Abandoned(Box::new(disk)));
                }
                continue;
            }
        }
        if let Ok(Err(_)) = timeout(LOOK_AT_LEAST_EVERY, members.changed()).await {
            return;
        }
    }
}

/// The members are read last, so that an owner which has only just joined is among them.
async fn find(etcd: &Etcd) -> Result<Vec<Revised>, EtcdError> {
    let mut disks = etcd.records().await?;
    let members = Set::from_iter(etcd.members().await?.iter().map(|live| live.member.id));
    disks.retain(|disk| disk.record.is_abandoned(|host| members.contains(&host)));
    Ok(disks)
}
