//! What the stand-in array offers beyond NBD, as an option during negotiation. Both of its ends use this file.

use crate::manifests::ManifestName;
use crate::{Error, MOST_FOLDER_BYTES};
use blockpool_block::{FolderOp, FolderResult, SessionId, Volume, VolumeId};
use blockpool_nbd::Errno;
use bytes::{Bytes, BytesMut};
use futures::{Sink, Stream, StreamExt};
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::codec::LengthDelimitedCodec;

/// Its data is a [`Command`], and its answer an [`Answer`], both in postcard's encoding.
pub const OPTION: u32 = u32::from_be_bytes(*b"bpa2");

/// The answer to a write, discard or flush of a session that has been fenced.
pub const FENCED: Errno = Errno::PERMISSION;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Gives `Session`.
    OpenSession,
    /// Makes this connection part of the session.
    Join(SessionId),
    Fence(SessionId),
    /// Gives `Marker`.
    ReadMarker,
    /// Does nothing unless the marker is `old`.
    WriteMarker {
        content: Vec<u8>,
        old: Option<Vec<u8>>,
    },
    Create(Volume),
    Clone {
        volume: Volume,
        from: Volume,
    },
    /// Gives `Adopted`.
    Adopt {
        name: String,
        id: VolumeId,
    },
    Delete(VolumeId),
    Release(VolumeId),
    /// Gives `Data`.
    NextData {
        volume: VolumeId,
        offset: u64,
    },
    /// Allows the first manifest to be added, until that is removed.
    PrepareManifest(VolumeId),
    /// Gives `Added`.
    AddManifest {
        name: ManifestName,
        content: Vec<u8>,
    },
    /// Gives `Manifest`.
    ReadManifest(ManifestName),
    RemoveManifest(ManifestName),
    PostNotice {
        folder: String,
        name: String,
    },
    RemoveNotice {
        folder: String,
        name: String,
    },
    /// Gives `Notices`: some of those that sort after this name, in order.
    ListNotices {
        folder: String,
        after: String,
    },
    /// To at least this size.
    Grow(Volume),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Session(SessionId),
    Marker(Option<Vec<u8>>),
    Adopted { size_bytes: u64, others: Vec<VolumeId> },
    Data(Option<Range<u64>>),
    Added(bool),
    Notices(Vec<String>),
    Manifest(Option<Vec<u8>>),
}

pub type Answer = Result<Reply, Error>;

/// After a client has chosen this export, it sends [`FolderCall`]s in the place of NBD's requests. It gets a
/// [`FolderAnswer`] for each, in any order. Both are in postcard's encoding, in [`folder_frames`].
pub const FOLDERS_EXPORT: &str = "@folders";

#[derive(Debug, Serialize, Deserialize)]
pub struct FolderCall {
    pub id: u64,
    pub op: FolderOp,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FolderAnswer {
    pub id: u64,
    pub result: FolderResult,
}

pub fn folder_frames(
    stream: impl AsyncRead + AsyncWrite,
) -> (impl Sink<Bytes, Error = io::Error> + Unpin, impl Stream<Item = io::Result<BytesMut>> + Unpin) {
    LengthDelimitedCodec::builder().max_frame_length(2 * MOST_FOLDER_BYTES).new_framed(stream).split()
}

/// The export that is this volume and no other. No volume's name begins like it.
pub fn export_name(id: VolumeId) -> String {
    format!("@{id}")
}

/// The inverse of [`export_name`].
pub fn identity_in(export: &str) -> Option<VolumeId> {
    u64::from_str_radix(export.strip_prefix('@')?, 16).ok().map(VolumeId)
}
