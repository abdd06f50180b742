//! Notices that a migration's source has run on while its destination's writes wait here (A5).
//!
//! Only the source's daemon knows when it last wrote. An operator hands over by hand just when that is gone, so etcd is
//! told while it still answers.

use super::mailbox::{Event, Mailbox};
use blockpool_block::{DiskId, Standing, Token, VolumeName};
use blockpool_cluster::etcd::Etcd;
use blockpool_cluster::links::HostClient;
use blockpool_cluster::tls::Credentials;
use blockpool_disk::DiskStatus;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

pub struct Migrations {
    pub etcd: Etcd,
    pub mailbox: Mailbox,
    pub credentials: Credentials,
}

impl Migrations {
    /// For as long as the token is incoming, and has a connection.
    pub async fn watch_source(self: Arc<Self>, name: VolumeName, disk: DiskId, incoming: Token) -> Option<()> {
        loop {
            sleep(LOOK_EVERY).await;
            let status =
                self.mailbox.ask(Event::Snapshot).await?.status.host.disks.into_iter().find(|it| it.id == disk)?;
            if status.head.as_ref()?.attachments.standing(incoming) != Standing::Incoming
                || !status.connections.contains(&Some(incoming))
            {
                return None;
            }
            if timeout(ANSWER_WITHIN, self.has_source_run(&name, &status, incoming)).await == Ok(Some(true))
                && self.etcd.note_outrun(disk, incoming).await.is_ok()
            {
                return Some(());
            }
        }
    }

    /// The source is asked after the wait was measured, so a slow answer raises no false alarm.
    async fn has_source_run(&self, name: &str, status: &DiskStatus, incoming: Token) -> Option<bool> {
        let (_, waited) = status.waiting_for_handover.iter().find(|(waiter, _)| *waiter == incoming)?;
        let source = self.etcd.host(status.head.as_ref()?.attachments.current?.host).await.ok()??;
        let answer = HostClient::connect(source.address, &self.credentials).await.ok()?.status().await.ok()?;
        Some(answer.traffic.get(name)?.since_last_write? < *waited)
    }
}
