//! One request to the array that a helper makes for another host: both sides of that exchange.

use super::ask::REPEAT_AFTER;
use crate::interface::head::Head;
use crate::interface::message::{Answer, Errand, LogId, MESSAGE_BLOCKS, Message, Question};
use crate::policy::errand_room::Load;
use crate::policy::paths::SILENCE;
use crate::runtime::signal::Finally;
use crate::state::disk::Disk;
use crate::state::shared::Shared;
use blockpool_block::{
    ArrayOp, ArrayReply, BLOCK_BYTES, DiskId, Folder, FolderError, FolderOp, FolderReply, FolderResult, Incarnation,
    Payload,
};
use blockpool_store::Epoch;
use futures::channel::oneshot;
use std::ops::Range;

/// A helper keeps each errand under a disk. Those that read an image belong to none, and go under this id.
pub(crate) const NO_DISK: DiskId = DiskId(u64::MAX);

/// An empty file that is made and deleted, to see whether a folder takes changes.
const PROBE: &str = "probe";

const MESSAGE_BYTES: usize = MESSAGE_BLOCKS * BLOCK_BYTES;

/// Whether the array has answered. Any other failure may be the path's.
pub(super) fn is_answer(result: &FolderResult) -> bool {
    !matches!(result, Err(FolderError::Failed(_)))
}

/// Fails unless the folder takes a new file, or lacks only the room for it.
pub(super) async fn probe(folder: Folder, ask: impl AsyncFn(FolderOp) -> FolderResult) -> Result<(), FolderError> {
    match ask(FolderOp::Create { folder, file: PROBE.into() }).await {
        Ok(_) => ask(FolderOp::Delete { folder, file: PROBE.into() }).await.map(drop),
        Err(FolderError::Full) => Ok(()),
        Err(error) => Err(error),
    }
}

/// None if the helper has failed, refused or fallen silent.
pub(super) async fn send(shared: &Shared, disk: DiskId, helper: Incarnation, errand: &Errand) -> Option<Answer> {
    let Errand::Folder(op @ (FolderOp::Read { bytes, .. } | FolderOp::ReadBack { bytes, .. })) = errand else {
        return exchange(shared, disk, helper, errand).await;
    };
    let mut parts = Vec::new();
    for start in bytes.clone().step_by(MESSAGE_BYTES) {
        let mut part = op.clone();
        if let FolderOp::Read { bytes, .. } | FolderOp::ReadBack { bytes, .. } = &mut part {
            *bytes = start..bytes.end.min(start + MESSAGE_BYTES as u64);
        }
        match exchange(shared, disk, helper, &Errand::Folder(part)).await? {
            Answer::Folder(Ok(FolderReply::Bytes(read))) => {
                let is_last = read.len() < MESSAGE_BYTES;
                parts.push(Payload::Bytes(read));
                if is_last {
                    break;
                }
            }
            other => return Some(other),
        }
    }
    Some(Answer::Folder(Ok(FolderReply::Bytes(Payload::join(&parts)))))
}

/// The errand is sent again whenever the helper says that it lacks it: a full helper has not failed. Silence is held
/// against nobody, since these messages queue behind the pool's.
async fn exchange(shared: &Shared, disk: DiskId, helper: Incarnation, errand: &Errand) -> Option<Answer> {
    let (io, log) = (&shared.io, LogId { disk, epoch: Epoch { number: 0, nonce: 0 } });
    'sends: loop {
        // With a new tag, what the helper has said of the last one can't end this one.
        let (tag, mut heard_at) = (io.serial(), io.now());
        io.send(helper, Message::Ask { tag, log, question: Question::Errand(errand.clone()) });
        loop {
            match io.within(REPEAT_AFTER, io.host_calls.wait(tag)).await {
                Some(Answer::Working) => heard_at = io.now(),
                Some(Answer::NoSuchErrand) => continue 'sends,
                Some(Answer::NotHere(_)) => return None,
                Some(answer) => return Some(answer),
                None if io.now() >= heard_at + SILENCE || shared.peers.borrow().is_silent(helper) => return None,
                None => io.send(helper, Message::Ask { tag, log, question: Question::StillErrand }),
            }
        }
    }
}

/// A long read is sent in parts, one after another.
pub(super) fn load_of(disk: DiskId, errand: &Errand) -> Load {
    Load::of(disk, errand, bytes_of(errand).unwrap_or(0).min(MESSAGE_BYTES))
}

/// The helper's side. It passes nothing on, and says nothing of its own failures. The errand holds its room from now until
/// the array has answered, also if its asker has gone. None if there is no room.
pub(crate) fn run(disk: &Disk, errand: Errand) -> Option<impl Future<Output = Answer> + use<>> {
    let (shared, (answer, answered)) = (disk.shared(), oneshot::channel());
    if !disk.is_path_lost() && bytes_of(&errand).is_some_and(|bytes| bytes <= MESSAGE_BYTES) {
        let load = load_of(disk.id(), &errand);
        if !shared.errands_taken.borrow_mut().take(load) {
            return None;
        }
        disk.io.detach(async move {
            let _release = Finally(|| shared.errands_taken.borrow_mut().give_back(None, load));
            perform(&shared, errand).await.map(|found| answer.send(found));
        });
    }
    Some(async { answered.await.unwrap_or(Answer::NotHere(None)) })
}

/// None for what no host has another do, and for what makes no sense.
fn bytes_of(errand: &Errand) -> Option<usize> {
    use FolderOp::*;
    let length = |range: &Range<u64>| usize::try_from(range.end.checked_sub(range.start)?).ok().filter(|it| *it > 0);
    match errand {
        Errand::ReadHome(volume, range) if range.end > volume.size_bytes.div_ceil(BLOCK_BYTES as u64) => None,
        Errand::ReadHome(_, range) => length(range)?.checked_mul(BLOCK_BYTES),
        Errand::Folder(Read { bytes, .. } | ReadBack { bytes, .. }) => length(bytes),
        Errand::Folder(Write { offset, payload, .. }) => Some(payload.iter().map(Payload::length).sum())
            .filter(|bytes: &usize| bytes.is_multiple_of(BLOCK_BYTES) && offset.is_multiple_of(BLOCK_BYTES as u64)),
        Errand::Folder(ListFolders | Publish { .. } | RemoveFolder { .. } | Close { .. }) => None,
        Errand::Folder(SwapHead { from, to, .. }) => {
            [from, to].into_iter().all(|name| Head::try_from(name.clone()).is_ok()).then_some(0)
        }
        Errand::Folder(_) => Some(0),
    }
}

async fn perform(shared: &Shared, errand: Errand) -> Option<Answer> {
    match errand {
        Errand::Folder(op) => {
            // A listing can't be checked. A mount that is only a copy of the array refuses a new file (R19).
            if let FolderOp::ListFiles { folder } = op
                && let Err(FolderError::Failed(_)) = probe(folder, async |op| shared.io.folder(op).await).await
            {
                return None;
            }
            Some(shared.io.folder(op).await).filter(is_answer).map(Answer::Folder)
        }
        Errand::ReadHome(volume, range) => match shared.io.array(ArrayOp::Read { volume, range }).await {
            Ok(ArrayReply::Blocks(blocks)) => Some(Answer::Home(blocks)),
            _ => None,
        },
    }
}
