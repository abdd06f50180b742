//! A connection that carries operations on disks' folders. Each takes effect at the end of its time, also if the
//! client has gone by then.

use super::MountFault;
use super::budget::Work;
use super::state::Array;
use blockpool_array::MOST_FOLDER_BYTES;
use blockpool_array::command::{FolderAnswer, FolderCall, folder_frames};
use blockpool_block::{FolderError, FolderOp, FolderReply, FolderResult, Payload, Room};
use blockpool_nbd::Command;
use futures::future::join_all;
use futures::{SinkExt, TryStreamExt};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use tokio::net::TcpStream;
use tokio::sync::{Mutex, Semaphore};

pub(super) async fn serve(stream: TcpStream, array: Arc<Array>, is_metered: bool, most_ops: usize) -> io::Result<()> {
    let (outgoing, mut incoming) = folder_frames(stream);
    let (outgoing, room) = (Arc::new(Mutex::new(outgoing)), Arc::new(Semaphore::new(most_ops)));
    while let Some(frame) = incoming.try_next().await? {
        let FolderCall { id, op } = postcard::from_bytes(&frame).map_err(io::Error::other)?;
        let work = work_of(&op);
        let permit = room.clone().acquire_many_owned(work.ops()).await.expect("it is never closed");
        let first = is_metered.then(|| array.spend(work));
        let (array, outgoing) = (array.clone(), outgoing.clone());
        tokio::spawn(async move {
            let result = match first {
                Some(first) => {
                    first.await;
                    join_all((0..further_requests(&array, &op).await).map(|_| array.spend(work))).await;
                    run_with_faults(&array, op).await
                }
                None => run(&array, op).await,
            };
            let answer = FolderAnswer { id, result };
            let frame = postcard::to_stdvec(&answer).expect("an answer can be encoded");
            // If the client has gone, the reading side notices.
            _ = outgoing.lock().await.send(frame.into()).await;
            drop(permit);
        });
    }
    Ok(())
}

async fn run_with_faults(array: &Arc<Array>, op: FolderOp) -> FolderResult {
    use FolderOp::{Create, CreateFrom, KeepGivenUp, MakeDraft, Publish, Write};
    let (path, aspect) = (path_of(array, &op), work_of(&op).aspect());
    array.wait_while_hung(&path, aspect).await;
    if array.has_fault(MountFault::Fail, &path, aspect) {
        return Err(FolderError::Failed("Input/output error".to_owned()));
    }
    let is_full = array.has_fault(MountFault::Full, &path, aspect);
    if is_full
        && matches!(
            op,
            Create { .. } | CreateFrom { .. } | Write { .. } | MakeDraft { .. } | Publish { .. } | KeepGivenUp { .. }
        )
    {
        return Err(FolderError::Full);
    }
    match run(array, op).await? {
        FolderReply::Room(room) if is_full => Ok(FolderReply::Room(Room { free_bytes: 0, ..room })),
        reply => Ok(reply),
    }
}

/// What the operation is addressed to.
fn path_of(array: &Array, op: &FolderOp) -> PathBuf {
    use FolderOp::{ConfirmHead, Flush, Read, ReadBack, ReadHead, SwapHead, Write};
    let folder = op.folder().map_or_else(|| array.folders.root.clone(), |folder| array.folders.path_of(folder));
    match op {
        ReadHead { .. } | ConfirmHead { .. } | SwapHead { .. } => folder.join("head"),
        Read { file, .. } | ReadBack { file, .. } | Write { file, .. } | Flush { file, .. } => folder.join(&**file),
        _ => folder,
    }
}

async fn run(array: &Arc<Array>, op: FolderOp) -> FolderResult {
    let array = array.clone();
    tokio::task::spawn_blocking(move || array.folders.run(&op)).await.expect("it doesn't panic")
}

fn work_of(op: &FolderOp) -> Work {
    let of = |command, length: u64| Work { command, length: length.min(MOST_FOLDER_BYTES as u64) as u32 };
    match op {
        FolderOp::Read { bytes, .. } | FolderOp::ReadBack { bytes, .. } => {
            of(Command::Read, bytes.end.saturating_sub(bytes.start))
        }
        FolderOp::Write { payload, .. } => {
            of(Command::Write, payload.iter().map(Payload::length).sum::<usize>() as u64)
        }
        FolderOp::Flush { .. } => of(Command::Flush, 0),
        _ => Work::OTHER,
    }
}

/// A file server removes a folder's files one by one.
async fn further_requests(array: &Arc<Array>, op: &FolderOp) -> usize {
    let FolderOp::RemoveFolder { folder } = *op else { return 0 };
    match run(array, FolderOp::ListFiles { folder }).await {
        Ok(FolderReply::Files(files)) => files.len(),
        _ => 0,
    }
}

impl Array {
    /// Takes a place in the queue at once, and counts the work when it has taken its time.
    fn spend(&self, work: Work) -> impl Future<Output = ()> + use<> {
        let (turn, meter) = (self.budget.spend(work), self.meter.clone());
        async move {
            turn.await;
            meter.count(work);
        }
    }
}
