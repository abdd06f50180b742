//! Telling reads that the array has failed from those that gave wrong bytes.

use crate::io::{HomeOp, Io, Purpose};
use blockpool_block::{ArrayError, Block, BlockAddr, FolderError, FolderOp, FolderResult, Volume};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// An array that notes whether any of its operations has failed. A file that is missing is an answer.
pub(crate) struct FailedReads<'a, I> {
    io: &'a I,
    has_any: AtomicBool,
}

impl<'a, I> FailedReads<'a, I> {
    pub fn on(io: &'a I) -> Self {
        FailedReads { io, has_any: AtomicBool::new(false) }
    }

    pub fn has_any(&self) -> bool {
        self.has_any.load(Relaxed)
    }
}

impl<I: Io> Io for FailedReads<'_, I> {
    async fn folder(&self, op: FolderOp, purpose: Purpose) -> FolderResult {
        let result = self.io.folder(op, purpose).await;
        self.has_any.fetch_or(matches!(result, Err(FolderError::Failed(_))), Relaxed);
        result
    }

    async fn home(&self, volume: &Volume, op: HomeOp, purpose: Purpose) -> Result<Vec<Block>, ArrayError> {
        let result = self.io.home(volume, op, purpose).await;
        self.has_any.fetch_or(result.is_err(), Relaxed);
        result
    }

    async fn end_of_hole(&self, volume: &Volume, start: BlockAddr) -> BlockAddr {
        self.io.end_of_hole(volume, start).await
    }
}
