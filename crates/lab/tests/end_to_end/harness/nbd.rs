//! The least NBD client, sharing no code with ours. It will send anything, which libnbd won't.

use super::PATIENCE;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;

pub const READ: u16 = 0;
pub const WRITE: u16 = 1;
pub const DISCONNECT: u16 = 2;
pub const FLUSH: u16 = 3;
pub const EPERM: u32 = 1;
const FUA: u8 = 1;
pub const OPTION_GO: u32 = 7;
pub const REPLY_ACK: u32 = 1;
const REPLY_INFO: u32 = 3;

pub struct Client {
    pub stream: UnixStream,
}

impl Client {
    #[track_caller]
    pub fn connect(socket: &Path, export: &str) -> Client {
        let mut client = Client::negotiating(socket);
        assert_eq!(client.go(export.as_bytes()).unwrap(), REPLY_ACK, "the server refused {export}");
        client
    }

    /// Has read the server's greeting, and said nothing.
    pub fn greeted(socket: &Path) -> Client {
        let mut client = Client { stream: UnixStream::connect(socket).unwrap() };
        client.stream.set_read_timeout(Some(PATIENCE)).unwrap();
        client.stream.set_write_timeout(Some(PATIENCE)).unwrap();
        assert_eq!(&client.take(18).unwrap()[..16], b"NBDMAGICIHAVEOPT");
        client
    }

    /// Ready to send options.
    pub fn negotiating(socket: &Path) -> Client {
        let mut client = Client::greeted(socket);
        client.send(&3u32.to_be_bytes()).unwrap();
        client
    }

    /// Asks for the block size, as libnbd does.
    pub fn go(&mut self, export: &[u8]) -> io::Result<u32> {
        self.option(OPTION_GO, &[&(export.len() as u32).to_be_bytes(), export, &[0, 1, 0, 3]].concat())
    }

    /// Gives the type of the last reply.
    pub fn option(&mut self, option: u32, data: &[u8]) -> io::Result<u32> {
        self.send(&[&option_header(option, data.len() as u32), data].concat())?;
        loop {
            let header = self.take(20)?;
            self.take(number(&header[16..]) as usize)?;
            if number(&header[12..]) != REPLY_INFO {
                return Ok(number(&header[12..]));
            }
        }
    }

    #[track_caller]
    pub fn read(&mut self, offset: usize, length: usize) -> Vec<u8> {
        self.send(&request(READ, offset as u64, length as u32)).unwrap();
        assert_eq!(self.reply().unwrap(), 0, "the error of a read at {offset}");
        self.take(length).unwrap()
    }

    #[track_caller]
    pub fn write(&mut self, offset: usize, data: &[u8]) {
        for (index, part) in data.chunks(1 << 20).enumerate() {
            self.start_write(offset + (index << 20), part);
            assert_eq!(self.reply().unwrap(), 0, "the error of a write at {offset}");
        }
    }

    #[track_caller]
    pub fn start_write(&mut self, offset: usize, data: &[u8]) {
        self.send(&[&request(WRITE, offset as u64, data.len() as u32), data].concat()).unwrap();
    }

    #[track_caller]
    pub fn start_fua_write(&mut self, offset: usize, data: &[u8]) {
        let mut header = request(WRITE, offset as u64, data.len() as u32);
        header[5] = FUA;
        self.send(&[&header, data].concat()).unwrap();
    }

    #[track_caller]
    pub fn flush(&mut self) {
        self.send(&request(FLUSH, 0, 0)).unwrap();
        assert_eq!(self.reply().unwrap(), 0, "the error of a flush");
    }

    /// The error of the next simple reply; 0 for none.
    pub fn reply(&mut self) -> io::Result<u32> {
        let header = self.take(16)?;
        assert_eq!(number(&header), 0x6744_6698, "the magic number of a reply");
        Ok(number(&header[4..]))
    }

    /// Whether the next request is turned away as a revoked attachment's is: with EPERM, or by a hang-up if it may have landed.
    pub fn is_refused(&mut self) -> bool {
        match self.reply() {
            Ok(error) => error == EPERM,
            Err(error) => matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset),
        }
    }

    /// Whether the server hangs up, whatever it says first.
    pub fn is_hung_up_on(&mut self) -> bool {
        match io::copy(&mut self.stream, &mut io::sink()) {
            Ok(_) => true,
            Err(error) => error.kind() == io::ErrorKind::ConnectionReset,
        }
    }

    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes)
    }

    pub fn take(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.stream.read_exact(&mut bytes)?;
        Ok(bytes)
    }
}

pub fn option_header(option: u32, length: u32) -> Vec<u8> {
    [&b"IHAVEOPT"[..], &option.to_be_bytes(), &length.to_be_bytes()].concat()
}

pub fn request(command: u16, offset: u64, length: u32) -> Vec<u8> {
    let (magic, flags, cookie) = (0x2560_9513u32.to_be_bytes(), [0; 2], offset.to_be_bytes());
    [&magic[..], &flags, &command.to_be_bytes(), &cookie, &offset.to_be_bytes(), &length.to_be_bytes()].concat()
}

fn number(bytes: &[u8]) -> u32 {
    u32::from_be_bytes(bytes[..4].try_into().unwrap())
}
