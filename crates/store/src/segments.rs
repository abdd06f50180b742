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
        let extents = self.add(entries).await?;
        self.end_if_full().await.map(|()| extents)
    }

    /// Like `put`, but the next entries go to the same segment.
    pub async fn add(&mut self, entries: &[(BlockRange, Block)]) -> Result<Vec<Extent>> {
        let Output { files, settings, .. } = self.output;
        let (contents, data) = Contents::pack(files.io, entries, settings.codec).await;
        let file = match &mut self.open {
            Some(file) => file,
            none => none.insert(self.output.create(Kind::Data).await?),
        };
        let extents = contents.extents(file.id(), file.length()).expect("a segment is ended before it is too long");
        file.append(data).await?;
        Ok(extents)
    }

    /// See [`NewFile::hold_less_than`].
    pub async fn hold_less_than(&mut self, bytes: usize) -> Result<()> {
        let Some(file) = &mut self.open else { return Ok(()) };
        file.hold_less_than(bytes).await
    }

    pub async fn end_if_full(&mut self) -> Result<()> {
        let longest = self.output.settings.segment_bytes.into();
        let Some(file) = self.open.take_if(|file| file.length() >= longest) else { return Ok(()) };
        self.end(file).await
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
