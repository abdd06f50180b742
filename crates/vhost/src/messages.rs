//! Messages on the front end's socket.
//!
//! The `vhost` crate's own handler waits for the rest of a message, can't put off a reply, and can't tell of a new size.

use crate::invalid;
use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, send, sendmsg,
};
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use vhost::vhost_user::message::{FrontendReq, VhostUserHeaderFlag};
use vm_memory::ByteValued;

const HEADER_BYTES: usize = 12;
const VERSION: u32 = 1;
const MAX_BODY_BYTES: usize = 4096;
const MAX_FILES: usize = 8;

pub struct Message {
    pub kind: FrontendReq,
    pub wants_acknowledgement: bool,
    pub body: Vec<u8>,
    pub files: Vec<OwnedFd>,
}

impl Message {
    /// The value that begins so far into its body.
    pub fn value_at<T: ByteValued + Default>(&self, offset: usize) -> io::Result<T> {
        let (mut value, bytes) = (T::default(), self.body.get(offset..offset + size_of::<T>()));
        value.as_mut_slice().copy_from_slice(bytes.ok_or_else(|| invalid(format!("{:?} is too short", self.kind)))?);
        Ok(value)
    }

    pub fn value<T: ByteValued + Default>(&self) -> io::Result<T> {
        self.value_at(0)
    }

    pub fn take_file(&mut self) -> io::Result<OwnedFd> {
        self.files.pop().ok_or_else(|| invalid(format!("{:?} has no descriptor", self.kind)))
    }
}

/// What has come of the next message.
#[derive(Default)]
pub struct Inbox {
    bytes: Vec<u8>,
    files: Vec<OwnedFd>,
}

impl Inbox {
    /// None until a message is whole. The stream's end is an error.
    pub fn receive(&mut self, socket: impl AsFd) -> io::Result<Option<Message>> {
        if !self.fill(&socket, HEADER_BYTES)? {
            return Ok(None);
        }
        let [kind, flags, length] = [0, 1, 2].map(|word| u32::from_ne_bytes(self.bytes.as_chunks().0[word]));
        if flags & VhostUserHeaderFlag::VERSION.bits() != VERSION || length as usize > MAX_BODY_BYTES {
            return Err(invalid("this is not the vhost-user protocol"));
        }
        if !self.fill(&socket, HEADER_BYTES + length as usize)? {
            return Ok(None);
        }
        let Inbox { mut bytes, files } = std::mem::take(self);
        Ok(Some(Message {
            kind: kind.try_into().map_err(|_| invalid(format!("message {kind} is unknown")))?,
            wants_acknowledgement: flags & VhostUserHeaderFlag::NEED_REPLY.bits() != 0,
            body: bytes.split_off(HEADER_BYTES),
            files,
        }))
    }

    /// Says whether it now has so many.
    fn fill(&mut self, socket: impl AsFd, wanted_bytes: usize) -> io::Result<bool> {
        if self.bytes.len() >= wanted_bytes {
            return Ok(true);
        }
        let mut room = vec![0; wanted_bytes - self.bytes.len()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_FILES))];
        let mut extras = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let received = match recvmsg(socket, &mut [IoSliceMut::new(&mut room)], &mut extras, flags) {
            Err(Errno::AGAIN | Errno::INTR) => return Ok(false),
            Ok(received) if received.bytes == 0 => return Err(ErrorKind::UnexpectedEof.into()),
            received => received?,
        };
        for extra in extras.drain() {
            if let RecvAncillaryMessage::ScmRights(files) = extra {
                self.files.extend(files);
            }
        }
        if received.flags.contains(ReturnFlags::CTRUNC) || self.files.len() > MAX_FILES {
            return Err(invalid("a message has too many descriptors, or this process has"));
        }
        self.bytes.extend(&room[..received.bytes]);
        Ok(self.bytes.len() == wanted_bytes)
    }
}

pub fn encode(kind: impl Into<u32>, flags: VhostUserHeaderFlag, body: &[u8]) -> Vec<u8> {
    [[kind.into(), flags.bits() | VERSION, body.len() as u32].map(u32::to_ne_bytes).as_flattened(), body].concat()
}

pub fn send_with_files(socket: impl AsFd, bytes: &[u8], files: &[BorrowedFd]) -> io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_FILES))];
    let mut extras = SendAncillaryBuffer::new(&mut space);
    extras.push(SendAncillaryMessage::ScmRights(files));
    Ok(sendmsg(socket, &[IoSlice::new(bytes)], &mut extras, SendFlags::NOSIGNAL)?)
}

/// A front end reads each message before it causes another, so there is room for it.
pub fn post(socket: impl AsFd, kind: impl Into<u32>, flags: VhostUserHeaderFlag, body: &[u8]) -> io::Result<()> {
    let bytes = encode(kind, flags, body);
    let sent = send(socket, &bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)?;
    if sent == bytes.len() { Ok(()) } else { Err(invalid("the front end reads no replies")) }
}
