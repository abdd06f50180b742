//! What a server says of an export, and the check of every request against that.

use crate::{Command, Errno, MAX_PAYLOAD_BYTES, ReplyStyle, Request};

const HAS_FLAGS: u16 = 1 << 0;
const READ_ONLY: u16 = 1 << 1;
const SEND_FLUSH: u16 = 1 << 2;
const SEND_FUA: u16 = 1 << 3;
const SEND_TRIM: u16 = 1 << 5;
const SEND_WRITE_ZEROES: u16 = 1 << 6;
const SEND_DONT_FRAGMENT: u16 = 1 << 7;
const CAN_MULTI_CONN: u16 = 1 << 8;
const SEND_FAST_ZERO: u16 = 1 << 11;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportInfo {
    pub size_bytes: u64,
    pub read_only: bool,
    /// Whether a client may spread its requests over several connections.
    pub multi_conn: bool,
}

/// Why a request is answered with an error. The connection goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    pub errno: Errno,
    pub message: &'static str,
}

impl ExportInfo {
    /// The range of a flush or a disconnect means nothing. Any other that passes is not empty and lies within the export.
    pub fn check(&self, request: &Request, style: ReplyStyle) -> Result<(), Refusal> {
        let refuse = |errno, message| Err(Refusal { errno, message });
        let command = request.command;
        let allowed_flags = match command {
            Command::Disconnect => return Ok(()),
            Command::Unknown(_) => return refuse(Errno::INVALID, "unknown command"),
            Command::BlockStatus if style == ReplyStyle::WithBlockStatus => Request::FUA | Request::ONE_EXTENT,
            Command::BlockStatus => return refuse(Errno::INVALID, "no metadata context has been chosen"),
            Command::Read => Request::FUA | Request::DONT_FRAGMENT,
            Command::Write | Command::Flush | Command::Trim => Request::FUA,
            Command::WriteZeroes => Request::FUA | Request::NO_HOLE | Request::FAST_ZERO,
        };
        if request.flags & !allowed_flags != 0 {
            return refuse(Errno::INVALID, "the request has a flag that doesn't apply to it");
        }
        if command == Command::Flush {
            return Ok(());
        }
        if command.changes_content() && self.read_only {
            return refuse(
                Errno::PERMISSION,
                "the export is read-only; clone an image, or see `blockpool disk attach` for a disk",
            );
        }
        if request.length == 0 {
            return refuse(Errno::INVALID, "the request is empty");
        }
        if matches!(command, Command::Read | Command::Write) && request.length > MAX_PAYLOAD_BYTES {
            return refuse(Errno::INVALID, "the request is longer than 32 MiB");
        }
        if request.offset.checked_add(request.length.into()).is_none_or(|end| end > self.size_bytes) {
            let needs_space = matches!(command, Command::Write | Command::WriteZeroes);
            let errno = if needs_space { Errno::NO_SPACE } else { Errno::INVALID };
            return refuse(errno, "the request goes past the end of the export");
        }
        Ok(())
    }

    pub(crate) fn flags(&self, style: ReplyStyle) -> u16 {
        let writing = SEND_FUA | SEND_TRIM | SEND_WRITE_ZEROES | SEND_FAST_ZERO;
        let access = if self.read_only { READ_ONLY } else { writing };
        let fragments = if style == ReplyStyle::Simple { 0 } else { SEND_DONT_FRAGMENT };
        let connections = if self.multi_conn { CAN_MULTI_CONN } else { 0 };
        HAS_FLAGS | SEND_FLUSH | connections | access | fragments
    }

    pub(crate) fn from_flags(size_bytes: u64, flags: u16) -> ExportInfo {
        ExportInfo { size_bytes, read_only: flags & READ_ONLY != 0, multi_conn: flags & CAN_MULTI_CONN != 0 }
    }
}
