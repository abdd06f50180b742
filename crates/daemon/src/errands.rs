//! What the host is doing for operators, handshakes and the sweeper. Each errand waits for as long as its disk does, and
//! ends when its asker has gone. No I/O.

use blockpool_block::{BLOCK_BYTES, DiskId, Map};
use blockpool_disk::{Command, CommandError, ConnectionId, Head, Outcome, Reply, Request, RequestId};
use blockpool_host::{Export, Input};
use std::ops::RangeFrom;
use tokio::sync::oneshot;

pub type CommandAsker = oneshot::Sender<Result<Outcome, CommandError>>;
/// It is given None if the block is unreadable.
pub type BlockAsker = oneshot::Sender<Option<Vec<u8>>>;

pub struct Errands {
    /// For commands' tags and readers' connections.
    numbers: RangeFrom<u64>,
    commands: Map<u64, CommandAsker>,
    readers: Map<ConnectionId, BlockAsker>,
}

impl Errands {
    pub fn new(numbers: RangeFrom<u64>) -> Errands {
        Errands { numbers, commands: Map::default(), readers: Map::default() }
    }

    pub fn begin_command(&mut self, disk: DiskId, command: Box<Command>, asker: CommandAsker) -> Input {
        let tag = self.next_number();
        self.commands.insert(tag, asker);
        Input::Command { tag, disk, command }
    }

    pub fn handle_finished(&mut self, tag: u64, result: Result<Outcome, CommandError>) {
        if let Some(asker) = self.commands.remove(&tag) {
            _ = asker.send(result);
        }
    }

    pub fn read_first_block(&mut self, disk: DiskId, head: Head, asker: BlockAsker) -> [Input; 2] {
        let connection = ConnectionId(self.next_number());
        self.readers.insert(connection, asker);
        let export = Export::Disk(Box::new(blockpool_disk::Export {
            disk,
            head,
            token: None,
            snapshot: None,
            guessed_size: None,
            is_outdated: false,
            guessed_content: None,
            pinned_version: None,
        }));
        let request = Request::Read { offset: 0, length: BLOCK_BYTES as u32 };
        [
            Input::Connect { connection, export, hits: None },
            Input::Request { id: RequestId { connection, cookie: 0 }, request },
        ]
    }

    pub fn handle_reply(&mut self, connection: ConnectionId, reply: Reply) -> Input {
        if let Some(asker) = self.readers.remove(&connection) {
            _ = asker.send(if let Reply::Blocks(blocks) = reply { blocks.first().map(|it| it.to_vec()) } else { None });
        }
        Input::Disconnect { connection }
    }

    pub fn handle_close(&mut self, connection: ConnectionId) {
        self.readers.remove(&connection);
    }

    /// Ends those that nobody waits for any more.
    pub fn end_abandoned(&mut self) -> impl Iterator<Item = Input> {
        let commands = self.commands.extract_if(|_, asker| asker.is_closed());
        let readers = self.readers.extract_if(|_, asker| asker.is_closed());
        let disconnects = readers.map(|(connection, _)| Input::Disconnect { connection });
        commands.map(|(tag, _)| Input::CancelCommand { tag }).chain(disconnects)
    }

    fn next_number(&mut self) -> u64 {
        self.numbers.next().expect("numbers never run out")
    }
}
