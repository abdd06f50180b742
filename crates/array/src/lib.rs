//! What blockpool asks of an array, and the two back ends that give it: the lab's stand-in, and files or block devices
//! on a shared mount.

mod config;
mod error;
mod files;
mod operation;
mod stand_in;

pub use config::{ArrayConfig, FenceConfig};
pub use error::{Error, check_name};
pub use operation::{Operation, Outcome};
pub use stand_in::command;

use blockpool_block::{BLOCK_BYTES, METADATA_VOLUME, SessionId, Volume};
use bytes::Bytes;
use files::Files;
use stand_in::StandIn;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const FIRST_RETRY: Duration = Duration::from_millis(10);
const LONGEST_RETRY: Duration = Duration::from_millis(500);

/// Cheap to clone. It connects on first use.
///
/// Reads, writes and sessions wait for an array that is away; managing volumes fails at once. A range may reach into
/// the rest of a volume's last block, which reads as zeros and is not written.
#[derive(Clone)]
pub struct Array {
    backend: Backend,
    fences: Arc<Mutex<HashMap<SessionId, Arc<Fence>>>>,
}

/// One that is under way. All of a dead host's disks ask for it at once, and each would hold a thread for as long.
type Fence = tokio::sync::OnceCell<Result<(), Error>>;

#[derive(Clone)]
enum Backend {
    StandIn(Arc<StandIn>),
    Files(Arc<Files>),
}

/// What can be done to a volume's content.
#[derive(Clone)]
enum Change {
    Write { offset: u64, bytes: Bytes },
    Discard { offset: u64, length: u64 },
    Flush,
}

/// Calls the method of that name on whichever back end is in use. The files' methods block.
macro_rules! backend {
    ($array:expr, $method:ident($($name:ident),* $(; $($value:expr),*)?)) => {
        match &$array.backend {
            Backend::StandIn(stand_in) => stand_in.$method($($name,)* $($($value),*)?).await,
            Backend::Files(files) => {
                let files = files.clone();
                $(let $name = $name.to_owned();)*
                let work = tokio::task::spawn_blocking(move || files.$method($(&$name,)* $($($value),*)?));
                work.await.unwrap_or_else(|error| Err(Error::Failed(error.to_string())))
            }
        }
    };
}

impl Array {
    /// For the operator's commands, which need no session.
    pub fn new(config: &ArrayConfig) -> Array {
        Array::with(config, None)
    }

    /// For the daemon. The name is what a fence agent is told to power off.
    pub fn for_host(config: &ArrayConfig, host: &str) -> Array {
        Array::with(config, Some(host))
    }

    fn with(config: &ArrayConfig, host: Option<&str>) -> Array {
        let backend = match config {
            ArrayConfig::StandIn { address } => Backend::StandIn(Arc::new(StandIn::new(address))),
            ArrayConfig::Files { directory, fence } => Backend::Files(Arc::new(Files::new(directory, fence, host))),
        };
        Array { backend, fences: Arc::default() }
    }

    pub async fn read(&self, volume: &str, offset: u64, length: usize) -> Result<Bytes, Error> {
        let read = || async { backend!(self, read(volume; offset, length)) };
        self.with_metadata(volume, || until_reachable(read)).await
    }

    /// `offset` is a multiple of the block size. After an error the write may still land, until the session is fenced.
    pub async fn write(&self, session: SessionId, volume: &str, offset: u64, bytes: Bytes) -> Result<(), Error> {
        self.change(Some(session), volume, Change::Write { offset, bytes }).await
    }

    /// A write after which the range reads as zeros.
    pub async fn discard(&self, session: SessionId, volume: &str, offset: u64, length: u64) -> Result<(), Error> {
        self.change(Some(session), volume, Change::Discard { offset, length }).await
    }

    pub async fn flush(&self, session: SessionId, volume: &str) -> Result<(), Error> {
        self.change(Some(session), volume, Change::Flush).await
    }

    /// A write outside any session, which nothing can fence: only for a volume that no host uses yet.
    pub async fn store(&self, volume: &str, offset: u64, bytes: Bytes) -> Result<(), Error> {
        self.change(None, volume, Change::Write { offset, bytes }).await
    }

    /// A discard outside any session, as [`Array::store`] is a write.
    pub async fn erase(&self, volume: &str, offset: u64, length: u64) -> Result<(), Error> {
        self.change(None, volume, Change::Discard { offset, length }).await
    }

    /// The flush for [`Array::store`].
    pub async fn sync(&self, volume: &str) -> Result<(), Error> {
        self.change(None, volume, Change::Flush).await
    }

    pub async fn open_session(&self) -> Result<SessionId, Error> {
        until_reachable(|| async { backend!(self, open_session()) }).await
    }

    /// Succeeds once none of the session's writes can land any more.
    pub async fn fence(&self, session: SessionId) -> Result<(), Error> {
        let fences = || self.fences.lock().expect("not poisoned");
        let shared = fences().entry(session).or_default().clone();
        let fence = async || {
            let result = until_reachable(|| async { backend!(self, fence(; session)) }).await;
            fences().remove(&session);
            result
        };
        shared.get_or_init(fence).await.clone()
    }

    /// Only for a session whose host has been powered off.
    pub async fn mark_fenced(&self, session: SessionId) -> Result<(), Error> {
        match &self.backend {
            Backend::StandIn(_) => self.fence(session).await,
            Backend::Files(files) => {
                let files = files.clone();
                let work = tokio::task::spawn_blocking(move || files.mark_fenced(session));
                work.await.unwrap_or_else(|error| Err(Error::Failed(error.to_string())))
            }
        }
    }

    /// The new volume reads as zeros.
    pub async fn create(&self, volume: &str, size_bytes: u64) -> Result<(), Error> {
        backend!(self, create(volume; size_bytes))
    }

    /// `from` must not change meanwhile.
    pub async fn clone_volume(&self, volume: &str, from: &str) -> Result<(), Error> {
        backend!(self, clone_volume(volume, from))
    }

    pub async fn delete(&self, volume: &str) -> Result<(), Error> {
        backend!(self, delete(volume))
    }

    pub async fn size(&self, volume: &str) -> Result<u64, Error> {
        backend!(self, size(volume))
    }

    /// In order, and without the metadata volume.
    pub async fn list(&self) -> Result<Vec<String>, Error> {
        let mut names = backend!(self, list())?;
        names.retain(|name| name != METADATA_VOLUME);
        names.sort();
        Ok(names)
    }

    async fn change(&self, session: Option<SessionId>, volume: &str, change: Change) -> Result<(), Error> {
        let attempt = || async {
            let change = change.clone();
            backend!(self, change(volume; session, change))
        };
        self.with_metadata(volume, attempt).await
    }

    /// Creates the metadata volume on first need. An attempt that found no volume sent nothing, so it can be repeated.
    async fn with_metadata<T, F>(&self, volume: &str, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        match attempt().await {
            Err(Error::NotFound(_)) if volume == METADATA_VOLUME => {}
            result => return result,
        }
        match until_reachable(|| self.create(METADATA_VOLUME, Volume::metadata().size_bytes)).await {
            Ok(()) | Err(Error::Exists(_)) => attempt().await,
            Err(error) => Err(error),
        }
    }
}

async fn until_reachable<T, F: Future<Output = Result<T, Error>>>(attempt: impl Fn() -> F) -> Result<T, Error> {
    let mut pause = FIRST_RETRY;
    loop {
        match attempt().await {
            Err(Error::Unreachable(reason)) => tracing::debug!(reason, "waiting for the array"),
            result => return result,
        }
        tokio::time::sleep(pause).await;
        pause = LONGEST_RETRY.min(pause * 2);
    }
}

/// How much of a range lies within a volume. The rest must lie within its last block.
fn within(size_bytes: u64, offset: u64, length: u64) -> Result<u64, Error> {
    match offset.checked_add(length) {
        Some(end) if end <= size_bytes.next_multiple_of(BLOCK_BYTES as u64) => {
            Ok(end.min(size_bytes).saturating_sub(offset))
        }
        _ => Err(Error::Failed(format!("{length} bytes at {offset} don't fit a volume of {size_bytes} bytes"))),
    }
}
