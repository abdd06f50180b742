//! One connection to another host, and the messages that wait for it.

use super::frame::{self, Splitter};
use super::hello::Lane;
use crate::socket::{Buffers, Interest, Socket};
use blockpool_block::Incarnation;
use blockpool_host::{Input, MAX_MESSAGE_BYTES, Message};
use std::collections::VecDeque;
use std::io;

/// How much is encrypted for one system call, and so about the most that a blocked link holds in its own memory.
const BATCH_BYTES: usize = 96 << 10;

pub(super) type RouteId = (Incarnation, Lane);

#[derive(Default)]
pub(super) struct Queue {
    /// Each with its encoded size.
    messages: VecDeque<(Message, usize)>,
    bytes: usize,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.messages.len()
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, message: Message, bytes: usize) {
        self.messages.push_back((message, bytes));
        self.bytes += bytes;
    }

    /// Takes the first messages, until they are at least this long.
    pub fn take_front(&mut self, bytes: usize) -> Queue {
        let mut front = Queue::default();
        while front.bytes < bytes
            && let Some((message, bytes)) = self.pop()
        {
            front.push(message, bytes);
        }
        front
    }

    pub fn put_back(&mut self, front: Queue) {
        self.bytes += front.bytes;
        front.messages.into_iter().rev().for_each(|message| self.messages.push_front(message));
    }

    fn pop(&mut self) -> Option<(Message, usize)> {
        let first = self.messages.pop_front().inspect(|(_, bytes)| self.bytes -= bytes);
        if self.messages.is_empty() {
            self.messages.shrink_to(16);
        }
        first
    }
}

pub(super) struct Link {
    route: RouteId,
    socket: Socket,
    splitter: Splitter,
    last_read_bytes: usize,
}

impl Link {
    pub fn new(route: RouteId, socket: Socket) -> Link {
        Link { route, socket, splitter: Splitter::default(), last_read_bytes: 0 }
    }

    pub fn route(&self) -> RouteId {
        self.route
    }

    pub fn last_read_bytes(&self) -> usize {
        self.last_read_bytes
    }

    /// The socket has no room.
    pub fn is_blocked(&self) -> bool {
        self.socket.is_holding_back()
    }

    /// Reads once.
    pub fn receive(&mut self, buffers: &mut Buffers, inputs: &mut VecDeque<Input>) -> io::Result<()> {
        let from = self.route.0;
        let mut decode = |body: &[u8]| {
            let message = Message::decode(body).map_err(io::Error::other)?;
            inputs.push_back(Input::Message { from, message });
            Ok(())
        };
        self.last_read_bytes = 0;
        self.socket.receive(buffers, usize::MAX, |bytes| {
            self.last_read_bytes += bytes.len();
            self.splitter.feed(bytes, MAX_MESSAGE_BYTES, &mut decode)
        })
    }

    /// Until the queue is empty or the link is blocked.
    pub fn transmit(&mut self, queue: &mut Queue, batch: &mut Vec<u8>) -> io::Result<()> {
        while !queue.is_empty() && !self.is_blocked() {
            batch.clear();
            while batch.len() < BATCH_BYTES
                && let Some((message, _)) = queue.pop()
            {
                frame::append(batch, |out| message.encode(out));
            }
            let taken = self.socket.send(&[io::IoSlice::new(batch)])?;
            assert_eq!(taken, batch.len(), "TLS takes all while it holds nothing back");
        }
        Ok(())
    }

    /// Writes what was held back.
    pub fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }

    pub fn watch(&mut self) -> io::Result<()> {
        self.socket.watch(Interest { read: true, write: self.is_blocked() })
    }

    pub fn unwatch(&mut self) -> io::Result<()> {
        self.socket.watch(Interest { read: false, write: false })
    }
}
