//! What carries a client's requests and their replies: an NBD socket, or a guest's rings over vhost-user.

mod rings;

use blockpool_cluster::socket::{Buffers, Established, Interest, Poller, Socket};
use blockpool_vhost::Device;
use rings::Rings;
use std::io::{self, IoSlice};

/// A client whose export is known, on its way to a shard.
pub enum Accepted {
    Nbd(Established),
    Vhost(Box<Device>),
}

/// Its methods are those of a [`Socket`].
pub enum Wire {
    Nbd(Socket),
    Vhost(Box<Rings>),
}

impl Wire {
    pub fn new(accepted: Accepted, poller: &Poller, token: u64) -> io::Result<Wire> {
        Ok(match accepted {
            Accepted::Nbd(stream) => Wire::Nbd(Socket::new(stream, poller, token)?),
            Accepted::Vhost(device) => Wire::Vhost(Box::new(Rings::new(*device, poller, token)?)),
        })
    }

    pub fn into_socket(self) -> Option<Socket> {
        if let Wire::Nbd(socket) = self { Some(socket) } else { None }
    }

    pub fn watch(&mut self, interest: Interest) -> io::Result<()> {
        match self {
            Wire::Nbd(socket) => socket.watch(interest),
            Wire::Vhost(rings) => rings.watch(interest),
        }
    }

    pub fn move_to(&mut self, poller: &Poller) -> io::Result<()> {
        match self {
            Wire::Nbd(socket) => socket.move_to(poller),
            Wire::Vhost(rings) => rings.move_to(poller),
        }
    }

    pub fn receive(
        &mut self,
        buffers: &mut Buffers,
        limit_bytes: usize,
        take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        match self {
            Wire::Nbd(socket) => socket.receive(buffers, limit_bytes, take),
            Wire::Vhost(rings) => rings.receive(buffers.room(limit_bytes), take),
        }
    }

    pub fn send(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        match self {
            Wire::Nbd(socket) => socket.send(slices),
            Wire::Vhost(rings) => rings.send(slices),
        }
    }

    pub fn is_holding_back(&self) -> bool {
        matches!(self, Wire::Nbd(socket) if socket.is_holding_back())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if let Wire::Nbd(socket) = self { socket.flush() } else { Ok(()) }
    }

    pub fn has_hung_up(&self) -> bool {
        match self {
            Wire::Nbd(socket) => socket.has_hung_up(),
            Wire::Vhost(rings) => rings.has_hung_up(),
        }
    }
}
