//! Small jobs on the array that many commands have.

use crate::notice;
use anyhow::{Context, Result};
use blockpool_array::Array;
use blockpool_array::{Access, Adoption, Error};
use blockpool_block::Volume;
use blockpool_block::VolumeId;
use std::time::{Duration, Instant};

/// For a few small files on a busy array.
pub(crate) const ARRAY_ANSWERS_WITHIN: Duration = Duration::from_secs(30);
const PROBE_EVERY: Duration = Duration::from_secs(3);

pub(crate) async fn on_array<T>(work: impl Future<Output = Result<T, blockpool_array::Error>>) -> Result<T> {
    Ok(tokio::time::timeout(ARRAY_ANSWERS_WITHIN, work).await.ok().context("it doesn't answer")??)
}

/// Ends long work once the array has failed for a while. Its reads outwait that, since an error would pass for damage.
/// It leaves what an interruption of the command would.
pub(crate) async fn unless_array_fails<T>(array: &Array, work: impl Future<Output = Result<T>>) -> Result<T> {
    let failure = async {
        let mut failing_since = None;
        loop {
            tokio::time::sleep(PROBE_EVERY).await;
            match array.probe().await {
                Ok(()) => failing_since = None,
                Err(error) if failing_since.get_or_insert_with(Instant::now).elapsed() >= ARRAY_ANSWERS_WITHIN => {
                    return error;
                }
                Err(_) => {}
            }
        }
    };
    tokio::select! {
        result = Box::pin(work) => result,
        error = failure => Err(error).context("the array keeps failing; mend this machine's mount, and run this again"),
    }
}

/// Makes one of blockpool's own volumes, in the place of whatever has its identity. Another file that has its name is
/// moved aside (R26).
pub(crate) async fn make_anew(array: &Array, volume: &Volume) -> Result<(), Error> {
    array.delete(&volume.name, volume.id).await?;
    // Nothing says that its content is current.
    if array.has(&volume.name).await? {
        let Adoption { volume: stranger, others } =
            array.adopt(&volume.name, VolumeId(rand::random()), Access::ReadOnly).await?;
        // Another command has just made it.
        if others.contains(&volume.id) {
            return array.release(&stranger.name, stranger.id).await.map(drop);
        }
        let aside = Volume::new(format!("{volume}.{}", stranger.id), VolumeId(rand::random()), stranger.size_bytes);
        array.create_unnamed(&aside, Some(&stranger)).await?;
        array.give_name(&aside).await?;
        array.release(&aside.name, aside.id).await?;
        notice(&format!("a file that had the name {volume} is kept as {aside}"));
        array.delete(&stranger.name, stranger.id).await?;
    }
    array.create(volume).await
}
