//! Clients' connections, as the daemon presents them to its host.

use super::{Cluster, Event};
use crate::queue::{MICROSECOND, Nanos};
use blockpool_block::{DiskId, Incarnation};
use blockpool_host::{Export, Input};
use blockpool_log::{ClientId, ConnectionId, Request};

const SOCKET_LATENCY: Nanos = 20 * MICROSECOND;

pub(super) struct Connection {
    disk: Option<DiskId>,
    has_written: bool,
    is_hung_up: bool,
}

impl Cluster {
    /// Gives a host an input from a client on its own machine. These arrive in order.
    pub fn tell(&mut self, host: Incarnation, input: Input) {
        self.events.push(self.now + SOCKET_LATENCY, Event::Input(host, input));
    }

    pub fn connect(&mut self, host: Incarnation, export: Export) -> ConnectionId {
        self.connections_made += 1;
        let connection = ConnectionId(self.connections_made);
        let disk = if let Export::Disk(revised) = &export { Some(revised.record.id) } else { None };
        if let Some(process) = self.process(host) {
            process.connections.insert(connection, Connection { disk, has_written: false, is_hung_up: false });
        }
        // As behind one relay, the host can't tell the guests apart.
        self.tell(host, Input::Connect { connection, client: ClientId(0), export });
        connection
    }

    /// The daemon notices after `delay`, and until then passes on the requests that were already sent.
    pub fn hang_up(&mut self, host: Incarnation, connection: ConnectionId, delay: Nanos) {
        if let Some(state) = self.process(host).and_then(|process| process.connections.get_mut(&connection)) {
            state.is_hung_up = true;
            self.events.push(self.now + SOCKET_LATENCY + delay, Event::Input(host, Input::Disconnect { connection }));
        }
    }

    /// Asks every host for its clients of a disk, as `disk delete` does, and gives those that don't answer. None if
    /// one has a client, or if a member is among them.
    pub fn hosts_silent_on_clients(&mut self, disk: DiskId) -> Option<Vec<Incarnation>> {
        let (now, mut silent) = (self.now, Vec::new());
        for machine in 0..self.machines.len() {
            let Some(host) = self.machines[machine].incarnation() else { continue };
            let (is_cut_off, is_member) = (self.machines[machine].etcd_cut_until > now, self.is_member(host));
            let process = self.process(host)?;
            if !is_cut_off && process.paused_until <= now {
                process.connections.values().all(|connection| connection.disk != Some(disk)).then_some(())?;
            } else if is_member {
                return None;
            } else {
                silent.push(host);
            }
        }
        Some(silent)
    }

    /// Does the daemon's part for an input, and then hands it to the host.
    pub(super) fn admit(&mut self, to: Incarnation, input: Input) {
        let Some(process) = self.process(to) else { return };
        let connections = &mut process.connections;
        match &input {
            Input::Connect { connection, .. } if !connections.contains_key(connection) => return,
            Input::Disconnect { connection } if connections.remove(connection).is_none() => return,
            Input::Request { id, request } => {
                let Some(state) = connections.get_mut(&id.connection) else { return };
                if !matches!(request, Request::Read { .. }) && !std::mem::replace(&mut state.has_written, true) {
                    let disk = state.disk;
                    let hung_up = connections.extract_if(.., |other, state| {
                        *other != id.connection && state.disk == disk && state.is_hung_up
                    });
                    for (connection, _) in hung_up.collect::<Vec<_>>() {
                        self.feed(to, Input::Disconnect { connection });
                    }
                }
            }
            _ => {}
        }
        self.feed(to, input);
    }
}
