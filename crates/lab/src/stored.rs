//! What the array holds of a layered disk, read from its folder with no host, no etcd and no delay.

use crate::array::{Control, Written};
use crate::content::Pattern;
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::command::{FolderAnswer, FolderCall, folder_frames};
use blockpool_block::{
    ArrayError, Block, BlockRange, DiskId, FolderError, FolderOp, FolderReply, FolderResult, Volume,
};
use blockpool_disk::Head;
use blockpool_nbd::Stream;
use blockpool_store::{Export, HomeOp, Io, PageCache, Piece, Purpose, find_end};
use futures::{SinkExt, TryStreamExt};
use tokio::sync::Mutex;

const PAGE_CACHE_BYTES: usize = 16 << 20;

/// Carries one operation at a time.
struct Folders(Mutex<Box<dyn Stream>>);

/// Every range that a drained disk has written or discarded, in order. All others are its image's.
pub async fn written(array: &Control, disk: DiskId) -> Result<Vec<(BlockRange, Written)>> {
    let folders = Folders(Mutex::new(array.open_folders().await?));
    loop {
        let head = folders.head(disk).await?;
        let written = written_under(&folders, disk, &head).await;
        // Hosts tidy closed disks, and delete files only under a later head (S14).
        if written.is_ok() || folders.head(disk).await? == head {
            return written;
        }
    }
}

async fn written_under(folders: &Folders, disk: DiskId, head: &Head) -> Result<Vec<(BlockRange, Written)>> {
    let end = find_end(folders, &PageCache::new(PAGE_CACHE_BYTES), disk, head.epoch, head.base, None).await?;
    ensure!(end.lost.is_none(), "its folder ends before a position that it has had");
    ensure!(end.view.description().home.is_none(), "it is a plain disk");

    let (mut export, mut written) = (Export::new(&end.view), Vec::new());
    while let Some(pieces) = export.next(folders).await {
        for (range, piece) in pieces {
            let content = match piece.with_context(|| format!("blocks {range:?} are unreadable"))? {
                Piece::Unwritten => continue,
                Piece::Zeros => Written::Zeros,
                Piece::Block(block) => match Pattern::recognise(&block[..]) {
                    Some(pattern) => Written::Pattern(pattern),
                    None => Written::Bytes(block.to_vec()),
                },
            };
            written.push((range, content));
        }
    }
    Ok(written)
}

impl Folders {
    async fn head(&self, disk: DiskId) -> Result<Head> {
        let FolderReply::Head(head) = self.call(FolderOp::ReadHead { disk }).await?? else { bail!("it has no head") };
        Ok(head.try_into()?)
    }

    async fn call(&self, op: FolderOp) -> Result<FolderResult> {
        let mut stream = self.0.lock().await;
        let (mut outgoing, mut incoming) = folder_frames(&mut *stream);
        outgoing.send(postcard::to_stdvec(&FolderCall { id: 0, op })?.into()).await?;
        let frame = incoming.try_next().await?.context("the array has hung up")?;
        Ok(postcard::from_bytes::<FolderAnswer>(&frame)?.result)
    }
}

impl Io for Folders {
    async fn folder(&self, op: FolderOp, _: Purpose) -> FolderResult {
        self.call(op).await.map_err(|error| FolderError::Failed(format!("{error:#}")))?
    }

    async fn home(&self, _: &Volume, _: HomeOp, _: Purpose) -> Result<Vec<Block>, ArrayError> {
        unreachable!("only layered disks are read")
    }
}
