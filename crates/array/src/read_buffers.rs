//! How much memory a daemon's reads of files may take. Their buffers are outside the budgets of the cache and the log,
//! and the heap keeps the most that it ever had.
//!
//! A read counts against its volume's share and the host's, until the driver has dropped its bytes. One that is slow
//! stops counting against the host's, so that volumes which hang hold up the others only for a moment.

use crate::Error;
use blockpool_block::{BLOCK_BYTES, VolumeId};
use bytes::Bytes;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// All reads together may take this part of a host's memory,
const HOST_SHARE: u64 = 8;
/// and one volume's this part.
const VOLUME_SHARE: u64 = 32;
const SLOW_AFTER: Duration = Duration::from_millis(250);

pub struct ReadBuffers {
    host: Arc<Semaphore>,
    volumes: Mutex<HashMap<VolumeId, Weak<Semaphore>>>,
    volume_blocks: usize,
}

struct Counted {
    bytes: Bytes,
    _permits: (OwnedSemaphorePermit, Option<OwnedSemaphorePermit>),
}

impl ReadBuffers {
    pub fn new(memory_bytes: u64) -> ReadBuffers {
        let blocks = |share: u64| (memory_bytes / share / BLOCK_BYTES as u64).clamp(1, 1 << 24) as usize;
        let host = Arc::new(Semaphore::new(blocks(HOST_SHARE)));
        ReadBuffers { host, volumes: Mutex::default(), volume_blocks: blocks(VOLUME_SHARE) }
    }

    /// Runs `read` once there is room. One that is longer than a volume's share counts as just that.
    pub async fn admit(
        &self,
        volume: VolumeId,
        length: usize,
        read: impl Future<Output = Result<Bytes, Error>>,
    ) -> Result<Bytes, Error> {
        // Aligning the buffer takes one more block.
        let blocks = (length.div_ceil(BLOCK_BYTES) + 1).min(self.volume_blocks) as u32;
        let take = async |from: Arc<Semaphore>| from.acquire_many_owned(blocks).await.expect("it is never closed");
        let of_volume = take(self.share_of(volume)).await;
        let mut of_host = Some(take(self.host.clone()).await);
        let mut read = std::pin::pin!(read);
        let bytes = match tokio::time::timeout(SLOW_AFTER, &mut read).await {
            Ok(bytes) => bytes?,
            Err(_) => {
                drop(of_host.take());
                read.await?
            }
        };
        Ok(Bytes::from_owner(Counted { bytes, _permits: (of_volume, of_host) }))
    }

    fn share_of(&self, volume: VolumeId) -> Arc<Semaphore> {
        let mut volumes = self.volumes.lock().expect("not poisoned");
        volumes.get(&volume).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(self.volume_blocks));
            volumes.retain(|_, share| share.strong_count() > 0);
            volumes.insert(volume, Arc::downgrade(&share));
            share
        })
    }
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::{Context, Poll, Waker};

    const MEMORY_BYTES: u64 = 16 << 20;
    /// With the block for alignment, four fill a volume's share.
    const LENGTH: usize = (128 << 10) - BLOCK_BYTES;

    /// Reads until one would have to wait.
    fn read_all(buffers: &ReadBuffers, volume: u64) -> Vec<Bytes> {
        let try_read = || {
            let read = tokio::task::unconstrained(buffers.admit(VolumeId(volume), LENGTH, async { Ok(Bytes::new()) }));
            match std::pin::pin!(read).poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(bytes) => bytes.ok(),
                Poll::Pending => None,
            }
        };
        std::iter::from_fn(try_read).take(100).collect()
    }

    #[tokio::test]
    async fn reads_count_against_their_volume_and_the_host_until_their_bytes_are_dropped() {
        let buffers = ReadBuffers::new(MEMORY_BYTES);
        let held: Vec<_> = (0..6).map(|volume| read_all(&buffers, volume)).collect();
        assert_eq!(Vec::from_iter(held.iter().map(Vec::len)), [4, 4, 4, 4, 0, 0]);
        drop(held);
        assert_eq!(read_all(&buffers, 5).len(), 4);
    }

    #[tokio::test]
    async fn volumes_that_hang_give_the_hosts_share_back() {
        let buffers = Arc::new(ReadBuffers::new(MEMORY_BYTES));
        for volume in (0..4).cycle().take(40) {
            let buffers = buffers.clone();
            tokio::spawn(async move { buffers.admit(VolumeId(volume), LENGTH, std::future::pending()).await });
        }
        tokio::task::yield_now().await;
        let read = buffers.admit(VolumeId(9), 1 << 20, async { Ok(Bytes::new()) });
        tokio::time::timeout(Duration::from_secs(60), read).await.unwrap().unwrap();
    }
}
