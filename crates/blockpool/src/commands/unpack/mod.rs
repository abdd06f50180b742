//! Getting a raw disk out of a pipe, a compressed file or another format's file, through temporary files.
//!
//! Those have no names, so nothing is left after a crash, and no other user can change one after it was checked.

mod convert;

use super::formats::{Compression, Format, HEAD_BYTES};
use super::limits::check_size;
use super::{Bars, Content};
use anyhow::{Context, Result};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// Zeros are left out of a temporary file in runs of this length.
const CHUNK_BYTES: u64 = 64 << 10;

pub(super) fn can_unpack(file: &File) -> io::Result<bool> {
    Ok(match Format::of(&head_of(file)?) {
        Format::Compressed(_) => true,
        Format::Container(format) => convert::FORMATS.contains(&format),
        Format::Other(_) => false,
    })
}

/// `size_bytes` is None for a pipe. What comes out has yet to be checked like any raw file.
pub(super) fn unpack(source: File, size_bytes: Option<u64>, content: Content, bars: Bars) -> Result<File> {
    let bar = match size_bytes {
        Some(bytes) => bars.bytes("reading", bytes),
        None => bars.bar("reading", u64::MAX, "{prefix} {bytes}, {bytes_per_sec}"),
    };
    let (mut source, mut head) = (bar.wrap_read(source), Vec::new());
    source.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
    let whole = head.as_slice().chain(source);
    let copy = match Format::of(&head) {
        _ if content == Content::AsItIs => return spool(whole),
        Format::Compressed(Compression::Gzip) => spool(flate2::read::MultiGzDecoder::new(whole)),
        Format::Compressed(Compression::Xz) => spool(liblzma::read::XzDecoder::new_multi_decoder(whole)),
        Format::Compressed(Compression::Zstd) => spool(zstd::Decoder::new(whole)?),
        Format::Compressed(Compression::Bzip2) => spool(bzip2::read::MultiBzDecoder::new(whole)),
        Format::Container(_) | Format::Other(_) => spool(whole),
    }?;
    bar.finish_and_clear();
    let head = head_of(&copy)?;
    match Format::of(&head) {
        Format::Container(format) if convert::FORMATS.contains(&format) => {
            let raw = temporary_file()?;
            convert::to_raw(format, &head, &copy, &raw, bars).map(|()| raw)
        }
        _ => Ok(copy),
    }
}

fn head_of(file: &File) -> io::Result<Vec<u8>> {
    let mut head = vec![0; file.metadata()?.len().min(HEAD_BYTES) as usize];
    file.read_exact_at(&mut head, 0).map(|()| head)
}

fn spool(mut source: impl Read) -> Result<File> {
    let (file, mut chunk, mut offset) = (temporary_file()?, Vec::new(), 0);
    while source.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk).context("it can't be read to its end")? > 0 {
        if chunk.iter().any(|byte| *byte != 0) {
            file.write_all_at(&chunk, offset).with_context(no_room)?;
        }
        offset += chunk.len() as u64;
        check_size(offset)?;
        chunk.clear();
    }
    file.set_len(offset).with_context(no_room)?;
    Ok(file)
}

/// Not /tmp, which is often memory.
fn temporary_folder() -> PathBuf {
    std::env::var_os("TMPDIR").map_or_else(|| "/var/tmp".into(), PathBuf::from)
}

fn temporary_file() -> Result<File> {
    tempfile::tempfile_in(temporary_folder()).with_context(no_room)
}

fn no_room() -> String {
    format!("can't write a temporary file in {}; set TMPDIR to a folder with room", temporary_folder().display())
}
