//! The sockets of clients over TCP that have said goodbye, and whose last replies the kernel has taken.
//!
//! TLS sends a goodbye of its own after NBD's. If a socket is closed with that unread or yet to come, the kernel resets
//! the connection and drops the replies that it still has. So each is read until its client hangs up.

use blockpool_block::Time;
use blockpool_cluster::socket::{Buffers, Interest, Socket};
use blockpool_disk::ConnectionId;
use std::collections::VecDeque;
use std::time::Duration;

/// Both bound what clients that never hang up can hold.
pub const MAX_SOCKETS: usize = 64;
pub const PATIENCE: Duration = Duration::from_secs(30);

/// The oldest is first.
#[derive(Default)]
pub struct Closing(VecDeque<(ConnectionId, Time, Socket)>);

impl Closing {
    pub fn add(&mut self, now: Time, id: ConnectionId, mut socket: Socket) {
        if socket.stop_sending().and_then(|()| socket.watch(Interest::READ)).is_ok() {
            if self.0.len() == MAX_SOCKETS {
                self.0.pop_front();
            }
            self.0.push_back((id, now, socket));
        }
    }

    pub fn handle_ready(&mut self, id: ConnectionId, buffers: &mut Buffers) {
        self.0.retain_mut(|(it, _, socket)| *it != id || socket.receive(buffers, usize::MAX, |_| Ok(())).is_ok());
    }

    pub fn close_overdue(&mut self, now: Time) {
        self.0.retain(|(_, began, _)| now < *began + PATIENCE);
    }
}
