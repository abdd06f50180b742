//! A daemon that has been told to stop serves its guests for as long as it could not end, or no other daemon could take
//! their disks. Meanwhile it logs every write at once, and closes or rescues its other disks. A wrong guess here costs
//! only time.

use super::mailbox::{Event, Mailbox};
use blockpool_array::Array;
use blockpool_cluster::etcd::Etcd;
use blockpool_cluster::links::HostStatus;
use blockpool_disk::{DiskStatus, Role, Trouble};
use std::time::Duration;
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_millis(100);

pub async fn linger(mailbox: &Mailbox, etcd: &Etcd, array: &Array) {
    let guests_have_gone = async {
        while mailbox.ask(Event::Linger).await == Some(true) {
            sleep(LOOK_EVERY).await;
        }
    };
    let can_leave = async || {
        let is_answered = !etcd.cluster().await.is_err_and(|error| error.is_transient()) && array.probe().await.is_ok();
        is_answered && mailbox.ask(Event::Snapshot).await.is_none_or(|it| !holds_stuck_writes(&it.status))
    };
    let way_is_free = async {
        while !can_leave().await {
            sleep(LOOK_EVERY).await;
        }
    };
    tokio::select! {
        () = guests_have_gone => {}
        () = way_is_free => {}
    }
}

fn holds_stuck_writes(status: &HostStatus) -> bool {
    let holds_writes =
        |disk: &&DiskStatus| disk.logs.iter().any(|it| it.role != Role::Rescued && it.unlogged_bytes > 0);
    status.host.disks.iter().filter(holds_writes).any(|disk| {
        disk.is_held_up && matches!(disk.trouble, Some(Trouble::NoFolder | Trouble::Full | Trouble::Array(_)))
            || status.array.folders.contains_key(&disk.id)
    })
}
