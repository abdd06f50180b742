//! Ports that stay a lab's own while any of its processes lives, also while one of them is down.
//!
//! Port P is byte P of one file that all labs on the machine lock. Every process of a lab inherits the lock as its
//! standard input, so the kernel frees it with the last of them. No port is one that the kernel might give to an
//! outgoing connection.

use anyhow::{Context, Result, bail};
use std::fs::{self, File, Permissions};
use std::net::{Ipv4Addr, TcpStream};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

const LOCK_FILE: &str = "/tmp/blockpool-lab.ports";

/// Servers that people run tend to sit below this.
const LOWEST_PORT: u16 = 12_000;

pub(super) struct Ports {
    pub range: Range<u16>,
    lock: File,
}

impl Ports {
    pub fn claim(count: usize) -> Result<Ports> {
        let lock = open_lock_file()?;
        let ephemeral = ephemeral_range();
        let width = u16::try_from(count).context("a lab of this size needs more ports than there are")?;
        for first in (LOWEST_PORT..u16::MAX - width).step_by(16) {
            let range = first..first + width;
            let overlaps = range.start < ephemeral.end && ephemeral.start < range.end;
            if overlaps || !set_lock(&lock, &range, libc::F_WRLCK) {
                continue;
            }
            // Shared from now on, so that `restart` can join in.
            if range.clone().all(is_unused) && set_lock(&lock, &range, libc::F_RDLCK) {
                return Ok(Ports { range, lock });
            }
            set_lock(&lock, &range, libc::F_UNLCK);
        }
        bail!("no {count} free ports in a row outside net.ipv4.ip_local_port_range; take another lab down")
    }

    /// Joins the claim of a lab that is up.
    pub fn join(range: Range<u16>) -> Result<Ports> {
        let lock = open_lock_file()?;
        set_lock(&lock, &range, libc::F_RDLCK);
        Ok(Ports { range, lock })
    }

    pub fn as_stdin(&self) -> Result<Stdio> {
        Ok(self.lock.try_clone()?.into())
    }
}

fn open_lock_file() -> Result<File> {
    // Creating is refused for another user's file in /tmp, so it is a step of its own.
    if let Ok(file) = File::create_new(LOCK_FILE) {
        file.set_permissions(Permissions::from_mode(0o666))?;
    }
    File::options().read(true).write(true).open(LOCK_FILE).with_context(|| format!("can't open {LOCK_FILE}"))
}

fn set_lock(file: &File, range: &Range<u16>, kind: i32) -> bool {
    let lock = libc::flock {
        l_type: kind as i16,
        l_whence: libc::SEEK_SET as i16,
        l_start: range.start.into(),
        l_len: (range.end - range.start).into(),
        l_pid: 0,
    };
    // SAFETY: `lock` outlives the call, and the descriptor is open.
    unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &lock) == 0 }
}

fn is_unused(port: u16) -> bool {
    // Asking by `connect` and not by `bind`: a listener would linger in any child that another thread is starting.
    TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err()
}

fn ephemeral_range() -> Range<u16> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let mut bounds = text.split_whitespace().filter_map(|bound| bound.parse::<u16>().ok());
    bounds.next().unwrap_or(32_768)..bounds.next().unwrap_or(60_999).saturating_add(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_made_at_once_do_not_overlap() {
        let threads: Vec<_> = (0..8).map(|_| std::thread::spawn(|| Ports::claim(40).unwrap())).collect();
        let mut claims: Vec<Ports> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
        claims.sort_by_key(|claim| claim.range.start);
        assert!(claims.windows(2).all(|pair| pair[0].range.end <= pair[1].range.start));
    }

    #[test]
    fn a_claim_lasts_while_anyone_has_joined_it() {
        let first = Ports::claim(40).unwrap();
        let joined = Ports::join(first.range.clone()).unwrap();
        drop(first);
        assert!(!set_lock(&open_lock_file().unwrap(), &joined.range, libc::F_WRLCK));
    }
}
