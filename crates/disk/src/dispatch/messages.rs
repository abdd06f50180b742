//! Hands the messages that concern one disk to its parts.

use super::table::Table;
use crate::interface::head::Head;
use crate::interface::message::{Answer, Append, Held, Holding, LogId, MESSAGE_BLOCKS, Message, Query, Question};
use crate::procedures::{commands, errand, inherit, pass, queries};
use crate::runtime::signal::race;
use crate::state::disk::{Aim, Disk};
use crate::state::mirror::Mirror;
use blockpool_block::Incarnation;
use blockpool_store::Position;
use std::time::Duration;

/// Each may hold 1 MiB. Those beyond it are asked again.
const MOST_QUERIES: usize = 256;
/// An asker repeats its question several times a second.
const ASKER_SILENCE: Duration = Duration::from_secs(2);

pub(crate) fn handle_append(table: &mut Table, from: Incarnation, append: Append) {
    let Append { log, sequence, opening, is_copy, spent, writes } = append;
    if opening.is_none() && table.get(log.disk).is_none() {
        return;
    }
    let disk = table.get_or_add(log.disk);
    let mut state = disk.state();
    let is_over = state.sealed.contains_key(&log.epoch) || state.head().is_some_and(|head| head.supersedes(log.epoch));
    if let Some(opening) =
        opening.filter(|_| !is_over && !disk.is_leaving() && state.epochs().all(|it| it != log.epoch))
    {
        state.mirrors.insert(log.epoch, Mirror::open(&disk, log, from, opening));
        disk.notify();
    }
    let holding = match state.mirrors.get_mut(&log.epoch).filter(|mirror| mirror.owner == from) {
        Some(mirror) => mirror.append(&disk, sequence, is_copy, writes),
        None if is_over || disk.is_leaving() => Holding::Refused,
        // It has overtaken the first.
        None => return,
    };
    drop(state);
    // Without this piece the taker renames nothing, so no head will name the log (S8).
    if is_copy && holding == Holding::NoRoom {
        disk.abandon(log.epoch);
    }
    let credit = disk.accounts.borrow_mut().credit(&disk.io, &disk.memory, from, spent);
    send_held(&disk, from, log, credit, holding);
    review_spares(&disk, from);
}

fn review_spares(disk: &Disk, owner: Incarnation) {
    if disk.accounts.borrow().may_not_log(owner) {
        disk.notify();
    }
}

fn send_held(disk: &Disk, owner: Incarnation, log: LogId, credit: u64, holding: Holding) {
    let room_bytes = disk.memory.mirror_room_bytes() as u64;
    disk.io.send(owner, Message::Held(Held { log, credit, room_bytes, holding }));
}

pub(crate) fn handle_mark(disk: &Disk, from: Incarnation, log: LogId, position: Position, through: u64) {
    if let Some(mirror) = disk.state().mirrors.get_mut(&log.epoch).filter(|mirror| mirror.owner == from) {
        mirror.raise_mark(position, through);
        review_spares(disk, from);
        if mirror.needless.is_some() {
            disk.notify();
        }
        send_held(disk, from, log, 0, mirror.holding());
    }
}

pub(crate) fn handle_held(disk: &Disk, from: Incarnation, Held { log, credit, room_bytes, holding }: Held) {
    if disk.state().owner_of(log.epoch).is_none_or(|owner| !owner.head.peers().contains(&from)) {
        return;
    }
    disk.peers.borrow_mut().detector.answered(disk.io.now(), from, None);
    if holding == Holding::Refused {
        disk.seal(log.epoch);
    }
    if let Some(owner) = disk.state().owner_of(log.epoch) {
        owner.stream.handle_holding(disk, from, holding);
        if owner.count(disk) || holding == Holding::NoRoom {
            disk.notify();
        }
        disk.touch(disk.id());
    }
    disk.link(from).handle_room(room_bytes);
    if disk.link(from).handle_credit(credit) {
        disk.touch_throttled();
    }
}

pub(crate) fn handle_question(table: &mut Table, from: Incarnation, tag: u64, log: LogId, question: Question) {
    if let Question::Errand(_) = question {
        table.get_or_add(log.disk);
    }
    let answer = match (table.get(log.disk), question) {
        (disk, Question::StillErrand) => {
            Some(disk.and_then(|disk| still_working(disk, from, tag)).unwrap_or(Answer::NoSuchErrand))
        }
        (None, _) => Some(Answer::NotHere(None)),
        (Some(disk), Question::Errand(asked)) => still_working(disk, from, tag).or_else(|| {
            // Without room it is dropped, as its asker finds out by asking again.
            let Some(answer) = errand::run(disk, asked) else { return Some(Answer::Working) };
            answer_later(disk, from, tag, async move |_| answer.await)
        }),
        (Some(disk), Question::Unsealed) => {
            Some(if disk.state().mirrors.contains_key(&log.epoch) { Answer::Unsealed } else { Answer::NotHere(None) })
        }
        (Some(disk), Question::Page { .. }) if disk.io.now() < pass::stays_until(&disk.state()) => {
            Some(Answer::Working)
        }
        (Some(disk), Question::Page { index, by_fingerprint }) => {
            Some(inherit::page(disk, log.epoch, index, by_fingerprint))
        }
        (_, Question::Query(Query::Read(range)))
            if range.is_empty() || range.end - range.start > MESSAGE_BLOCKS as u64 =>
        {
            None
        }
        (Some(disk), Question::Query(query)) => answer_as_owner(disk, from, tag, log, async move |disk| {
            let moved = |head: &Head| (head.epoch != log.epoch).then(|| Answer::NotHere(Some(Box::new(head.clone()))));
            let found = async { Answer::Found(queries::as_owner(disk, log.epoch, &query).await) };
            race(found, disk.until(|state| moved(state.head()?))).await
        }),
        (Some(disk), Question::ChangeAttachments { change, marks, seen }) => {
            answer_as_owner(disk, from, tag, log, async move |disk| {
                Answer::Changed(Box::new(commands::insist(disk, Aim::Attach { change, marks, seen }).await))
            })
        }
    };
    if let Some(answer) = answer {
        table.shared.io.send(from, Message::Answer { tag, answer });
    }
}

fn answer_as_owner(
    disk: &Disk,
    from: Incarnation,
    tag: u64,
    log: LogId,
    work: impl AsyncFnOnce(&Disk) -> Answer + 'static,
) -> Option<Answer> {
    let state = disk.state();
    if state.serving().is_none_or(|owner| owner.head.epoch != log.epoch) && !state.queries.contains_key(&(from, tag)) {
        return Some(Answer::NotHere(state.head().cloned().map(Box::new)));
    }
    drop(state);
    answer_later(disk, from, tag, work)
}

fn still_working(disk: &Disk, from: Incarnation, tag: u64) -> Option<Answer> {
    *disk.state().queries.get_mut(&(from, tag))? = disk.io.now();
    Some(Answer::Working)
}

/// Starts the work once for each tag, and ends it when the asker stops asking.
fn answer_later(
    disk: &Disk,
    from: Incarnation,
    tag: u64,
    work: impl AsyncFnOnce(&Disk) -> Answer + 'static,
) -> Option<Answer> {
    if let Some(working) = still_working(disk, from, tag) {
        return Some(working);
    }
    let state = &mut *disk.state();
    if state.queries.len() >= MOST_QUERIES {
        return Some(Answer::Working);
    }
    state.queries.insert((from, tag), disk.io.now());
    let handle = disk.clone();
    disk.io.detach(async move {
        let disk = &handle;
        let given_up = disk.when_due(|state| Some((*state.queries.get(&(from, tag))? + ASKER_SILENCE, None)));
        let answer = race(async { Some(work(disk).await) }, given_up).await;
        disk.state().queries.remove(&(from, tag));
        answer.into_iter().for_each(|answer| disk.io.send(from, Message::Answer { tag, answer }));
    });
    None
}
