//! Getting past bad sectors.

use crate::files::side_by_side;
use crate::io::{HomeOp, Io, Purpose};
use blockpool_block::{ArrayError, BLOCK_BYTES, Block, FolderError, FolderOp, FolderReply, FolderResult, Volume};

/// An array whose unreadable blocks read as zeros, as long as their file answers. Checks then take them for damage.
///
/// A bad sector and an array that fails for a moment look the same. So pass this to [`find_end`](crate::find_end) only
/// if that keeps failing without it, and the operator has asked for a reopen (D4).
pub struct Salvage<'a, I>(pub &'a I);

impl<I: Io> Io for Salvage<'_, I> {
    async fn folder(&self, op: FolderOp, purpose: Purpose) -> FolderResult {
        let result = self.0.folder(op.clone(), purpose).await;
        let (FolderOp::Read { folder, file, bytes } | FolderOp::ReadBack { folder, file, bytes }) = op else {
            return result;
        };
        let Err(FolderError::Failed(_)) = result else { return result };
        let length = || self.0.folder(FolderOp::Length { folder, file: file.clone() }, purpose);
        let FolderReply::Length(end) = length().await? else { return result };

        let (end, block) = (end.min(bytes.end), BLOCK_BYTES as u64);
        let pieces = (bytes.start / block..end.div_ceil(block))
            .map(|index| (index * block).max(bytes.start)..(index * block + block).min(end));
        let pieces: Vec<_> = pieces.filter(|piece| !piece.is_empty()).collect();
        let read = |bytes| self.0.folder(FolderOp::ReadBack { folder, file: file.clone(), bytes }, purpose);
        let mut salvaged = Vec::new();
        for (piece, result) in pieces.iter().zip(side_by_side(pieces.iter().cloned().map(read)).await) {
            if let Ok(FolderReply::Bytes(bytes)) = result {
                salvaged.extend_from_slice(&bytes);
            }
            salvaged.resize((piece.end - bytes.start) as usize, 0);
        }
        length().await.map(|_| FolderReply::Bytes(salvaged.into()))
    }

    async fn home(&self, volume: &Volume, op: HomeOp, purpose: Purpose) -> Result<Vec<Block>, ArrayError> {
        self.0.home(volume, op, purpose).await
    }
}
