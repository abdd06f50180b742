//! VMs, their manager and the operator.

use crate::rig::{Rig, incarnation, volume_of};
use blockpool_block::{Attachment, AttachmentChange, BLOCK_BYTES, Block, DiskId, Token};
use blockpool_disk::{
    Command, CommandError, ConnectionId, Export, HangUp, Outcome, Reply, Request, RequestId, Switches,
};
use blockpool_store::HomeOp;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Guests {
    replies: BTreeMap<u64, Reply>,
    /// How many of each connection's requests have succeeded.
    answered: BTreeMap<ConnectionId, usize>,
    /// The connections that hosts have closed.
    pub closed: Vec<(ConnectionId, HangUp)>,
    /// By the tag of their attach.
    starting: BTreeMap<u64, Starting>,
}

struct Starting {
    client: Client,
    disk: DiskId,
    attachment: Attachment,
    requests: Vec<(u64, Request)>,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Client {
    host: usize,
    pub connection: ConnectionId,
}

impl Guests {
    pub fn take_answer(&mut self, id: RequestId, reply: Reply) {
        *self.answered.entry(id.connection).or_default() +=
            usize::from(matches!(reply, Reply::Blocks(_) | Reply::Written));
        self.replies.insert(id.cookie, reply);
    }
}

pub fn block(number: u64) -> Block {
    Block::split(&number.to_le_bytes()).remove(0)
}

pub fn read_of(start: u64, count: u64) -> Request {
    Request::Read { offset: start * BLOCK_BYTES as u64, length: count as u32 * BLOCK_BYTES as u32 }
}

impl Rig {
    pub fn new_attachment(&mut self, host: usize) -> Attachment {
        Attachment { token: Token(self.serial()), host: incarnation(host).host, name: None, multi_conn: false }
    }

    pub fn begin_change(&mut self, host: usize, disk: DiskId, change: AttachmentChange) -> u64 {
        self.begin(
            host,
            disk,
            Command::ChangeAttachments { change, marks: Default::default(), seen: self.head(disk).attachments_since },
        )
    }

    pub fn change(&mut self, host: usize, disk: DiskId, change: AttachmentChange) {
        let tag = self.begin_change(host, disk, change);
        self.finish(tag).unwrap();
    }

    /// Returns at once. The attach is repeated until it works, and the VM's requests wait for that.
    pub fn start(&mut self, host: usize, disk: DiskId) -> Client {
        let (client, attachment) =
            (Client { host, connection: ConnectionId(self.serial()) }, self.new_attachment(host));
        let tag = self.begin_change(host, disk, AttachmentChange::Attach(attachment));
        self.guests.starting.insert(tag, Starting { client, disk, attachment, requests: Vec::new() });
        client
    }

    pub fn go_on_starting(&mut self, tag: u64, result: &Result<Outcome, CommandError>) {
        let Some(vm) = self.guests.starting.remove(&tag) else { return };
        if result.is_ok() {
            self.open(vm.client, vm.disk, Some(vm.attachment.token));
            return vm.requests.into_iter().for_each(|(cookie, request)| self.send(vm.client, cookie, request));
        }
        let (change, disk) = (AttachmentChange::Attach(vm.attachment), vm.disk);
        let command =
            Command::ChangeAttachments { change, marks: Default::default(), seen: self.head(disk).attachments_since };
        let again = self.now + Duration::from_millis(100);
        self.give(vm.client.host, again, move |disks| disks.handle_command(tag, disk, command));
        self.guests.starting.insert(tag, vm);
    }

    pub fn disconnect(&mut self, client: Client) {
        let attach = self.guests.starting.extract_if(.., |_, vm| vm.client == client).next();
        self.give(client.host, self.now, move |disks| match attach {
            Some((tag, _)) => disks.cancel_command(tag),
            None => disks.handle_disconnect(client.connection),
        });
    }

    /// With no token, by the plain name.
    pub fn connect(&mut self, host: usize, disk: DiskId, token: Option<Token>) -> Client {
        let client = Client { host, connection: ConnectionId(self.serial()) };
        self.open(client, disk, token);
        client
    }

    /// As a handshake does that has waited in vain for the description.
    pub fn connect_by_guess(&mut self, host: usize, disk: DiskId, token: Option<Token>, size_bytes: u64) -> Client {
        let (connection, head) = (ConnectionId(self.serial()), self.etcd[&disk].head.clone());
        let export = Export {
            disk,
            head,
            token,
            snapshot: None,
            guessed_size: Some(size_bytes..=size_bytes),
            is_outdated: false,
            guessed_content: None,
            pinned_version: None,
        };
        self.give(host, self.now, move |disks| disks.handle_connect(connection, export));
        Client { host, connection }
    }

    fn open(&mut self, Client { host, connection }: Client, disk: DiskId, token: Option<Token>) {
        let export = Export {
            disk,
            head: self.etcd[&disk].head.clone(),
            token,
            snapshot: None,
            guessed_size: None,
            is_outdated: false,
            guessed_content: None,
            pinned_version: None,
        };
        self.give(host, self.now, move |disks| disks.handle_connect(connection, export));
    }

    fn send(&mut self, Client { host, connection }: Client, cookie: u64, request: Request) {
        self.give(host, self.now, move |disks| disks.handle_request(RequestId { connection, cookie }, request));
    }

    pub fn answered(&self, client: Client) -> usize {
        self.guests.answered.get(&client.connection).copied().unwrap_or(0)
    }

    pub fn ask(&mut self, client: Client, request: Request) -> Reply {
        let cookie = self.submit(client, request);
        self.run_until(|rig| rig.take_reply(cookie))
    }

    /// One request for each, without waiting.
    pub fn scatter(&mut self, client: Client, addrs: impl IntoIterator<Item = u64>) {
        addrs.into_iter().for_each(|addr| _ = self.submit(client, write_of(addr, 1)));
    }

    /// Whether the first blocks are read within this time. They must be as `write_of` has them.
    pub fn reads_within(&mut self, seconds: u64, client: Client, count: u64) -> bool {
        let (cookie, end) = (self.submit(client, read_of(0, count)), self.now + Duration::from_secs(seconds));
        while self.now < end && !self.guests.replies.contains_key(&cookie) {
            self.step();
        }
        matches!(self.take_reply(cookie), Some(Reply::Blocks(found)) if found == Vec::from_iter((1..=count).map(block)))
    }

    /// Whether new hosts would serve the first blocks with no reopen.
    pub fn outlives_power_cut(&self, disk: DiskId, count: u64) -> bool {
        let mut rig = self.after_power_cut();
        let client = rig.start(1, disk);
        rig.reads_within(5, client, count)
    }

    pub fn outlives_power_cut_and_reopen(&self, disk: DiskId, count: u64) -> bool {
        let mut rig = self.after_power_cut();
        rig.reopen(disk);
        let client = rig.start(1, disk);
        rig.reads_within(5, client, count)
    }

    pub fn reopen(&mut self, disk: DiskId) {
        let Ok(Outcome::Prospect(prospect)) = self.command(0, disk, Command::Survey) else { panic!("no prospect") };
        self.command(0, disk, Command::Reopen(prospect)).unwrap();
    }

    pub fn switch_write_through(&mut self, disk: DiskId, write_through: bool) {
        let (switches, seen) = (Switches { write_through, ..Switches::default() }, self.head(disk).epoch.number);
        self.command(0, disk, Command::Switch { switches, seen }).unwrap();
    }

    /// How many of these blocks the home volume has as they were written.
    pub fn at_home(&self, disk: DiskId, addrs: impl IntoIterator<Item = u64>) -> usize {
        let has =
            |addr: &u64| self.array.apply_home(&volume_of(disk), HomeOp::Read(*addr..addr + 1)) == [block(addr + 1)];
        addrs.into_iter().filter(has).count()
    }

    /// Adds an attachment of that host, and connects with it.
    pub fn attach_as(
        &mut self,
        host: usize,
        disk: DiskId,
        change: fn(Attachment) -> AttachmentChange,
    ) -> (Client, Token) {
        let attachment = self.new_attachment(host);
        self.change(host, disk, change(attachment));
        (self.connect(host, disk, Some(attachment.token)), attachment.token)
    }

    pub fn attach_incoming(&mut self, host: usize, disk: DiskId) -> (Client, Token) {
        self.attach_as(host, disk, |attachment| AttachmentChange::AttachIncoming { attachment, from: None })
    }

    pub fn attach(&mut self, host: usize, disk: DiskId) -> Client {
        self.attach_as(host, disk, AttachmentChange::Attach).0
    }

    /// Returns its cookie.
    pub fn submit(&mut self, client: Client, request: Request) -> u64 {
        let cookie = self.serial();
        match self.guests.starting.values_mut().find(|vm| vm.client == client) {
            Some(vm) => vm.requests.push((cookie, request)),
            None => self.send(client, cookie, request),
        }
        cookie
    }

    pub fn take_reply(&mut self, cookie: u64) -> Option<Reply> {
        self.guests.replies.remove(&cookie)
    }

    /// Each block holds its address and one. Returns how long that has taken.
    pub fn write(&mut self, client: Client, start: u64, count: u64) -> Duration {
        let (began, cookie) = (self.now, self.submit(client, write_of(start, count)));
        assert!(matches!(self.run_until(|rig| rig.take_reply(cookie)), Reply::Written));
        self.now.since(began)
    }

    pub fn assert_written(&mut self, client: Client, start: u64, count: u64) {
        let Reply::Blocks(blocks) = self.ask(client, read_of(start, count)) else { panic!("the read has failed") };
        assert!(blocks.into_iter().eq((start..start + count).map(|addr| block(addr + 1))));
    }
}

pub fn write_of(start: u64, count: u64) -> Request {
    Request::WriteBlocks {
        offset: start * BLOCK_BYTES as u64,
        blocks: (start..start + count).map(|addr| block(addr + 1)).collect(),
    }
}
