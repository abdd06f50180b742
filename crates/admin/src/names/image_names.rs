//! Remembering what each image's name has stood for.
//!
//! An overlay that is kept outside blockpool may name its base by the image's plain name. If that name came to mean
//! other content, the overlay would read wrong data with no error. The name therefore goes to other content, a disk's
//! included, only on the operator's word.
//!
//! The memory is one small volume for each name, which holds the fingerprint of the content. It lies on the array, so it
//! outlives etcd. It is written before the image is published, so deleting the image needs no room.

use crate::on_array::make_anew;
use anyhow::{Context, Result, ensure};
use blockpool_array::Array;
use blockpool_block::{BLOCK_BYTES, Block, Fingerprint, Image, OWN_VOLUME_PREFIX, Volume, VolumeId};
use blockpool_pool::index::Layout;
use std::fmt;

/// Stands for the content of an image that has no index. It matches no content, not even itself.
const UNKNOWN: Fingerprint = Fingerprint([u8::MAX; size_of::<Fingerprint>()]);

/// Whether a name that an image or a disk has had may be given to other content.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NameReuse {
    Refuse,
    /// A disk's name is given again if every host answers that no reader of it is left. An image's is refused.
    IfUnread,
    /// The operator's word that no overlay uses the plain name, and that no reader of an earlier disk is left.
    Allow,
}

/// Call this under the name's claim, before the image is published.
pub(crate) async fn give_to_image(array: &Array, image: &Image, reuse: NameReuse) -> Result<()> {
    let (name, content) = (&*image.volume.name, content_of(array, image).await?);
    let earlier = if reuse == NameReuse::Allow { None } else { recall(array, name).await? };
    ensure!(earlier.is_none_or(|earlier| earlier == content && content != UNKNOWN), refusal(name));
    remember(array, name, [&content.0[..], name.as_bytes()].concat()).await
}

/// A sound memory is overwritten, so that an interrupted command leaves no name that seems new.
async fn remember(array: &Array, name: &str, bytes: Vec<u8>) -> Result<()> {
    let memory = memory_of(name);
    if array.sync(&memory).await.is_err() || array.read(&memory, 0, BLOCK_BYTES).await.is_err() {
        make_anew(array, &memory).await?;
    }
    array.store(&memory, 0, bytes.into()).await?;
    Ok(array.sync(&memory).await?)
}

/// Call this under the name's claim, before the disk is published. A disk's own name is remembered in etcd.
pub(crate) async fn give_to_disk(array: &Array, name: &str, reuse: NameReuse) -> Result<()> {
    match reuse {
        NameReuse::Refuse | NameReuse::IfUnread => ensure!(recall(array, name).await?.is_none(), refusal(name)),
        NameReuse::Allow if array.has(&memory_of(name).name).await? => {
            remember(array, name, vec![0; BLOCK_BYTES]).await?
        }
        NameReuse::Allow => {}
    }
    Ok(())
}

/// A volume of zeros remembers nothing: a disk has taken the name, or its command ended before it had published the image.
async fn recall(array: &Array, name: &str) -> Result<Option<Fingerprint>> {
    let memory = memory_of(name);
    if !array.has(&memory.name).await? {
        return Ok(None);
    }
    let block = array.read(&memory, 0, BLOCK_BYTES).await.with_context(|| refusal(name))?;
    let is_empty = block.iter().all(|byte| *byte == 0);
    Ok(block.first_chunk().filter(|_| !is_empty).map(|content| Fingerprint(*content)))
}

async fn content_of(array: &Array, image: &Image) -> Result<Fingerprint> {
    let Some(digest) = image.index else { return Ok(UNKNOWN) };
    let layout = Layout::of(&image.volume);
    let header = Block::split(&array.read(&layout.volume(), 0, BLOCK_BYTES).await?);
    Ok(header.first().and_then(|header| layout.content(digest, header)).unwrap_or(UNKNOWN))
}

/// An image's name may be too long to be part of another, so the volume is named by a hash.
fn memory_of(name: &str) -> Volume {
    let Fingerprint(hash) = Fingerprint::of(name.as_bytes());
    let id = VolumeId(u64::from_le_bytes(std::array::from_fn(|index| hash[index])));
    Volume::new(format!("{OWN_VOLUME_PREFIX}name-{id}"), id, BLOCK_BYTES as u64)
}

/// The refusal of a name that has stood for something else.
#[derive(Debug)]
pub(crate) struct UsedName(pub String);

impl fmt::Display for UsedName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

fn refusal(name: &str) -> UsedName {
    UsedName(format!(
        "an earlier image named {name} may have had other content, and a qcow2 overlay that names it would read wrong \
         data; choose another name, or add --reuse-name if no overlay uses the plain name"
    ))
}
