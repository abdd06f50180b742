//! Requests on the wire.

use crate::ProtocolError;
use bytes::{Buf, BufMut};

const MAGIC: u32 = 0x2560_9513;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Read,
    Write,
    Disconnect,
    Flush,
    Trim,
    WriteZeroes,
    BlockStatus,
    Unknown(u16),
}

impl Command {
    fn from_code(code: u16) -> Command {
        match code {
            0 => Command::Read,
            1 => Command::Write,
            2 => Command::Disconnect,
            3 => Command::Flush,
            4 => Command::Trim,
            6 => Command::WriteZeroes,
            7 => Command::BlockStatus,
            other => Command::Unknown(other),
        }
    }

    fn code(self) -> u16 {
        match self {
            Command::Read => 0,
            Command::Write => 1,
            Command::Disconnect => 2,
            Command::Flush => 3,
            Command::Trim => 4,
            Command::WriteZeroes => 6,
            Command::BlockStatus => 7,
            Command::Unknown(other) => other,
        }
    }

    /// Whether its reply tells something of the content.
    pub fn is_reading(self) -> bool {
        matches!(self, Command::Read | Command::BlockStatus)
    }

    pub fn changes_content(self) -> bool {
        matches!(self, Command::Write | Command::Trim | Command::WriteZeroes)
    }
}

/// A request's header. Nothing in it can be trusted until [`ExportInfo::check`](crate::ExportInfo::check) passes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub flags: u16,
    pub command: Command,
    pub cookie: u64,
    pub offset: u64,
    pub length: u32,
}

impl Request {
    pub const BYTES: usize = 28;

    pub const FUA: u16 = 1 << 0;
    pub const NO_HOLE: u16 = 1 << 1;
    pub const DONT_FRAGMENT: u16 = 1 << 2;
    pub const ONE_EXTENT: u16 = 1 << 3;
    pub const FAST_ZERO: u16 = 1 << 4;

    pub fn new(command: Command, offset: u64, length: u32) -> Request {
        Request { flags: 0, command, cookie: 0, offset, length }
    }

    pub fn decode(header: &[u8; Request::BYTES]) -> Result<Request, ProtocolError> {
        let mut header = &header[..];
        if header.get_u32() != MAGIC {
            return Err(ProtocolError("a request has the wrong magic number"));
        }
        Ok(Request {
            flags: header.get_u16(),
            command: Command::from_code(header.get_u16()),
            cookie: header.get_u64(),
            offset: header.get_u64(),
            length: header.get_u32(),
        })
    }

    pub fn encode(&self, out: &mut impl BufMut) {
        out.put_u32(MAGIC);
        out.put_u16(self.flags);
        out.put_u16(self.command.code());
        out.put_u64(self.cookie);
        out.put_u64(self.offset);
        out.put_u32(self.length);
    }

    /// How many bytes follow the header. They follow a refused request too, and may then be up to 4 GiB, so a server
    /// skips them without keeping them.
    pub fn payload_bytes(&self) -> usize {
        if self.command == Command::Write { self.length as usize } else { 0 }
    }
}
