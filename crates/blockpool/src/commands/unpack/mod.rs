//! Getting a raw disk out of a pipe, a compressed file or another format's file, through temporary files.
//!
//! Those have no names, so nothing is left after a crash, and no other user can change one after it was checked.

mod convert;
mod gzip;
mod layout;

use super::formats::{Compression, Format, HEAD_BYTES, VHD_FOOTER_BYTES, is_fixed_vhd};
use super::limits::check_size;
use super::{Bars, Content, notice};
use anyhow::{Context, Result, bail, ensure};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Zeros are left out of a temporary file in runs of this length.
const CHUNK_BYTES: u64 = 64 << 10;
/// The most that `zstd --long` takes.
const ZSTD_WINDOW_BITS: u32 = 31;

/// What a refusal advises for a raw disk that looks like something else. The option unpacks nothing.
pub(super) const AS_IS: &str = "add --as-is";
const DECOMPRESSED_AS_IS: &str = "decompress it yourself, and import that with --as-is";

pub(super) fn can_unpack(file: &File) -> io::Result<bool> {
    Ok(match Format::of(&head_of(file)?) {
        Format::Compressed(_) => true,
        Format::Container(format) => convert::FORMATS.contains(&format),
        Format::Archive(_) | Format::Other(_) => disk_in_fixed_vhd(file)?.is_some(),
    })
}

/// `size_bytes` is None for a pipe. What comes out has yet to be checked like any raw file.
pub(super) fn unpack(source: File, path: &Path, size_bytes: Option<u64>, content: Content, bars: Bars) -> Result<File> {
    let bar = match size_bytes {
        Some(bytes) => bars.bytes("reading", bytes),
        None => bars.bar("reading", u64::MAX, "{prefix} {bytes}, {bytes_per_sec}"),
    };
    let is_vhd = size_bytes.is_some() && disk_in_fixed_vhd(&source)?.is_some();
    let (mut source, mut head) = (bar.wrap_read(source), Vec::new());
    source.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
    let whole = head.as_slice().chain(source);
    let copy = match Format::of(&head) {
        _ if content == Content::AsItIs => return spool(whole),
        _ if is_vhd => spool(whole),
        Format::Compressed(_) if path.extension().is_some_and(|suffix| suffix.eq_ignore_ascii_case("raw")) => bail!(
            "its name says raw, but it looks compressed, as a guest can make its disk do; if it is a raw disk, add \
             --as-is; else add .gz, .xz, .zst or .bz2 to its name"
        ),
        Format::Compressed(Compression::Gzip) => spool(gzip::Members::new(whole)),
        Format::Compressed(Compression::Xz) => spool(liblzma::read::XzDecoder::new_multi_decoder(whole)),
        Format::Compressed(Compression::Zstd) => {
            let mut decoder = zstd::Decoder::new(whole)?;
            decoder.window_log_max(ZSTD_WINDOW_BITS)?;
            spool(decoder)
        }
        Format::Compressed(Compression::Bzip2) => spool(bzip2::read::MultiBzDecoder::new(whole)),
        Format::Container(_) | Format::Archive(_) | Format::Other(_) => spool(whole),
    }?;
    bar.finish_and_clear();
    let suffix = inner_suffix(path);
    let as_is = if !is_vhd && matches!(Format::of(&head), Format::Compressed(_)) { DECOMPRESSED_AS_IS } else { AS_IS };
    let ensure_not_called_raw = |format: &str| {
        ensure!(
            suffix != "raw",
            "its name says raw, but it looks like a {format} file, as a guest can make its disk do; if it is a raw \
             disk, {as_is}; else give it a name that ends in .{}",
            convert::suffix_of(format)
        );
        Ok(())
    };
    // Its first bytes are its guest's.
    if let Some(disk_bytes) = disk_in_fixed_vhd(&copy)? {
        ensure_not_called_raw("vpc")?;
        copy.set_len(disk_bytes)?;
        notice("importing the disk that this vpc file holds");
        return Ok(copy);
    }
    match Format::of(&head_of(&copy)?) {
        Format::Container(format) if convert::FORMATS.contains(&format) => {
            ensure_not_called_raw(format)?;
            let raw = temporary_file()?;
            convert::to_raw(format, suffix == convert::suffix_of(format), as_is, &copy, &raw, bars).map(|()| raw)
        }
        _ => ensure_name_allows_raw(path, as_is).map(|()| copy),
    }
}

/// For a file that looks raw. Only its last sector tells a fixed VHD from a raw disk, and LZMA and old tar files have no
/// magic number.
pub(super) fn ensure_name_allows_raw(path: &Path, as_is: &str) -> Result<()> {
    let suffix = inner_suffix(path);
    ensure!(
        !["lzma", "tlz", "tar", "tgz", "txz"].contains(&&*suffix),
        "its name says that it is packed (.{suffix}); unpack it and import the disk, or if it is a raw disk, {as_is}"
    );
    ensure!(
        suffix != "vhd",
        "its name says VHD, but it lacks a VHD's end, so it is cut short; get it again, or if it is a raw disk, {as_is}"
    );
    Ok(())
}

/// The last one that is no compressor's, in lower case.
fn inner_suffix(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    let suffixes = name.split('.').skip(1).filter(|suffix| !["gz", "xz", "zst", "bz2"].contains(suffix));
    suffixes.last().unwrap_or_default().into()
}

/// Its size, if the file is a fixed VHD.
fn disk_in_fixed_vhd(file: &File) -> io::Result<Option<u64>> {
    let Some(disk_bytes) = file.metadata()?.len().checked_sub(VHD_FOOTER_BYTES) else { return Ok(None) };
    let mut footer = [0; VHD_FOOTER_BYTES as usize];
    file.read_exact_at(&mut footer, disk_bytes)?;
    Ok(is_fixed_vhd(&footer, disk_bytes).then_some(disk_bytes))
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
