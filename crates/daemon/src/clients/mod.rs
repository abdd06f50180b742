//! The clients that have finished their handshakes. Those of vhost-user look like NBD's from here (`wire`).

mod block_status;
mod budget;
mod closing;
mod connection;
mod long_read;
mod outbox;
mod overhead;
#[cfg(test)]
mod tests;
mod transmission;

use super::access::Access;
use super::array_watch::Probe;
use super::clock;
use super::log_limit::LogLimit;
use super::metrics::ClientStats;
use super::opened::Opened;
use super::wire::{Accepted, Wire};
use blockpool_block::{Attachments, DiskId, Map, Standing, Time, Token};
use blockpool_cluster::socket::{Buffers, Interest, Poller};
use blockpool_disk::{ConnectionId, HangUp, Reply, RequestId};
use blockpool_host::{Export, Input};
use blockpool_nbd::Negotiated;
use budget::Budget;
use closing::Closing;
use connection::Connection;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;
use transmission::{Shared, Transmission};

/// Each connection may hold about 10 KiB whatever the others do, so their number is bounded too: one for this much of
/// the buffers, which is 64 KiB of the host's memory.
const BUFFER_BYTES_PER_CONNECTION: usize = 2 << 10;
const MAX_CONNECTIONS: RangeInclusive<usize> = 1024..=8192;
/// While memory is short, a connection that waits for its client through so many sweeps is closed.
const STALLED_SWEEPS: u8 = 5;
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// So many hits are worth waking the driver for. Fewer go with the next request, or at the next review.
const HITS_PER_REPORT: usize = 32;

/// A connection on its way from one shard to another.
pub struct Moving {
    id: ConnectionId,
    connection: Box<Connection>,
    incoming: Option<(DiskId, Token)>,
}

/// Those of one shard.
pub struct Clients {
    poller: Poller,
    /// A connection's id is also its token in the poller.
    connections: Map<ConnectionId, Box<Connection>>,
    closing: Closing,
    to_attend: VecDeque<ConnectionId>,
    /// The connections that each token has.
    by_token: BTreeSet<(Token, ConnectionId)>,
    /// Those of migrations' destinations, until their handovers.
    incoming: Map<ConnectionId, (DiskId, Token)>,
    hints: LogLimit,
    shared: Shared,
    max_connections: usize,
    next_sweep: Time,
}

impl Clients {
    pub fn new(poller: Poller, buffer_bytes: usize) -> Clients {
        let shared = Shared {
            reads: Budget::new(buffer_bytes / 2),
            writes: Budget::new(buffer_bytes / 2),
            incoming_writes: Budget::for_incoming(buffer_bytes / 2),
            stats: Default::default(),
            inputs: VecDeque::new(),
            hits: Default::default(),
            overhead: overhead::Overhead::new(buffer_bytes),
        };
        let most = (buffer_bytes / BUFFER_BYTES_PER_CONNECTION).clamp(*MAX_CONNECTIONS.start(), *MAX_CONNECTIONS.end());
        Clients::with(poller, shared, most)
    }

    /// For another shard of the same host. All budgets and limits are of both together.
    pub fn sibling(&self, poller: Poller) -> Clients {
        let shared = Shared {
            reads: self.shared.reads.clone(),
            writes: self.shared.writes.clone(),
            incoming_writes: self.shared.incoming_writes.clone(),
            stats: Default::default(),
            inputs: VecDeque::new(),
            hits: Default::default(),
            overhead: self.shared.overhead.clone(),
        };
        Clients::with(poller, shared, self.max_connections)
    }

    fn with(poller: Poller, shared: Shared, max_connections: usize) -> Clients {
        Clients {
            poller,
            connections: Map::default(),
            closing: Closing::default(),
            to_attend: VecDeque::new(),
            by_token: BTreeSet::new(),
            incoming: Map::default(),
            hints: LogLimit::default(),
            shared,
            max_connections,
            next_sweep: Time::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.connections.len()
    }

    /// A later connection must have a higher id.
    pub fn add(
        &mut self,
        id: ConnectionId,
        stream: Accepted,
        client: Negotiated<Opened>,
        buffers: &mut Buffers,
    ) -> io::Result<()> {
        let socket = Wire::new(stream, &self.poller, id.0)?;
        let Negotiated { export: mut opened, info, style, contexts } = client;
        let transmission = Transmission::new(id, info, style, opened.aspects(&contexts), opened.access);
        let hits = Some(transmission.hits.clone());
        let connection = Connection::new(&mut opened, transmission, socket);
        self.by_token.extend(opened.access.token().map(|token| (token, id)));
        if let (Export::Disk(export), Access::Incoming(token)) = (&opened.export, opened.access) {
            self.incoming.insert(id, (export.disk, token));
        }
        self.shared.tell_host(Input::Connect { connection: id, export: opened.export, hits });
        self.connections.insert(id, Box::new(connection));
        // TLS may have read past the handshake.
        self.handle_ready(id.0, Interest::READ, buffers);
        Ok(())
    }

    /// None if it has been closed. Its open requests go with it, so their replies must go to its next shard.
    pub fn take_out(&mut self, id: ConnectionId) -> Option<Moving> {
        let connection = self.connections.remove(&id)?;
        connection.transmission.access().token().map(|token| self.by_token.remove(&(token, id)));
        self.shared.report_hits();
        Some(Moving { id, connection, incoming: self.incoming.remove(&id) })
    }

    pub fn take_in(&mut self, Moving { id, mut connection, incoming }: Moving) {
        self.by_token.extend(connection.transmission.access().token().map(|token| (token, id)));
        self.incoming.extend(incoming.map(|incoming| (id, incoming)));
        let moved = connection.move_to(&self.poller);
        connection.listed = true;
        self.connections.insert(id, connection);
        self.to_attend.push_back(id);
        moved.unwrap_or_else(|error| self.hang_up(&[id], error));
    }

    pub fn has_many_hits(&self) -> bool {
        self.shared.hits.reads.len() >= HITS_PER_REPORT
    }

    pub fn report_hits(&mut self) {
        self.shared.report_hits();
    }

    pub fn handle_ready(&mut self, token: u64, ready: Interest, buffers: &mut Buffers) {
        self.closing.handle_ready(ConnectionId(token), buffers);
        self.update(ConnectionId(token), |connection, shared| match ready.read {
            true => connection.receive(buffers, shared),
            false => Ok(()),
        });
    }

    pub fn handle_reply(&mut self, id: RequestId, reply: Reply) {
        self.update(id.connection, |connection, shared| {
            Ok(connection.transmission.answer(clock::now(), id.cookie, reply, shared)?)
        });
    }

    /// Finds the incoming connections whose writes no longer wait. Call it often.
    pub fn note_handovers(&mut self, attachments_of: impl Fn(DiskId) -> Option<Attachments>) {
        let is_current = |disk, token| attachments_of(disk).is_some_and(|it| it.standing(token) == Standing::Current);
        for (id, _) in self.incoming.extract_if(|_, (disk, token)| is_current(*disk, *token)) {
            self.connections.entry(id).and_modify(|it| it.transmission.note_handover(&mut self.shared));
        }
    }

    pub fn has_incoming(&self) -> bool {
        !self.incoming.is_empty()
    }

    /// Whether the token has a connection whose client is still there.
    pub fn has_client(&self, token: Token) -> bool {
        connections_of(&self.by_token, token).any(|id| !self.connections[&id].has_departed())
    }

    /// The same for any connection to a disk.
    pub fn has_guests(&self) -> bool {
        self.connections.values().any(|connection| connection.disk.is_some() && !connection.has_departed())
    }

    pub fn poll_input(&mut self) -> Option<Input> {
        self.shared.inputs.pop_front()
    }

    /// Sends the replies so far. That may give the host more to do.
    pub fn flush(&mut self) {
        while let Some(id) = self.to_attend.pop_front() {
            self.attend(id);
        }
    }

    /// The only way to end connections that their clients have not ended. Each export gets one line in the log.
    pub fn hang_up(&mut self, ids: &[ConnectionId], why: impl Display) {
        for export in BTreeSet::from_iter(ids.iter().filter_map(|id| Some(&*self.connections.get(id)?.export))) {
            tracing::warn!(export, %why, "closing a client's connection");
        }
        ids.iter().for_each(|id| self.close(*id));
    }

    /// If the host asked for this, the `Disconnect` that follows does no harm.
    fn close(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.remove(&id) {
            self.incoming.remove(&id);
            let transmission = &connection.transmission;
            match (transmission.access().token(), connection.disk) {
                (Some(token), _) => _ = self.by_token.remove(&(token, id)),
                // QEMU sends no write to a read-only export. It hangs up, and tells its user only that it is read-only.
                (None, Some(_)) if transmission.is_unused() => suggest_attaching(&mut self.hints, &connection.export),
                (None, _) => {}
            }
            if let Some(socket) = connection.end(&mut self.shared) {
                self.closing.add(clock::now(), id, socket);
            }
            self.shared.tell_host(Input::Disconnect { connection: id });
        }
    }

    /// While the connections are short of memory, closes those whose clients sit on theirs. Call it often.
    pub fn close_stalled(&mut self, now: Time) {
        self.closing.close_overdue(now);
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + SWEEP_INTERVAL;
        self.read_past_waiting_writes();
        let Shared { reads, writes, overhead, .. } = &self.shared;
        if !(reads.is_exhausted() || writes.is_exhausted() || overhead.is_excessive()) {
            return;
        }
        let mut stalled = Vec::new();
        for (id, connection) in self.connections.iter_mut().filter(|(_, connection)| connection.waits_for_client()) {
            connection.quiet_sweeps += 1;
            stalled.extend((connection.quiet_sweeps > STALLED_SWEEPS).then_some(*id));
        }
        self.hang_up(&stalled, "it has stalled, and holds memory that others need");
    }

    fn read_past_waiting_writes(&mut self) {
        let paused = self.connections.iter_mut().filter(|(_, it)| it.pause == transmission::Pause::NeedsRoom);
        // An update counts as a sign of life, which a stalled client must not get.
        let paused = paused.filter(|(_, it)| !it.waits_for_client());
        let waiting = Vec::from_iter(paused.filter_map(|(id, it)| it.transmission.note_lack_of_room().then_some(*id)));
        waiting.into_iter().for_each(|id| self.update(id, |_, _| Ok(())));
    }

    /// The connection that must go before these siblings take another.
    ///
    /// To refuse the newcomer would let one client lock all others out. So the export with the most connections gives
    /// one up: a stalled one if it has any, and of those the newest.
    pub fn surplus(siblings: &[&Clients]) -> Option<ConnectionId> {
        if siblings.iter().map(|it| it.len()).sum::<usize>() < siblings[0].max_connections {
            return None;
        }
        let all = || siblings.iter().flat_map(|it| &it.connections);
        let mut counts: Map<&str, usize> = Map::default();
        all().for_each(|(_, connection)| *counts.entry(&connection.export).or_default() += 1);
        all().map(|(id, it)| (counts[&*it.export], it.waits_for_client(), *id)).max().map(|(.., id)| id)
    }

    pub fn close_surplus(&mut self, id: ConnectionId) {
        self.hang_up(&[id], "this host has too many connections, and this export has the most");
    }

    pub fn hang_up_on(&mut self, token: Token) {
        self.hang_up(&Vec::from_iter(connections_of(&self.by_token, token)), "a command has asked for that");
    }

    pub fn close_all(&mut self) {
        self.hang_up(&Vec::from_iter(self.connections.keys().copied()), HangUp::Leaving);
    }

    pub fn count_by_export(&self) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::new();
        self.connections.values().for_each(|connection| *counts.entry(connection.export.to_string()).or_default() += 1);
        counts
    }

    /// Leaves out the connections that wait for their own client, or for a handover.
    pub fn longest_waits(&self, now: blockpool_block::Time) -> BTreeMap<String, std::time::Duration> {
        let mut waits = BTreeMap::new();
        let awaited =
            self.connections.iter().filter(|(id, it)| !self.incoming.contains_key(id) && !it.waits_for_client());
        for (export, arrived) in awaited.filter_map(|(_, it)| Some((&it.export, it.transmission.oldest_arrival()?))) {
            let longest = waits.entry(export.to_string()).or_default();
            *longest = now.since(arrived).max(*longest);
        }
        waits
    }

    /// Those of all that the clients' requests may go to, with repeats.
    pub fn probes(&self) -> Vec<Probe> {
        self.connections.values().flat_map(|connection| connection.probes.iter().cloned()).collect()
    }

    pub fn stats(&self) -> ClientStats {
        ClientStats {
            incoming_disks: self
                .incoming
                .iter()
                .map(|(id, (disk, _))| (*disk, self.connections[id].export.clone()))
                .collect(),
            requests: self.shared.stats.clone(),
            hit_threads: 0,
            read_buffer_bytes: self.shared.reads.used_bytes(),
            write_buffer_bytes: self.shared.writes.used_bytes() + self.shared.incoming_writes.used_bytes(),
        }
    }

    fn update(&mut self, id: ConnectionId, change: impl FnOnce(&mut Connection, &mut Shared) -> io::Result<()>) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if let Err(error) = change(connection, &mut self.shared) {
            return self.hang_up(&[id], error);
        }
        connection.quiet_sweeps = 0;
        if !std::mem::replace(&mut connection.listed, true) {
            self.to_attend.push_back(id);
        }
    }

    fn attend(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.listed = false;
        let advanced = connection.advance(&mut self.shared);
        if connection.disk.is_some() && connection.transmission.has_refused_write() {
            suggest_attaching(&mut self.hints, &connection.export);
        }
        match advanced {
            Err(error) => self.hang_up(&[id], error),
            Ok(()) if connection.is_finished() => self.close(id),
            Ok(()) if !connection.is_reported && connection.has_departed_amid_requests() => {
                connection.is_reported = true;
                self.shared.tell_host(Input::Depart { connection: id });
            }
            Ok(()) => {}
        }
    }
}

fn suggest_attaching(hints: &mut LogLimit, disk: &str) {
    if hints.is_due(clock::now(), disk) {
        tracing::warn!(
            "a client may have wanted to write to {disk}, but a disk's plain name is read-only; give it the URI that \
             `blockpool disk attach {disk}` prints, or run it with `blockpool disk run {disk} -- COMMAND {{}}`"
        );
    }
}

fn connections_of(by_token: &BTreeSet<(Token, ConnectionId)>, token: Token) -> impl Iterator<Item = ConnectionId> {
    by_token.range((token, ConnectionId(0))..=(token, ConnectionId(u64::MAX))).map(|(_, id)| *id)
}
