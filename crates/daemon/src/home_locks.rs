//! Holds QEMU's lock on a plain disk's home volume for as long as the disk has a user here.
//!
//! A VM that is started on the volume by mistake would see old data, and its writes would damage the disk.

use super::lock_holder::LockHolder;
use blockpool_array::{Access, Array, Error};
use blockpool_block::{Map, Volume, VolumeId};
use futures::future::join_all;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::timeout;

/// A handshake waits no longer for the lock, since a disk is served while the array is away.
const LOCKED_WITHIN: Duration = Duration::from_millis(500);
/// A lock that could not be taken, or that has gone with its mount, is taken after at most this long.
const RETRY_EVERY: Duration = Duration::from_secs(5);
/// A volume that is lost must not keep the earlier locks on all others.
const TAKEN_OVER_WITHIN: Duration = Duration::from_secs(60);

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
    holder: LockHolder,
    /// Each has one task, so a volume that hangs holds one thread.
    wanted: Arc<Mutex<Map<VolumeId, watch::Sender<Attempt>>>>,
}

impl HomeLocks {
    pub fn new(array: Array, holder: LockHolder) -> HomeLocks {
        HomeLocks { array, holder, wanted: Arc::default() }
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

    /// Lets an earlier daemon's lock holder end, once this daemon has these locks itself.
    pub async fn take_over(self, volumes: Vec<Volume>) {
        let take = async |volume: &Volume| _ = self.want(volume).0.wait_for(|it| matches!(it, Some(Ok(())))).await;
        _ = timeout(TAKEN_OVER_WITHIN, join_all(Vec::from_iter(volumes.iter().map(take)))).await;
        tokio::task::spawn_blocking(move || self.holder.dismiss_earlier());
    }

    async fn hold(self, volume: Volume, attempts: watch::Sender<Attempt>) {
        let (mut lock, mut locked_in) = (None, None);
        loop {
            let mount = self.array.mounts();
            if locked_in != Some(mount) {
                let attempt = self.array.lock(&volume, Access::ReadOnly).await;
                locked_in = attempt.is_ok().then_some(mount);
                let keep = |new: Option<_>| {
                    let new = new.map(Arc::new);
                    self.holder.share(volume.id, new.clone());
                    close(std::mem::replace(&mut lock, new));
                };
                attempts.send_replace(Some(attempt.map(keep)));
            }
            _ = timeout(RETRY_EVERY, attempts.closed()).await;
            let mut wanted = self.wanted();
            if attempts.is_closed() {
                wanted.remove(&volume.id);
                self.holder.share(volume.id, None);
                return close(lock);
            }
        }
    }

    fn wanted(&self) -> MutexGuard<'_, Map<VolumeId, watch::Sender<Attempt>>> {
        self.wanted.lock().expect("not poisoned")
    }
}

/// Closing a file may wait for the array.
fn close(lock: Option<Arc<blockpool_array::FileLock>>) {
    if let Some(lock) = lock {
        tokio::task::spawn_blocking(|| drop(lock));
    }
}
