//! A desktop's NBD connection. It never blocks, and shares no code with the server that it measures.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::Kind;

const GREETING_BYTES: usize = 18;
const FIXED_NEWSTYLE_NO_ZEROES: u32 = 3;
const OPTION_GO: u32 = 7;
const OPTION_REPLY_BYTES: usize = 20;
const OPTION_ACK: u32 = 1;
const OPTION_ERROR: u32 = 1 << 31;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const REPLY_MAGIC: u32 = 0x6744_6698;
const REPLY_BYTES: usize = 16;
/// The least room that a receive is given.
const RECEIVE_BYTES: usize = 128 << 10;

/// Where an NBD server listens: the path of a unix socket, or an IP address and port.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Endpoint {
    Unix(PathBuf),
    Tcp(SocketAddr),
}

impl FromStr for Endpoint {
    type Err = std::convert::Infallible;

    fn from_str(text: &str) -> Result<Endpoint, Self::Err> {
        Ok(text.parse().map_or_else(|_| Endpoint::Unix(text.into()), Endpoint::Tcp))
    }
}

impl std::fmt::Display for Endpoint {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Endpoint::Unix(path) => path.display().fmt(f),
            Endpoint::Tcp(address) => address.fmt(f),
        }
    }
}

pub struct Reply<'a> {
    pub cookie: u64,
    pub error: u32,
    pub data: &'a [u8],
}

/// What carries a desktop's requests and their answers. No call blocks.
pub trait Transport {
    /// Goes on with the handshake, and says whether it has ended.
    fn negotiate(&mut self) -> io::Result<bool>;

    /// Queues a request, and returns the room for a write's data.
    fn request(&mut self, kind: Kind, cookie: u64, offset: u64, length: u32) -> &mut [u8];

    /// The next reply, if all of it has arrived. `data_bytes` gives how much data the request with a cookie expects.
    fn reply(&mut self, data_bytes: impl Fn(u64) -> Option<usize>) -> io::Result<Option<Reply<'_>>>;
}

pub struct Connection {
    socket: std::fs::File,
    /// The export to ask for, until the server has greeted.
    export: Option<String>,
    inbox: Vec<u8>,
    unread: std::ops::Range<usize>,
    outbox: Vec<u8>,
    sent: usize,
}

impl Connection {
    pub fn open(endpoint: &Endpoint, export: String) -> io::Result<Connection> {
        let socket: OwnedFd = match endpoint {
            Endpoint::Unix(path) => UnixStream::connect(path)?.into(),
            Endpoint::Tcp(address) => TcpStream::connect(address).and_then(|s| s.set_nodelay(true).map(|()| s))?.into(),
        };
        rustix::io::ioctl_fionbio(&socket, true)?;
        let export = Some(export);
        Ok(Connection { socket: socket.into(), export, inbox: Vec::new(), unread: 0..0, outbox: Vec::new(), sent: 0 })
    }

    pub fn socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    /// Takes what the socket has, with one system call.
    pub fn receive(&mut self) -> io::Result<()> {
        if self.unread.start > 0 {
            self.inbox.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
        }
        self.inbox.resize(self.inbox.len().max(self.unread.end + RECEIVE_BYTES), 0);
        match self.socket.read(&mut self.inbox[self.unread.end..]) {
            Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the server hung up")),
            Ok(bytes) => self.unread.end += bytes,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Sends what the socket takes, and says whether that was all.
    pub fn send(&mut self) -> io::Result<bool> {
        while self.sent < self.outbox.len() {
            match self.socket.write(&self.outbox[self.sent..]) {
                Ok(bytes) => self.sent += bytes,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        self.outbox.clear();
        self.sent = 0;
        Ok(true)
    }

    fn ask_for(&mut self, export: &str) {
        let length = export.len() as u32;
        self.outbox.extend(FIXED_NEWSTYLE_NO_ZEROES.to_be_bytes());
        self.outbox.extend(b"IHAVEOPT");
        self.outbox.extend([OPTION_GO, length + 6, length].iter().flat_map(|word| word.to_be_bytes()));
        self.outbox.extend(export.as_bytes());
        self.outbox.extend(0u16.to_be_bytes());
    }

    /// Frees the buffers of a connection that has nothing in flight.
    pub fn rest(&mut self) {
        (self.inbox, self.unread, self.outbox) = (Vec::new(), 0..0, Vec::new());
    }
}

impl Transport for Connection {
    fn negotiate(&mut self) -> io::Result<bool> {
        if let Some(export) = self.export.take_if(|_| self.unread.len() >= GREETING_BYTES) {
            self.unread.start += GREETING_BYTES;
            self.ask_for(&export);
        }
        while self.export.is_none() && self.unread.len() >= OPTION_REPLY_BYTES {
            let unread = &self.inbox[self.unread.clone()];
            let (reply, end) = (word(&unread[12..]), OPTION_REPLY_BYTES + word(&unread[16..]) as usize);
            let Some(text) = unread.get(OPTION_REPLY_BYTES..end) else { break };
            if reply & OPTION_ERROR != 0 {
                return Err(io::Error::other(format!("the export was refused: {}", String::from_utf8_lossy(text))));
            }
            self.unread.start += end;
            if reply == OPTION_ACK {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn request(&mut self, kind: Kind, cookie: u64, offset: u64, length: u32) -> &mut [u8] {
        let (command, data_bytes): (u32, _) = match kind {
            Kind::Read | Kind::UncachedRead => (0, 0),
            Kind::Write => (1, length as usize),
            Kind::Flush => (3, 0),
        };
        self.outbox.extend(REQUEST_MAGIC.to_be_bytes());
        self.outbox.extend(command.to_be_bytes());
        self.outbox.extend(cookie.to_be_bytes());
        self.outbox.extend(offset.to_be_bytes());
        self.outbox.extend(length.to_be_bytes());
        let start = self.outbox.len();
        self.outbox.resize(start + data_bytes, 0);
        &mut self.outbox[start..]
    }

    fn reply(&mut self, data_bytes: impl Fn(u64) -> Option<usize>) -> io::Result<Option<Reply<'_>>> {
        let unread = &self.inbox[self.unread.clone()];
        if unread.len() < REPLY_BYTES {
            return Ok(None);
        }
        let (error, cookie) =
            (word(&unread[4..]), u64::from(word(&unread[8..])) << 32 | u64::from(word(&unread[12..])));
        let expected = data_bytes(cookie).filter(|_| word(unread) == REPLY_MAGIC);
        let expected = expected.ok_or_else(|| io::Error::other("the server sent a reply to no request"))?;
        let end = REPLY_BYTES + if error == 0 { expected } else { 0 };
        let Some(data) = unread.get(REPLY_BYTES..end) else { return Ok(None) };
        self.unread.start += end;
        Ok(Some(Reply { cookie, error, data }))
    }
}

fn word(bytes: &[u8]) -> u32 {
    u32::from_be_bytes([bytes[0], bytes[1], bytes[2], bytes[3]])
}
