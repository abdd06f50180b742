//! Numbers the writes that wait at a disk's connections (A4), as far as there is room.

use super::queries::read_as_owner;
use super::read_ahead;
use super::stored::is_at_hand;
use crate::interface::cause::Cause;
use crate::interface::client::{ConnectionId, Reply, RequestId};
use crate::interface::status::Throttled;
use crate::policy::admission::{Allowance, Writer};
use crate::state::connection::Connection;
use crate::state::disk::{Disk, State};
use crate::state::link::Link;
use crate::state::log::Piece;
use crate::state::owner::{Base, Owner};
use crate::state::stream::Pending;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, Standing};
use blockpool_store::Epoch;
use std::time::Duration;

/// The old content of partial blocks is fetched for this many waiting writes of a connection at once. So many are also
/// searched for one that may pass.
const LOOK_AHEAD: usize = 64;
/// A write that the next will probably complete sends for its last block only after this long.
const WAIT_FOR_SEQUEL: Duration = Duration::from_millis(2);
/// Each batch costs a few ops of its own, so a late cut is ended only once it has this part of a full one.
const LATE_CUT_SHARE: usize = 5;

pub(crate) fn number(disk: &Disk, state: &mut State) {
    let Some(has_peers) = state.serving().map(|owner| owner.head.peers().len() >= disk.config.replicas) else { return };
    // Writes that can never be logged would only add to what a reopen gives up (D2).
    if state.troubles.is_damaged() {
        disk.agenda.borrow_mut().throttled.insert(disk.id());
        return;
    }
    let repeats = if has_peers { state.take_repeats(disk) } else { Vec::new() };
    let State { owner: Some(owner), connections, allowance, .. } = state else { return };
    // They were admitted once.
    repeats.into_iter().for_each(|pending| owner.stream.number(disk, pending));
    let was_throttled = owner.throttled.take().is_some();

    // The oldest write goes first, unless it waits for the old content of a block.
    let mut passed_over = 0;
    loop {
        let waiting = connections.iter_mut().filter_map(|(id, it)| Some((it.oldest_serial()?, *id, it)));
        let next = waiting.filter(|(serial, _, it)| *serial > passed_over && may_write(it)).min_by_key(|it| it.0);
        let Some((serial, id, connection)) = next else { break };
        if let Err(why) = admit(disk, owner, allowance, connection) {
            return throttle(disk, owner, allowance, why, was_throttled);
        }
        let pending = gather(disk, owner, id, connection);
        if !pending.piece.entries().is_empty() {
            if was_throttled {
                disk.note_wait(Cause::Throttling, 0);
            }
            disk.io.stats().blocks_written += pending.piece.entries().len() as u64;
            allowance.spend(disk.io.now(), pending.piece.bytes());
            end_late_cut(disk, owner, allowance);
            owner.stream.number(disk, pending);
        } else {
            passed_over = serial;
        }
    }
    if disk.admission.borrow().wants_logged(&disk.memory, || owner.log.bytes()) {
        hurry(disk, owner);
    }
    if connections.values().all(|connection| connection.writes.is_empty()) {
        owner.bases.clear();
    }
}

fn may_write(connection: &Connection) -> bool {
    if planted!(IncomingWrites) && connection.is(Standing::Incoming) {
        return true;
    }
    if planted!(PlainNameWrites) && connection.token().is_none() {
        return true;
    }
    connection.is(Standing::Current) && connection.may_be_served()
}

fn admit(disk: &Disk, owner: &Owner, allowance: &mut Allowance, connection: &Connection) -> Result<(), Throttled> {
    let peers = owner.head.peers();
    if peers.len() < disk.config.replicas {
        return Err(Throttled::NoPeers);
    }
    let is_light = connection.writes.len() == 1 && owner.stream.is_idle();
    let has_credit = if is_light { Link::has_overdraft } else { Link::has_credit };
    let log_bytes = owner.log.bytes();
    if !peers.iter().map(|peer| disk.link(*peer)).all(|link| has_credit(&link) && link.lets_grow(log_bytes)) {
        return Err(Throttled::PeerFull);
    }
    // A log that has come here larger than the limit may take back the room that its batches free.
    if log_bytes >= disk.memory.log_limit_bytes().max(owner.stream.inherited_bytes()) {
        return Err(Throttled::BuffersFull);
    }
    let peer_room_bytes = peers.iter().map(|peer| disk.link(*peer).room_bytes()).min().unwrap_or(usize::MAX);
    let waits_since = connection.writes.front().map_or(disk.io.now(), |write| write.arrived);
    let writer = Writer { disk: disk.id(), log_bytes, peer_room_bytes, waits_since };
    disk.admission.borrow_mut().admit(disk.io.now(), &disk.memory, writer, allowance)
}

/// Batches go by their oldest write. A starting guest writes little while it yields and much once it is first, and in one
/// cut all of that would overtake older writes of other disks.
fn end_late_cut(disk: &Disk, owner: &mut Owner, allowance: &Allowance) {
    let (now, least_writes) = (disk.io.now(), disk.memory.cut_writes / LATE_CUT_SHARE);
    let Some(cut) = owner.log.open_cut().filter(|cut| now.since(cut.since) > disk.config.log_interval) else { return };
    if cut.bytes() >= least_writes * BLOCK_BYTES
        && disk.memory.is_pressed()
        && allowance.starts_since(now, &disk.memory, 0).is_some()
    {
        owner.stream.end_cut(disk, least_writes);
    }
}

fn throttle(disk: &Disk, owner: &mut Owner, allowance: &Allowance, why: Throttled, was_throttled: bool) {
    owner.throttled = Some(why);
    let agenda = &mut *disk.agenda.borrow_mut();
    agenda.throttled.insert(disk.id());
    if why == Throttled::HeavyWriter {
        agenda.paused.insert((allowance.paused_until(), disk.id()));
    }
    // Credit also runs out for a round trip, when the peer has room.
    let lacks_room = why != Throttled::PeerFull || was_throttled && owner.stream.is_idle();
    if lacks_room {
        hurry(disk, owner);
    }
}

fn hurry(disk: &Disk, owner: &mut Owner) {
    if owner.hurried < owner.stream.committed() {
        owner.hurried = owner.stream.committed();
        disk.notify();
    }
}

/// Takes a piece from the front of the connection's writes. It ends once all wait for the old content of a block.
fn gather(disk: &Disk, owner: &mut Owner, id: ConnectionId, connection: &mut Connection) -> Pending {
    let mut pending = Pending { piece: Piece::new(&disk.memory.own, false), parts: Vec::new() };
    while !connection.writes.is_empty() && pending.piece.entries().len() < disk.memory.piece_writes {
        let first_half = end_at_shared_block(connection).map(|(cookie, block)| {
            add_part(&mut pending, id, Some(cookie));
            block
        });
        let write = &mut connection.writes[0];
        let base =
            match write.needs_base().map(|addr| (addr, first_half.or_else(|| numbered(owner, &pending.piece, addr)))) {
                None => None,
                Some((_, Some(block))) => Some(block),
                Some((addr, None)) => match owner.bases.get(&addr) {
                    Some(Base::Loaded(block)) => Some(block.clone()),
                    // No other write could mend the last block of a disk that ends inside it (D1).
                    Some(Base::Unreadable)
                        if owner.view().is_some_and(|view| write.covers_last(addr, view.description().size_bytes)) =>
                    {
                        Some(Block::ZERO)
                    }
                    Some(Base::Unreadable) => {
                        disk.io.reply(RequestId { connection: id, cookie: write.cookie }, Reply::Failed);
                        owner.bases.remove(&addr);
                        connection.writes.pop_front();
                        continue;
                    }
                    Some(Base::Loading { .. }) | None => {
                        load_bases(disk, owner, &pending.piece, connection);
                        let has_base = |addr| {
                            matches!(owner.bases.get(&addr), Some(Base::Loaded(_)))
                                || numbered(owner, &pending.piece, addr).is_some()
                        };
                        match connection.let_one_pass(LOOK_AHEAD, has_base) {
                            true => continue,
                            false => break,
                        }
                    }
                },
            };
        let (range, block) = write.take_next(base.as_ref());
        if !owner.bases.is_empty() {
            owner.bases.extract_if(range.clone(), |_, _| true).for_each(drop);
        }
        // A block that is here already was probably written by another disk, and so is on the peers too.
        if disk.memory.store.touch(&block.fingerprint(), None) {
            owner
                .head
                .peers()
                .iter()
                .for_each(|peer| _ = disk.link(*peer).has_seen(disk.io.now(), block.fingerprint()));
        }
        pending.piece.push(range, disk.memory.store.pin(block));
        add_part(&mut pending, id, write.is_numbered().then_some(write.cookie));
        connection.writes.pop_front_if(|write| write.is_numbered());
    }
    pending
}

fn add_part(pending: &mut Pending, id: ConnectionId, completed: Option<u64>) {
    pending.parts.pop_if(|(_, cookie)| cookie.is_none());
    pending.parts.push((id, completed));
}

/// Removes the first write if all that is left of it is a block that the next one completes. Gives its cookie, and that
/// block with zeros in the next one's place. So the next one must take it as its base at once.
fn end_at_shared_block(connection: &mut Connection) -> Option<(u64, Block)> {
    let addr = connection.shared_block(0)?;
    let mut write = connection.writes.pop_front_if(|write| write.needs_base() == Some(addr))?;
    Some((write.cookie, write.take_next(Some(&Block::ZERO)).1))
}

/// A partial write merges with the newest version, committed or not (S1).
fn numbered(owner: &Owner, piece: &Piece, addr: BlockAddr) -> Option<Block> {
    let mut uncommitted = piece.get(addr).or_else(|| owner.stream.uncommitted(addr));
    if planted!(MergeOntoCommitted) {
        uncommitted = piece.get(addr);
    }
    uncommitted.cloned().or_else(|| owner.log.read(addr..addr + 1).pop()?)
}

/// Numbering a block removes its base, and so ends a load that would be out of date.
fn load_bases(disk: &Disk, owner: &mut Owner, piece: &Piece, connection: &Connection) {
    for (place, write) in connection.writes.iter().enumerate().take(LOOK_AHEAD) {
        let shared = [place.checked_sub(1), Some(place)].map(|place| connection.shared_block(place?));
        for addr in write.partial_blocks().filter(|addr| !shared.contains(&Some(*addr))) {
            if !owner.bases.contains_key(&addr) && numbered(owner, piece, addr).is_none() {
                let may_be_shared = write.expects_sequel && addr + 1 == write.blocks().end;
                let delay = if may_be_shared { WAIT_FOR_SEQUEL } else { Duration::ZERO };
                let task = disk.io.spawn(load_base(disk.clone(), owner.head.epoch, addr, delay));
                owner.bases.insert(addr, Base::Loading { _task: task });
            }
        }
    }
}

async fn load_base(disk: Disk, epoch: Epoch, addr: BlockAddr, delay: Duration) {
    if !delay.is_zero() && !is_at_hand(&disk, addr) {
        disk.io.sleep(delay).await;
    }
    if let Some(owner) = disk.state().owner_of(epoch) {
        read_ahead::note_need(&disk, owner, &(addr..addr + 1));
    }
    let began = disk.io.now();
    let block = read_as_owner(&disk, epoch, addr..addr + 1).await.and_then(|mut blocks| blocks.pop());
    if disk.io.now() > began {
        disk.note_wait(Cause::OldContent, 0);
    }
    if let Some(owner) = disk.state().owner_of(epoch) {
        owner.bases.insert(addr, block.map_or(Base::Unreadable, Base::Loaded));
    }
    disk.touch(disk.id());
}
