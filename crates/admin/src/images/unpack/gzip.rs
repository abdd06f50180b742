//! Reads all members of a gzip file. Like gzip itself, and unlike the library, it allows zeros after the last.

use flate2::bufread::GzDecoder;
use std::io::{self, BufRead, BufReader, Read};

/// None after the last member.
pub struct Members<R>(Option<GzDecoder<BufReader<R>>>);

impl<R: Read> Members<R> {
    pub fn new(source: R) -> Members<R> {
        Members(Some(GzDecoder::new(BufReader::new(source))))
    }
}

impl<R: Read> Read for Members<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let count = member.read(buffer)?;
            if count > 0 || buffer.is_empty() {
                return Ok(count);
            }
            if member.get_mut().fill_buf()?.first().is_some_and(|byte| *byte != 0) {
                self.0 = self.0.take().map(|ended| GzDecoder::new(ended.into_inner()));
            } else if member.get_mut().bytes().find(|byte| !matches!(byte, Ok(0))).transpose()?.is_some() {
                return Err(io::Error::other("zeros interrupt the gzip stream"));
            } else {
                self.0 = None;
            }
        }
        Ok(0)
    }
}
