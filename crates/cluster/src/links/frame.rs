//! Frames on a host's port: a length of four bytes, then that many bytes.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const LENGTH_BYTES: usize = 4;

/// Appends one frame, whose body `fill` appends.
pub fn append(out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend_from_slice(&[0; LENGTH_BYTES]);
    fill(out);
    let length = u32::try_from(out.len() - start - LENGTH_BYTES).expect("no frame reaches 4 GiB");
    out[start..][..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
}

fn checked_length(prefix: [u8; LENGTH_BYTES], limit_bytes: usize) -> io::Result<usize> {
    match u32::from_be_bytes(prefix) as usize {
        length if length <= limit_bytes => Ok(length),
        length => Err(io::Error::new(io::ErrorKind::InvalidData, format!("a frame of {length} bytes is too long"))),
    }
}

/// Cuts a stream into frames. Between frames it holds no memory.
#[derive(Default)]
pub struct Splitter {
    partial: Vec<u8>,
}

impl Splitter {
    /// Calls `each` with the body of every frame that `bytes` completes.
    pub fn feed(
        &mut self,
        mut bytes: &[u8],
        limit_bytes: usize,
        mut each: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let frame_bytes = |start: &[u8]| match start.first_chunk() {
            Some(prefix) => checked_length(*prefix, limit_bytes).map(|length| LENGTH_BYTES + length),
            None => Ok(LENGTH_BYTES),
        };
        while !bytes.is_empty() {
            if self.partial.is_empty()
                && let Some((frame, rest)) = bytes.split_at_checked(frame_bytes(bytes)?)
            {
                each(&frame[LENGTH_BYTES..])?;
                bytes = rest;
                continue;
            }
            let missing = frame_bytes(&self.partial)? - self.partial.len();
            let (taken, rest) = bytes.split_at(missing.min(bytes.len()));
            self.partial.reserve_exact(missing);
            self.partial.extend_from_slice(taken);
            bytes = rest;
            if self.partial.len() == frame_bytes(&self.partial)? {
                each(&std::mem::take(&mut self.partial)[LENGTH_BYTES..])?;
            }
        }
        Ok(())
    }
}

/// Hellos and operators' requests are JSON, which any version can read far enough to refuse politely.
pub async fn write_json(stream: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> io::Result<()> {
    let (body, mut frame) = (serde_json::to_vec(value)?, Vec::new());
    append(&mut frame, |out| out.extend(body));
    stream.write_all(&frame).await?;
    stream.flush().await
}

pub async fn read_json<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<T> {
    let mut body = vec![0; checked_length(stream.read_u32().await?.to_be_bytes(), limit)?];
    stream.read_exact(&mut body).await?;
    Ok(serde_json::from_slice(&body)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_any_cut() {
        let bodies: Vec<Vec<u8>> = [0, 1, 7, 0, 300, 2].iter().map(|&length| vec![length as u8; length]).collect();
        let mut stream = Vec::new();
        bodies.iter().for_each(|body| append(&mut stream, |out| out.extend(body)));
        for piece_bytes in 1..=stream.len() {
            let (mut splitter, mut found) = (Splitter::default(), Vec::new());
            for piece in stream.chunks(piece_bytes) {
                let collect = |body: &[u8]| {
                    found.push(body.to_vec());
                    Ok(())
                };
                splitter.feed(piece, 300, collect).unwrap();
            }
            assert_eq!(found, bodies);
        }
    }

    #[test]
    fn a_frame_over_the_limit_is_refused_before_its_body() {
        assert!(Splitter::default().feed(&301u32.to_be_bytes(), 300, |_| Ok(())).is_err());
    }
}
