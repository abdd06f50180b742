//! Writing and removing images' indexes (R13).

use crate::Operator;
use crate::folders::Filling;
use crate::images::warm::ANSWER_WITHIN;
use crate::names::manifests::next_name;
use crate::on_array::make_anew;
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::Holes;
use blockpool_array::manifests::{self, Manifest};
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, Fingerprint, Image, Volume};
use blockpool_cluster::etcd::Named;
use blockpool_disk::{Command, Outcome};
use blockpool_pool::index::{self, Builder, ENTRIES, Layout, PAGE_BYTES};
use bytes::Bytes;
use futures::future::join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::pin::pin;
use tokio::time::timeout;

const PAGES_IN_FLIGHT: usize = 32;
const WRITES_IN_FLIGHT: usize = 32;
/// The index is written each time that this many pieces are ready.
const BATCH_PIECES: usize = 8 * ENTRIES as usize;

/// Where a new image's index comes from.
pub enum Indexing {
    FromContent,
    /// The image gets none, and is served only from the stand-in array. That is only for measurements and tests.
    Skip,
    /// These pieces, by page, for a caller that knows the content. The index says nothing of the other pages.
    Given(BTreeMap<u64, Block>),
}

/// A page's number, and its piece if that is known.
type Piece = (u64, Option<Block>);

/// Where an image's content is read from.
#[derive(Clone, Copy)]
enum Source<'a> {
    Volume,
    /// Each page is also copied to the volume.
    Import(&'a File, Holes, &'a Filling<'a>),
    /// A new plain clone's volume.
    Clone(&'a Volume),
}

/// With its name.
#[derive(Debug)]
pub(crate) struct ChangedImage(String);

impl std::fmt::Display for ChangedImage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "image {} has changed since it was indexed; restore its volume from a backup", self.0)
    }
}

impl Operator {
    /// Every image on a real array has an index from the start, since nothing else can show that it has changed.
    pub fn skip_index(&self) -> Result<Indexing> {
        ensure!(
            self.folder.is_none(),
            "an image needs an index, or nothing would notice a change; leave out --no-index"
        );
        Ok(Indexing::Skip)
    }

    /// Gives an image an index, or writes the one that it has again.
    pub async fn index_image(&self, name: &str) -> Result<()> {
        let (image, has_name) = match self.image(name).await {
            Ok(image) => (image, true),
            Err(error) => (self.nameless_image(name).await?.ok_or(error)?, false),
        };
        self.array.probe().await?;
        // Otherwise a changed image would overwrite the index that shows the change.
        if image.index.is_some() {
            self.ensure_unchanged(&image).await?;
        }
        let index = self.index_volume(&image.volume, Indexing::FromContent).await?;
        ensure!(
            image.index.is_none() || index == image.index,
            "image {name} has changed while it was indexed; restore its volume from a backup, and run this again"
        );
        let indexed = Image { index, ..image.clone() };
        if !has_name {
            return self.tell_hosts(&indexed).await;
        }
        self.create_trace_volume(image.volume.id).await?;
        if !self.record_index(&image, &indexed).await? {
            if !self.etcd.volumes_in_use().await?.contains_key(&image.volume.id) {
                self.claims().remove_hints(image.volume.id).await?;
            }
            bail!("another command has changed or removed image {name} meanwhile; see `blockpool image list`");
        }
        self.try_to_borrow_trace(&indexed).await?;
        self.tell_hosts(&indexed).await
    }

    /// An image that had lost its manifest at a recovery is known only to its clones.
    async fn nameless_image(&self, name: &str) -> Result<Option<Image>> {
        let mut users = self.users_of_nameless_images().await?.into_iter();
        let Some((clone, found)) = users.find(|(_, image)| *image.volume.name == *name) else { return Ok(None) };
        let (id, mut image) = (found.id, Some(found));
        // Its folder may have a digest that its manifest lacked.
        if image.as_ref().is_some_and(|image| image.index.is_none())
            && let Outcome::Found(_, description) = self.command(&clone, Command::LookUp).await??
        {
            image = description.images().find(|it| it.id == id).cloned();
        }
        let has_name = self.etcd.name(name).await?.is_some_and(|it| matches!(it.named, Named::Image(_)));
        Ok(image.filter(|_| !has_name))
    }

    /// Only the operator can say that an image without a digest holds what it should. The stand-in array's can't change.
    pub(crate) fn ensure_has_digest(&self, Image { volume, index, .. }: &Image) -> Result<()> {
        ensure!(
            index.is_some() || self.folder.is_none(),
            "image {volume} has no index; make sure of its content, and run `blockpool image index {volume}`"
        );
        Ok(())
    }

    /// Reads the image through.
    pub(crate) async fn ensure_unchanged(&self, image: &Image) -> Result<()> {
        self.ensure_matches_index(image, Source::Volume).await
    }

    /// The same for what has been copied to a clone's volume, since the image may have been put right meanwhile.
    pub(crate) async fn ensure_is_true_copy(&self, image: &Image, copy: &Volume) -> Result<()> {
        self.ensure_matches_index(image, Source::Clone(copy)).await
    }

    async fn ensure_matches_index(&self, image: &Image, source: Source<'_>) -> Result<()> {
        self.ensure_has_digest(image)?;
        let Image { volume, index: Some(digest), .. } = image else { return Ok(()) };
        let is_unchanged = digest_of(volume, self.hash_pages("checking", volume, source)).await? == *digest;
        ensure!(is_unchanged, ChangedImage(volume.to_string()));
        Ok(())
    }

    /// Gives the digest, once the image and its index are flushed.
    pub(crate) async fn index_volume(&self, volume: &Volume, indexing: Indexing) -> Result<Option<Fingerprint>> {
        match indexing {
            Indexing::Skip => Ok(None),
            Indexing::FromContent => {
                self.write_index(volume, self.hash_pages("indexing", volume, Source::Volume)).await.map(Some)
            }
            Indexing::Given(mut pieces) => {
                let pieces = (0..Layout::of(volume).pages()).map(|page| Ok((page, pieces.remove(&page))));
                self.write_index(volume, stream::iter(pieces)).await.map(Some)
            }
        }
    }

    /// Copies a file to a new volume, and indexes it in the same pass. Gives the digest, once both are flushed.
    pub(crate) async fn copy_in_and_index(&self, file: &File, holes: Holes, volume: &Volume) -> Result<Fingerprint> {
        let filling = Filling::of(&self.array, volume);
        let digest = self
            .write_index(volume, self.hash_pages("importing", volume, Source::Import(file, holes, &filling)))
            .await?;
        self.bars.while_checking(&volume.name, filling.prove()).await.map(|()| digest)
    }

    /// False if the name has come to mean something else. Every run finds the same digest, so runs may race.
    async fn record_index(&self, old: &Image, new: &Image) -> Result<bool> {
        loop {
            let manifest = next_name(&self.array, old.volume.id).await?;
            if !self.image(&old.volume.name).await.is_ok_and(|now| now.id == old.id) {
                return Ok(false);
            } else if manifests::write(&self.array, manifest, &Manifest::Image(new.clone())).await? {
                return Ok(self.etcd.replace_image(old, new.clone()).await?);
            }
        }
    }

    /// A host that doesn't answer goes on reporting any mismatch that it has seen, until this is run again.
    async fn tell_hosts(&self, image: &Image) -> Result<()> {
        let tell = async |address| self.contacts.client(address).await.ok()?.image_checked(image.clone()).await.ok();
        let members = self.contacts.members().await?;
        join_all(members.values().map(|host| timeout(ANSWER_WITHIN, tell(host.address)))).await;
        Ok(())
    }

    pub(crate) async fn write_index(
        &self,
        image: &Volume,
        pieces: impl Stream<Item = Result<Piece>>,
    ) -> Result<Fingerprint> {
        let (volume, mut builder) = (Layout::of(image).volume(), Builder::new(Layout::of(image)));
        // Where there is one already, hosts go on using what is sound in it.
        // An attempt that another run has overtaken fails, and removes that run's index. Reads wait for it, so try again.
        if self.array.sync(&volume).await.is_err() && make_anew(&self.array, &volume).await.is_err() {
            make_anew(&self.array, &volume).await.context("can't make the index's volume")?;
        }
        let (mut batches, filling) = (pin!(pieces.chunks(BATCH_PIECES)), Filling::of(&self.array, &volume));
        while let Some(batch) = batches.next().await {
            batch.into_iter().try_for_each(|piece| piece.map(|(page, piece)| builder.add(page, piece)))?;
            write_blocks(&filling, &builder.take_blocks()).await?;
        }
        let digest = builder.finish();
        write_blocks(&filling, &builder.take_blocks()).await?;
        self.array.sync(image).await?;
        filling.prove().await.map(|()| digest)
    }

    /// The pieces of the pages that aren't holes, in order.
    fn hash_pages(&self, verb: &'static str, volume: &Volume, source: Source) -> impl Stream<Item = Result<Piece>> {
        let bar = self.byte_bar(verb, volume.size_bytes);
        let next_stretch = move |from: u64| async move {
            let pages = self.next_data(volume, source, from * PAGE_BYTES).await?;
            let pages = pages.map(|bytes| bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES));
            anyhow::Ok(pages.map(|pages| (stream::iter(pages.clone()).map(Ok), pages.end)))
        };
        let hash = move |page: u64| async move {
            let bytes = self.read_page(volume, source, page).await?;
            Ok((page, Some(tokio::task::spawn_blocking(move || index::piece_of(&bytes)).await?)))
        };
        let pieces = stream::try_unfold(0, next_stretch).try_flatten().map_ok(hash).try_buffered(PAGES_IN_FLIGHT);
        pieces.inspect_ok(move |(page, _)| bar.set_position(volume.size_bytes.min((page + 1) * PAGE_BYTES)))
    }

    async fn next_data(&self, volume: &Volume, source: Source<'_>, offset: u64) -> Result<Option<Range<u64>>> {
        Ok(match source {
            Source::Volume => self.array.next_data(volume, offset).await?,
            Source::Clone(clone) => {
                let found =
                    tokio::try_join!(self.array.next_data(volume, offset), self.array.next_data(clone, offset))?;
                found.0.into_iter().chain(found.1).min_by_key(|data| data.start)
            }
            Source::Import(file, holes, _) => holes.next_data(file, offset..volume.size_bytes),
        })
    }

    async fn read_page(&self, volume: &Volume, source: Source<'_>, page: u64) -> Result<Bytes> {
        let offset = page * PAGE_BYTES;
        let length = PAGE_BYTES.min(volume.size_bytes - offset) as usize;
        let (file, filling) = match source {
            Source::Volume => return Ok(self.array.read(volume, offset, length).await?),
            Source::Clone(clone) => return Ok(self.array.read(clone, offset, length).await?),
            Source::Import(file, _, filling) => (file, filling),
        };
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, offset).context("can't read the file")?;
        let bytes = Bytes::from(bytes);
        // A new volume reads as zeros already, and stays thin.
        if bytes.iter().any(|byte| *byte != 0) {
            filling.store(offset, bytes.clone()).await?;
        }
        Ok(bytes)
    }
}

async fn write_blocks(filling: &Filling<'_>, blocks: &[(BlockAddr, Block)]) -> Result<()> {
    let write = |run: &[(BlockAddr, Block)]| {
        let bytes = run.iter().map(|(_, block)| &block[..]).collect::<Vec<_>>().concat();
        filling.store(run[0].0 * BLOCK_BYTES as u64, bytes.into())
    };
    let writes: Vec<_> = blocks.chunk_by(|a, b| a.0 + 1 == b.0).map(write).collect();
    stream::iter(writes).buffer_unordered(WRITES_IN_FLIGHT).try_collect().await
}

async fn digest_of(image: &Volume, pieces: impl Stream<Item = Result<Piece>>) -> Result<Fingerprint> {
    let (mut builder, mut pieces) = (Builder::new(Layout::of(image)), pin!(pieces));
    while let Some((page, piece)) = pieces.try_next().await? {
        builder.add(page, piece);
        drop(builder.take_blocks());
    }
    Ok(builder.finish())
}
