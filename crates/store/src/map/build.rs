//! Writing a layer, from the leaves up, with one page of each height in memory.

use super::leaf::{LeafBuilder, append};
use super::lookup::Map;
use super::page::{Child, Layer, Page};
use crate::error::Result;
use crate::extent::{Content, Extent};
use crate::file::Kind;
use crate::io::Io;
use crate::output::{NewFile, Output};
use blockpool_block::Payload;
use std::mem::take;
use std::sync::Arc;

/// Room for the length of a branch's list.
const LENGTH_BYTES: usize = 3;

pub(crate) struct LayerBuilder<'a, I> {
    output: &'a Output<'a, I>,
    /// A new page is cached if this map's entries for its addresses are, so that cached blocks can still be found.
    former: Option<&'a Map>,
    file: Option<NewFile<'a, I>>,
    /// Held back, since the next extent may be more of the same zeros.
    last: Option<Extent>,
    leaf: LeafBuilder,
    /// The pages that have no parent yet, by height.
    orphans: Vec<Orphans>,
    entries: u64,
    is_at_home: bool,
}

#[derive(Default)]
struct Orphans {
    children: Vec<Child>,
    bytes: usize,
}

impl<'a, I: Io> LayerBuilder<'a, I> {
    pub fn new(output: &'a Output<'a, I>, former: Option<&'a Map>) -> Self {
        let leaf = LeafBuilder::default();
        LayerBuilder { output, former, file: None, last: None, leaf, orphans: Vec::new(), entries: 0, is_at_home: true }
    }

    /// In the order of their addresses.
    pub async fn extend(&mut self, extents: Vec<Extent>) -> Result<()> {
        for extent in extents {
            match &mut self.last {
                Some(last) if continues(last, &extent) => last.range.end = extent.range.end,
                _ => {
                    self.push_last();
                    self.last = Some(extent);
                }
            }
            if self.leaf.is_full(self.output.settings.page_bytes) {
                self.end_leaf().await?;
            }
        }
        Ok(())
    }

    /// See [`NewFile::hold_less_than`].
    pub async fn hold_less_than(&mut self, bytes: usize) -> Result<()> {
        let Some(file) = &mut self.file else { return Ok(()) };
        file.hold_less_than(bytes).await
    }

    /// None if it has no entries.
    pub async fn finish(mut self) -> Result<Option<Layer>> {
        self.push_last();
        self.end_leaf().await?;
        let mut height = 0;
        while height + 1 < self.orphans.len() || self.orphans.get(height).is_some_and(|top| top.children.len() > 1) {
            let branch = self.write_branch(height).await?;
            height += 1;
            self.adopt(branch, height).await?;
        }
        let Some((file, mut top)) = self.file.zip(self.orphans.pop()) else { return Ok(None) };
        let (id, root) = (file.id(), top.children.remove(0));
        file.finish().await?;
        Ok(Some(Layer { file: id, entries: self.entries, is_at_home: self.is_at_home, height: height as u8, root }))
    }

    fn push_last(&mut self) {
        if let Some(last) = self.last.take() {
            self.entries += 1;
            self.is_at_home &= last.content.is_at_home();
            self.leaf.push(last);
        }
    }

    async fn end_leaf(&mut self) -> Result<()> {
        if self.leaf.is_empty() {
            return Ok(());
        }
        let bytes = take(&mut self.leaf).finish();
        let page = Page::decode(&bytes, 0).expect("a new leaf makes sense");
        let child = self.write(bytes, page).await?;
        self.adopt(child, 0).await
    }

    /// If the page doesn't fit beside the orphans of its height, they get their parent first, and so on upwards.
    async fn adopt(&mut self, mut child: Child, mut height: usize) -> Result<()> {
        loop {
            if height == self.orphans.len() {
                self.orphans.push(Orphans::default());
            }
            let (bytes, orphans) = (append(Vec::new(), &child).len(), &self.orphans[height]);
            let fits = orphans.bytes + bytes + LENGTH_BYTES <= self.output.settings.page_bytes.into();
            let parent = if fits || orphans.children.len() < 2 { None } else { Some(self.write_branch(height).await?) };
            self.orphans[height].bytes += bytes;
            self.orphans[height].children.push(child);
            let Some(parent) = parent else { return Ok(()) };
            (child, height) = (parent, height + 1);
        }
    }

    async fn write_branch(&mut self, height: usize) -> Result<Child> {
        let children = take(&mut self.orphans[height]).children;
        self.write(append(Vec::new(), &children), Page::Branch(children.into())).await
    }

    async fn write(&mut self, bytes: Vec<u8>, page: Page) -> Result<Child> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(self.output.create(Kind::Map).await?),
        };
        let length = bytes.len().try_into().expect("a page is ended before it is too long");
        let child =
            Child { runs: page.runs(), offset: file.length(), bytes: length, digest: blake3::hash(&bytes).into() };
        file.append(vec![Payload::Bytes(bytes.into())]).await?;
        if let Some(former) = self.former
            && (former.has_in_memory(&page.span()) || self.output.files.io.has_read_adopted(&page.span()))
        {
            former.cache.insert(child.digest, Arc::new(page));
        }
        Ok(child)
    }
}

fn continues(last: &Extent, next: &Extent) -> bool {
    matches!(last.content, Content::Zeros | Content::KeptZeros | Content::ZEROS_AT_HOME)
        && last.content == next.content
        && last.range.end == next.range.start
}
