//! The NBD clients that have finished their handshakes.

mod budget;
mod connection;
mod conversation;
mod courier;
mod outbox;
#[cfg(test)]
mod tests;

use super::clock;
use super::mailbox::Mailbox;
use super::metrics::ClientStats;
use blockpool_block::{DiskId, Map};
use blockpool_cluster::socket::{Buffers, Established, Interest, Poller, Socket};
use blockpool_host::{Export, Input};
use blockpool_log::{ConnectionId, Reply, RequestId};
use blockpool_nbd::Negotiated;
use budget::Budget;
use connection::Connection;
use conversation::{Conversation, Pause, Shared};
use courier::Courier;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::RangeFrom;

/// Each connection may hold a few small pieces beyond the budgets, so their number needs a bound too.
const MAX_CONNECTIONS: usize = 8192;

pub struct Clients {
    poller: Poller,
    /// A connection's token is also its id.
    tokens: RangeFrom<u64>,
    connections: Map<ConnectionId, Box<Connection>>,
    to_attend: VecDeque<ConnectionId>,
    /// Their first writes wait for those of a connection that has said goodbye.
    held_back: Vec<ConnectionId>,
    shared: Shared,
}

impl Clients {
    pub fn new(poller: Poller, tokens: RangeFrom<u64>, buffer_bytes: usize, mailbox: Mailbox) -> io::Result<Clients> {
        let courier = Courier::start(mailbox)?;
        let (reads, writes) = (Budget::new(buffer_bytes / 2), Budget::new(buffer_bytes / 2));
        Ok(Clients {
            poller,
            tokens,
            connections: Map::default(),
            to_attend: VecDeque::new(),
            held_back: Vec::new(),
            shared: Shared {
                reads,
                writes,
                stats: Default::default(),
                inputs: VecDeque::new(),
                courier,
                staging: Default::default(),
            },
        })
    }

    pub fn add(&mut self, stream: Established, client: Negotiated<Export>, buffers: &mut Buffers) -> io::Result<()> {
        if self.connections.len() >= MAX_CONNECTIONS {
            return Err(io::Error::other(format!("there are {MAX_CONNECTIONS} connections already")));
        }
        let id = ConnectionId(self.tokens.next().expect("tokens never run out"));
        let (name, disk) = match &client.export {
            Export::Image(image) => (image.volume.name.clone(), None),
            Export::Disk(disk) => (disk.record.volume.name.clone(), Some(disk.record.id)),
        };
        let socket = Socket::new(stream, &self.poller, id.0)?;
        let conversation = Conversation::new(id, client.info, client.style);
        self.connections.insert(id, Box::new(Connection::new(name, disk, conversation, socket)));
        self.shared.inputs.push_back(Input::Connect { connection: id, export: client.export });
        // TLS may have read past the handshake.
        self.handle_ready(id.0, Interest::READ, buffers);
        Ok(())
    }

    pub fn handle_ready(&mut self, token: u64, ready: Interest, buffers: &mut Buffers) {
        self.update(ConnectionId(token), |connection, shared| match ready.read {
            true => connection.receive(buffers, shared),
            false => Ok(()),
        });
    }

    pub fn handle_reply(&mut self, id: RequestId, reply: Reply) {
        self.update(id.connection, |connection, shared| {
            Ok(connection.conversation.answer(clock::now(), id.cookie, reply, shared)?)
        });
    }

    /// Whether the driver has other sockets to attend to in this turn.
    pub fn set_busy(&mut self, busy: bool) {
        self.shared.courier.driver_is_busy = busy;
    }

    pub fn handle_sent(&mut self, id: ConnectionId, sent: usize) {
        let parcel = self.shared.courier.take_back(id);
        self.update(id, |connection, _| {
            connection.conversation.outbox.take_back(parcel, sent);
            Ok(())
        });
    }

    pub fn poll_input(&mut self) -> Option<Input> {
        self.shared.inputs.pop_front()
    }

    /// Sends the replies so far. Says whether that gave the host more to do.
    pub fn flush(&mut self) -> bool {
        while let Some(id) = self.to_attend.pop_front() {
            self.attend(id);
        }
        for id in std::mem::take(&mut self.held_back) {
            self.attend(id);
        }
        !self.shared.inputs.is_empty()
    }

    /// Hangs up. If the host asked for that, the `Disconnect` that follows does no harm.
    pub fn close(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.remove(&id) {
            connection.conversation.end(&mut self.shared);
            self.shared.inputs.push_back(Input::Disconnect { connection: id });
        }
    }

    pub fn close_all(&mut self) {
        self.connections.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.close(id));
    }

    pub fn count_by_export(&self) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::new();
        self.connections.values().for_each(|connection| *counts.entry(connection.export.to_string()).or_default() += 1);
        counts
    }

    pub fn stats(&self) -> ClientStats {
        ClientStats {
            requests: self.shared.stats.clone(),
            read_buffer_bytes: self.shared.reads.used_bytes(),
            write_buffer_bytes: self.shared.writes.used_bytes(),
        }
    }

    fn update(&mut self, id: ConnectionId, change: impl FnOnce(&mut Connection, &mut Shared) -> io::Result<()>) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if let Err(error) = change(connection, &mut self.shared) {
            return self.fail(id, &error);
        }
        if !std::mem::replace(&mut connection.listed, true) {
            self.to_attend.push_back(id);
        }
    }

    fn attend(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.listed = false;
        match (connection.advance(&mut self.shared), connection.disk) {
            (Err(error), _) => self.fail(id, &error),
            _ if connection.is_finished() => self.close(id),
            (_, Some(disk)) if connection.pause == Pause::FirstWrite => self.begin_writing(id, disk),
            _ => {}
        }
    }

    /// R10: what a dead VM left in its socket must not land on top of what its successor writes. A connection that
    /// said goodbye is owed its open writes, so those go first instead.
    fn begin_writing(&mut self, id: ConnectionId, disk: DiskId) {
        let others =
            self.connections.iter().filter(|(other, connection)| **other != id && connection.disk == Some(disk));
        let (parting, staying): (Vec<_>, Vec<_>) = others.partition(|(_, other)| other.pause == Pause::Goodbye);
        let must_wait = parting.iter().any(|(_, other)| other.conversation.has_open_writes());
        let ghosts: Vec<_> = staying.iter().filter(|(_, other)| other.has_hung_up()).map(|(id, _)| **id).collect();
        ghosts.into_iter().for_each(|ghost| self.close(ghost));
        if !must_wait {
            self.connections.entry(id).and_modify(|connection| connection.conversation.allow_writes());
            self.attend(id);
        } else if !self.held_back.contains(&id) {
            self.held_back.push(id);
        }
    }

    fn fail(&mut self, id: ConnectionId, error: &io::Error) {
        let export = self.connections.get(&id).map(|connection| &*connection.export);
        tracing::warn!(export, %error, "closing a client's connection");
        self.close(id);
    }
}
