//! What the daemon and its writer process say to each other. Both are the same build of the same program.

use crate::fencing::WriterId;
use blockpool_block::{Space, VolumeId};
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

const MOST_DESCRIPTORS: usize = 2;

/// The first message on the control socket. It is followed by the descriptors of the array's folder and a locked file.
/// After that the socket carries only pairs of descriptors: a new channel, and the volume that it is for.
#[derive(Serialize, Deserialize)]
pub struct Start {
    pub writer: WriterId,
    pub mount_point: PathBuf,
    /// The locked file is where the writer must list its writes in flight.
    pub lists_writes: bool,
}

/// A channel carries one at a time.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub session: u32,
    pub volume: VolumeId,
    pub action: Action,
}

#[derive(Serialize, Deserialize)]
pub enum Action {
    /// The bytes follow.
    Write {
        offset: u64,
        length: usize,
    },
    Discard {
        offset: u64,
        length: u64,
        space: Space,
    },
    Flush,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// Also the first message on a channel, which says that it is being served.
    Done,
    /// Nothing was written.
    Closed {
        /// Every session is closed, so the process is about to end.
        is_finishing: bool,
    },
    Failed {
        errno: Option<i32>,
        text: String,
    },
}

pub fn send(mut socket: &UnixStream, message: &impl Serialize, payload: &[u8]) -> io::Result<()> {
    let message = postcard::to_stdvec(message).map_err(io::Error::other)?;
    let length = u16::try_from(message.len()).map_err(io::Error::other)?.to_le_bytes();
    let mut parts = &mut [IoSlice::new(&length), IoSlice::new(&message), IoSlice::new(payload)][..];
    while !parts.is_empty() {
        match socket.write_vectored(parts) {
            Ok(count) => IoSlice::advance_slices(&mut parts, count),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

pub fn receive<T: DeserializeOwned>(mut socket: &UnixStream) -> io::Result<T> {
    let mut length = [0; 2];
    socket.read_exact(&mut length)?;
    let mut message = vec![0; u16::from_le_bytes(length).into()];
    socket.read_exact(&mut message)?;
    postcard::from_bytes(&message).map_err(io::Error::other)
}

/// They travel with a single byte, so several threads may send at once.
pub fn send_descriptors(socket: &UnixStream, descriptors: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_DESCRIPTORS))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(descriptors));
    retry_on_intr(|| rustix::net::sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL))?;
    Ok(())
}

/// Gives fewer than were sent if this process has too many files open.
pub fn receive_descriptors(socket: &UnixStream) -> io::Result<Vec<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_DESCRIPTORS))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let receive =
        || rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC);
    if retry_on_intr(receive)?.bytes == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let rights = control.drain().filter_map(|message| match message {
        RecvAncillaryMessage::ScmRights(descriptors) => Some(descriptors),
        _ => None,
    });
    Ok(rights.flatten().collect())
}
