//! Small jobs on the array that many commands have.

use crate::notice;
use anyhow::{Context, Result};
use blockpool_array::Array;
use blockpool_array::{Access, Adoption, Error};
use blockpool_block::Volume;
use blockpool_block::VolumeId;
use std::time::Duration;

/// For a few small files on a busy array.
pub(crate) const ARRAY_ANSWERS_WITHIN: Duration = Duration::from_secs(30);

pub(crate) async fn on_array<T>(work: impl Future<Output = Result<T, blockpool_array::Error>>) -> Result<T> {
    Ok(tokio::time::timeout(ARRAY_ANSWERS_WITHIN, work).await.ok().context("it doesn't answer")??)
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
