//! Takes a client's requests (A3 to A5), and answers them.

use super::boots;
use super::queries::{confirm_ownership_since, query, reaches_home_alone, read};
use super::read_ahead;
use super::stored::Gathering;
use super::{hits, snapshots, writes};
use crate::interface::cause::Cause;
use crate::interface::client::{ConnectionId, Export, HangUp, Reply, Request, RequestId, blocks_of};
use crate::interface::head::Switches;
use crate::interface::message::{Finding, MESSAGE_BLOCKS, Query};
use crate::interface::output::Output;
use crate::runtime::signal::race;
use crate::state::boot::Boot;
use crate::state::connection::{Access, Connection, Data, Premise, SnapshotReader, Write};
use crate::state::disk::{Disk, State};
use blockpool_block::{Block, BlockRange, Image, Standing};
use blockpool_store::{Content, Epoch, Extent};
use futures::FutureExt;
use std::ops::RangeInclusive;

/// A read that only the pool has to answer.
pub(crate) struct ImageRead {
    pub image: Image,
    pub range: BlockRange,
}

pub(crate) fn connect(disk: &Disk, id: ConnectionId, export: Export) {
    let Export { head, token, snapshot, guessed_size, guessed_content, pinned_version, is_outdated, .. } = export;
    let content_since = guessed_content.unwrap_or(head.content_since);
    disk.learn(&head);
    disk.change(|state| {
        let attachments = state.head().expect("a head has just been learnt").attachments;
        let had_writer = state.has_writer();
        let named = attachments.iter().find(|attachment| Some(attachment.token) == token);
        let mut attachment = named.filter(|attachment| attachment.host == disk.io.me.host);
        if planted!(AnyHost) {
            attachment = named;
        }
        // A3. A relay may still hold writes of the older ones.
        let mut ends_older = attachment.is_some_and(|attachment| !attachment.multi_conn);
        if planted!(OlderStaysOpen) {
            ends_older = false;
        }
        if ends_older {
            let older = state.connections.iter().filter(|(_, it)| it.token() == token).map(|(id, _)| *id);
            older.collect::<Vec<_>>().into_iter().for_each(|older| state.close(disk, older, HangUp::Replaced));
        }
        let standing = attachment.map_or(Standing::Revoked, |attachment| attachments.standing(attachment.token));
        if standing == Standing::Current && !had_writer {
            state.boot = Boot::Begun { at: disk.io.now(), epoch: head.epoch };
            state.allowance.begin(disk.io.now());
        }
        let access = token.map_or(Access::ReadOnly, |token| Access::Token(token, standing));
        let snapshot = snapshot
            .filter(|_| !is_outdated)
            .map(|position| SnapshotReader { position, views: Default::default() }.into());
        let (writes, ranges, tasks) = Default::default();
        let mut premise = if is_outdated {
            Premise::Broken
        } else {
            let pin = pinned_version.map(|version| (head.epoch.number, version));
            Premise::Holds { content_since, is_size_known: guessed_size.is_none(), pin }
        };
        premise.review(state.head().expect("a head has just been learnt"));
        let mut connection = Connection {
            access,
            premise,
            has_departed: false,
            writes,
            written_to: 0,
            ranges,
            tasks,
            snapshot,
            subscription: None,
        };
        if let Some(sizes) = guessed_size {
            connection
                .tasks
                .insert(disk.io.serial(), disk.io.spawn(check_guess(disk.clone(), id, sizes, guessed_content)));
        }
        state.connections.insert(id, connection);
    });
}

async fn check_guess(disk: Disk, id: ConnectionId, sizes: RangeInclusive<u64>, content_since: Option<u32>) {
    let found = query(&disk, &Query::Describe).await;
    let fits = matches!(found, Some((head, Finding::Description(it)))
        if sizes.contains(&it.size_bytes) && content_since.is_none_or(|since| since == head.content_since));
    disk.change(|state| {
        let Some(connection) = state.connections.get_mut(&id) else { return };
        match &mut connection.premise {
            Premise::Holds { is_size_known, .. } if fits => *is_size_known = true,
            premise => {
                tracing::warn!(disk = disk.id().0, "a client was told an outdated size, and must open the disk again");
                *premise = Premise::Broken;
                for write in connection.writes.drain(..) {
                    disk.io.reply(RequestId { connection: id, cookie: write.cookie }, Reply::Failed);
                }
            }
        }
    });
    disk.touch(disk.id());
}

pub(crate) fn disconnect(disk: &Disk, id: ConnectionId) {
    disk.change(|state| {
        // No budget counts the old content that its writes have sent for (R30). Another that needs it asks again.
        for write in state.connections.remove(&id).iter().flat_map(|connection| &connection.writes) {
            write.partial_blocks().for_each(|addr| _ = state.owner.as_mut().map(|owner| owner.bases.remove(&addr)));
            disk.touch(disk.id());
        }
        state.used_at = disk.io.now();
        state.review_doubts();
    });
}

pub(crate) fn handle(disk: &Disk, id: RequestId, request: Request) -> Option<ImageRead> {
    let state = &mut *disk.state();
    let &Connection { access, premise, ref snapshot, .. } = state.connections.get(&id.connection)?;
    if let Some(reader) = snapshot.clone() {
        spawn(disk, state, id, async move |disk| Some(snapshots::answer(disk, &reader, request).await));
        return None;
    }
    let mut is_read_only = access == Access::ReadOnly;
    if planted!(PlainNameWrites) {
        is_read_only = false;
    }
    let (offset, data) = match request {
        Request::Flush if planted!(FlushIgnoresSwitch) => {
            disk.io.reply(id, Reply::Written);
            return None;
        }
        Request::Flush if premise == Premise::Broken => {
            disk.io.reply(id, Reply::Failed);
            return None;
        }
        // Its flush covers the source's writes, and nothing makes sure that this host has heard of a switch.
        Request::Flush if matches!(access, Access::Token(_, Standing::Incoming)) => {
            spawn(disk, state, id, async move |disk| {
                query(disk, &Query::Describe).await;
                answer(disk, &mut disk.state(), id, Query::Flush, Switches::makes_flushes_durable);
                None
            });
            return None;
        }
        Request::Flush => {
            answer(disk, state, id, Query::Flush, Switches::makes_flushes_durable);
            return None;
        }
        _ if matches!(access, Access::Token(_, Standing::Revoked)) => {
            disk.io.reply(id, Reply::Revoked);
            return None;
        }
        _ if premise == Premise::Broken => {
            disk.io.reply(id, Reply::Failed);
            return None;
        }
        Request::Read { offset, length } => return begin_read(disk, state, id, blocks_of(offset, length.into())),
        Request::Survey { offset, length } => {
            spawn_reading(disk, state, id, async move |disk| {
                match query(disk, &Query::Survey(blocks_of(offset, length.into()))).await {
                    Some((_, Finding::Survey(survey))) => Reply::Survey(survey),
                    _ => Reply::Failed,
                }
            });
            return None;
        }
        Request::Surveys { .. } => {
            disk.io.reply(id, Reply::Failed);
            return None;
        }
        _ if is_read_only => {
            disk.io.reply(id, Reply::Revoked);
            return None;
        }
        Request::WriteBlocks { offset, blocks } => (offset, Data::Blocks(blocks)),
        Request::Write { offset, data } => (offset, Data::Bytes(data)),
        Request::Zero { offset, length } => (offset, Data::Zeros(length, Block::ZERO)),
        Request::ZeroKeepingSpace { offset, length } => (offset, Data::Zeros(length, Block::kept_zeros())),
    };
    let write = Write::new(id.cookie, disk.io.serial(), disk.io.now(), offset, data);
    if write.is_numbered() {
        disk.io.reply(id, Reply::Written);
        return None;
    }
    if let Access::Token(_, Standing::Incoming) = access {
        answer_if_unchanged(disk, state, id, &write);
        disk.notify();
    }
    if state.switches().write_through {
        let new = write.blocks();
        let range = state.connections.get_mut(&id.connection)?.ranges.entry(id.cookie).or_insert(new.clone());
        *range = range.start.min(new.start)..range.end.max(new.end);
    }
    let is_committing = state.owner.as_ref().is_some_and(|owner| !owner.stream.is_idle());
    state.connections.get_mut(&id.connection)?.queue(write, is_committing);
    disk.touch(disk.id());
    None
}

/// The task ends with its connection. It gives no reply if another part will.
fn spawn(disk: &Disk, state: &mut State, id: RequestId, work: impl AsyncFnOnce(&Disk) -> Option<Reply> + 'static) {
    let Some(connection) = state.connections.get_mut(&id.connection) else { return };
    let (key, handle) = (disk.io.serial(), disk.clone());
    let task = disk.io.spawn(async move {
        let reply = work(&handle).await;
        if let Some(connection) = handle.state().connections.get_mut(&id.connection) {
            connection.tasks.remove(&key);
            reply.into_iter().for_each(|reply| handle.io.reply(id, reply));
        }
    });
    connection.tasks.insert(key, task);
}

/// D16. The work has learnt the head under which it was done, and so has broken a premise that doesn't hold there.
fn on_premise(disk: &Disk, id: RequestId, work: impl Future<Output = Reply>) -> impl Future<Output = Reply> {
    work.then(move |reply| {
        let mut reply = Some(reply);
        disk.until(move |state| match state.connections.get(&id.connection)?.premise {
            Premise::Holds { is_size_known, .. } => reply.take_if(|_| is_size_known),
            Premise::Broken => Some(Reply::Failed),
        })
    })
}

/// While the switches demand it, the answer waits for the query.
fn answer(disk: &Disk, state: &mut State, id: RequestId, durable: Query, is_demanded: fn(Switches) -> bool) {
    let written = state.connections.get_mut(&id.connection).and_then(|it| it.ranges.remove(&id.cookie));
    if is_demanded(state.switches()) {
        spawn(disk, state, id, async move |disk| {
            let answered = async { query(disk, &durable).await.map_or(Reply::Failed, |_| Reply::Written) };
            let written = written.filter(|_| matches!(durable, Query::WriteBack));
            let answered = race(answered, reaches_home_alone(disk, written).map(|()| Reply::Written));
            let waived = disk.until(|state| (!is_demanded(state.switches())).then_some(Reply::Written));
            Some(on_premise(disk, id, race(answered, waived)).await)
        });
    } else if state.connections.contains_key(&id.connection) {
        disk.io.reply(id, Reply::Written);
    }
}

/// For a host that can't trust its lease. What it finds in that epoch's state is read again if the epoch has ended.
fn answer_once_confirmed(
    disk: &Disk,
    state: &mut State,
    id: RequestId,
    (epoch, range): (Epoch, BlockRange),
    find: impl AsyncFnOnce(&Disk) -> Option<Vec<Block>> + 'static,
) {
    let came = disk.io.serial();
    spawn_reading(disk, state, id, async move |disk| {
        let has_ended = disk.until(|state| state.owner_of(epoch).is_none().then_some(false));
        let is_current = race(confirm_ownership_since(disk, epoch, came).map(|()| true), has_ended);
        let (found, is_current) = futures::future::join(find(disk), is_current).await;
        disk.note_wait(Cause::Peers, 0);
        let blocks = if is_current { found } else { Box::pin(read(disk, range)).await };
        blocks.map_or(Reply::Failed, Reply::Blocks)
    });
}

fn may_read_at_once(disk: &Disk, state: &State, connection: ConnectionId) -> bool {
    state.owner.as_ref().is_some_and(|owner| state.has_lease(disk, owner.head.epoch))
        && !state.awaits_replacement()
        && state.connections.get(&connection).is_some_and(Connection::may_be_served)
}

/// With a lease, what is in memory is answered at once.
fn begin_read(disk: &Disk, state: &mut State, id: RequestId, range: BlockRange) -> Option<ImageRead> {
    if let Some(owner) = &mut state.owner {
        read_ahead::note_need(disk, owner, &range);
    }
    if may_read_at_once(disk, state, id.connection)
        && let Some(owner) = &mut state.owner
        && let Some(view) = &owner.view().filter(|view| range.end <= view.description().blocks()).cloned()
    {
        let (epoch, in_log) = (owner.head.epoch, owner.log.read(range.clone()));
        let mut gathering = Gathering::new(range.start, in_log);
        let from_log = gathering.count();
        let extents = if gathering.is_whole() { None } else { view.locate_cached(range.clone()) };
        extents.iter().for_each(|extents| boots::note_read(disk, &mut state.boot, extents));
        let needed = extents.map_or(Vec::new(), |it| gathering.fill_from_memory(disk, state.stay, view, it));
        if let Some(subscription) = &state.connections[&id.connection].subscription {
            hits::publish(disk, owner, subscription, &gathering, &needed);
        }
        if let [Extent { range: lacking, content: Content::Unwritten }] = &needed[..]
            && gathering.is_empty()
            && *lacking == range
        {
            let image = view.description().origin.clone()?;
            if !disk.config.clock_may_stop {
                return Some(ImageRead { image, range });
            }
            let is_plain = view.description().home.is_some();
            answer_once_confirmed(disk, state, id, (epoch, range.clone()), async move |disk| {
                let of_image = |tag| Output::ReadImage { tag, disk: disk.id(), image, range: range.clone() };
                match disk.io.pool(of_image).await.into_iter().collect() {
                    None if is_plain => Box::pin(read(disk, range)).await,
                    found => found,
                }
            });
            return None;
        }
        if gathering.is_whole() {
            disk.io.stats().blocks_from_log += from_log;
            disk.io.stats().blocks_from_local += gathering.count() - from_log;
            let blocks = gathering.finish()?;
            match disk.config.clock_may_stop {
                true => answer_once_confirmed(disk, state, id, (epoch, range), async move |_| Some(blocks)),
                false => disk.io.reply(id, Reply::Blocks(blocks)),
            }
            return None;
        }
    }
    spawn_reading(disk, state, id, async move |disk| read(disk, range).await.map_or(Reply::Failed, Reply::Blocks));
    None
}

/// The pool's answer to an [`ImageRead`]. The connection may have lost its token (A4) or its premise (D16) meanwhile.
pub(crate) fn end_image_read(disk: &Disk, id: RequestId, range: BlockRange, blocks: Option<Vec<Block>>) {
    let state = &mut *disk.state();
    let Some(connection) = state.connections.get(&id.connection) else { return };
    match blocks {
        _ if connection.is(Standing::Revoked) => return disk.io.reply(id, Reply::Revoked),
        _ if connection.premise == Premise::Broken => return disk.io.reply(id, Reply::Failed),
        Some(blocks) => return disk.io.reply(id, Reply::Blocks(blocks)),
        None => {}
    }
    // A plain clone has a copy of its image.
    if state.last_view.as_ref().is_some_and(|view| view.description().home.is_none()) {
        return disk.io.reply(id, Reply::Failed);
    }
    spawn_reading(disk, state, id, async move |disk| read(disk, range).await.map_or(Reply::Failed, Reply::Blocks));
}

/// A connection that is revoked meanwhile learns nothing of the disk (A4).
fn spawn_reading(disk: &Disk, state: &mut State, id: RequestId, work: impl AsyncFnOnce(&Disk) -> Reply + 'static) {
    spawn(disk, state, id, async move |disk| {
        let is_revoked =
            |state: &mut State| state.connections.get(&id.connection).is_some_and(|it| it.is(Standing::Revoked));
        let reply =
            race(on_premise(disk, id, work(disk)), disk.until(|state| is_revoked(state).then_some(Reply::Revoked)))
                .await;
        Some(if is_revoked(&mut disk.state()) { Reply::Revoked } else { reply })
    });
}

/// A5. Such a write is as harmless as a read, unless an earlier one to the same blocks is waiting.
fn answer_if_unchanged(disk: &Disk, state: &mut State, id: RequestId, write: &Write) {
    let (range, serial) = (write.blocks(), write.serial);
    let overlaps = |earlier: &Write| earlier.shares_block_with(write);
    if state.connections.get(&id.connection).is_none_or(|connection| connection.writes.iter().any(overlaps)) {
        return;
    }
    let place = move |state: &State| {
        state.connections.get(&id.connection)?.writes.iter().position(|it| it.serial == serial && !it.is_begun())
    };
    spawn(disk, state, id, async move |disk| {
        for start in range.clone().step_by(MESSAGE_BLOCKS) {
            let blocks = read(disk, start..range.end.min(start + MESSAGE_BLOCKS as u64)).await?;
            let state = disk.state();
            let write = &state.connections.get(&id.connection)?.writes[place(&state)?];
            if planted!(IncomingAnswersAny) {
                continue;
            }
            write.leaves_unchanged(start, &blocks).then_some(())?;
        }
        query(disk, &Query::Copies(range)).await?;
        let state = &mut *disk.state();
        let index = place(state)?;
        state.connections.get_mut(&id.connection)?.writes.remove(index);
        // The bytes may be from the source's last write, which is not on the volume yet.
        answer(disk, state, id, Query::WriteBack, |switches| switches.write_through);
        None
    });
}

/// Does all that has become possible for the disk's writes.
pub(crate) fn advance(disk: &Disk) {
    let state = &mut *disk.state();
    writes::number(disk, state);
    if let Some(owner) = &mut state.owner {
        owner.stream.send(disk);
        if owner.commit(disk.io.now(), &mut state.committed) {
            disk.notify();
        }
    }
    for id in std::mem::take(&mut state.committed) {
        answer(disk, state, id, Query::WriteBack, |switches| switches.write_through);
    }
}
