//! The messages of fixed newstyle negotiation, on the wire.

use crate::ProtocolError;
use crate::context::Queries;
use bytes::{Buf, BufMut};

pub(crate) const GREETING_MAGIC: u64 = u64::from_be_bytes(*b"NBDMAGIC");
pub(crate) const OPTION_MAGIC: u64 = u64::from_be_bytes(*b"IHAVEOPT");
const REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;

pub(crate) const FIXED_NEWSTYLE: u16 = 1 << 0;
pub(crate) const NO_ZEROES: u16 = 1 << 1;

pub(crate) const EXPORT_NAME: u32 = 1;
pub(crate) const ABORT: u32 = 2;
pub(crate) const LIST: u32 = 3;
pub(crate) const STARTTLS: u32 = 5;
pub(crate) const INFO: u32 = 6;
pub(crate) const GO: u32 = 7;
pub(crate) const STRUCTURED_REPLY: u32 = 8;
const LIST_META_CONTEXT: u32 = 9;
pub(crate) const SET_META_CONTEXT: u32 = 10;

/// The metadata contexts that a client has chosen are numbered from here.
pub(crate) const FIRST_CONTEXT_ID: u32 = 1;

pub(crate) const REPLY_ACK: u32 = 1;
pub(crate) const REPLY_SERVER: u32 = 2;
pub(crate) const REPLY_INFO: u32 = 3;
pub(crate) const REPLY_META_CONTEXT: u32 = 4;
pub(crate) const REPLY_ERROR: u32 = 1 << 31;
pub(crate) const ERROR_UNSUPPORTED: u32 = REPLY_ERROR | 1;
pub(crate) const ERROR_POLICY: u32 = REPLY_ERROR | 2;
pub(crate) const ERROR_INVALID: u32 = REPLY_ERROR | 3;
pub(crate) const ERROR_TLS_REQUIRED: u32 = REPLY_ERROR | 5;
pub(crate) const ERROR_UNKNOWN: u32 = REPLY_ERROR | 6;

pub(crate) const INFO_EXPORT: u16 = 0;
pub(crate) const INFO_BLOCK_SIZE: u16 = 3;

/// The most data in one option or one reply to it.
/// Room for the longest name, and as much again. A server holds this much for each client in its handshake.
const MAX_OPTION_BYTES: usize = 8 << 10;
const MAX_REPLY_BYTES: usize = 64 << 10;
const MAX_STRING_BYTES: usize = 4096;

/// What a client asks during negotiation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientOption<'a> {
    ExportName(&'a str),
    Abort,
    List,
    StartTls,
    Info(&'a str),
    Go(&'a str),
    StructuredReply,
    /// Lists or chooses metadata contexts.
    MetaContext(Queries<'a>),
    Other,
}

impl ClientOption<'_> {
    /// Gives the option's code and the length of its data.
    pub fn decode_header(header: &[u8; 16]) -> Result<(u32, usize), ProtocolError> {
        let mut header = &header[..];
        if header.get_u64() != OPTION_MAGIC {
            return Err(ProtocolError("an option has the wrong magic number"));
        }
        Ok((header.get_u32(), bounded(header.get_u32(), MAX_OPTION_BYTES)?))
    }

    pub fn decode(code: u32, data: &[u8]) -> Result<ClientOption<'_>, ProtocolError> {
        Ok(match code {
            LIST | STARTTLS | STRUCTURED_REPLY if !data.is_empty() => {
                return Err(ProtocolError("this option takes no data"));
            }
            EXPORT_NAME => ClientOption::ExportName(string(data)?),
            ABORT => ClientOption::Abort,
            LIST => ClientOption::List,
            STARTTLS => ClientOption::StartTls,
            INFO => ClientOption::Info(requested_export(data)?),
            GO => ClientOption::Go(requested_export(data)?),
            STRUCTURED_REPLY => ClientOption::StructuredReply,
            LIST_META_CONTEXT | SET_META_CONTEXT => ClientOption::MetaContext(queries(code, data)?),
            _ => ClientOption::Other,
        })
    }
}

pub(crate) fn encode_option(code: u32, data: &[u8], out: &mut Vec<u8>) {
    out.put_u64(OPTION_MAGIC);
    out.put_u32(code);
    out.put_u32(data.len() as u32);
    out.put_slice(data);
}

pub(crate) fn encode_reply(code: u32, kind: u32, data: &[u8], out: &mut Vec<u8>) {
    out.put_u64(REPLY_MAGIC);
    out.put_u32(code);
    out.put_u32(kind);
    out.put_u32(data.len() as u32);
    out.put_slice(data);
}

/// Gives the reply's kind and the length of its data.
pub(crate) fn decode_reply_header(header: &[u8; 20], code: u32) -> Result<(u32, usize), ProtocolError> {
    let mut header = &header[..];
    if header.get_u64() != REPLY_MAGIC || header.get_u32() != code {
        return Err(ProtocolError("a reply doesn't match the option that was sent"));
    }
    Ok((header.get_u32(), bounded(header.get_u32(), MAX_REPLY_BYTES)?))
}

pub(crate) fn encode_name(name: &str) -> Vec<u8> {
    [&(name.len() as u32).to_be_bytes(), name.as_bytes()].concat()
}

/// Gives the name, and what follows it.
pub(crate) fn decode_name(mut data: &[u8]) -> Result<(&str, &[u8]), ProtocolError> {
    let (name, rest) = (data.try_get_u32().ok())
        .and_then(|length| data.split_at_checked(length as usize))
        .ok_or(ProtocolError("a name is cut short"))?;
    Ok((string(name)?, rest))
}

/// The list of information wanted is checked and ignored: the server always sends all that it has.
fn requested_export(data: &[u8]) -> Result<&str, ProtocolError> {
    let (name, mut wanted) = decode_name(data)?;
    match wanted.try_get_u16() {
        Ok(count) if wanted.len() == 2 * usize::from(count) => Ok(name),
        _ => Err(ProtocolError("the list of information wanted has the wrong length")),
    }
}

/// For the data of `INFO` or `GO`: a name with its length, a count, and the requests.
pub(crate) fn asks_for_block_size(data: &[u8]) -> bool {
    let requests =
        requested_export(data).ok().and_then(|name| data.get(size_of::<u32>() + name.len() + size_of::<u16>()..));
    requests.is_some_and(|requests| requests.as_chunks().0.contains(&INFO_BLOCK_SIZE.to_be_bytes()))
}

fn queries(code: u32, data: &[u8]) -> Result<Queries<'_>, ProtocolError> {
    let malformed = ProtocolError("the list of queries has the wrong length");
    let ((export, mut rest), mut queries) = (decode_name(data)?, Vec::new());
    for _ in 0..rest.try_get_u32().map_err(|_| malformed)? {
        let query;
        (query, rest) = decode_name(rest)?;
        queries.push(query);
    }
    if rest.is_empty() { Ok(Queries { export, queries, is_list: code == LIST_META_CONTEXT }) } else { Err(malformed) }
}

fn string(bytes: &[u8]) -> Result<&str, ProtocolError> {
    if bytes.len() > MAX_STRING_BYTES {
        return Err(ProtocolError("a name is longer than 4096 bytes"));
    }
    str::from_utf8(bytes).map_err(|_| ProtocolError("a name is not UTF-8"))
}

fn bounded(length: u32, limit_bytes: usize) -> Result<usize, ProtocolError> {
    Some(length as usize).filter(|&length| length <= limit_bytes).ok_or(ProtocolError("an option is too long"))
}

/// Cuts a message to the length that the protocol allows.
pub(crate) fn truncate(message: &str) -> &str {
    &message[..message.floor_char_boundary(MAX_STRING_BYTES)]
}
