//! One client's socket: reads while its transmission has room, and writes while the client has.

use super::overhead::Charge;
use super::transmission::{Pause, Shared, Transmission};
use crate::daemon::catalog::LastWriter;
use crate::daemon::clock;
use crate::daemon::plain_names::{Binding, Process, Stage};
use blockpool_block::{DiskId, Incarnation, Time, Volume, VolumeName};
use blockpool_cluster::links::{Backlog, Delivery};
use blockpool_cluster::socket::{Buffers, Interest, Socket};
use blockpool_host::{Export, Input};
use blockpool_log::{ClientId, ConnectionId};
use std::io;
use std::time::Duration;

/// Thirty-two small writes. It is also the most that a paused connection holds outside the budgets.
const RECEIVE_BYTES: usize = 132 << 10;
/// The same while such memory is short.
const LEAN_RECEIVE_BYTES: usize = 512;
/// How long a relay is given to pass on what it holds, once there is room for it.
const CATCHING_UP: Duration = Duration::from_secs(1);
/// How long a client that can send no more is given to show a sign of life.
const MUTUAL_WAIT: Duration = Duration::from_secs(10);

/// What is known of the client.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Presence {
    Here,
    /// It has hung up. What it has left is read, but none of that is taken unless a goodbye turns up (R10).
    Gone,
    /// It has hung up after a goodbye, and is owed the requests before that, unless it has [given them up](Connection::has_given_up).
    Parting,
}

/// The wait for a sign of life (R10). A dead client's kernel answers any new data with a reset, and acknowledges none.
#[derive(Clone, Copy)]
struct Probe {
    began: Time,
    /// Only what is sent after these counts.
    sent_bytes: u64,
    is_answered: bool,
}

/// A first write that waits, and what was ahead of it when it came (R10).
pub struct FirstWrite {
    /// First writes go in the order of these numbers, so no two wait for each other.
    pub place: u64,
    /// How many arrivals had begun.
    pub arrivals: u64,
    /// The connections that were behind, each with the bytes that it had written.
    pub predecessors: Vec<(ConnectionId, u64)>,
}

pub struct Connection {
    pub export: VolumeName,
    pub disk: Option<DiskId>,
    /// The export's own volume, that of a clone's image, and a disk's redo log.
    pub volumes: Vec<Volume>,
    pub client: ClientId,
    /// Those at the other end, if they can be seen.
    processes: Vec<Process>,
    pub transmission: Transmission,
    /// Gone once the client has hung up. What it sent before that may still end in a proper goodbye.
    socket: Option<Socket>,
    presence: Presence,
    /// Its disk has had another connection here while one of the two wrote, so its hang-up must be seen early. Never
    /// over TCP, where `probe` covers earlier writers and `is_superseded` later ones.
    pub has_rival: bool,
    /// Another connection here has been allowed to write to its disk, at some time.
    pub is_beside_writer: bool,
    /// At its handshake, another host owned its disk or had been the last to be counted (R10).
    follows_another_host: bool,
    /// Those that have yet to say that they have had no write since the handshake. The last is asked first.
    pub last_writers: Vec<LastWriter>,
    has_asked_last_writer: bool,
    /// It has begun to write, and has not been superseded.
    pub is_writer: bool,
    /// Another client has begun to write since its own last write.
    pub is_displaced: bool,
    /// It may write, and has yet to displace the other clients at the Unix socket.
    pub is_displacing: bool,
    probe: Option<Probe>,
    /// Another client has begun to write, and this one may have died unseen (R10).
    pub is_superseded: bool,
    /// Until then, another client's first write waits for this one's open writes.
    pub turn_ends: Time,
    pub first_write: Option<FirstWrite>,
    /// Until then a relay may still be passing on writes that had to wait.
    behind_until: Time,
    /// The client can no longer be written to.
    deaf: bool,
    /// Received, and not yet taken by the transmission.
    unread: Vec<u8>,
    pub pause: Pause,
    /// It is on the list of connections to attend to.
    pub listed: bool,
    /// How many sweeps for stalled clients have passed since anything happened on it.
    pub quiet_sweeps: u8,
    overhead: Charge,
    binding: Option<Binding>,
}

impl Connection {
    pub fn new(
        me: Incarnation,
        export: &Export,
        transmission: Transmission,
        socket: Socket,
        mut binding: Option<Binding>,
        processes: Vec<Process>,
    ) -> Connection {
        if let Some(binding) = &mut binding {
            binding.stage = Stage::Served;
        }
        let (own, record) = match export {
            Export::Image(image) => (&image.volume, None),
            Export::Disk(disk) => (&disk.record.volume, Some(&disk.record)),
        };
        let image = record.and_then(|record| record.origin.as_ref()).map(|origin| &origin.image.volume);
        let redo_log = record.and_then(|record| record.redo_log.as_ref());
        let volumes = [own].into_iter().chain(image).chain(redo_log).cloned().collect();
        let mut writing_hosts =
            record.iter().flat_map(|record| [record.owner, record.first_writes.last_host]).flatten();
        let (socket, unread, pause) = (Some(socket), Vec::new(), Pause::NeedsBytes);
        Connection {
            export: own.name.clone(),
            disk: record.map(|record| record.id),
            volumes,
            client: ClientId(transmission.id.0),
            processes,
            transmission,
            socket,
            presence: Presence::Here,
            has_rival: false,
            is_beside_writer: false,
            follows_another_host: writing_hosts.any(|host| host != me),
            last_writers: Vec::new(),
            has_asked_last_writer: false,
            is_writer: false,
            is_displaced: false,
            is_displacing: false,
            probe: None,
            is_superseded: false,
            turn_ends: Time::default(),
            first_write: None,
            behind_until: Time::default(),
            deaf: false,
            unread,
            pause,
            listed: false,
            quiet_sweeps: 0,
            overhead: Charge::default(),
            binding,
        }
    }

    /// Whether the two may be one guest's: both use the Unix socket, from one process or its forks, or from unseen ones.
    pub fn shares_client_with(&self, other: &Connection) -> bool {
        let are_unseen = self.processes.is_empty() && other.processes.is_empty();
        let are_related = are_unseen || self.processes.iter().any(|process| other.processes.contains(process));
        are_related && self.transmission.shows_hang_ups() && other.transmission.shows_hang_ups()
    }

    /// Whether its client may have died unseen. If not, it is never closed for another's sake (R10).
    pub fn may_hide_a_death(&self) -> bool {
        !self.processes.first().is_some_and(|process| process.is_end_client)
    }

    pub fn is_local_writer(&self) -> bool {
        self.is_writer && self.transmission.shows_hang_ups()
    }

    pub fn has_hung_up(&self) -> bool {
        self.socket.as_ref().is_none_or(Socket::has_hung_up)
    }

    /// Whether its client's hang-up could be stuck in a relay, behind writes that came before the first write at `place` (R10).
    pub fn is_behind(&self, now: Time, place: u64) -> bool {
        let is_queued_earlier = self.first_write.as_ref().is_some_and(|write| write.place < place);
        self.transmission.shows_hang_ups()
            && self.may_hide_a_death()
            && (is_queued_earlier || self.lacks_room_to_write() || now < self.behind_until)
    }

    fn lacks_room_to_write(&self) -> bool {
        self.pause == Pause::NeedsRoom && self.transmission.is_at_write()
    }

    pub fn allow_writes(&mut self, now: Time, has_waited: bool) {
        // With an empty socket nothing is stuck, and connections that come one by one must not queue without end.
        if has_waited && self.socket.as_ref().is_some_and(Socket::has_input) {
            self.behind_until = now + CATCHING_UP;
        }
        if !self.transmission.shows_hang_ups() && self.can_be_overtaken() {
            self.transmission.hold_writes();
        }
        self.first_write = None;
        (self.is_writer, self.is_displaced) = (true, false);
        self.transmission.allow_writes();
    }

    fn has_said_goodbye(&self) -> bool {
        self.pause == Pause::Goodbye || self.presence == Presence::Parting
    }

    /// Whether another client could write ahead of this one's open writes, and not be noticed (R10).
    fn can_be_overtaken(&self) -> bool {
        self.is_beside_writer || self.follows_another_host && self.transmission.written_bytes() == 0
    }

    /// Its client has said goodbye and waits for no answers, so another may have taken its place and written since.
    fn has_given_up(&self) -> bool {
        self.has_said_goodbye() && self.can_be_overtaken() && self.socket.as_ref().is_none_or(Socket::is_closed)
    }

    /// Its client has said goodbye, and a new writer has to wait for the writes before that.
    pub fn is_owed_its_writes(&self) -> bool {
        self.pause == Pause::Goodbye && !self.transmission.holds_writes()
    }

    /// Its client has stopped sending but still listens, and writes that it is owed may be yet to come.
    pub fn is_winding_down(&self) -> bool {
        let may_write = self.pause == Pause::FirstWrite || self.lacks_room_to_write() || !self.has_said_goodbye();
        may_write && self.socket.as_ref().is_some_and(|socket| socket.has_hung_up() && !socket.is_closed())
    }

    /// It waits to be allowed to write, and is not known to have been abandoned.
    pub fn wants_to_write(&self) -> bool {
        self.pause == Pause::FirstWrite && self.presence != Presence::Gone
    }

    /// Its client has gone, and only the requests that it has left keep it open.
    pub fn has_departed(&self) -> bool {
        match self.pause {
            Pause::NeedsBytes => self.socket.is_none(),
            Pause::Goodbye => true,
            Pause::NeedsRoom | Pause::FirstWrite => self.has_hung_up(),
        }
    }

    /// What a drain has to wait for. Over TCP a hang-up can be stuck behind writes that are not being read.
    pub fn backlog(&self) -> Option<Backlog> {
        let backlog = Backlog { disk: self.disk?, connection: self.transmission.id.0, delivery: None };
        if self.has_departed() {
            // With only replies to take, a client that still listens would hold the drain up for as long as it likes.
            let has_requests = self.transmission.has_open_requests() || self.transmission.is_at_write();
            let is_at_work = has_requests && (self.transmission.has_open_writes() || !self.has_unsent_replies());
            return is_at_work.then_some(backlog);
        }
        let socket = self.socket.as_ref().filter(|_| !self.transmission.shows_hang_ups())?;
        let is_writing = self.transmission.has_open_writes() || self.transmission.is_at_write();
        // A client that dies with replies that it hasn't taken resets the connection.
        let is_stuck =
            is_writing && !self.has_unsent_replies() && (self.pause != Pause::NeedsBytes || socket.has_input());
        let delivery = || Delivery { sent_bytes: socket.sent_bytes(), acknowledged_bytes: socket.acknowledged_bytes() };
        is_stuck.then(|| Backlog { delivery: Some(delivery()), ..backlog })
    }

    pub fn is_finished(&self) -> bool {
        match self.pause {
            _ if self.has_given_up() => true,
            Pause::Goodbye => !self.transmission.has_open_requests() && !self.has_unsent_replies(),
            _ => self.socket.is_none() && self.presence != Presence::Parting,
        }
    }

    /// It holds memory that only the client can free, by taking its replies, sending the rest of a write or showing life.
    pub fn waits_for_client(&self) -> bool {
        self.has_unsent_replies() || self.transmission.awaited_payload_bytes() > 0 || self.probe.is_some()
    }

    /// Since when it has waited for a sign of life. No event tells of one, so it has to be advanced again and again.
    pub fn probed_since(&self) -> Option<Time> {
        self.probe.map(|probe| probe.began)
    }

    /// Returns the socket if to close it now could cost the client its last replies.
    pub fn end(mut self, shared: &mut Shared) -> Option<Socket> {
        let is_parting = self.pause == Pause::Goodbye && self.is_finished() && !self.transmission.shows_hang_ups();
        if let Some(mut binding) = self.binding.take()
            && (self.pause == Pause::Goodbye || self.has_hung_up())
        {
            binding.stage = Stage::EndedByClient;
        }
        shared.overhead.set(&mut self.overhead, 0);
        self.transmission.end(shared);
        self.socket.filter(|_| is_parting)
    }

    pub fn receive(&mut self, buffers: &mut Buffers, shared: &mut Shared) -> io::Result<()> {
        let Some(mut socket) = self.socket.take() else { return Ok(()) };
        let may_be_gone = self.has_rival || self.pause != Pause::NeedsBytes;
        if self.presence == Presence::Here && may_be_gone && socket.has_hung_up() {
            self.presence = Presence::Gone;
        }
        let mut limit_bytes = RECEIVE_BYTES;
        if shared.overhead.is_excessive() {
            if self.presence == Presence::Gone && self.probe.is_some_and(|probe| probe.is_answered) {
                // There is no room to look for its goodbye, so its sign of life has to do.
                (self.presence, self.socket) = (Presence::Here, Some(socket));
                self.release_writes(shared);
                return Ok(());
            }
            if self.presence != Presence::Here && (self.pause != Pause::NeedsBytes || !self.unread.is_empty()) {
                // There is no room for the requests that it left behind, and nobody to answer.
                return Ok(());
            }
            limit_bytes = limit_bytes.min(self.transmission.awaited_payload_bytes() + LEAN_RECEIVE_BYTES);
        }
        let mut understood = Ok(());
        let received = socket.receive(buffers, limit_bytes, |bytes| {
            if understood.is_ok() {
                understood = self.take(bytes, shared);
            }
            Ok(())
        });
        self.socket = received.is_ok().then_some(socket);
        if self.presence == Presence::Gone && understood.is_ok() {
            // Only with the socket back in place does it show whether the client still listens.
            understood = self.take_unread(shared);
        }
        self.count_overhead(shared);
        understood
    }

    /// Sends replies, and takes the requests that they made room for.
    pub fn advance(&mut self, shared: &mut Shared) -> io::Result<()> {
        self.send(shared);
        if self.lacks_room_to_write() {
            self.behind_until = clock::now() + CATCHING_UP;
        }
        while matches!(self.pause, Pause::NeedsRoom | Pause::FirstWrite) {
            if self.presence == Presence::Here && (self.has_rival || self.socket.is_none()) && self.has_hung_up() {
                self.presence = Presence::Gone;
            }
            let parts_before = self.transmission.outbox.len();
            self.take_unread(shared)?;
            if self.transmission.outbox.len() == parts_before {
                break;
            }
            self.send(shared);
        }
        self.look_for_sign_of_life(shared)?;
        let has_shown_life = self.probe.is_some_and(|probe| probe.is_answered);
        if self.has_said_goodbye() && has_shown_life && !self.has_given_up() {
            self.release_writes(shared);
        }
        self.count_overhead(shared);
        let read = self.pause == Pause::NeedsBytes || self.presence == Presence::Gone;
        let interest = Interest { read, write: self.has_unsent_replies() };
        self.socket.as_mut().map_or(Ok(()), |socket| socket.watch(interest))
    }

    fn look_for_sign_of_life(&mut self, shared: &mut Shared) -> io::Result<()> {
        let Some(socket) = self.socket.as_ref().filter(|_| self.transmission.needs_sign_of_life()) else {
            return Ok(());
        };
        if let Some((LastWriter { host, .. }, disk)) = self.last_writers.last().copied().zip(self.disk) {
            if !std::mem::replace(&mut self.has_asked_last_writer, true) {
                shared.inputs.push_back(Input::AskWriteCount { tag: self.transmission.id.0, host, disk });
            }
            return Ok(());
        }
        let (sent_bytes, lacks_room) = (socket.sent_bytes(), self.lacks_room_to_write());
        let probe = self.probe.get_or_insert_with(|| Probe { began: clock::now(), sent_bytes, is_answered: false });
        probe.is_answered = socket.acknowledged_bytes() > probe.sent_bytes;
        if probe.is_answered && !socket.has_hung_up() {
            self.release_writes(shared);
        } else if probe.is_answered && self.presence == Presence::Here {
            // A relay acknowledges for a dead client too, but may have passed its hang-up on.
            self.presence = Presence::Gone;
            self.take_unread(shared)?;
        } else if !probe.is_answered && lacks_room && clock::now().since(probe.began) > MUTUAL_WAIT {
            // It may read only once its write is sent. It has been counted, and now displaces the other writers,
            // so its next connection needs no sign of life.
            self.transmission.drop_held_writes();
            return Err(io::Error::other(
                "it takes no replies while its first write waits for that, and has to reconnect",
            ));
        } else if sent_bytes == probe.sent_bytes && !self.has_unsent_replies() {
            // Linux delays the acknowledgement of one small segment by 40 ms or more, but not that of two.
            for _ in 0..2 {
                self.transmission.begin_reply_early();
                self.send(shared);
            }
        }
        Ok(())
    }

    /// A relay's kernel shows life for a dead client too, so that is not enough if a source may have been resumed. This
    /// client has been counted, so its next connection is not closed for the same reason (R10). A relay must therefore not
    /// reconnect by itself (journal/reconnecting-relay-overwrites.md).
    pub fn compare_write_count(&mut self, count: Option<u64>) -> io::Result<()> {
        self.has_asked_last_writer = false;
        if self.last_writers.pop().is_some_and(|last| last.write_count != count) {
            self.transmission.drop_held_writes();
            return Err(io::Error::other(
                "its disk may have been written through another host since it connected, so it has to reconnect",
            ));
        }
        Ok(())
    }

    fn release_writes(&mut self, shared: &mut Shared) {
        self.probe = None;
        self.transmission.release_writes(shared);
    }

    fn count_overhead(&mut self, shared: &mut Shared) {
        if shared.overhead.is_excessive() {
            self.transmission.shrink();
        }
        shared.overhead.set(&mut self.overhead, self.unread.capacity() + self.transmission.overhead_bytes());
    }

    fn take(&mut self, mut bytes: &[u8], shared: &mut Shared) -> io::Result<()> {
        if !self.unread.is_empty() || self.presence == Presence::Gone {
            self.unread.extend_from_slice(bytes);
            return if self.presence == Presence::Gone { Ok(()) } else { self.take_unread(shared) };
        }
        self.pause = self.transmission.take(clock::now(), &mut bytes, shared)?;
        self.unread = bytes.to_vec();
        Ok(())
    }

    fn take_unread(&mut self, shared: &mut Shared) -> io::Result<()> {
        if self.presence == Presence::Gone {
            if !self.transmission.has_goodbye(&self.unread) {
                return Ok(());
            }
            self.presence = Presence::Parting;
        }
        if self.has_given_up() {
            return Ok(());
        }
        let mut bytes = &self.unread[..];
        self.pause = self.transmission.take(clock::now(), &mut bytes, shared)?;
        match bytes.len() {
            0 => self.unread = Vec::new(),
            left => drop(self.unread.drain(..self.unread.len() - left)),
        }
        Ok(())
    }

    fn send(&mut self, shared: &mut Shared) {
        let outbox = &mut self.transmission.outbox;
        let socket = self.socket.as_mut().filter(|_| !self.deaf);
        if socket.is_none_or(|socket| socket.flush().and_then(|()| outbox.send(socket)).is_err()) {
            self.deaf = true;
            outbox.discard();
        }
        // What TLS has encrypted and could not send is still in memory.
        if self.deaf || !self.socket.as_ref().is_some_and(Socket::is_holding_back) {
            self.transmission.free_sent_replies(shared);
        }
    }

    fn has_unsent_replies(&self) -> bool {
        let held_back = self.socket.as_ref().is_some_and(Socket::is_holding_back);
        !self.deaf && (held_back || !self.transmission.outbox.is_empty())
    }
}
