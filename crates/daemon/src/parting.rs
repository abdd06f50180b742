//! Leaves this host's logs on the array when it leaves without etcd, and looks for those that others have left (R29).

use super::mailbox::{Event, Mailbox};
use super::saving::Saver;
use crate::parting_logs;
use crate::saved_files::{Kind, SavedFile};
use blockpool_array::Error;
use blockpool_array::notices::Notices;
use blockpool_block::{Incarnation, Set};
use blockpool_cluster::etcd::Etcd;
use blockpool_log::saved::Holdings;
use blockpool_log::{DrainError, Revised};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

/// A host with no unlogged write may be able to end without its file, so an array that hangs must not keep it.
const EMPTY_WITHIN: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// An etcd that has just come back lists the hosts that have ended, until their leases run out.
const DRAIN_TRIES: usize = 60;

#[derive(Clone)]
pub struct Parting {
    saver: Saver,
    me: Incarnation,
    last_file: Arc<Mutex<Option<SavedFile>>>,
}

impl Parting {
    pub fn new(saver: Saver, me: Incarnation) -> Parting {
        Parting { saver, me, last_file: Arc::default() }
    }

    /// Whether a new file has them, whole and flushed.
    pub async fn save(self, holdings: Holdings) -> bool {
        let has_writes = holdings.logs.iter().any(|(head, _)| head.last.is_some());
        let written = timeout(if has_writes { Duration::MAX } else { EMPTY_WITHIN }, self.write(holdings)).await;
        if let Ok(Err(error)) = &written {
            tracing::warn!(%error, "can't save this host's logs without etcd");
            sleep(RETRY).await;
        }
        matches!(written, Ok(Ok(())))
    }

    async fn write(&self, holdings: Holdings) -> Result<(), Error> {
        let Saver { host, array, cluster, replicas, .. } = &self.saver;
        let mut last_file = self.last_file.lock().await;
        if let Some(earlier) = last_file.take() {
            _ = earlier.delete(array).await;
        }
        let (file, blocks) = SavedFile::of_host(*cluster, Kind::Parting { host: self.me }, (host, *replicas), holdings);
        let file = last_file.insert(file);
        file.write_body(array, &blocks, |_| true).await?;
        file.finish(array, &blocks).await
    }

    /// For logs that can no longer change. They get a file of their own, which later ones don't replace.
    pub fn save_and_post(&self, holdings: Holdings) -> impl Future<Output = ()> + use<> {
        let own = Parting::new(self.saver.clone(), self.me);
        async move {
            while !own.clone().save(holdings.clone()).await {}
            own.post().await;
        }
    }

    /// Makes the last file count. Call only once its logs take nothing more.
    pub async fn post(self) {
        let Some(file) = self.last_file.lock().await.take() else { return };
        while let Err(error) = Notices::post_parting(&self.saver.array, &file.volume.name).await {
            tracing::warn!(%error, "can't post that this host's logs are saved");
            sleep(RETRY).await;
        }
        tracing::warn!(file = %file.volume, "without etcd, logs of this host are saved on the array");
    }

    /// Has the records name each file that a daemon leaves, and drains the disks that have writes in one.
    pub async fn look_for_others(self, etcd: Etcd) {
        let (Saver { array, cluster, mailbox, .. }, mut known) = (&self.saver, Set::default());
        loop {
            let mut files = parting_logs::list(array, *cluster).await.unwrap_or_default();
            files.retain(|file| !known.contains(&file.volume.id));
            match parting_logs::name_in_records(&etcd, array, &files).await {
                Ok(named) => {
                    known.extend(files.iter().map(|file| file.volume.id));
                    let has_writes = |disk: &Revised| disk.record.parting_logs.iter().any(|log| log.start.is_some());
                    for disk in named.into_iter().filter(has_writes) {
                        tokio::spawn(drain(mailbox.clone(), disk));
                    }
                }
                Err(error) => tracing::warn!("can't pass on the logs of hosts that have ended: {error:#}"),
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

/// Leaves the disk to an owner that stays a member.
async fn drain(mailbox: Mailbox, disk: Revised) {
    for _ in 0..DRAIN_TRIES {
        match mailbox.ask(|answer| Event::Drain(Box::new(disk.clone()), answer)).await {
            Some(Err(DrainError::OwnedBy(owner))) if disk.record.owner == Some(owner) => sleep(RETRY).await,
            _ => return,
        }
    }
}
