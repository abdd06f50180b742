//! Writing bare blocks to new segments, for the cleaner and for a rescue. Only a layer says what they are.

use crate::checkpoint::Segment;
use crate::cut::Contents;
use crate::error::Result;
use crate::extent::Extent;
use crate::file::Kind;
use crate::io::Io;
use crate::output::{NewFile, Output};
use blockpool_block::{Block, BlockRange};

pub(crate) struct SegmentBuilder<'a, I> {
    output: &'a Output<'a, I>,
    /// With the age of its newest block.
    open: Option<(NewFile<'a, I>, u64)>,
    finished: Vec<Segment>,
}

impl<'a, I: Io> SegmentBuilder<'a, I> {
    pub fn new(output: &'a Output<'a, I>) -> Self {
        SegmentBuilder { output, open: None, finished: Vec::new() }
    }

    /// Stores blocks and zeros, which are in order, and gives their extents.
    pub async fn put(&mut self, entries: &[(BlockRange, Block)], born: u64) -> Result<Vec<Extent>> {
        let Output { files, settings, .. } = self.output;
        let (contents, data) = Contents::pack(files.io, entries, settings.codec).await;
        let (mut file, born) = match self.open.take() {
            Some((file, earlier)) => (file, born.max(earlier)),
            None => (self.output.create(Kind::Data).await?, born),
        };
        let extents = contents.extents(file.id(), file.length()).expect("a segment is ended before it is too long");
        file.append(data).await?;
        if file.length() >= settings.segment_bytes.into() {
            self.end(file, born).await?;
        } else {
            self.open = Some((file, born));
        }
        Ok(extents)
    }

    async fn end(&mut self, file: NewFile<'a, I>, born: u64) -> Result<()> {
        self.finished.push(Segment { file: file.id(), bytes: file.finish().await?, born });
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<Segment>> {
        if let Some((file, born)) = self.open.take() {
            self.end(file, born).await?;
        }
        Ok(self.finished)
    }
}
