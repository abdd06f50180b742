//! Delays packets on a thread of the lab, since many kernels lack `netem`.
//!
//! They are read from one TUN device and written to another. Both take TCP's packets of 64 KiB whole and leave out
//! checksums, so a busy link costs two copies.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// With room for virtio's header.
const LARGEST_PACKET_BYTES: usize = (64 << 10) + 64;

/// Ends when it is dropped.
pub(super) struct DelayLine {
    _alive: PipeWriter,
}

impl DelayLine {
    pub fn start(from: File, to: File, delay: Duration) -> io::Result<DelayLine> {
        let (dropped, _alive) = io::pipe()?;
        std::thread::spawn(move || {
            if let Err(error) = carry(&from, &to, delay, &dropped) {
                eprintln!("a delayed link has failed: {error}");
            }
        });
        Ok(DelayLine { _alive })
    }
}

/// Makes a TUN device in this thread's network namespace. It lasts as long as the file.
pub(super) fn new_device(name: &str) -> io::Result<File> {
    let file = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: zeros are a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request
        .ifr_name
        .iter_mut()
        .zip(name.bytes())
        .for_each(|(letter, byte)| *letter = libc::c_char::from_ne_bytes([byte]));
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as _;
    let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
    // SAFETY: the first call uses `request`, which outlives it, and the second takes no pointer.
    let is_made = unsafe {
        libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) == 0
            && libc::ioctl(file.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) == 0
    };
    if is_made { Ok(file) } else { Err(io::Error::last_os_error()) }
}

/// TCP's windows bound what is on the way.
fn carry(mut from: &File, mut to: &File, delay: Duration, dropped: &PipeReader) -> io::Result<()> {
    let (mut on_the_way, mut buffer) = (VecDeque::<(Instant, Vec<u8>)>::new(), vec![0; LARGEST_PACKET_BYTES]);
    loop {
        while let Some((_, packet)) = on_the_way.pop_front_if(|(due, _)| *due <= Instant::now()) {
            to.write_all(&packet)?;
        }
        match from.read(&mut buffer) {
            Ok(length) => on_the_way.push_back((Instant::now() + delay, buffer[..length].to_vec())),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                let left = on_the_way.front().map(|(due, _)| due.saturating_duration_since(Instant::now()));
                let left = left.map(Timespec::try_from).transpose().map_err(io::Error::other)?;
                let mut waits = [PollFd::new(from, PollFlags::IN), PollFd::new(dropped, PollFlags::IN)];
                rustix::io::retry_on_intr(|| poll(&mut waits, left.as_ref()))?;
                if !waits[1].revents().is_empty() {
                    return Ok(());
                }
            }
            Err(error) => return Err(error),
        }
    }
}
