//! Operations on disks' folders, on whichever back end is in use.

use crate::files::Direction;
use crate::read_buffers::Admission;
use crate::{Array, Backend, Error, until_reachable};
use blockpool_block::{FolderError, FolderOp, FolderReply, FolderResult, Payload, VolumeId};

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
            let result = match &op {
                FolderOp::Read { folder, file, bytes } if !bytes.is_empty() => {
                    let read = |length: usize, admission: Admission| {
                        let (array, bytes) = (&array, bytes.start..bytes.start + length as u64);
                        let op = FolderOp::Read { folder: *folder, file: file.clone(), bytes };
                        async move {
                            match until_reachable(|| array.attempt_on_folder(&op, admission.clone())).await? {
                                FolderReply::Bytes(bytes) => Ok(bytes),
                                other => unreachable!("a read of a file gave {other:?}"),
                            }
                        }
                    };
                    let length = (bytes.end - bytes.start) as usize;
                    array.admit(VolumeId(folder.disk().0), length, read).await.map(FolderReply::Bytes)
                }
                _ => until_reachable(|| array.attempt_on_folder(&op, Admission::default())).await,
            };
            result.map_err(|error| match error {
                Error::NotFound(_) => FolderError::Missing,
                Error::Refused(_) => FolderError::Full,
                other => FolderError::Failed(other.to_string()),
            })
        }
    }

    /// Fails with `Unreachable` or `NoMarker` only if it may be repeated.
    async fn attempt_on_folder(&self, op: &FolderOp, admission: Admission) -> Result<FolderReply, Error> {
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
        let op = op.clone();
        self.on_thread(VolumeId(disk), direction, admission, move || files.folder(&op)).await
    }
}
