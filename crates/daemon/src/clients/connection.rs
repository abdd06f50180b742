//! One client's socket: reads while its transmission has room, and writes while the client has.

use super::overhead::Charge;
use super::transmission::{Pause, Shared, Transmission};
use crate::access::Transport;
use crate::array_watch::Probe;
use crate::clock;
use crate::home_locks::HomeLock;
use crate::opened::Opened;
use crate::users::{Stage, Visit};
use crate::wire::Wire;
use blockpool_block::{DiskId, VolumeName};
use blockpool_cluster::socket::{Buffers, Interest, Poller, Socket};
use std::io;

/// Thirty-two small writes. It is also the most that a paused connection holds outside the budgets.
const RECEIVE_BYTES: usize = 132 << 10;
/// The same while such memory is short.
const LEAN_RECEIVE_BYTES: usize = 512;

/// What is known of the client.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Presence {
    Here,
    /// It has hung up. What it has left is read, but none of that is taken unless a goodbye turns up.
    Gone,
    /// It has hung up after a goodbye, and is owed the requests before that.
    Parting,
    /// Its idle connection over TCP was reset or has timed out. A program that ends would have closed it in order.
    CutOff,
}

fn is_networks_doing(error: &io::Error) -> bool {
    use io::ErrorKind::{ConnectionReset, HostUnreachable, NetworkUnreachable, TimedOut};
    matches!(error.kind(), ConnectionReset | TimedOut | HostUnreachable | NetworkUnreachable)
}

pub struct Connection {
    pub export: VolumeName,
    pub disk: Option<DiskId>,
    /// One for each part of the array that its requests may go to.
    pub probes: Vec<Probe>,
    _home_lock: Option<HomeLock>,
    visit: Option<Visit>,
    via: Transport,
    pub transmission: Transmission,
    /// Gone once the client has hung up. What it sent before that may still end in a proper goodbye.
    socket: Option<Wire>,
    presence: Presence,
    /// The client can no longer be written to.
    deaf: bool,
    /// Received, and not yet taken by the transmission.
    unread: Vec<u8>,
    pub pause: Pause,
    /// It is on the list of connections to attend to.
    pub listed: bool,
    /// The host has been told that its client has departed.
    pub is_reported: bool,
    /// How many sweeps for stalled clients have passed since anything happened on it.
    pub quiet_sweeps: u8,
    overhead: Charge,
}

impl Connection {
    pub fn new(opened: &mut Opened, mut transmission: Transmission, socket: Wire) -> Connection {
        let disk = opened.disk();
        transmission.tap = std::mem::take(&mut opened.tap);
        transmission.is_checked = matches!(socket, Wire::Vhost(_));
        let (socket, unread, pause) = (Some(socket), Vec::new(), Pause::NeedsBytes);
        Connection {
            export: opened.name.clone(),
            disk,
            probes: opened.volumes.iter().cloned().map(Probe::Volume).chain(disk.map(Probe::Folder)).collect(),
            _home_lock: opened.home_lock.clone(),
            visit: opened.visit.take(),
            via: opened.via,
            transmission,
            socket,
            presence: Presence::Here,
            deaf: false,
            unread,
            pause,
            listed: false,
            is_reported: false,
            quiet_sweeps: 0,
            overhead: Charge::default(),
        }
    }

    pub fn move_to(&mut self, poller: &Poller) -> io::Result<()> {
        self.socket.as_mut().map_or(Ok(()), |socket| socket.move_to(poller))
    }

    fn has_hung_up(&self) -> bool {
        self.socket.as_ref().is_none_or(Wire::has_hung_up)
    }

    /// Its client has said goodbye or hung up.
    pub fn has_departed(&self) -> bool {
        self.pause == Pause::Goodbye || self.has_hung_up()
    }

    /// A connection that only waits for its next request reads a hang-up soon enough, so hits cost no call to ask for that.
    pub fn has_departed_amid_requests(&self) -> bool {
        (self.pause != Pause::NeedsBytes || self.transmission.has_open_requests()) && self.has_departed()
    }

    /// A client with requests under way connects again at once, unless it has ended.
    fn is_idle(&self) -> bool {
        (self.presence, self.pause) == (Presence::Here, Pause::NeedsBytes)
            && !self.transmission.has_open_requests()
            && !self.waits_for_client()
    }

    fn departure(&self) -> Option<Stage> {
        let has_said_goodbye = self.pause == Pause::Goodbye || self.presence == Presence::Parting;
        self.has_departed().then_some(match self.presence {
            _ if has_said_goodbye => Stage::Departed,
            Presence::CutOff => Stage::Broken,
            _ => Stage::HungUp,
        })
    }

    pub fn is_finished(&self) -> bool {
        match self.pause {
            Pause::Goodbye => !self.transmission.has_open_requests() && !self.has_unsent_replies(),
            _ => self.socket.is_none() && self.presence != Presence::Parting,
        }
    }

    /// It holds memory that only the client can free, by taking its replies or sending the rest of a write.
    pub fn waits_for_client(&self) -> bool {
        self.has_unsent_replies() || self.transmission.awaited_payload_bytes() > 0
    }

    /// Returns the socket if to close it now could cost the client its last replies.
    pub fn end(mut self, shared: &mut Shared) -> Option<Socket> {
        let is_parting = self.pause == Pause::Goodbye && self.is_finished() && self.via == Transport::Tcp;
        if let (Some(stage), Some(visit)) = (self.departure(), &mut self.visit) {
            visit.stage = stage;
        }
        shared.overhead.set(&mut self.overhead, 0);
        self.transmission.end(shared);
        self.socket.filter(|_| is_parting)?.into_socket()
    }

    pub fn receive(&mut self, buffers: &mut Buffers, shared: &mut Shared) -> io::Result<()> {
        let Some(mut socket) = self.socket.take() else { return Ok(()) };
        if self.presence == Presence::Here && self.pause != Pause::NeedsBytes && socket.has_hung_up() {
            self.presence = Presence::Gone;
        }
        let mut limit_bytes = RECEIVE_BYTES;
        if shared.overhead.is_excessive() {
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
        if received.as_ref().is_err_and(is_networks_doing) && self.via == Transport::Tcp && self.is_idle() {
            self.presence = Presence::CutOff;
        }
        self.socket = received.is_ok().then_some(socket);
        if self.presence == Presence::Gone && understood.is_ok() {
            understood = self.take_unread(shared);
        }
        self.count_overhead(shared);
        understood
    }

    /// Sends replies, and takes the requests that they made room for.
    pub fn advance(&mut self, shared: &mut Shared) -> io::Result<()> {
        self.send(shared);
        while self.pause == Pause::NeedsRoom {
            if self.presence == Presence::Here && self.socket.is_none() {
                self.presence = Presence::Gone;
            }
            let parts_before = self.transmission.outbox.len();
            self.take_unread(shared)?;
            if self.transmission.outbox.len() == parts_before {
                break;
            }
            self.send(shared);
        }
        self.count_overhead(shared);
        let read = self.pause == Pause::NeedsBytes || self.presence == Presence::Gone;
        let interest = Interest { read, write: self.has_unsent_replies() };
        self.socket.as_mut().map_or(Ok(()), |socket| socket.watch(interest))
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
        let sent = socket.map(|socket| socket.flush().and_then(|()| outbox.send(socket)));
        if sent.as_ref().is_none_or(Result::is_err) {
            self.deaf = true;
            outbox.discard();
        }
        self.transmission.tap.note_sent();
        // What TLS has encrypted and could not send is still in memory.
        if self.deaf || !self.socket.as_ref().is_some_and(Wire::is_holding_back) {
            self.transmission.free_sent_replies(shared);
        }
    }

    fn has_unsent_replies(&self) -> bool {
        let held_back = self.socket.as_ref().is_some_and(Wire::is_holding_back);
        !self.deaf && (held_back || !self.transmission.outbox.is_empty())
    }
}
