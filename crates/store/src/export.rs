//! Reading a whole disk in order, in bounded memory.

use crate::blocks;
use crate::error::{Error, Result};
use crate::extent::{Content, Extent};
use crate::io::{Io, Purpose};
use crate::map::Scan;
use crate::view::View;
use blockpool_block::{Block, BlockRange};
use std::collections::VecDeque;

/// How many blocks are read at once. Neighbours in a segment share a read only within these 64 MiB.
pub(crate) const BLOCKS_AT_ONCE: u64 = 16 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Piece {
    /// The origin's, or zeros.
    Unwritten,
    Zeros,
    Block(Block),
}

/// A view's blocks from the first to the last.
pub struct Export<'a> {
    view: &'a View,
    scan: Scan<'a>,
    located: VecDeque<Extent>,
}

impl<'a> Export<'a> {
    pub fn new(view: &'a View) -> Export<'a> {
        Export { view, scan: view.0.map.scan(0..view.description().blocks()), located: VecDeque::new() }
    }

    /// The next pieces, which follow each other without gaps, or None at the disk's end. An unreadable range has an
    /// error, and the export may go on beyond it.
    pub async fn next(&mut self, io: &impl Io) -> Option<Vec<(BlockRange, Result<Piece>)>> {
        if self.located.is_empty() {
            self.located = self.view.present(self.scan.next(self.view.files(io, Purpose::Upkeep)).await?).into();
        }
        let extents = blocks::take_group(&mut self.located, BLOCKS_AT_ONCE);
        Some(self.view.pieces(io, extents, || self.scan.failure()).await)
    }
}

impl View {
    /// Reads extents that it has located. `unreadable` gives the error for those that it could not.
    pub async fn pieces(
        &self,
        io: &impl Io,
        extents: Vec<Extent>,
        unreadable: impl Fn() -> Error,
    ) -> Vec<(BlockRange, Result<Piece>)> {
        let mut blocks = self.read(io, &extents, Purpose::Upkeep).await.into_iter();
        let mut pieces = Vec::new();
        for extent in extents {
            match extent.content {
                Content::Unwritten => pieces.push((extent.range, Ok(Piece::Unwritten))),
                Content::Zeros | Content::KeptZeros => pieces.push((extent.range, Ok(Piece::Zeros))),
                Content::Unreadable => pieces.push((extent.range, Err(unreadable()))),
                Content::Block { .. } | Content::Adopted => {
                    let read = blocks.by_ref().take(extent.blocks() as usize);
                    pieces.extend(read.map(|(address, block)| (address..address + 1, block.map(Piece::Block))));
                }
            }
        }
        pieces
    }
}
