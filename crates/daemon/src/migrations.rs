//! Notes in a disk's head that a migration's writes wait here, so that the log shows if its source runs on (A7).
//!
//! Until that note, and below floor 2, only the source's daemon knows when it last wrote. An operator hands over by hand just
//! when that is gone, so it is asked while it still answers.

use super::mailbox::{Event, Mailbox};
use blockpool_block::{AttachmentChange, DiskId, Migration, Standing, Token, VolumeName};
use blockpool_cluster::etcd::Etcd;
use blockpool_cluster::links::HostClient;
use blockpool_cluster::tls::Credentials;
use blockpool_disk::{Command, DiskStatus, Head, MarkChange, Outcome};
use blockpool_vhost::Messenger;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A handover takes about 0.3 s, and the note's takeover would only hold it up.
const NOTE_AFTER: Duration = Duration::from_millis(500);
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
            let head = status.head.as_ref()?;
            if head.attachments.standing(incoming) != Standing::Incoming
                || !status.connections.contains(&Some(incoming))
            {
                return None;
            }
            let is_late = |(waiter, waited): &(Token, Duration)| *waiter == incoming && *waited >= NOTE_AFTER;
            let note_wait = async {
                if head.migration == Migration::Begun && status.waiting_for_handover.iter().any(is_late) {
                    self.note(disk, incoming, Migration::DestinationWaits).await;
                }
            };
            let note_run = async {
                timeout(ANSWER_WITHIN, self.has_source_run(&name, &status, incoming)).await == Ok(Some(true))
                    && self.etcd.note_outrun(disk, incoming).await.is_ok()
                    && self.note(disk, incoming, Migration::SourceHasRun).await
            };
            if tokio::join!(note_wait, note_run).1 {
                return Some(());
            }
        }
    }

    /// Keeps a new device from repeating the open writes of a VM that has migrated, which would pass for a source that runs.
    /// They are only left unanswered, so every write that the source's guest learns of still counts (A7).
    pub fn hold_if_departed(
        self: Arc<Self>,
        disk: DiskId,
        source: Token,
        device: Messenger,
    ) -> impl Future<Output = ()> {
        device.set_may_have_left(true);
        async move {
            if let Ok(Some(waiter)) = timeout(ANSWER_WITHIN, self.waiting_destination(disk, source)).await {
                while device.has_device()
                    && self.head(disk).await.is_none_or(|head| head.attachments.standing(waiter) == Standing::Incoming)
                {
                    sleep(LOOK_EVERY).await;
                }
            }
            device.set_may_have_left(false);
        }
    }

    /// The incoming token, if one of its writes waits for this source's handover.
    async fn waiting_destination(&self, disk: DiskId, source: Token) -> Option<Token> {
        let head = self.head(disk).await.filter(|head| head.attachments.standing(source) == Standing::Current)?;
        let incoming = head.attachments.incoming?;
        if head.migration != Migration::Begun {
            return (head.migration == Migration::DestinationWaits).then_some(incoming.token);
        }
        let destination = self.etcd.host(incoming.host).await.ok()??;
        let answer = HostClient::connect(destination.address, &self.credentials).await.ok()?.status().await.ok()?;
        let waits = &answer.host.disks.iter().find(|it| it.id == disk)?.waiting_for_handover;
        waits.iter().map(|(waiter, _)| *waiter).find(|waiter| *waiter == incoming.token)
    }

    async fn head(&self, disk: DiskId) -> Option<Head> {
        match timeout(ANSWER_WITHIN, self.mailbox.command(disk, Command::LookUp)).await {
            Ok(Some(Ok(Outcome::Found(head, _)))) => Some(head),
            _ => None,
        }
    }

    /// Says whether it has succeeded.
    async fn note(&self, disk: DiskId, incoming: Token, migration: Migration) -> bool {
        let change = AttachmentChange::Note(incoming, migration);
        let command = Command::ChangeAttachments { change, marks: MarkChange::NONE, seen: 0 };
        matches!(timeout(ANSWER_WITHIN, self.mailbox.command(disk, command)).await, Ok(Some(Ok(_))))
    }

    /// The source is asked after the wait was measured, so a slow answer raises no false alarm.
    async fn has_source_run(&self, name: &str, status: &DiskStatus, incoming: Token) -> Option<bool> {
        let (_, waited) = status.waiting_for_handover.iter().find(|(waiter, _)| *waiter == incoming)?;
        let source = self.etcd.host(status.head.as_ref()?.attachments.current?.host).await.ok()??;
        let answer = HostClient::connect(source.address, &self.credentials).await.ok()?.status().await.ok()?;
        Some(answer.traffic.get(name)?.since_last_write? < *waited)
    }
}
