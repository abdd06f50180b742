//! Step 1 of a takeover: seals one holder of a head and takes its log, or takes a rescue file (S6).

use super::array::Array;
use super::ask::{REPEAT_AFTER, ask_patiently};
use super::rescue;
use super::witness::read_head;
use crate::interface::command::Trouble;
use crate::interface::head::{Head, Tenure};
use crate::interface::message::{Answer, Message, Page, Question};
use crate::runtime::signal::race;
use crate::state::disk::{Disk, State};
use crate::state::log::{Piece, Unheld};
use crate::state::mirror::Sealed;
use blockpool_block::Incarnation;
use blockpool_store::{Epoch, Position};
use futures::future::join;
use std::time::Duration;

/// The guest waits meanwhile, since its log is sealed. An array that hangs shows as little as one that fails.
const CONFIRM_WITHIN: Duration = Duration::from_secs(5);

pub(crate) struct Inheritance {
    pub mark: Position,
    pub pieces: Vec<Piece>,
    /// The holder that was sealed.
    pub source: Option<Incarnation>,
    pub is_home_quiet: bool,
    /// Whether the sealed epoch has had a write of its own. None if no holder has told.
    pub has_new_write: Option<bool>,
}

impl Inheritance {
    pub fn of(mark: Position) -> Inheritance {
        Inheritance { mark, pieces: Vec::new(), source: None, is_home_quiet: false, has_new_write: None }
    }
}

/// An owner that answers is the best to seal, since it has no lease to wait out and has every write.
pub(crate) async fn inherit(disk: &Disk, head: &Head) -> Result<Inheritance, Trouble> {
    let Tenure::Open { owner, .. } = head.tenure else { return Ok(Inheritance::of(head.base)) };
    let (me, now) = (disk.io.me, disk.io.now());
    let seems_alive = |host: &Incarnation| {
        let peers = disk.peers.borrow();
        *host == me || peers.is_member(*host) && !peers.detector.has_link_just_broken(now, *host)
    };
    let (mut likely, unlikely): (Vec<_>, Vec<_>) = head.holders().partition(seems_alive);
    let is_sealed_here = disk.state().sealed.contains_key(&head.epoch);
    likely.sort_by_key(|host| (is_sealed_here && *host != me, *host != owner, *host != me));
    for holder in likely {
        if let Some(log) = take_from(disk, head, holder).await? {
            return Ok(log);
        }
    }
    let rescued = take_rescue(disk, head).await;
    if let Ok(Some(position)) = rescued {
        return Ok(Inheritance::of(position));
    }
    for holder in unlikely {
        if let Some(log) = take_from(disk, head, holder).await? {
            return Ok(log);
        }
    }
    let has_member = head.holders().any(|host| host != me && disk.peers.borrow().is_member(host));
    disk.state().late_logs += u32::from(has_member);
    Err(rescued.map_or_else(Trouble::from, |_| Trouble::NoHolder(head.holders().collect())))
}

async fn take_rescue(disk: &Disk, head: &Head) -> blockpool_store::Result<Option<Position>> {
    blockpool_store::take_rescue(&Array::of(disk), disk.id(), head.epoch, disk.config.store).await
}

/// Like [`inherit`], but fails if the folder lacks the log's mark. A new head in a folder that has gone back would make
/// the right copy an old one (D2), which only a delete needn't mind.
pub(crate) async fn inherit_confirmed(disk: &Disk, head: &Head, deletes: bool) -> Result<Inheritance, Trouble> {
    let log = inherit(disk, head).await?;
    if deletes {
        return Ok(log);
    }
    let lacks_mark = async { log.mark != head.base && is_seen_to_lack(disk, log.mark).await };
    match join(rescue_to_prefer(disk, head, &log), lacks_mark).await {
        (Some(rescue), false) => return Ok(from_rescue(head, rescue, log)),
        (None, false) => return Ok(log),
        (_, true) => {}
    }
    // A later owner deletes this one's files.
    if read_head(disk).await? != *head {
        return Err(Trouble::Contended);
    }
    if log.mark.is_rescue()
        && let Some(position) = take_rescue(disk, head).await?
    {
        return Ok(if position == log.mark { log } else { Inheritance::of(position) });
    }
    Err(Trouble::Damaged(format!("its batch at {:?} (epoch/segment/block) is missing, damaged or old", log.mark)))
}

/// An export may have ended at another holder's rescue. Going on from this log's mark would take the array back (P7).
async fn rescue_to_prefer(disk: &Disk, head: &Head, log: &Inheritance) -> Option<Position> {
    // No holder has more than the owner.
    if log.source.is_none() || log.source == head.owner() && log.pieces.is_empty() {
        return None;
    }
    let array = Array::of(disk);
    let found = disk.io.within(CONFIRM_WITHIN, blockpool_store::find_sound_rescue(&array, disk.id(), head.epoch)).await;
    found?.ok()?.filter(|rescue| *rescue != log.mark)
}

/// An owner's log stays on top, so that its writes in doubt need not be sent again. That takes it in one batch, since a
/// part of it would put old over new.
fn from_rescue(head: &Head, rescue: Position, log: Inheritance) -> Inheritance {
    if log.source != head.owner() || log.pieces.iter().skip(1).any(|piece| piece.starts_cut) {
        return Inheritance { is_home_quiet: log.is_home_quiet, ..Inheritance::of(rescue) };
    }
    Inheritance { mark: rescue, ..log }
}

async fn is_seen_to_lack(disk: &Disk, mark: Position) -> bool {
    disk.io.within(CONFIRM_WITHIN, blockpool_store::lacks(&Array::of(disk), disk.id(), mark)).await == Some(true)
}

/// None if the holder is silent or lacks the log.
async fn take_from(disk: &Disk, head: &Head, holder: Incarnation) -> Result<Option<Inheritance>, Trouble> {
    let found =
        if holder == disk.io.me { Ok(take_own(disk, head.epoch).await) } else { pull(disk, head, holder).await };
    if disk.state().head().is_some_and(|known| known.epoch.number > head.epoch.number) {
        return Err(Trouble::Contended);
    }
    found
}

/// Says whether this host has the log.
fn seal_for_taker(disk: &Disk, epoch: Epoch) -> bool {
    let is_held = disk.seal(epoch);
    if disk.state().sealed.get(&epoch).is_some_and(Sealed::needs_rescue_first) {
        rescue::begin(disk, epoch);
    }
    is_held
}

async fn take_own(disk: &Disk, epoch: Epoch) -> Option<Inheritance> {
    seal_for_taker(disk, epoch).then_some(())?;
    let ready_at = |state: &State| state.sealed.get(&epoch).map(Sealed::ready_at);
    disk.when_due(|state| Some((ready_at(state).unwrap_or_default(), ()))).await;
    let state = &mut *disk.state();
    let sealed = state.sealed.get_mut(&epoch)?;
    sealed.take_over_at = disk.io.now();
    let pieces = sealed.pieces.iter_mut().map(|piece| piece.pass_on(&disk.memory)).collect();
    let has_new_write = Some(sealed.has_new_write);
    Some(Inheritance { pieces, source: Some(disk.io.me), has_new_write, ..Inheritance::of(sealed.mark) })
}

async fn pull(disk: &Disk, head: &Head, holder: Incarnation) -> Result<Option<Inheritance>, Trouble> {
    let holds_much = head.holders().any(|holder| holder == disk.io.me);
    let (mut log, mut by_fingerprint) =
        (Inheritance { source: Some(holder), ..Inheritance::of(head.base) }, holds_much);
    loop {
        let question = Question::Page { index: log.pieces.len() as u32, by_fingerprint };
        let Some(Answer::Page(page)) = ask_patiently(disk, holder, head.epoch, question).await else { return Ok(None) };
        let Page { mark, pages, writes, is_home_quiet, has_new_write } = page;
        (log.mark, log.is_home_quiet, log.has_new_write) = (mark, is_home_quiet, Some(has_new_write));
        if pages == 0 {
            // Its rescue may have ended since the page before.
            log.pieces.clear();
            return Ok(Some(log));
        }
        let copy_bytes = log.pieces.iter().map(Piece::bytes).sum();
        match Piece::receive(disk.io.now(), &disk.memory, &disk.memory.inherited, writes, copy_bytes) {
            Ok(piece) => {
                log.pieces.push(piece);
                by_fingerprint = holds_much;
            }
            Err(Unheld::LacksBlock) if by_fingerprint => by_fingerprint = false,
            Err(Unheld::LacksBlock | Unheld::Malformed) => return Ok(None),
            Err(Unheld::NoRoom) => return Err(ask_for_rescue(disk, head.epoch, log.source)),
        }
        if log.pieces.len() >= pages as usize {
            return Ok(Some(log));
        }
    }
}

/// The holder's side of `pull`.
pub(crate) fn page(disk: &Disk, epoch: Epoch, index: u32, by_fingerprint: bool) -> Answer {
    let is_held = seal_for_taker(disk, epoch);
    let (state, now) = (&mut *disk.state(), disk.io.now());
    let head = state.head().cloned();
    if !is_held {
        return Answer::NotHere(head.map(Box::new));
    }
    let is_home_quiet = head.is_some_and(|head| head.epoch == epoch && state.is_home_quiet(disk, head.home_writer));
    let sealed = state.sealed.get_mut(&epoch).expect("it has just been sealed");
    sealed.wait_for_taker(now);
    if now < sealed.ready_at() {
        return Answer::Working;
    }
    let writes =
        sealed.pieces.get(index as usize).map(|piece| piece.to_send(now, |_| by_fingerprint)).unwrap_or_default();
    Answer::Page(Page {
        mark: sealed.mark,
        pages: sealed.pieces.len() as u32,
        writes,
        is_home_quiet,
        has_new_write: sealed.has_new_write,
    })
}

/// Once the file is whole, the sealed log has no writes, and any host can take it (D7).
pub(crate) fn ask_for_rescue(disk: &Disk, epoch: Epoch, holder: Option<Incarnation>) -> Trouble {
    match holder {
        Some(holder) if holder != disk.io.me => disk.io.send(holder, Message::Rescue(disk.log_id(epoch))),
        _ => rescue::begin(disk, epoch),
    }
    Trouble::Rescuing
}

/// Keeps the head's holders from taking over themselves while the work lasts (D7).
pub(crate) async fn while_telling_holders<T>(disk: &Disk, head: &Head, work: impl Future<Output = T>) -> T {
    let tell = async {
        loop {
            disk.io.sleep(REPEAT_AFTER).await;
            head.holders().for_each(|holder| disk.io.send(holder, Message::Taking(disk.log_id(head.epoch))));
        }
    };
    race(work, tell).await
}
