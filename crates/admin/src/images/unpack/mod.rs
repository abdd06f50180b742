//! Getting a raw disk out of a pipe, a compressed file or another format's file, through temporary files.
//!
//! Those have no names, so nothing is left after a crash, and no other user can change one after it was checked.

mod checksum;
mod convert;
mod gzip;
mod layout;
mod packing;
mod partitions;

pub use checksum::Sha256;
pub use packing::Packing;

use crate::images::formats::{Compression, Format, HEAD_BYTES, VHD_FOOTER_BYTES, is_fixed_vhd};
use crate::names::limits::check_size;
use crate::{Bars, notice};
use anyhow::{Context, Result, bail, ensure};
use checksum::Checked;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// Zeros are left out of a temporary file in runs of this length.
const CHUNK_BYTES: u64 = 64 << 10;
/// The most that `zstd --long` takes.
const ZSTD_WINDOW_BITS: u32 = 31;

/// Reads a file or a device through.
pub(crate) fn ensure_has_checksum(mut source: &File, size_bytes: u64, expected: Sha256, bars: Bars) -> Result<()> {
    // A search for holes moves the file's position.
    source.rewind()?;
    let bar = bars.bytes("checking", size_bytes);
    let buffered = io::BufReader::with_capacity(CHUNK_BYTES as usize, bar.wrap_read(source));
    Checked::new(buffered, Some(expected)).finish().inspect(|()| bar.finish_and_clear())
}

/// `size_bytes` is None for a pipe. What comes out has yet to be checked like any raw file.
pub(crate) fn unpack(
    source: File,
    size_bytes: Option<u64>,
    packing: Packing,
    checksum: Option<Sha256>,
    bars: Bars,
) -> Result<File> {
    let bar = match size_bytes {
        Some(bytes) => bars.bytes("reading", bytes),
        None => bars.bar("reading", u64::MAX, "{prefix} {bytes}, {bytes_per_sec}"),
    };
    let (mut source, mut head) = (Checked::new(bar.wrap_read(source), checksum), Vec::new());
    source.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
    let whole = head.as_slice().chain(source.by_ref());
    if let Some(compression) = packing.compression {
        match Format::of(&head) {
            Format::Compressed(found) if found == compression => {}
            Format::Compressed(found) => {
                let other = Packing { compression: Some(found), ..packing };
                bail!(
                    "it is taken for {packing}, but is compressed in another way; if it is {other}, add --format {other}"
                )
            }
            _ => bail!(
                "it is taken for {packing}, but is not compressed in that way; if it has been decompressed already, take \
                 the last suffix off its name and off any --format"
            ),
        }
    }
    let copy = match packing.compression {
        None => spool(whole),
        Some(Compression::Gzip) => spool(gzip::Members::new(whole)),
        Some(Compression::Xz) => spool(liblzma::read::XzDecoder::new_multi_decoder(whole)),
        Some(Compression::Zstd) => {
            let mut decoder = zstd::Decoder::new(whole)?;
            decoder.window_log_max(ZSTD_WINDOW_BITS)?;
            spool(decoder)
        }
        Some(Compression::Bzip2) => spool(bzip2::read::MultiBzDecoder::new(whole)),
    }?;
    source.finish()?;
    bar.finish_and_clear();
    let Some(format) = packing.container else { return Ok(copy) };
    // Its first bytes are its guest's.
    if format == "vpc"
        && let Some(disk_bytes) = disk_in_fixed_vhd(&copy)?
    {
        copy.set_len(disk_bytes)?;
        notice("importing the disk that this vpc file holds");
        return Ok(copy);
    }
    if !matches!(Format::of(&head_of(&copy)?), Format::Container(found) if found == format) {
        let raw = Packing { container: None, ..packing };
        let other = packing_by_look(&copy, raw)?.unwrap_or(raw);
        let flaw =
            if format == "vpc" { "lacks a VHD's end, so it may be cut short" } else { "doesn't begin like that" };
        bail!("it is taken for {packing}, but {flaw}; get it again, or if it is {other}, add --format {other}");
    }
    // qemu-img believes the file's holes.
    copy.sync_data().with_context(no_room)?;
    let raw = temporary_file()?;
    convert::to_raw(format, &copy, &raw, bars).map(|()| raw)
}

/// For what was declared a raw disk, and is one once `undone` has been undone. Its look only ever refuses it (R33).
pub(crate) fn ensure_looks_unpacked(raw: &File, undone: Packing) -> Result<()> {
    let Some(packing) = packing_by_look(raw, undone)? else { return Ok(()) };
    let look = match (packing.container, packing.compression) {
        (Some(format), _) => format.into(),
        (None, compression) => compression.map(|it| format!("{it:?}").to_lowercase()).unwrap_or_default(),
    };
    // The option unpacks nothing.
    let as_is = if undone.compression.is_some() { "decompress it yourself, and import that with" } else { "add" };
    bail!(
        "it looks like a {look} file, and neither its name nor --format says so; if it is one, add --format {packing}; \
         if it is a raw disk, {as_is} --as-is"
    )
}

/// For a raw disk whose size and checksum the operator has not given.
pub(crate) fn ensure_has_its_partitions(raw: &File, size_bytes: u64) -> Result<()> {
    let end = partitions::end_of_partitions(raw, size_bytes)?;
    ensure!(
        end <= size_bytes,
        "it seems cut short: its disk has {size_bytes} bytes, but a partition ends at {end}; get it again, or if it is \
         whole, add --size {size_bytes}B"
    );
    Ok(())
}

/// None unless a further step of unpacking seems to be needed, and could be asked for.
fn packing_by_look(file: &File, undone: Packing) -> io::Result<Option<Packing>> {
    Ok(match Format::of(&head_of(file)?) {
        _ if disk_in_fixed_vhd(file)?.is_some() => undone.with_container("vpc"),
        Format::Container(format) => undone.with_container(format),
        Format::Compressed(found) if undone.compression.is_none() => {
            Some(Packing { compression: Some(found), ..undone })
        }
        _ => None,
    })
}

/// Its size, if the file is a fixed VHD.
fn disk_in_fixed_vhd(file: &File) -> io::Result<Option<u64>> {
    let Some(disk_bytes) = length_of(file)?.checked_sub(VHD_FOOTER_BYTES) else { return Ok(None) };
    let mut footer = [0; VHD_FOOTER_BYTES as usize];
    file.read_exact_at(&mut footer, disk_bytes)?;
    Ok(is_fixed_vhd(&footer, disk_bytes).then_some(disk_bytes))
}

/// A device's too.
fn length_of(mut file: &File) -> io::Result<u64> {
    let length = file.seek(SeekFrom::End(0))?;
    file.rewind().map(|()| length)
}

fn head_of(file: &File) -> io::Result<Vec<u8>> {
    let mut head = vec![0; length_of(file)?.min(HEAD_BYTES) as usize];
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

pub(crate) fn temporary_file() -> Result<File> {
    tempfile::tempfile_in(temporary_folder()).with_context(no_room)
}

fn no_room() -> String {
    format!("can't write a temporary file in {}; set TMPDIR to a folder with room", temporary_folder().display())
}
