//! A client's end of a connection at the Unix socket. An idle QEMU keeps it after the daemon has gone, and closes it
//! before it connects again. So a connection that comes while it is open belongs to another drive.

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
use serde::{Deserialize, Serialize};
use std::os::fd::AsFd;

/// From linux/sock_diag.h and linux/unix_diag.h.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const UDIAG_SHOW_PEER: u32 = 4;
const UNIX_DIAG_PEER: u16 = 2;
const REQUEST_BYTES: u32 = 40;
/// Where a reply's first attribute begins.
const ATTRIBUTES_AT: usize = 32;

/// Its inode. None if the kernel doesn't show that, as for a client in another network namespace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientSocket(Option<u32>);

impl ClientSocket {
    pub fn opposite(own: impl AsFd) -> ClientSocket {
        let own = rustix::fs::fstat(own).ok().and_then(|stat| stat.st_ino.try_into().ok());
        ClientSocket(own.and_then(describe).and_then(|reply| {
            let attribute = reply.get(ATTRIBUTES_AT..ATTRIBUTES_AT + 8)?;
            let inode = u32::from_ne_bytes(attribute[4..].try_into().ok()?);
            (attribute[2..4] == UNIX_DIAG_PEER.to_ne_bytes() && inode != 0).then_some(inode)
        }))
    }

    /// False unless the kernel shows it.
    pub fn is_open(self) -> bool {
        self.0.and_then(describe).is_some()
    }
}

/// The kernel's reply about the Unix socket with this inode, as in sock_diag(7). It needs no privilege, and never waits.
fn describe(inode: u32) -> Option<Vec<u8>> {
    let (family, flags) = (AddressFamily::NETLINK, SocketFlags::CLOEXEC);
    let kernel = rustix::net::socket_with(family, SocketType::DGRAM, flags, Some(netlink::SOCK_DIAG)).ok()?;
    let (is_request, all_states, no_cookie) = (libc::NLM_F_REQUEST as u16, [0xff; 4], [0xff; 8]);
    let header: [&[u8]; 4] =
        [&REQUEST_BYTES.to_ne_bytes(), &SOCK_DIAG_BY_FAMILY.to_ne_bytes(), &is_request.to_ne_bytes(), &[0; 8]];
    let body: [&[u8]; 5] = [
        &[libc::AF_UNIX as u8, 0, 0, 0],
        &all_states,
        &inode.to_ne_bytes(),
        &UDIAG_SHOW_PEER.to_ne_bytes(),
        &no_cookie,
    ];
    rustix::net::send(&kernel, &[header.concat(), body.concat()].concat(), SendFlags::empty()).ok()?;
    let mut reply = [0; 128];
    let (length, _) = rustix::net::recv(&kernel, &mut reply, RecvFlags::DONTWAIT).ok()?;
    (reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes()).then(|| reply[..length].to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::net::UnixStream;

    #[test]
    fn a_clients_end_is_open_until_the_client_closes_it() {
        let (own, clients) = UnixStream::pair().unwrap();
        let socket = ClientSocket::opposite(&own);
        drop(own);
        assert!(socket.is_open());
        drop(clients);
        assert!(!socket.is_open());
    }
}
