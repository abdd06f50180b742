//! Reading all of a disk as it was at one moment, while its owner may go on.

use super::BLOCK;
use super::disk::{Content, Source, StoredDisk, Tolerance};
use super::skipped::Skipped;
use crate::Bars;
use crate::folders::CheckedImage;
use anyhow::{Result, bail, ensure};
use blockpool_block::{Block, BlockRange};
use blockpool_disk::{Command, CommandError};
use std::fmt;

#[derive(Clone, Copy)]
pub struct Moment<'a> {
    pub source: Source<'a>,
    pub name: &'a str,
    /// Otherwise it is the present.
    pub snapshot: Option<&'a str>,
    pub tolerance: Tolerance,
    pub bars: Bars,
}

/// The blocks of this reading must be thrown away. Another may work.
#[derive(Debug)]
pub(super) struct Overtaken;

impl fmt::Display for Overtaken {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("it keeps changing while it is read")
    }
}

impl Moment<'_> {
    /// A disk that is in use is drained first.
    pub(super) async fn open(self) -> Result<StoredDisk> {
        let disk = self.source.open(self.name, self.snapshot, self.tolerance).await?;
        let (Source::Cluster(operator), true) = (self.source, disk.is_open()) else { return Ok(disk) };
        let record = operator.disk(self.name).await?;
        operator.make_durable(&record, Command::Flush, &operator.head(&record).await?).await?;
        self.open_again(&disk).await
    }

    /// The present state of what was opened before. It fails if the name has come to mean other content (D16).
    pub(super) async fn open_again(self, before: &StoredDisk) -> Result<StoredDisk> {
        let now = self.source.open(self.name, self.snapshot, self.tolerance).await?;
        match (&before.content, &now.content) {
            (Content::Folder(then, old), Content::Folder(head, new)) => {
                ensure!(old.disk() == new.disk(), "it has been deleted meanwhile, and another disk has its name");
                ensure!(then.content_since == head.content_since, CommandError::Replaced);
            }
            (Content::Snapshot(old), Content::Snapshot(new)) => ensure!(
                (old.disk(), old.position()) == (new.disk(), new.position()),
                "that snapshot has been deleted meanwhile, and another has its name"
            ),
            _ => {}
        }
        Ok(now)
    }

    /// Passes the blocks on in order, without some of the zeros. It may fail with [`Overtaken`].
    pub(super) async fn read(
        self,
        disk: &StoredDisk,
        verb: &'static str,
        take: impl AsyncFnMut(Vec<(BlockRange, Block)>) -> Result<()>,
    ) -> Result<()> {
        self.read_with(disk, async |disk| self.source.image_of(disk).await, verb, take).await
    }

    /// The same, with the unwritten blocks from what `image` gives.
    pub(super) async fn read_with(
        self,
        disk: &StoredDisk,
        image: impl AsyncFn(&StoredDisk) -> Result<Option<CheckedImage>>,
        verb: &'static str,
        take: impl AsyncFnMut(Vec<(BlockRange, Block)>) -> Result<()>,
    ) -> Result<()> {
        let read = self.pass_on(disk, &image, verb, take).await;
        let is_proven = read.is_ok() && !disk.has_unchecked_blocks() && !self.tolerance.skips_bad_blocks;
        if (!is_proven || disk.may_be_passed_over())
            && let now = self.open_again(disk).await?
            && now.position() != disk.position()
            && !self.is_read_alike(&now, &image, &read).await
        {
            bail!(Overtaken);
        }
        read.and_then(|_| disk.ensure_is_at_rest())
    }

    /// Two readings that agree give the disk as it was between them, whatever upkeep has moved meanwhile.
    async fn is_read_alike(
        self,
        disk: &StoredDisk,
        image: &impl AsyncFn(&StoredDisk) -> Result<Option<CheckedImage>>,
        first: &Result<blake3::Hash>,
    ) -> bool {
        let (Ok(first), strict) = (first, Moment { tolerance: Tolerance::default(), ..self }) else { return false };
        strict.pass_on(disk, image, "checking", async |_| Ok(())).await.is_ok_and(|second| second == *first)
    }

    /// Gives a digest of the content.
    async fn pass_on(
        self,
        disk: &StoredDisk,
        image: &impl AsyncFn(&StoredDisk) -> Result<Option<CheckedImage>>,
        verb: &'static str,
        mut take: impl AsyncFnMut(Vec<(BlockRange, Block)>) -> Result<()>,
    ) -> Result<blake3::Hash> {
        let (mut reader, mut digest) = (disk.reader(image(disk).await?), blake3::Hasher::new());
        let mut skipped = Skipped::default();
        let bar = self.bars.bytes(verb, disk.description.size_bytes);
        while let Some(blocks) = reader.next().await {
            skipped.note(&blocks);
            let blocks = self.tolerance.apply(blocks)?;
            for (range, block) in blocks.iter().filter(|(_, block)| !block.is_zero()) {
                digest.update(&range.start.to_le_bytes()).update(&block.fingerprint().0);
            }
            blocks.last().inspect(|(range, _)| bar.set_position(range.end * BLOCK));
            take(blocks).await?;
        }
        if skipped.has_failed_reads() {
            skipped.confirm(disk.reader(image(disk).await?)).await?;
        }
        Ok(digest.finalize())
    }
}
