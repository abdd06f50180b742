//! Fixed pieces of work, whose times show how fast a machine is.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

/// A boot's usual read.
const ANSWER_BYTES: usize = 32 << 10;
const EXCHANGES: usize = 1000;

/// The median time in which a thread that has nothing to look up answers a read through a Unix socket.
pub fn local_answer() -> io::Result<Duration> {
    let (mut client, mut server) = UnixStream::pair()?;
    let mut answer = vec![0; ANSWER_BYTES];
    let content = answer.clone();
    std::thread::spawn(move || while server.read_exact(&mut [0]).is_ok() && server.write_all(&content).is_ok() {});
    let exchange = |_| {
        let asked = Instant::now();
        client.write_all(&[0])?;
        client.read_exact(&mut answer).map(|()| asked.elapsed())
    };
    let mut times = (0..EXCHANGES).map(exchange).collect::<io::Result<Vec<_>>>()?;
    Ok(*times.select_nth_unstable(EXCHANGES / 2).1)
}

/// Of 1 MiB, in pieces that stay in the processor's cache. The quickest piece counts, so that a stop doesn't.
pub fn hash_time() -> Duration {
    const PIECES: u32 = 16;
    let piece = vec![1; (1 << 20) / PIECES as usize];
    let hash = |_| {
        let began = Instant::now();
        std::hint::black_box(blake3::hash(&piece));
        began.elapsed()
    };
    (0..PIECES).map(hash).min().unwrap_or_default() * PIECES
}
