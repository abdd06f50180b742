//! A copy of each disk's newest record, on this machine's own disk (D3).
//!
//! A durable flush is answered once its position has a record in the folder, and etcd hears of that only later. If the
//! folder goes back in a power cut, this copy is all that shows the loss.

use blockpool_block::{ClusterId, DiskId};
use blockpool_store::Position;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;
use tokio::time::timeout;

/// Each disk has one sector, so a power cut can't tear its entry or touch another's.
const SLOT_BYTES: usize = 512;
/// The array has the writes, so guests go on without the copy while this machine's disk takes longer.
const KEPT_WITHIN: Duration = Duration::from_secs(1);

type Entry = (ClusterId, DiskId, Position);

/// The sender is dropped once the entry has been tried.
type Job = (Entry, oneshot::Sender<()>);

#[derive(Clone)]
pub struct LocalRecords {
    cluster: ClusterId,
    jobs: mpsc::Sender<Job>,
    is_slow: Arc<AtomicBool>,
}

impl LocalRecords {
    pub fn path(nbd_socket: &Path) -> PathBuf {
        blockpool_config::lasting_path(&nbd_socket.with_added_extension("records"))
    }

    /// What earlier daemons of this cluster have left. A recovery begins another, since it may be from a backup.
    pub fn read(path: &Path, cluster: ClusterId) -> Vec<(DiskId, Position)> {
        let bytes = fs::read(path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, path = %path.display(), "can't read how far this host's disks had come");
            }
            Vec::new()
        });
        let entries = bytes.chunks(SLOT_BYTES).filter_map(|slot| serde_json::from_slice::<Entry>(slot).ok());
        entries.filter_map(|(of, disk, position)| (of == cluster).then_some((disk, position))).collect()
    }

    /// Writes over what earlier daemons have left, so etcd must have that.
    pub fn start(path: PathBuf, cluster: ClusterId) -> io::Result<LocalRecords> {
        let (jobs, queue) = mpsc::channel::<Job>();
        let records = LocalRecords { cluster, jobs, is_slow: Arc::default() };
        let is_slow = records.is_slow.clone();
        let work = move || {
            let (mut slots, mut has_warned) = (Slots { path, file: None, of_disk: HashMap::new() }, false);
            while let Ok(first) = queue.recv() {
                let (entries, _done): (Vec<_>, Vec<_>) = [first].into_iter().chain(queue.try_iter()).unzip();
                let (began, kept) = (Instant::now(), slots.put(&entries));
                if let (Err(error), false) = (&kept, has_warned) {
                    tracing::warn!(%error, path = %slots.path.display(), "can't note how far this host's disks have come");
                }
                has_warned = kept.is_err();
                is_slow.store(began.elapsed() >= KEPT_WITHIN, Ordering::Relaxed);
            }
        };
        std::thread::Builder::new().name("records".into()).spawn(work)?;
        Ok(records)
    }

    /// Ends once the position would outlive a power cut, or this machine's disk has failed to take it.
    pub async fn keep(&self, disk: DiskId, position: Position) {
        let ((done, is_done), is_slow) = (oneshot::channel(), self.is_slow.load(Ordering::Relaxed));
        _ = self.jobs.send(((self.cluster, disk, position), done));
        if !is_slow && timeout(KEPT_WITHIN, is_done).await.is_err() {
            self.is_slow.store(true, Ordering::Relaxed);
            tracing::warn!("this host's own disk is slow, so durable flushes don't wait for their note there");
        }
    }
}

struct Slots {
    path: PathBuf,
    file: Option<File>,
    of_disk: HashMap<DiskId, usize>,
}

impl Slots {
    fn put(&mut self, entries: &[Entry]) -> io::Result<()> {
        let file = self.file.take().map_or_else(|| open(&self.path), Ok)?;
        for entry in entries {
            let unused = self.of_disk.len();
            let slot = *self.of_disk.entry(entry.1).or_insert(unused);
            let text = format!("{:SLOT_BYTES$}", serde_json::to_string(entry)?);
            file.write_all_at(text.as_bytes(), (slot * SLOT_BYTES) as u64)?;
        }
        self.file.insert(file).sync_data()
    }
}

fn open(path: &Path) -> io::Result<File> {
    let folder = std::path::absolute(path)?.with_file_name("");
    fs::create_dir_all(&folder)?;
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    File::open(folder)?.sync_all().map(|()| file)
}
