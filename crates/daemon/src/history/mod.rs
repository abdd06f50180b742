//! Keeps this host's figures for 30 days, and answers questions about them (journal/morning-report.md).
//!
//! It fetches them from the driver, which never waits for it. While this machine's disk hangs, it fetches none.

mod files;
mod ring;

use super::activity::Upto;
use super::mailbox::{Event, Mailbox};
use blockpool_block::DiskId;
use blockpool_cluster::links::DiskFigures;
use blockpool_figures::{Digest, PERIOD, Span, UnixMillis};
use files::Files;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tokio::sync::Mutex;

/// A disk's present figures need no file, so they don't wait longer for that of its last boot.
const LAST_BOOT_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct History {
    mailbox: Mailbox,
    files: Arc<Mutex<Files>>,
}

impl History {
    pub fn beside(nbd_socket: &Path, mailbox: Mailbox) -> History {
        let folder = blockpool_config::lasting_path(&nbd_socket.with_added_extension("figures"));
        History { mailbox, files: Arc::new(Mutex::new(Files::new(&folder))) }
    }

    /// Runs until the daemon ends.
    pub async fn keep(self) {
        loop {
            tokio::time::sleep(PERIOD - Duration::from_millis(time_of_day() % PERIOD.as_millis() as u64)).await;
            let Some(()) = self.save(Upto::EndOfPeriod).await else { return };
        }
    }

    /// Like the others here, this gives None if the daemon is ending.
    pub async fn save(&self, upto: Upto) -> Option<()> {
        let mut files = self.files.clone().lock_owned().await;
        let (records, now) = (self.mailbox.ask(|asker| Event::Records(upto, asker)).await?, time_of_day());
        if !(records.period.is_idle() && records.boots.is_empty()) {
            tokio::task::spawn_blocking(move || files.save(now, records)).await.ok()?;
        }
        Some(())
    }

    pub async fn digest(&self, span: Span) -> Option<Digest> {
        let now = time_of_day();
        let mut digest = self.read(move |files| files.digest(&span)).await?;
        digest.note_clock(&span, now);
        Some(digest)
    }

    pub async fn figures(&self, disk: DiskId) -> Option<DiskFigures> {
        let last_boot = tokio::time::timeout(LAST_BOOT_WITHIN, self.read(move |files| files.last_boot(disk))).await;
        let recent = self.mailbox.ask(|asker| Event::RecentUsage(disk, asker)).await?;
        Some(DiskFigures { recent, last_boot: last_boot.ok().flatten().flatten() })
    }

    async fn read<T: Send + 'static>(&self, read: impl FnOnce(&Files) -> T + Send + 'static) -> Option<T> {
        // An asker that hangs up must not take the driver's records with it.
        let history = self.clone();
        tokio::spawn(async move { history.save(Upto::Now).await }).await.ok()??;
        let files = self.files.clone().lock_owned().await;
        tokio::task::spawn_blocking(move || read(&files)).await.ok()
    }
}

fn time_of_day() -> UnixMillis {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
