//! How a file that is imported holds its disk. Only its name or `--format` says that, since a guest can make a raw
//! disk look like anything (R33).

use crate::images::formats::Compression;
use anyhow::{Result, bail, ensure};
use std::fmt;
use std::path::Path;
use std::str::FromStr;

/// By their suffixes. A container may be added only with all the ways in which it names other files.
const CONTAINERS: &[(&str, &str)] = &[
    ("qcow2", "qcow2"),
    ("qcow", "qcow2"),
    ("vmdk", "vmdk"),
    ("vhdx", "vhdx"),
    ("vhd", "vpc"),
    ("vpc", "vpc"),
    ("vdi", "vdi"),
];
const COMPRESSIONS: &[(&str, Compression)] = &[
    ("gz", Compression::Gzip),
    ("xz", Compression::Xz),
    ("zst", Compression::Zstd),
    ("zstd", Compression::Zstd),
    ("bz2", Compression::Bzip2),
];
/// LZMA and old tar files have no magic number.
const ARCHIVES: &[&str] = &["lzma", "tlz", "tar", "tgz", "txz"];

/// By default the file is the disk. It is written as the suffixes are, such as `qcow2.xz`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Packing {
    /// qemu-img's name for it.
    pub(crate) container: Option<&'static str>,
    pub(crate) compression: Option<Compression>,
}

impl Packing {
    /// What a file's name says, unless the operator has said otherwise. A compressor's suffix counts in either case.
    pub(crate) fn of(path: &Path, option: Option<Packing>) -> Result<Packing> {
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        let (suffix, compression) = split(name.split_once('.').map_or("", |(_, suffixes)| suffixes));
        if let Some(option) = option {
            return Ok(Packing { compression: option.compression.or(compression), ..option });
        }
        ensure!(
            !ARCHIVES.contains(&suffix),
            "it is no disk, by its name (.{suffix}); unpack it and import the disk, or if it is a raw disk, add --format raw"
        );
        Ok(Packing { container: find(CONTAINERS, suffix), compression })
    }

    /// None for a format that can't be converted.
    pub(crate) fn with_container(self, format: &str) -> Option<Packing> {
        let known = CONTAINERS.iter().find(|(_, known)| *known == format)?;
        Some(Packing { container: Some(known.1), ..self })
    }
}

/// The last suffix that is no compressor's, and the compression.
fn split(suffixes: &str) -> (&str, Option<Compression>) {
    let mut last_first = suffixes.rsplit('.');
    let last = last_first.next().unwrap_or_default();
    match find(COMPRESSIONS, last) {
        Some(compression) => (last_first.next().unwrap_or("raw"), Some(compression)),
        None => (last, None),
    }
}

fn find<T: Copy>(table: &[(&str, T)], suffix: &str) -> Option<T> {
    table.iter().find(|(known, _)| *known == suffix).map(|(_, value)| *value)
}

fn suffix_of<T: PartialEq>(table: &[(&'static str, T)], value: Option<T>) -> Option<&'static str> {
    table.iter().find(|(_, known)| Some(known) == value.as_ref()).map(|(suffix, _)| *suffix)
}

impl FromStr for Packing {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Packing> {
        let text = text.to_lowercase();
        let (suffix, compression) = split(&text);
        let container = find(CONTAINERS, suffix);
        if container.is_none() && suffix != "raw" || text.matches('.').count() > usize::from(compression.is_some()) {
            bail!("use raw, qcow2, vmdk, vhdx, vhd or vdi, and add .gz, .xz, .zst or .bz2 if that is compressed");
        }
        Ok(Packing { container, compression })
    }
}

impl fmt::Display for Packing {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(suffix_of(CONTAINERS, self.container).unwrap_or("raw"))?;
        suffix_of(COMPRESSIONS, self.compression).map_or(Ok(()), |suffix| write!(out, ".{suffix}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_suffixes_and_the_option_count() {
        for (name, option, expected) in [
            ("noble-24.04.img", None, "raw"),
            ("qcow2", None, "raw"),
            ("-", None, "raw"),
            ("old.qcow2/disk", None, "raw"),
            ("disk.qcow2.raw", None, "raw"),
            ("disk.gz.img", None, "raw"),
            ("DISK.VHD", None, "vhd"),
            ("disk.xz", None, "raw.xz"),
            ("disk.v1.QCOW2.Zst", None, "qcow2.zst"),
            ("noble.img", Some("qcow2"), "qcow2"),
            ("noble.img.xz", Some("QCOW2"), "qcow2.xz"),
            ("disk.vhd", Some("raw"), "raw"),
            ("-", Some("gz"), "raw.gz"),
        ] {
            let packing = Packing::of(Path::new(name), option.map(|it| it.parse().unwrap())).unwrap();
            assert_eq!(packing.to_string(), expected, "{name}");
        }
        for option in ["", "img", "xz.qcow2", "vmdk.qcow2", "raw.gz.gz", "tar.gz"] {
            assert!(option.parse::<Packing>().is_err(), "{option}");
        }
    }
}
