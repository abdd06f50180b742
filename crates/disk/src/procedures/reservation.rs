//! Only the log knows whether a token has written, so each takeover notes that in the head (A2, A7).

use super::array::Array;
use super::inherit::Inheritance;
use super::queries::read_as_owner;
use crate::interface::command::{CommandError, Trouble};
use crate::interface::head::Head;
use crate::runtime::signal::race;
use crate::state::disk::{Aim, Disk};
use crate::state::log::Piece;
use crate::state::stream::Pending;
use blockpool_block::{DiskId, Token};
use blockpool_store::{Io, PageCache, Position, View};

/// What the head should say, if the sealed log shows that its current token has written.
pub(super) async fn after_log(disk: &Disk, head: &Head, aim: &Aim, log: &Inheritance) -> Option<Head> {
    let noted = head.after_write(disk.site_floor.get() >= Head::VERSION_FLOOR);
    // These two aims leave no last writer.
    let noted = noted.filter(|_| !matches!(aim, Aim::Reopen(_) | Aim::Clear { .. }))?;
    let has_written = match log.has_new_write {
        Some(told) => told,
        None => Box::pin(folder_may_have_write(&Array::of(disk), &disk.pages, disk.id(), head, log.mark)).await,
    };
    has_written.then_some(noted)
}

/// Writes the first block again as it is, unless this epoch has had a write. The next takeover finds that like the guest's.
pub(super) async fn use_up(disk: &Disk, token: Token) -> Result<Head, CommandError> {
    let head = disk.state().serving().map(|owner| owner.head.clone()).ok_or(Trouble::Contended)?;
    if head.reserved() != Some(token) {
        return Ok(head);
    }
    if head.peers().len() < disk.config.replicas {
        return Err(Trouble::PeerFailed.into());
    }
    let epoch = head.epoch;
    let write = async {
        let first = read_as_owner(disk, epoch, 0..1).await.and_then(|mut blocks| blocks.pop());
        if let Some(owner) = disk.state().owner_of(epoch).filter(|owner| !owner.stream.has_new_write()) {
            let first = first.ok_or(Trouble::Damaged("its first block can't be read".into()))?;
            let mut piece = Piece::new(&disk.memory.own, false);
            piece.push(0..1, disk.memory.store.pin(first));
            owner.stream.number(disk, Pending { piece, parts: Vec::new() });
            disk.touch(disk.id());
        }
        std::future::pending().await
    };
    let ended = disk.until(|state| match state.owner_of(epoch) {
        Some(owner) => (owner.stream.committed() > owner.stream.inherited()).then_some(Ok(())),
        None => Some(Err(Trouble::Contended)),
    });
    race(ended, write).await?;
    Ok(head)
}

/// For a rescue file whose holder has gone, and which ends at `end`. The folder can't tell inherited writes from new
/// ones, so they count too.
pub async fn folder_may_have_write(io: &impl Io, pages: &PageCache, disk: DiskId, head: &Head, end: Position) -> bool {
    if end == head.base {
        return false;
    }
    let logged = async |at| View::open(io, pages, disk, at).await.ok().map(|view| view.logged_bytes());
    let before = logged(head.base).await;
    before.is_none() || before != logged(end).await
}
