//! A connection that carries operations on disks' folders. Each takes effect at the end of its time, also if the
//! client has gone by then.

use super::Array;
use super::budget::Work;
use blockpool_array::MOST_FOLDER_BYTES;
use blockpool_array::command::{FolderAnswer, FolderCall, folder_frames};
use blockpool_block::{FolderOp, FolderReply, FolderResult, Payload};
use blockpool_nbd::Command;
use futures::{SinkExt, TryStreamExt};
use std::io;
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
            if let Some(first) = first {
                first.await;
                futures::future::join_all((0..further_requests(&array, &op).await).map(|_| array.spend(work))).await;
            }
            let answer = FolderAnswer { id, result: run(&array, op).await };
            let frame = postcard::to_stdvec(&answer).expect("an answer can be encoded");
            // If the client has gone, the reading side notices.
            _ = outgoing.lock().await.send(frame.into()).await;
            drop(permit);
        });
    }
    Ok(())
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
