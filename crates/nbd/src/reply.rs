//! Replies on the wire.

use crate::option::{FIRST_CONTEXT_ID, truncate};
use crate::{ProtocolError, Request};
use bytes::{Buf, BufMut};
use std::fmt;

const SIMPLE_MAGIC: u32 = 0x6744_6698;
const STRUCTURED_MAGIC: u32 = 0x668e_33ef;
const LAST_CHUNK: u16 = 1;
const CHUNK_NONE: u16 = 0;
const CHUNK_DATA: u16 = 1;
const CHUNK_BLOCK_STATUS: u16 = 5;
const CHUNK_ERROR: u16 = 0x8001;
const STATE_HOLE: u32 = 1 << 0;
const STATE_ZERO: u32 = 1 << 1;
const STATE_DIRTY: u32 = 1 << 0;
const CHUNK_HEADER_BYTES: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Errno(pub u32);

impl Errno {
    pub const PERMISSION: Errno = Errno(1);
    pub const IO: Errno = Errno(5);
    pub const INVALID: Errno = Errno(22);
    pub const NO_SPACE: Errno = Errno(28);
}

impl fmt::Display for Errno {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        // NBD's numbers are Linux's.
        std::io::Error::from_raw_os_error(self.0.cast_signed()).fmt(f)
    }
}

/// The form of reply that a connection has negotiated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplyStyle {
    Simple,
    Structured,
    /// Structured, and the client has chosen a metadata context.
    WithBlockStatus,
}

/// A part of the answer to a request for block status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u32,
    pub state: ExtentState,
}

/// The first two are for allocation, and the others for a dirty bitmap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExtentState {
    Data,
    /// It reads as zeros.
    Hole,
    Clean,
    Dirty,
}

impl Extent {
    /// How many fit, if one context's part of a reply may take so much.
    pub fn most_in(bytes: usize) -> usize {
        (bytes - CHUNK_HEADER_BYTES - 4) / 8
    }
}

impl ReplyStyle {
    /// Success of anything but a read.
    pub fn done(self, cookie: u64, out: &mut impl BufMut) {
        SimpleReply { cookie, error: None }.encode(out);
    }

    /// Success of a read. The caller appends exactly `request.length` bytes.
    pub fn data_header(self, request: &Request, out: &mut impl BufMut) {
        match self {
            ReplyStyle::Simple => self.done(request.cookie, out),
            ReplyStyle::Structured | ReplyStyle::WithBlockStatus if request.length == 0 => {
                chunk_header(LAST_CHUNK, CHUNK_NONE, request.cookie, 0, out)
            }
            ReplyStyle::Structured | ReplyStyle::WithBlockStatus => {
                chunk_header(LAST_CHUNK, CHUNK_DATA, request.cookie, 8 + request.length, out);
                out.put_u64(request.offset);
            }
        }
    }

    /// Begins the reply to a read whose outcome is not known yet. The caller appends exactly `request.length` bytes,
    /// and then [`end_of_data`](Self::end_of_data) or, only if this style is structured, an [`error`](Self::error).
    pub fn provisional_data_header(self, request: &Request, out: &mut impl BufMut) {
        match self {
            ReplyStyle::Simple => self.done(request.cookie, out),
            ReplyStyle::Structured | ReplyStyle::WithBlockStatus => {
                chunk_header(0, CHUNK_DATA, request.cookie, 8 + request.length, out);
                out.put_u64(request.offset);
            }
        }
    }

    /// Confirms the bytes that followed a provisional header. A simple reply has nothing to add.
    pub fn end_of_data(self, cookie: u64, out: &mut impl BufMut) {
        if self != ReplyStyle::Simple {
            chunk_header(LAST_CHUNK, CHUNK_NONE, cookie, 0, out);
        }
    }

    /// Success of a request for block status. Each context that was chosen must have an extent, and none may be empty.
    pub fn extents(self, cookie: u64, by_context: &[Vec<Extent>], out: &mut impl BufMut) {
        for (index, extents) in by_context.iter().enumerate() {
            let flags = if index + 1 == by_context.len() { LAST_CHUNK } else { 0 };
            chunk_header(flags, CHUNK_BLOCK_STATUS, cookie, 4 + 8 * extents.len() as u32, out);
            out.put_u32(FIRST_CONTEXT_ID + index as u32);
            for extent in extents {
                out.put_u32(extent.length);
                out.put_u32(match extent.state {
                    ExtentState::Data | ExtentState::Clean => 0,
                    ExtentState::Hole => STATE_HOLE | STATE_ZERO,
                    ExtentState::Dirty => STATE_DIRTY,
                });
            }
        }
    }

    /// Failure of anything. Only a structured reply has room for the message.
    pub fn error(self, cookie: u64, errno: Errno, message: &str, out: &mut impl BufMut) {
        match self {
            ReplyStyle::Simple => SimpleReply { cookie, error: Some(errno) }.encode(out),
            ReplyStyle::Structured | ReplyStyle::WithBlockStatus => {
                let message = truncate(message);
                chunk_header(LAST_CHUNK, CHUNK_ERROR, cookie, 6 + message.len() as u32, out);
                out.put_u32(errno.0);
                out.put_u16(message.len() as u16);
                out.put_slice(message.as_bytes());
            }
        }
    }
}

fn chunk_header(flags: u16, kind: u16, cookie: u64, length: u32, out: &mut impl BufMut) {
    out.put_u32(STRUCTURED_MAGIC);
    out.put_u16(flags);
    out.put_u16(kind);
    out.put_u64(cookie);
    out.put_u32(length);
}

/// The only reply that our client asks for. A successful read's bytes follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SimpleReply {
    pub cookie: u64,
    pub error: Option<Errno>,
}

impl SimpleReply {
    pub const BYTES: usize = 16;

    pub fn decode(header: &[u8; SimpleReply::BYTES]) -> Result<SimpleReply, ProtocolError> {
        let mut header = &header[..];
        if header.get_u32() != SIMPLE_MAGIC {
            return Err(ProtocolError("a reply has the wrong magic number"));
        }
        let errno = header.get_u32();
        Ok(SimpleReply { cookie: header.get_u64(), error: (errno != 0).then_some(Errno(errno)) })
    }

    fn encode(&self, out: &mut impl BufMut) {
        out.put_u32(SIMPLE_MAGIC);
        out.put_u32(self.error.map_or(0, |errno| errno.0));
        out.put_u64(self.cookie);
    }
}
