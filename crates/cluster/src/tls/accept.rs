//! The server's side of a TLS handshake, in bounded memory (R30).
//!
//! rustls gathers up to 64 KiB of a handshake message before it looks at it, from callers who have proved nothing yet.
//! So only a few handshakes at a time may be long. What the others have sent waits in the kernel.

use rustls::{ServerConfig, ServerConnection};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, server::TlsStream};

/// Enough for a post-quantum hello and two certificates. rustls keeps several times as much, for each of 1,024 callers.
const SHORT_BYTES: usize = 4 << 10;
/// Places for the handshakes that need more, on all listeners together.
static LONG_HANDSHAKES: Semaphore = Semaphore::const_new(32);
/// How long a handshake may keep such a place. All of a listener's 512 callers get their turn within NBD's minute.
const LONG_TURN: Duration = Duration::from_secs(3);
const READ_BYTES: usize = 4 << 10;

pub async fn accept(config: Arc<ServerConfig>, mut socket: TcpStream) -> io::Result<TlsStream<TcpStream>> {
    let mut tls = ServerConnection::new(config.clone()).map_err(io::Error::other)?;
    shake_hands(&mut tls, &mut socket, SHORT_BYTES).await?;
    if tls.is_handshaking() {
        let _place = LONG_HANDSHAKES.acquire().await.expect("the semaphore is never closed");
        timeout(LONG_TURN, shake_hands(&mut tls, &mut socket, usize::MAX)).await??;
    }
    // tokio-rustls has no other way to take a connection that is already established.
    Box::pin(TlsAcceptor::from(config).accept_with(socket, |fresh| *fresh = tls)).await
}

/// Goes on until the handshake is over, or `allowed_bytes` have been read.
async fn shake_hands(tls: &mut ServerConnection, socket: &mut TcpStream, mut allowed_bytes: usize) -> io::Result<()> {
    while tls.is_handshaking() && allowed_bytes > 0 {
        socket.readable().await?;
        let outcome = match take_in(tls, socket, allowed_bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
            outcome => outcome.map(|count| allowed_bytes -= count),
        };
        // After a failure this is an alert that tells the caller why.
        let mut reply = Vec::new();
        while tls.wants_write() {
            tls.write_tls(&mut reply)?;
        }
        outcome.and(socket.write_all(&reply).await)?;
    }
    Ok(())
}

/// Reads once, and returns how many bytes came. The buffer is on the stack, so that a handshake that waits holds none.
fn take_in(tls: &mut ServerConnection, socket: &TcpStream, allowed_bytes: usize) -> io::Result<usize> {
    let mut buffer = [0; READ_BYTES];
    let count = socket.try_read(&mut buffer[..READ_BYTES.min(allowed_bytes)])?;
    if count == 0 {
        return Err(io::Error::new(ErrorKind::UnexpectedEof, "the caller left during the TLS handshake"));
    }
    let mut wire = &buffer[..count];
    while !wire.is_empty() && tls.read_tls(&mut wire)? > 0 {
        tls.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
    }
    Ok(count)
}
