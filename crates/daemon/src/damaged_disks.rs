//! Lists on this machine's own disk which folders it has found old or damaged, so that the next daemon looks at them too.
//!
//! No host looks at a closed disk unasked, so otherwise `status` would be healthy until its VM fails to start.

use super::mailbox::{Event, Mailbox};
use blockpool_block::DiskId;
use blockpool_cluster::etcd::Etcd;
use blockpool_cluster::tls::write_file;
use blockpool_disk::{Command, CommandError, DiskStatus, Trouble};
use futures::{StreamExt, stream};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

/// A daemon that is killed forgets what it has found within this time.
const NOTE_EVERY: Duration = Duration::from_secs(2);
/// A look-up waits for as long as its disk does.
const LOOK_FOR: Duration = Duration::from_secs(10);
/// After a whole array has gone back, every disk is listed.
const LOOKS_AT_ONCE: usize = 64;
const FILE_MODE: u32 = 0o600;

#[derive(Clone)]
pub struct DamagedDisks {
    path: PathBuf,
    mailbox: Mailbox,
    lists: Arc<Mutex<Lists>>,
}

struct Lists {
    in_file: BTreeSet<DiskId>,
    /// Those of an earlier daemon that this one has found neither sound nor damaged yet.
    unjudged: BTreeSet<DiskId>,
}

impl DamagedDisks {
    pub fn beside(nbd_socket: &Path, mailbox: Mailbox) -> DamagedDisks {
        let path = blockpool_config::lasting_path(&nbd_socket.with_added_extension("damaged"));
        let listed = std::fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let in_file: BTreeSet<DiskId> = listed.unwrap_or_default();
        DamagedDisks { path, mailbox, lists: Arc::new(Mutex::new(Lists { unjudged: in_file.clone(), in_file })) }
    }

    pub async fn keep(self, etcd: Etcd) {
        tokio::spawn(self.clone().look_again(etcd));
        loop {
            sleep(NOTE_EVERY).await;
            self.note().await;
        }
    }

    pub async fn note(&self) {
        let mut lists = self.lists.lock().await;
        let Some(snapshot) = self.mailbox.ask(Event::Snapshot).await else { return };
        let is_damaged = |it: &&DiskStatus| matches!(it.trouble, Some(Trouble::Damaged(_) | Trouble::WentBack { .. }));
        let found = BTreeSet::from_iter(snapshot.status.host.disks.iter().filter(is_damaged).map(|disk| disk.id));
        lists.unjudged = &lists.unjudged - &found;
        let listed = &found | &lists.unjudged;
        if listed == lists.in_file {
            return;
        }
        let (path, text) = (self.path.clone(), serde_json::json!(listed).to_string());
        let write = move || {
            let (path, name) = (std::path::absolute(&path)?, path.file_name().unwrap_or_default().to_string_lossy());
            anyhow::Ok(write_file(&path.with_file_name(""), &name, text, FILE_MODE)?)
        };
        match tokio::task::spawn_blocking(write).await {
            Ok(Err(error)) => tracing::debug!(%error, "can't note which disks are damaged"),
            _ => lists.in_file = listed,
        }
    }

    async fn look_again(self, etcd: Etcd) {
        loop {
            let unjudged = self.lists.lock().await.unjudged.clone();
            if unjudged.is_empty() {
                return;
            }
            if let Ok(disks) = etcd.disks().await {
                let existing = BTreeSet::from_iter(disks.iter().map(|disk| disk.id));
                self.lists.lock().await.unjudged.retain(|disk| existing.contains(disk));
                stream::iter(&unjudged & &existing).for_each_concurrent(LOOKS_AT_ONCE, |disk| self.look_at(disk)).await;
            }
            sleep(NOTE_EVERY).await;
        }
    }

    /// The host keeps a disk that it finds damaged, and looks at it until it is mended.
    async fn look_at(&self, disk: DiskId) {
        if let Ok(Some(Ok(_) | Err(CommandError::Deleted))) =
            timeout(LOOK_FOR, self.mailbox.command(disk, Command::LookUp)).await
        {
            self.lists.lock().await.unjudged.remove(&disk);
        }
    }
}
