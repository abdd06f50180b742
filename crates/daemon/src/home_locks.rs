//! Holds QEMU's lock on a plain disk's home volume for as long as the disk has a user here.
//!
//! A VM that is started on the volume by mistake would see old data, and its writes would damage the disk.

use blockpool_array::{Access, Array, Error};
use blockpool_block::{Map, Volume, VolumeId};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::timeout;

/// A handshake waits no longer for the lock, since a disk is served while the array is away.
const LOCKED_WITHIN: Duration = Duration::from_millis(500);
/// A lock that could not be taken, or that has gone with its mount, is taken after at most this long.
const RETRY_EVERY: Duration = Duration::from_secs(5);

/// The outcome of the latest attempt to take a lock.
type Attempt = Option<Result<(), Error>>;

/// One client's share of a lock.
#[derive(Clone)]
pub struct HomeLock(watch::Receiver<Attempt>);

impl HomeLock {
    /// A share that is also given up at that end.
    pub fn until(self, end: impl Future<Output = ()> + Send + 'static) -> HomeLock {
        let (wanted, share) = watch::channel(None);
        tokio::spawn(async move {
            tokio::select! {
                () = wanted.closed() => {}
                () = end => {}
            }
            drop(self);
        });
        HomeLock(share)
    }
}

#[derive(Clone)]
pub struct HomeLocks {
    array: Array,
    /// Each has one task, so a volume that hangs holds one thread.
    wanted: Arc<Mutex<Map<VolumeId, watch::Sender<Attempt>>>>,
}

impl HomeLocks {
    pub fn new(array: Array) -> HomeLocks {
        HomeLocks { array, wanted: Arc::default() }
    }

    /// The lock is taken in the background.
    pub fn want(&self, volume: &Volume) -> HomeLock {
        let start = || {
            let attempts = watch::Sender::new(None);
            tokio::spawn(self.clone().hold(volume.clone(), attempts.clone()));
            attempts
        };
        HomeLock(self.wanted().entry(volume.id).or_insert_with(start).subscribe())
    }

    /// Fails only if a QEMU is known to be writing to the volume.
    pub async fn take(&self, volume: &Volume) -> Result<HomeLock, String> {
        let mut lock = self.want(volume);
        if let Ok(Ok(attempt)) = timeout(LOCKED_WITHIN, lock.0.wait_for(Option::is_some)).await
            && let Some(Err(in_use @ Error::InUse(_))) = &*attempt
        {
            return Err(in_use.to_string());
        }
        Ok(lock)
    }

    async fn hold(self, volume: Volume, attempts: watch::Sender<Attempt>) {
        let (mut lock, mut locked_in) = (None, None);
        loop {
            let mount = self.array.mounts();
            if locked_in != Some(mount) {
                let attempt = self.array.lock(&volume, Access::ReadOnly).await;
                locked_in = attempt.is_ok().then_some(mount);
                attempts.send_replace(Some(attempt.map(|new| close(std::mem::replace(&mut lock, new)))));
            }
            _ = timeout(RETRY_EVERY, attempts.closed()).await;
            let mut wanted = self.wanted();
            if attempts.is_closed() {
                wanted.remove(&volume.id);
                return close(lock);
            }
        }
    }

    fn wanted(&self) -> MutexGuard<'_, Map<VolumeId, watch::Sender<Attempt>>> {
        self.wanted.lock().expect("not poisoned")
    }
}

/// Closing a file may wait for the array.
fn close(lock: Option<blockpool_array::FileLock>) {
    if let Some(lock) = lock {
        tokio::task::spawn_blocking(|| drop(lock));
    }
}
