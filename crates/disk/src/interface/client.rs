//! What clients ask of a disk, and what they are told.

use super::head::Head;
use blockpool_block::{BLOCK_BYTES, Block, BlockRange, DiskId, Survey, Token};
use blockpool_store::Position;
use bytes::Bytes;
use std::borrow::Cow;
use std::ops::RangeInclusive;

/// Chosen by the driver, and never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Why a host closes a connection whose client is still there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HangUp {
    #[error("this daemon is stopping")]
    Leaving,
    #[error("a newer connection has the same token")]
    Replaced,
    #[error("its attachment or connection has changed, and its unanswered writes may or may not have landed")]
    WritesInDoubt,
    #[error("its attachment has ended in the middle of a write")]
    Revoked,
}

/// `cookie` is the driver's own, and only comes back in the reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestId {
    pub connection: ConnectionId,
    pub cookie: u64,
}

/// What a handshake has agreed on.
#[derive(Clone, Debug)]
pub struct Export {
    pub disk: DiskId,
    /// The one that the token was found in: from [`crate::Command::LookUp`], or etcd's entry. It may be old.
    pub head: Head,
    /// None is read-only.
    pub token: Option<Token>,
    /// The client reads the snapshot at this position, and not the disk. It has no token.
    pub snapshot: Option<Position>,
    /// The client was told a size that didn't come from the disk's description. It gets no answer until the true size is
    /// known, and only failures unless that is among these (D16).
    pub guessed_size: Option<RangeInclusive<u64>>,
    /// The [`Head::content_since`] of an [`crate::Outcome::Guessed`], which may be later than that of `head`. It is checked
    /// with the size.
    pub guessed_content: Option<u32>,
    /// The [`Head::version`] that its pinned name stands for. It gets only failures once a later head has another (R36).
    pub pinned_version: Option<Option<Token>>,
    /// The client has come back, and the name has since come to mean other content. It gets only failures (D16).
    pub is_outdated: bool,
}

/// What a survey of a snapshot is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aspect {
    /// As for [`Request::Survey`].
    Zeros,
    /// As [`blockpool_store::changes`] gives them, from the snapshot at this position, or one that has been deleted.
    ChangesFrom(Option<Position>),
}

/// Offsets and lengths are in bytes, with any alignment. The driver has checked that they are not empty and lie
/// inside the export.
#[derive(Clone, Debug)]
pub enum Request {
    Read {
        offset: u64,
        length: u32,
    },
    /// Where would a read give zeros?
    Survey {
        offset: u64,
        length: u32,
    },
    /// Only for a snapshot.
    Surveys {
        offset: u64,
        length: u32,
        aspects: Vec<Aspect>,
    },
    /// A write of whole blocks, which may have been hashed on another thread.
    WriteBlocks {
        offset: u64,
        blocks: Vec<Block>,
    },
    Write {
        offset: u64,
        data: Bytes,
    },
    /// Trim and write-zeroes.
    Zero {
        offset: u64,
        length: u32,
    },
    /// Write-zeroes with `NO_HOLE`.
    ZeroKeepingSpace {
        offset: u64,
        length: u32,
    },
    /// Answered with `Written`.
    Flush,
}

impl Request {
    /// A write of these bytes, as blocks if they are whole ones.
    pub fn write(offset: u64, data: Cow<[u8]>) -> Request {
        if offset.is_multiple_of(BLOCK_BYTES as u64) && data.len().is_multiple_of(BLOCK_BYTES) {
            Request::WriteBlocks { offset, blocks: Block::split(&data) }
        } else {
            Request::Write { offset, data: data.into_owned().into() }
        }
    }
}

#[derive(Clone, Debug)]
pub enum Reply {
    /// The whole blocks that the read touches. Its bytes begin `offset % BLOCK_BYTES` into the first.
    Blocks(Vec<Block>),
    /// It begins with the first block that the request touches. It is empty if nothing is known.
    Survey(Survey),
    /// One such for each aspect.
    Surveys(Vec<Survey>),
    Written,
    /// A block could not be read, or the disk has been deleted.
    Failed,
    /// The connection's token is gone, or it has none and has tried to write (A4). No part of such a write lands.
    Revoked,
}

/// The blocks that a range of bytes touches.
pub fn blocks_of(offset: u64, length: u64) -> BlockRange {
    offset / BLOCK_BYTES as u64..(offset + length).div_ceil(BLOCK_BYTES as u64)
}
