//! How much memory a daemon's reads of files may take. Their buffers are outside the budgets of the cache and the log,
//! and the heap keeps the most that it ever had.
//!
//! A read counts against its volume's share and the host's, until the driver has copied its bytes. One that is slow
//! stops counting against the host's, so that volumes which hang hold up the others only for a moment. While the slow ones
//! hold as much again, a read gets its buffer only after its volume has answered a read of one block.

use crate::Error;
use blockpool_block::{BLOCK_BYTES, FolderReply, VolumeId};
use bytes::Bytes;
use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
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
    host_blocks: usize,
    /// Those of slow reads too.
    held_blocks: Arc<AtomicUsize>,
}

/// Whoever has a read's buffer keeps this. A thread that hangs does so also after its caller has given up.
#[derive(Clone, Default)]
pub struct Admission {
    _held: Option<Arc<Held>>,
}

struct Held {
    of_volume: OwnedSemaphorePermit,
    held_blocks: Arc<AtomicUsize>,
}

struct Counted {
    bytes: Bytes,
    _permits: (Admission, Option<OwnedSemaphorePermit>),
}

impl ReadBuffers {
    pub fn new(memory_bytes: u64) -> ReadBuffers {
        let blocks = |share: u64| (memory_bytes / share / BLOCK_BYTES as u64).clamp(1, 1 << 24) as usize;
        ReadBuffers {
            host: Arc::new(Semaphore::new(blocks(HOST_SHARE))),
            volumes: Mutex::default(),
            volume_blocks: blocks(VOLUME_SHARE),
            host_blocks: blocks(HOST_SHARE),
            held_blocks: Arc::default(),
        }
    }

    /// Runs `read` once there is room. It is told how many bytes to read. One that is longer than a volume's share
    /// counts as just that.
    pub async fn admit<F: Future<Output = Result<Bytes, Error>>>(
        &self,
        volume: VolumeId,
        length: usize,
        read: impl Fn(usize, Admission) -> F,
    ) -> Result<Bytes, Error> {
        // Aligning the buffer takes one more block.
        let blocks = (length.div_ceil(BLOCK_BYTES) + 1).min(self.volume_blocks);
        let take =
            async |from: Arc<Semaphore>| from.acquire_many_owned(blocks as u32).await.expect("it is never closed");
        let of_volume = take(self.share_of(volume)).await;
        let mut of_host = Some(take(self.host.clone()).await);
        if length > BLOCK_BYTES && self.held_blocks.load(Relaxed) > 2 * self.host_blocks {
            drop(of_host.take());
            _ = read(BLOCK_BYTES, Admission::default()).await;
            of_host = Some(take(self.host.clone()).await);
        }
        self.held_blocks.fetch_add(blocks, Relaxed);
        let admission = Admission { _held: Some(Arc::new(Held { of_volume, held_blocks: self.held_blocks.clone() })) };
        let mut read = std::pin::pin!(read(length, admission.clone()));
        let bytes = match tokio::time::timeout(SLOW_AFTER, &mut read).await {
            Ok(bytes) => bytes?,
            Err(_) => {
                drop(of_host.take());
                read.await?
            }
        };
        Ok(Bytes::from_owner(Counted { bytes, _permits: (admission, of_host) }))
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

/// A copy that counts against no share. A `Host` gets only such replies: it may keep one while it waits for another
/// read, which would wait for the first one's room.
pub fn uncounted(reply: FolderReply) -> FolderReply {
    match reply {
        FolderReply::Bytes(bytes) => FolderReply::Bytes(Bytes::copy_from_slice(&bytes)),
        other => other,
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.held_blocks.fetch_sub(self.of_volume.num_permits(), Relaxed);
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
            let read =
                tokio::task::unconstrained(buffers.admit(VolumeId(volume), LENGTH, |_, _| async { Ok(Bytes::new()) }));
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
    async fn replies_that_a_host_keeps_hold_up_no_later_read() {
        let buffers = ReadBuffers::new(MEMORY_BYTES);
        let replies = (0..10).flat_map(|_| read_all(&buffers, 1)).map(|bytes| uncounted(FolderReply::Bytes(bytes)));
        assert_eq!(Vec::from_iter(replies).len(), 40);
    }

    #[tokio::test]
    async fn volumes_that_hang_give_the_hosts_share_back() {
        let buffers = Arc::new(ReadBuffers::new(MEMORY_BYTES));
        for volume in (0..4).cycle().take(40) {
            let buffers = buffers.clone();
            tokio::spawn(async move { buffers.admit(VolumeId(volume), LENGTH, |_, _| std::future::pending()).await });
        }
        tokio::task::yield_now().await;
        let read = buffers.admit(VolumeId(9), 1 << 20, |_, _| async { Ok(Bytes::new()) });
        tokio::time::timeout(Duration::from_secs(60), read).await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn the_buffers_of_many_hung_volumes_are_bounded_also_when_their_callers_have_given_up() {
        let (buffers, threads) = (ReadBuffers::new(MEMORY_BYTES), Mutex::new(Vec::new()));
        for volume in 0..1000 {
            let read = buffers.admit(VolumeId(volume), LENGTH, |length, admission| {
                threads.lock().unwrap().push((length, admission));
                std::future::pending()
            });
            assert!(futures::FutureExt::now_or_never(tokio::task::unconstrained(read)).is_none());
        }
        assert_eq!(threads.lock().unwrap().iter().filter(|(length, _)| *length > BLOCK_BYTES).count(), 33);
        assert_eq!(read_all(&buffers, 1000).len(), 4);
    }
}
