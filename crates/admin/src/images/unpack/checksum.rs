//! The SHA-256 of what an import reads. Nothing else shows a writer on another machine that has paused.

use anyhow::{Result, ensure};
use ring::digest::{Context, SHA256, SHA256_OUTPUT_LEN};
use std::fmt;
use std::io::{self, Read};
use std::str::FromStr;

/// In lower-case hexadecimal digits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sha256(String);

impl FromStr for Sha256 {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Sha256> {
        let has_form = text.len() == 2 * SHA256_OUTPUT_LEN && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        ensure!(has_form, "give the 64 hexadecimal digits that sha256sum prints");
        Ok(Sha256(text.to_ascii_lowercase()))
    }
}

impl fmt::Display for Sha256 {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.0)
    }
}

/// Hashes all that is read through it, if a checksum is expected.
pub struct Checked<R> {
    source: R,
    check: Option<(Context, Sha256)>,
}

impl<R: Read> Checked<R> {
    pub fn new(source: R, expected: Option<Sha256>) -> Checked<R> {
        Checked { source, check: expected.map(|expected| (Context::new(&SHA256), expected)) }
    }

    /// Reads the rest, and compares.
    pub fn finish(mut self) -> Result<()> {
        if self.check.is_some() {
            io::copy(&mut self, &mut io::sink())?;
        }
        let Some((context, expected)) = self.check else { return Ok(()) };
        let found = Sha256(context.finish().as_ref().iter().map(|byte| format!("{byte:02x}")).collect());
        ensure!(found == expected, "its SHA-256 is {found}, and not {expected}, so it is incomplete or another file");
        Ok(())
    }
}

impl<R: Read> Read for Checked<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.source.read(buffer)?;
        if let Some((context, _)) = &mut self.check {
            context.update(&buffer[..length]);
        }
        Ok(length)
    }
}
