//! Operations on disks' folders, on whichever back end is in use.

use crate::files::Direction;
use crate::{Array, Backend, Error, until_reachable};
use blockpool_block::{FolderError, FolderOp, FolderReply, FolderResult, Payload, VolumeId};

/// The longest read or write of a folder's file.
pub const MOST_FOLDER_BYTES: usize = 64 << 20;

impl Array {
    /// Waits for an array that is away. An operation that changes anything is then sent once.
    ///
    /// Blocks are copied before this returns, so that the array's threads never drop one.
    pub fn folder(&self, mut op: FolderOp) -> impl Future<Output = FolderResult> + use<> {
        if let FolderOp::Write { payload, .. } = &mut op {
            *payload = vec![Payload::Bytes(Payload::join(payload))];
        }
        let array = self.clone();
        async move {
            let attempt = || array.attempt_on_folder(&op);
            let result = match (&array.read_buffers, &op) {
                (Some(buffers), FolderOp::Read { folder, bytes, .. }) => {
                    let read = async {
                        match until_reachable(attempt).await? {
                            FolderReply::Bytes(bytes) => Ok(bytes),
                            other => unreachable!("a read of a file gave {other:?}"),
                        }
                    };
                    let length = bytes.end.saturating_sub(bytes.start) as usize;
                    buffers.admit(VolumeId(folder.disk().0), length, read).await.map(FolderReply::Bytes)
                }
                _ => until_reachable(attempt).await,
            };
            result.map_err(|error| match error {
                Error::NotFound(_) => FolderError::Missing,
                Error::Refused(_) => FolderError::Full,
                other => FolderError::Failed(other.to_string()),
            })
        }
    }

    /// Fails with `Unreachable` or `NoMarker` only if it may be repeated.
    async fn attempt_on_folder(&self, op: &FolderOp) -> Result<FolderReply, Error> {
        let files = match &self.backend {
            Backend::StandIn(stand_in) => return stand_in.folder(op).await,
            Backend::Files(files) => files.clone(),
        };
        let direction = match op {
            FolderOp::Read { .. } => Direction::Read,
            FolderOp::Write { .. } | FolderOp::Flush { .. } => Direction::Write,
            _ => Direction::Names,
        };
        let disk = op.folder().map_or(0, |folder| folder.disk().0);
        let (turn, op) = (self.threads.wait_for_turn(VolumeId(disk), direction).await, op.clone());
        // The turn lasts as long as the thread's work, also if the caller gives up.
        let work = tokio::task::spawn_blocking(move || (files.folder(&op), turn));
        let (result, turn) = work.await.map_err(|error| Error::Failed(error.to_string()))?;
        if result.is_err() && direction == Direction::Read {
            turn.pace_failure().await;
        }
        result
    }
}

/// For an error that `op` has met after it was sent. A change may have landed, so nothing may repeat it.
pub(crate) fn after_sending(op: &FolderOp, error: Error) -> Error {
    match error {
        Error::Unreachable(_) | Error::NoMarker(_) if !op.only_looks() => Error::Failed(error.to_string()),
        other => other,
    }
}
