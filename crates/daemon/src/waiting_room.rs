//! Lets readers wait in their handshakes for as long as their disks can't give a size (D16), within R30's bounds.

use super::acceptor::{Heard, MAX_EXCHANGES};
use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

/// The other places for handshakes stay free for VMs.
const SEATS: usize = MAX_EXCHANGES / 4;
const LOOK_FOR_HANG_UP_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct WaitingRoom(Arc<Semaphore>);

/// A client in its handshake.
#[derive(Clone, Copy)]
pub struct Asker<'a> {
    /// Its handshake owns this, and outlives the look-up.
    pub socket: RawFd,
    pub heard: &'a Heard,
}

pub struct Seat<'a> {
    asker: Asker<'a>,
    _permit: OwnedSemaphorePermit,
}

impl WaitingRoom {
    pub fn new() -> WaitingRoom {
        WaitingRoom(Arc::new(Semaphore::new(SEATS)))
    }

    /// None if all are taken.
    pub fn seat<'a>(&self, asker: Asker<'a>) -> Option<Seat<'a>> {
        Some(Seat { asker, _permit: self.0.clone().try_acquire_owned().ok()? })
    }
}

impl Seat<'_> {
    /// Meanwhile the handshake's time limit stands still.
    pub async fn until_hang_up(&self) {
        while !has_hung_up(self.asker.socket) {
            let began = Instant::now();
            sleep(LOOK_FOR_HANG_UP_EVERY).await;
            self.asker.heard.excuse(began.elapsed());
        }
    }
}

/// It reads nothing, since the client may have sent its next option already.
fn has_hung_up(socket: RawFd) -> bool {
    let mut asked = libc::pollfd { fd: socket, events: libc::POLLRDHUP, revents: 0 };
    // SAFETY: `asked` is one entry, and outlives the call.
    unsafe { libc::poll(&raw mut asked, 1, 0) > 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::io::Write;
    use std::os::fd::AsRawFd;
    use std::os::unix::net::UnixStream;

    #[tokio::test]
    async fn seats_are_limited_and_last_until_the_client_hangs_up() {
        let (own, mut client) = UnixStream::pair().unwrap();
        let (room, asker) = (WaitingRoom::new(), Asker { socket: own.as_raw_fd(), heard: &Heard::default() });
        let mut seats = Vec::from_iter((0..MAX_EXCHANGES).map_while(|_| room.seat(asker)));
        assert_eq!(seats.len(), SEATS);
        seats.pop();
        let seat = room.seat(asker).unwrap();
        client.write_all(b"its next option").unwrap();
        assert!(seat.until_hang_up().now_or_never().is_none());
        drop(client);
        seat.until_hang_up().await;
    }
}
