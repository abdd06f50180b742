//! Saves all the logs in this host's memory to a new file on the array, for one request of `blockpool recover` (R27).

use super::mailbox::{Event, Mailbox};
use crate::saved_files::{Kind, SavedFile};
use blockpool_array::{Array, Error};
use blockpool_block::{Block, ClusterId};
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tokio::sync::watch;
use tokio::time::sleep;

/// What is logged by then needs no saving.
const LOGGING_HAS: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(50);
const RETRY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Saver {
    pub host: String,
    pub array: Array,
    pub cluster: ClusterId,
    pub replicas: usize,
    pub mailbox: Mailbox,
}

impl Saver {
    /// Gives how many bytes are left to save, which is 0 only once the file is whole and flushed. Dropping that removes
    /// the file. Call only while the host is suspended, and drop it when that ends.
    pub fn start(&self, stop: u64, held_bytes: u64) -> watch::Receiver<u64> {
        let (left, progress) = watch::channel(held_bytes.max(1));
        tokio::spawn(self.clone().run(stop, left));
        progress
    }

    async fn run(self, stop: u64, left: watch::Sender<u64>) {
        let began = Instant::now();
        while began.elapsed() < LOGGING_HAS && self.held_bytes().await != Some(0) {
            sleep(POLL).await;
        }
        while let Some(holdings) = self.mailbox.ask(Event::SaveLogs).await.filter(|_| !left.is_closed()) {
            let has_writes = holdings.logs.iter().any(|(head, _)| head.last.is_some());
            let (file, blocks) =
                SavedFile::of_host(self.cluster, Kind::Host { stop }, (&self.host, self.replicas), holdings);
            let written = self.write(&file, &blocks, has_writes, &left).await;
            drop(blocks);
            if let Ok(true) = written {
                left.send_replace(0);
                left.closed().await;
            }
            _ = file.delete(&self.array).await;
            if let Err(error) = written {
                tracing::warn!(%error, "can't save the logs for `blockpool recover`");
                sleep(RETRY).await;
            }
            if left.is_closed() {
                return;
            }
        }
    }

    /// Logging goes on meanwhile. If it gets there first this gives false, and the next file is all but empty.
    async fn write(
        &self,
        file: &SavedFile,
        blocks: &[Block],
        has_writes: bool,
        left: &watch::Sender<u64>,
    ) -> Result<bool, Error> {
        let is_overtaken = AtomicBool::new(false);
        let watch_logging = async {
            while !has_writes || self.held_bytes().await != Some(0) {
                sleep(RETRY).await;
            }
            is_overtaken.store(true, Ordering::Relaxed);
            std::future::pending().await
        };
        let go_on = |bytes| left.send(bytes).is_ok() && !is_overtaken.load(Ordering::Relaxed);
        let has_body = tokio::select! {
            written = file.write_body(&self.array, blocks, go_on) => written?,
            never = watch_logging => never,
        };
        if has_body { file.finish(&self.array, blocks).await.map(|()| true) } else { Ok(false) }
    }

    /// Counts what this host holds for others too, since it may be all that is left of a dead owner's log.
    pub async fn held_bytes(&self) -> Option<u64> {
        let host = self.mailbox.ask(Event::Snapshot).await?.status.host;
        let owned = host.disks.iter().map(|disk| (disk.id, disk.unlogged_bytes));
        let mut by_disk = HashMap::new();
        // Several logs of one disk are mostly copies of the same writes.
        for (disk, bytes) in owned.chain(host.held_logs.iter().map(|log| (log.disk, log.unlogged_bytes))) {
            let most: &mut u64 = by_disk.entry(disk).or_default();
            *most = bytes.max(*most);
        }
        Some(by_disk.values().sum())
    }
}
