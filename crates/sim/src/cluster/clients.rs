//! Clients' connections, as the daemon presents them to its host.

use super::{Cluster, Event};
use crate::queue::{MICROSECOND, Nanos};
use blockpool_block::{Attachment, AttachmentChange, DiskId, Incarnation, Token};
use blockpool_host::{Export, Input};
use blockpool_log::{ConnectionId, Revised};

const SOCKET_LATENCY: Nanos = 20 * MICROSECOND;

impl Cluster {
    /// Gives a host an input from a client on its own machine. These arrive in order.
    pub fn tell(&mut self, host: Incarnation, input: Input) {
        self.tell_late(host, input, 0);
    }

    /// As through a relay that is slow.
    pub fn tell_late(&mut self, host: Incarnation, input: Input, delay: Nanos) {
        self.events.push(self.now + SOCKET_LATENCY + delay, Event::Input(host, input));
    }

    /// Asks a host to attach a disk to itself. The answer has the disk's number as its tag.
    pub fn attach(&mut self, host: Incarnation, disk: DiskId) {
        let attachment = Attachment { token: Token(self.dice.any()), host: host.host, name: None, multi_conn: false };
        let (tag, disk, change) = (disk.0, self.etcd.get(disk), AttachmentChange::Attach(attachment));
        self.tell(host, Input::ChangeAttachments { tag, disk, change });
    }

    /// With the token that is current in the record.
    pub fn connect_writer(&mut self, host: Incarnation, known: Box<Revised>) -> ConnectionId {
        let token = known.record.attachments.current.map(|current| current.token);
        self.connect(host, Export::Disk(known), token)
    }

    pub fn connect(&mut self, host: Incarnation, export: Export, token: Option<Token>) -> ConnectionId {
        self.connections_made += 1;
        let connection = ConnectionId(self.connections_made);
        self.process(host).map(|process| process.connections.insert(connection));
        self.tell(host, Input::Connect { connection, export, token });
        connection
    }

    /// The daemon notices after `delay`, and until then passes on the requests that were already sent.
    pub fn hang_up(&mut self, host: Incarnation, connection: ConnectionId, delay: Nanos) {
        self.tell_late(host, Input::Disconnect { connection }, delay);
    }

    /// Hands an input to the host, unless its connection has been closed.
    pub(super) fn admit(&mut self, to: Incarnation, input: Input) {
        let Some(process) = self.process(to) else { return };
        let is_open = match &input {
            Input::Connect { connection, .. } => process.connections.contains(connection),
            Input::Disconnect { connection } => process.connections.remove(connection),
            Input::Request { id, .. } => process.connections.contains(&id.connection),
            _ => true,
        };
        if is_open {
            self.feed(to, input);
        }
    }
}
