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
    born: u64,
    open: Option<NewFile<'a, I>>,
    finished: Vec<Segment>,
}

impl<'a, I: Io> SegmentBuilder<'a, I> {
    pub fn new(output: &'a Output<'a, I>, born: u64) -> Self {
        SegmentBuilder { output, born, open: None, finished: Vec::new() }
    }

    /// Stores blocks and zeros, which are in order, and gives their extents.
    pub async fn put(&mut self, entries: &[(BlockRange, Block)]) -> Result<Vec<Extent>> {
        let Output { files, settings, .. } = self.output;
        let (contents, data) = Contents::pack(files.io, entries, settings.codec).await;
        let mut file = match self.open.take() {
            Some(file) => file,
            None => self.output.create(Kind::Data).await?,
        };
        let extents = contents.extents(file.id(), file.length()).expect("a segment is ended before it is too long");
        file.append(data).await?;
        if file.length() >= settings.segment_bytes.into() {
            self.end(file).await?;
        } else {
            self.open = Some(file);
        }
        Ok(extents)
    }

    async fn end(&mut self, file: NewFile<'a, I>) -> Result<()> {
        self.finished.push(Segment { file: file.id(), bytes: file.finish().await?, born: self.born });
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<Segment>> {
        if let Some(file) = self.open.take() {
            self.end(file).await?;
        }
        Ok(self.finished)
    }
}
