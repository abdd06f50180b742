//! Answers what only a disk's newest state can answer: as its owner, through its owner, or from a closed folder
//! (S2, D8).
//!
//! Each waiting read has room for its largest branch, and thousands may wait. So the rare large branches are boxed.

use super::array::{self, Array};
use super::ask::{REPEAT_AFTER, forward};
use super::stored::{Gathering, survey};
use super::watch;
use super::witness::look;
use crate::interface::cause::Cause;
use crate::interface::head::{Head, Tenure};
use crate::interface::message::{Answer, Finding, MESSAGE_BLOCKS, Message, Query, Question};
use crate::runtime::io::Backoff;
use crate::runtime::signal::{Finally, race};
use crate::state::disk::{Disk, State};
use crate::state::lease::LEASE_HELD;
use crate::state::marks::needs_write_back;
use blockpool_block::{Block, BlockRange, Fill, Incarnation, Survey};
use blockpool_store::{Epoch, Position, Purpose, View};
use futures::FutureExt;
use futures::future::join_all;

/// The array may fail a request that works the next time.
const READ_TRIES: usize = 3;

/// Waits for as long as the disk does. Gives the head under which it was answered, and None for a deleted disk.
pub(crate) async fn query(disk: &Disk, query: &Query) -> Option<(Head, Finding)> {
    let (mut backoff, mut failures) = (Backoff::default(), 0);
    loop {
        let known = disk.state().head().cloned();
        let attempt = async {
            let found = match &known {
                None => None,
                Some(head) => match head.tenure {
                    Tenure::Deleted => return Some(None),
                    Tenure::Closed => Box::pin(while_closed(disk, head, query)).await,
                    Tenure::Open { owner, .. } if owner == disk.io.me => {
                        // Otherwise a handshake has brought back a head whose end this host has forgotten (S8).
                        let has_log = disk.state().epochs().any(|epoch| epoch == head.epoch);
                        if has_log { Some(as_owner(disk, head.epoch, query).await) } else { None }
                    }
                    Tenure::Open { owner, .. } => {
                        Box::pin(through_owner(disk, head, owner, query, &mut failures)).await
                    }
                },
            };
            if found.is_none() {
                Box::pin(look(disk)).await.ok();
                backoff.wait(&disk.io).await;
            }
            found.map(Some)
        };
        let has_moved = disk.until(|state| (state.head() != known.as_ref()).then_some(None));
        if let Some(found) = race(attempt, has_moved).await {
            return known.zip(found);
        }
    }
}

/// None if a block can't be read, or the disk has been deleted.
pub(crate) async fn read(disk: &Disk, range: BlockRange) -> Option<Vec<Block>> {
    let starts = range.clone().step_by(MESSAGE_BLOCKS);
    let parts = join_all(starts.map(|start| async move {
        let part = start..range.end.min(start + MESSAGE_BLOCKS as u64);
        match query(disk, &Query::Read(part.clone())).await? {
            (_, Finding::Blocks(blocks)) if blocks.len() as u64 == part.end - part.start => Some(blocks),
            (_, Finding::PastEnd) => None,
            _ => {
                disk.state().troubles.read_failed_at = Some(disk.io.now());
                None
            }
        }
    }));
    Some(parts.await.into_iter().collect::<Option<Vec<_>>>()?.concat())
}

async fn through_owner(
    disk: &Disk,
    head: &Head,
    owner: Incarnation,
    query: &Query,
    failures: &mut u32,
) -> Option<Finding> {
    if planted!(ReaderTakesOver) {
        disk.change(|state| state.stuck_at = Some(head.epoch));
    }
    disk.io.stats().reads_forwarded += u64::from(matches!(query, Query::Read(_)));
    let answer = forward(disk, owner, head.epoch, query, *failures).await;
    *failures = if answer.is_none() { *failures + 1 } else { 0 };
    match answer {
        Some(Answer::Found(finding)) => {
            if let Finding::Blocks(blocks) = &finding {
                disk.note_wait(Cause::OtherHosts, blocks.len());
            }
            return Some(finding);
        }
        None if !disk.peers.borrow().is_member(owner) => disk.change(|state| state.stuck_at = Some(head.epoch)),
        _ => {}
    }
    None
}

async fn while_closed(disk: &Disk, head: &Head, query: &Query) -> Option<Finding> {
    let opened = array::open(disk, head.base).await;
    disk.state().troubles.folder = opened.clone().err().map(Into::into);
    let view = opened.inspect_err(|_| disk.notify()).ok()?;
    let finding = match query {
        Query::Read(range) => {
            let mut gathering = Gathering::new(range.start, vec![None; (range.end - range.start) as usize]);
            gather(disk, &view, &mut gathering).await;
            gathering.finish().map_or_else(|| failure(&view, range), Finding::Blocks)
        }
        Query::Survey(range) => {
            Finding::Survey(survey(disk, &view, range.clone(), Survey::from_iter([(range.end, Fill::Below)])).await)
        }
        Query::Describe => Finding::Description(Box::new(view.description().clone())),
        Query::WriteBack | Query::WriteBackTo(_) if needs_write_back(&view) => {
            disk.change(|state| state.stuck_at = Some(head.epoch));
            return None;
        }
        Query::Copies(_) => Finding::Safe,
        Query::Flush | Query::WriteBack | Query::WriteBackTo(_) => Finding::Durable(head.base),
    };
    if planted!(ClosedReadUnconfirmed) {
        return Some(finding);
    }
    // Only a later owner deletes files or writes the home volume, so this also vouches for failures.
    if is_worth_watching(disk, query) || watch::is_unbroken(disk, head.epoch) {
        watch::confirm(disk, head.epoch).await;
        return Some(finding);
    }
    (Box::pin(look(disk)).await.ok()? == *head).then_some(finding)
}

/// A client's read is seldom its last. A writer's is followed by a takeover.
fn is_worth_watching(disk: &Disk, query: &Query) -> bool {
    let state = disk.state();
    matches!(query, Query::Read(_) | Query::Survey(_)) && !state.connections.is_empty() && !state.has_writer()
}

fn failure(view: &View, read: &BlockRange) -> Finding {
    if read.end > view.description().blocks() { Finding::PastEnd } else { Finding::Unreadable }
}

pub(crate) async fn gather(disk: &Disk, view: &View, gathering: &mut Gathering) {
    if gathering.range().end > view.description().blocks() {
        return;
    }
    let mut backoff = Backoff::default();
    for tries_left in (0..READ_TRIES).rev() {
        gathering.fill_from(disk, view).await;
        if gathering.is_whole() || tries_left == 0 {
            return;
        }
        backoff.wait(&disk.io).await;
    }
}

fn view_of(state: &State, epoch: Epoch) -> Option<View> {
    state.serving().filter(|owner| owner.head.epoch == epoch && !state.awaits_replacement())?.view().cloned()
}

/// Guests ask for a flush only under one of these switches, and then keep their logs short.
fn is_of_drain(disk: &Disk, query: &Query) -> bool {
    let switches = disk.state().switches();
    match query {
        Query::Flush => !switches.durable_flush && !switches.write_through,
        _ => matches!(query, Query::WriteBackTo(_)),
    }
}

/// Never ends once the owner has been sealed.
pub(crate) async fn as_owner(disk: &Disk, epoch: Epoch, query: &Query) -> Finding {
    let _draining = is_of_drain(disk, query).then(|| {
        disk.state().drains += 1;
        Finally(|| disk.change(|state| state.drains -= 1))
    });
    let finding = match query {
        Query::Read(range) => match read_as_owner(disk, epoch, range.clone()).await {
            Some(blocks) => Finding::Blocks(blocks),
            None => failure(&disk.until(|state| view_of(state, epoch)).await, range),
        },
        Query::Survey(range) => {
            let begin = |state: &mut State| Some((view_of(state, epoch)?, state.serving()?.log.survey(range.clone())));
            let (view, in_log) = disk.until(begin).await;
            Finding::Survey(survey(disk, &view, range.clone(), in_log).await)
        }
        Query::Describe => {
            // A growth that doesn't count may yet be lost.
            let counted = |state: &mut State| {
                view_of(state, epoch)?;
                Some(state.owner_of(epoch)?.marks.as_ref()?.counted().view.clone())
            };
            Finding::Description(Box::new(disk.until(counted).await.description().clone()))
        }
        Query::Copies(range) => confirm_copies(disk, epoch, range).await,
        Query::Flush => make_durable(disk, epoch, false, log_committed(disk, epoch)).await,
        Query::WriteBack => make_durable(disk, epoch, true, log_committed(disk, epoch)).await,
        Query::WriteBackTo(position) => make_durable(disk, epoch, true, async { *position }).await,
    };
    confirm_ownership(disk, epoch).await;
    finding
}

/// Ends once this host is known to have been the owner at some moment since the call (S2).
pub(crate) async fn confirm_ownership(disk: &Disk, epoch: Epoch) {
    confirm_ownership_since(disk, epoch, disk.io.serial()).await;
}

/// The same, for some moment since this serial number was drawn.
pub(crate) async fn confirm_ownership_since(disk: &Disk, epoch: Epoch, mut since: u64) {
    if disk.state().owner_of(epoch).is_some_and(|owner| owner.head.is_alone) {
        return watch::confirm(disk, epoch).await;
    }
    let has_lease = || disk.state().has_lease(disk, epoch);
    let leased = async {
        loop {
            disk.leased.until(|| has_lease().then_some(())).await;
            if !disk.config.clock_may_stop
                || Box::pin(disk.io.within(REPEAT_AFTER, share_question(disk, epoch, since))).await.is_some()
            {
                return;
            }
            since = disk.io.serial();
        }
    };
    let found = async {
        // Peers that have given a lease are likely to answer, and a look costs far more.
        if disk.config.clock_may_stop && has_lease() && !peers_of(disk, epoch).is_empty() {
            disk.io.sleep(REPEAT_AFTER).await;
        }
        let mut backoff = Backoff::default();
        while !Box::pin(look(disk)).await.is_ok_and(|head| head.epoch == epoch) {
            backoff.wait(&disk.io).await;
        }
    };
    race(leased, found).await;
}

fn peers_of(disk: &Disk, epoch: Epoch) -> Vec<Incarnation> {
    disk.state().owner_of(epoch).map_or_else(Vec::new, |owner| owner.head.peers().to_vec())
}

/// One question serves all reads that came before it was sent.
fn share_question(disk: &Disk, epoch: Epoch, since: u64) -> impl Future<Output = ()> + use<> {
    let state = &mut *disk.state();
    let last = state.owner_of(epoch).and_then(|owner| owner.question.as_ref());
    last.filter(|(asked, _)| *asked > since).and_then(|(_, question)| question.upgrade()).unwrap_or_else(|| {
        let handle = disk.clone();
        let question = async move { hear_from_peers(&handle, epoch).await }.boxed_local().shared();
        if let Some(owner) = state.owner_of(epoch) {
            owner.question = question.downgrade().map(|question| (disk.io.serial(), question));
        }
        question
    })
}

/// Ends only if there are peers, and each says that its log is unsealed. That needs no clock: a takeover seals one (S6).
async fn hear_from_peers(disk: &Disk, epoch: Epoch) {
    let is_unsealed = async |peer| {
        let tag = disk.io.serial();
        disk.io.send(peer, Message::Ask { tag, log: disk.log_id(epoch), question: Question::Unsealed });
        matches!(disk.io.host_calls.wait(tag).await, Answer::Unsealed)
    };
    let answers = join_all(peers_of(disk, epoch).into_iter().map(is_unsealed)).await;
    if answers.is_empty() || answers.contains(&false) || view_of(&disk.state(), epoch).is_none() {
        std::future::pending().await
    }
}

/// The log and the view are taken at one moment. If the view's files have gone or its home blocks have been rewritten
/// since, a newer view shows that, and the read starts again (D1).
pub(crate) async fn read_as_owner(disk: &Disk, epoch: Epoch, range: BlockRange) -> Option<Vec<Block>> {
    loop {
        let begin = |state: &mut State| Some((view_of(state, epoch)?, state.serving()?.log.read(range.clone())));
        let (view, in_log) = disk.until(begin).await;
        disk.io.stats().blocks_from_log += in_log.iter().flatten().count() as u64;
        let mut gathering = Gathering::new(range.start, in_log);
        gather(disk, &view, &mut gathering).await;
        if gathering.is_whole() && gathering.unchecked.is_empty() {
            return gathering.finish();
        }
        confirm_ownership(disk, epoch).await;
        let newest = disk.until(|state| view_of(state, epoch)).await;
        if range.end > view.description().blocks().min(newest.description().blocks()) {
            return None;
        }
        let locate = async |view: &View| view.locate(&Array::of(disk), range.clone(), Purpose::GuestRead).await;
        if newest.position() == view.position() || gathering.is_whole() && locate(&newest).await == locate(&view).await
        {
            gathering.unchecked.remember(disk, &newest);
            return gathering.finish();
        }
    }
}

/// A lease outlasts the peer that gave it, so only one that was asked for later shows that the peer still has the log.
async fn confirm_copies(disk: &Disk, epoch: Epoch, range: &BlockRange) -> Finding {
    let in_log = disk.until(|state| Some(state.owner_of(epoch)?.log.survey(range.clone()))).await;
    if in_log != Survey::from_iter([(range.end, Fill::Below)]) {
        let later = disk.io.now() + LEASE_HELD;
        let is_held = || disk.state().owner_of(epoch)?.stream.has_lease_at(disk, later).then_some(());
        race(disk.leased.until(is_held), async { _ = log_committed(disk, epoch).await }).await;
    }
    Finding::Safe
}

/// Gives a position that holds all that is committed now.
async fn log_committed(disk: &Disk, epoch: Epoch) -> Position {
    let hurry = |state: &mut State| {
        state.serving()?;
        let owner = state.owner_of(epoch)?;
        owner.hurried = owner.stream.committed();
        Some(owner.hurried)
    };
    let target = disk.until(hurry).await;
    disk.notify();
    let logged = disk.until(|state| {
        let newest = state.owner_of(epoch)?.marks.as_ref()?.newest();
        (newest.through >= target).then(|| newest.position())
    });
    logged.await
}

/// Waits until the target is reported as durable (S4, D3).
async fn make_durable(disk: &Disk, epoch: Epoch, at_home: bool, target: impl Future<Output = Position>) -> Finding {
    let _waiting = disk.wait_for_array(at_home);
    if at_home && disk.state().home_waiters == 1 {
        disk.change(|state| state.owner_of(epoch).map(|owner| owner.awaited_at_home = None));
    }
    let target = target.await;
    if at_home && let Some(owner) = disk.state().owner_of(epoch) {
        owner.awaited_at_home = owner.awaited_at_home.into_iter().chain([target]).min();
    }
    let durable = disk.until(|state| {
        let marks = state.owner_of(epoch)?.marks.as_ref()?;
        let position = marks.recorded();
        (position >= target && (!at_home || marks.is_at_home(target))).then_some(position)
    });
    Finding::Durable(durable.await)
}

/// Ends if these blocks, as they are committed now, reach the home volume although write-back fails on others (D1).
pub(crate) async fn reaches_home_alone(disk: &Disk, range: Option<BlockRange>) {
    let Some(range) = range else { return std::future::pending().await };
    let watch = async |epoch| {
        let (logged, mut seen) = (log_committed(disk, epoch).await, None);
        loop {
            let counted = disk.until(|state| {
                let marks = state.owner_of(epoch)?.marks.as_ref()?;
                let view = &marks.counted().view;
                (marks.recorded() >= logged && seen != Some(view.checkpoint())).then(|| view.clone())
            });
            let view = counted.await;
            if view.has_at_home(&Array::of(disk), range.clone()).await {
                confirm_ownership(disk, epoch).await;
                return true;
            }
            seen = Some(view.checkpoint());
        }
    };
    loop {
        let epoch = disk.until(|state| state.troubles.job.as_ref().and(state.serving()).map(|it| it.head.epoch)).await;
        let is_sealed = disk.until(|state| state.owner_of(epoch).is_none().then_some(false));
        if race(Box::pin(watch(epoch)), is_sealed).await {
            return;
        }
    }
}
