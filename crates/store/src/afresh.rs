//! Reads that prove what a folder holds (D2).

use crate::io::{HomeOp, Io, Purpose};
use blockpool_block::{ArrayError, Block, BlockAddr, FolderOp, FolderResult, Volume};

/// An array on which each read reaches the file that has the name now.
///
/// An open handle goes on reading a file that was deleted or rolled back. That is good enough to serve or copy a block,
/// since its fingerprint is checked. It does not show that another host would find the block.
pub(crate) struct Afresh<'a, I>(pub &'a I);

impl<I: Io> Io for Afresh<'_, I> {
    async fn folder(&self, op: FolderOp, purpose: Purpose) -> FolderResult {
        let op = match op {
            FolderOp::Read { folder, file, bytes } => FolderOp::ReadBack { folder, file, bytes },
            other => other,
        };
        self.0.folder(op, purpose).await
    }

    async fn home(&self, volume: &Volume, op: HomeOp, purpose: Purpose) -> Result<Vec<Block>, ArrayError> {
        self.0.home(volume, op, purpose).await
    }

    async fn end_of_hole(&self, volume: &Volume, start: BlockAddr) -> BlockAddr {
        self.0.end_of_hole(volume, start).await
    }
}
