//! Has another host read, and rename heads, for one that has lost its own path to the array. Its VMs can then be read,
//! migrated and detached (journal/lost-path-to-the-array.md).
//!
//! It doesn't matter who makes these requests, or how often: what is read is checked, and a rename lands only once.

use super::ask::ask_patiently;
use crate::interface::command::Trouble;
use crate::interface::message::{Answer, Errand, MESSAGE_BLOCKS, Question};
use crate::runtime::io::Backoff;
use crate::runtime::signal::race;
use crate::state::disk::Disk;
use crate::state::shared::{Path, Shared};
use blockpool_block::{
    ArrayOp, ArrayReply, ArrayResult, BLOCK_BYTES, BlockRange, Folder, FolderError, FolderOp, FolderResult,
    Incarnation, Time, Volume,
};
use blockpool_store::Epoch;
use std::time::Duration;

/// An array that is only slow answers something within this time, and must not get each request twice.
pub(crate) const SILENCE: Duration = Duration::from_secs(2);

/// An empty file that is made and deleted, to see whether a folder takes changes.
pub(crate) const PROBE: &str = "probe";

/// By this host's own path.
pub(crate) async fn own_folder(shared: &Shared, op: FolderOp) -> FolderResult {
    silent_since(shared);
    let result = shared.io.folder(op).await;
    if !matches!(result, Err(FolderError::Failed(_))) {
        shared.path.set(Path::Answering);
    }
    result
}

fn is_anyones(op: &FolderOp) -> bool {
    let is_probe = matches!(op, FolderOp::Create { file, .. } | FolderOp::Delete { file, .. } if &**file == PROBE);
    is_probe || op.only_looks() || matches!(op, FolderOp::SwapHead { .. })
}

/// The operation must only look, probe, or swap a head.
pub(crate) async fn folder(disk: &Disk, op: FolderOp) -> FolderResult {
    let found = |answer| if let Answer::Folder(result) = answer { Some(result) } else { None };
    let is_answer = |result: &FolderResult| !matches!(result, Err(FolderError::Failed(_)));
    by_any_path(disk, own_folder(disk, op.clone()), is_answer, Errand::Folder(op), found).await
}

pub(crate) async fn read_home(disk: &Disk, volume: Volume, range: BlockRange) -> ArrayResult {
    let own = disk.io.array(ArrayOp::Read { volume: volume.clone(), range: range.clone() });
    let own = async { own.await.inspect(|_| disk.path.set(Path::Answering)) };
    let found = |answer| if let Answer::Home(blocks) = answer { Some(Ok(ArrayReply::Blocks(blocks))) } else { None };
    by_any_path(disk, own, Result::is_ok, Errand::ReadHome(volume, range), found).await
}

/// The other host's side. It says nothing of its own failures.
pub(crate) async fn run_errand(shared: &Shared, errand: Errand) -> Option<Answer> {
    let fits = |range: &BlockRange, most: usize| !range.is_empty() && range.end - range.start <= most as u64;
    match errand {
        Errand::Folder(FolderOp::Read { bytes, .. } | FolderOp::ReadBack { bytes, .. })
            if !fits(&bytes, MESSAGE_BLOCKS * BLOCK_BYTES) =>
        {
            None
        }
        Errand::Folder(FolderOp::ListFiles { .. } | FolderOp::ListFolders) => None,
        Errand::Folder(op) if is_anyones(&op) => {
            let result = own_folder(shared, op).await;
            (!matches!(result, Err(FolderError::Failed(_)))).then_some(Answer::Folder(result))
        }
        Errand::ReadHome(volume, range) if fits(&range, MESSAGE_BLOCKS) => {
            let Ok(ArrayReply::Blocks(blocks)) = shared.io.array(ArrayOp::Read { volume, range }).await else {
                return None;
            };
            Some(Answer::Home(blocks))
        }
        Errand::Folder(_) | Errand::ReadHome(..) => None,
    }
}

/// Call it for a request that is waiting.
fn silent_since(shared: &Shared) -> Time {
    match shared.path.get() {
        Path::SilentSince(since) => since,
        Path::Lost => Time::default(),
        Path::Answering => {
            shared.path.set(Path::SilentSince(shared.io.now()));
            shared.io.now()
        }
    }
}

async fn by_any_path<T>(
    disk: &Disk,
    own: impl Future<Output = T>,
    is_answer: impl Fn(&T) -> bool,
    errand: Errand,
    found: impl Fn(Answer) -> Option<T>,
) -> T {
    let by_detour = async || found(Box::pin(send_errand(disk, errand.clone())).await?);
    if disk.path.get() == Path::Lost
        && let Some(result) = by_detour().await
    {
        return result;
    }
    let after_failure = async {
        let result = own.await;
        if is_answer(&result) { result } else { by_detour().await.unwrap_or(result) }
    };
    let after_silence = async {
        loop {
            disk.io.sleep(SILENCE).await;
            if disk.io.now() >= silent_since(disk) + SILENCE
                && let Some(result) = by_detour().await
            {
                return result;
            }
        }
    };
    race(after_failure, after_silence).await
}

async fn send_errand(disk: &Disk, errand: Errand) -> Option<Answer> {
    let helper = disk.peers.borrow().any_healthy(disk.io.random())?;
    send_errand_to(disk, helper, errand).await
}

/// Whether the array answers one of these hosts now.
pub(crate) async fn answers_any(disk: &Disk, hosts: &[Incarnation]) -> bool {
    for host in hosts {
        let errand = send_errand_to(disk, *host, Errand::Folder(FolderOp::ReadHead { disk: disk.id() }));
        if let Some(Some(Answer::Folder(_))) = disk.io.within(3 * SILENCE, errand).await {
            return true;
        }
    }
    false
}

async fn send_errand_to(disk: &Disk, helper: Incarnation, errand: Errand) -> Option<Answer> {
    ask_patiently(disk, helper, Epoch { number: 0, nonce: 0 }, Question::Errand(errand)).await
}

/// Runs while the path is silent or lost. It finds out whether another host's works, and when this one is back.
pub(crate) async fn test_path(disk: Disk) {
    let try_own = async {
        let mut backoff = Backoff::default();
        loop {
            own_folder(&disk, FolderOp::ReadHead { disk: disk.id() }).await.ok();
            backoff.wait(&disk.io).await;
        }
    };
    let try_others = async {
        loop {
            // The end of a hang that all hosts share must not pass for an answer that only the other one gets.
            let errand = send_errand(&disk, Errand::Folder(FolderOp::ReadHead { disk: disk.id() }));
            let (answer, before) = (errand.await, disk.path.get());
            disk.io.sleep(SILENCE / 4).await;
            if let (Some(Answer::Folder(_)), Path::SilentSince(_)) = (answer, before)
                && disk.path.get() == before
            {
                tracing::warn!("the array answers other hosts, and not this one");
                disk.path.set(Path::Lost);
                return std::future::pending().await;
            }
        }
    };
    race(try_own, try_others).await
}

/// Runs for an owner. While its logging fails, it finds out whether only this host's mount has become read-only.
pub(crate) async fn test_changes(disk: Disk) {
    let folder = Folder::Disk(disk.id());
    let (create, delete) =
        (|| FolderOp::Create { folder, file: PROBE.into() }, || FolderOp::Delete { folder, file: PROBE.into() });
    let fails_here = async || match own_folder(&disk, create()).await {
        Ok(_) => {
            own_folder(&disk, delete()).await.ok();
            false
        }
        Err(error) => matches!(error, FolderError::Failed(_)),
    };
    let works_elsewhere = async || {
        let is_made = matches!(send_errand(&disk, Errand::Folder(create())).await, Some(Answer::Folder(Ok(_))));
        if is_made {
            send_errand(&disk, Errand::Folder(delete())).await;
        }
        is_made
    };
    loop {
        disk.until(|state| matches!(state.troubles.logging, Some(Trouble::Array(_))).then_some(())).await;
        // The second try tells it from the end of a failure that all hosts have shared.
        if Box::pin(async { fails_here().await && works_elsewhere().await && fails_here().await }).await {
            disk.read_only_until.set(disk.io.now() + 3 * SILENCE);
        }
        disk.io.sleep(SILENCE).await;
    }
}
