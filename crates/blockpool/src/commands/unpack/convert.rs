//! Has qemu-img convert a file that holds a whole disk, and lets it open no other file (R33).

use crate::commands::limits::check_size;
use crate::commands::{Bars, notice};
use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};
use std::os::fd::AsRawFd;
use std::process::{ChildStdout, Command, Stdio};

/// By qemu-img's names. A format may be added only with all the ways in which it names other files.
pub const FORMATS: &[&str] = &["qcow2", "vmdk", "vhdx", "vpc", "vdi"];

/// The exit codes of `qemu-img check` for a sound file, for one that only wastes space, and for a format with no check.
const NO_DAMAGE_FOUND: &[i32] = &[0, 3, 63];
/// A damaged file can get a line for each of its clusters.
const MOST_COMPLAINT_BYTES: u64 = 1000;

/// A row of `qemu-img map`.
#[derive(Deserialize)]
struct Extent {
    /// In the file, unless the extent is compressed or a hole.
    offset: Option<u64>,
    length: u64,
    data: bool,
}

pub fn to_raw(format: &str, head: &[u8], source: &File, raw: &File, bars: Bars) -> Result<()> {
    let needs_others = format!(
        "this {format} file depends on another file, and blockpool follows no name in a header; if clients are to see \
         these very bytes, add --as-is; else get the whole disk in one file from whoever made it"
    );
    ensure!(opens_alone(format, head), "{needs_others}");
    let image =
        json!({ "driver": format, "backing": null, "file": { "driver": "file", "filename": path_of(source)? } });
    let image = &format!("json:{image}");

    let info: Value = qemu_img(&["info", "--output=json", image], &[0], serde_json::from_reader)??;
    ensure!(info.get("backing-filename").is_none(), "{needs_others}");
    ensure!(info["encrypted"] != true, "this {format} file is encrypted");
    check_size(info["virtual-size"].as_u64().context("qemu-img gave no size")?)?;

    // qemu-img would read what is missing at the end as zeros.
    qemu_img(&["check", "-q", image], NO_DAMAGE_FOUND, drop)
        .with_context(|| format!("this {format} file is damaged"))?;
    let extents: Vec<Extent> = qemu_img(&["map", "--output=json", image], &[0], serde_json::from_reader)??;
    let ends = extents.iter().filter(|it| it.data).filter_map(|it| Some(it.offset?.saturating_add(it.length)));
    ensure!(ends.max() <= Some(source.metadata()?.len()), "this {format} file is cut short");

    let bar = bars.bar("converting", 100, "{prefix} [{wide_bar}] {pos}%, {eta} left");
    qemu_img(&["convert", "-p", "-O", "raw", image, &path_of(raw)?], &[0], |progress| {
        let percent = |line: Vec<u8>| str::from_utf8(&line).ok()?.split(['(', '.']).nth(1)?.parse().ok();
        progress.split(b'\r').map_while(Result::ok).filter_map(percent).for_each(|percent| bar.set_position(percent));
    })?;
    bar.finish_and_clear();
    notice(&format!("importing the disk that this {format} file holds"));
    Ok(())
}

/// What qemu-img can't be asked: it would open a qcow2's data file and a VMDK's extents before it answered, and it
/// takes a differencing VHD for a whole disk.
fn opens_alone(format: &str, head: &[u8]) -> bool {
    const QCOW2_VERSION_BYTE: usize = 7;
    const QCOW2_FEATURES_BYTE: usize = 79;
    const QCOW2_DATA_FILE: u8 = 1 << 2;
    /// If it is 0, the file is only a list of extents.
    const VMDK_CAPACITY: std::ops::Range<usize> = 12..20;
    const VHD_TYPE_BYTE: usize = 63;
    const VHD_DYNAMIC: u8 = 3;
    let byte = |at: usize| head.get(at).copied().unwrap_or_default();
    match format {
        "qcow2" => byte(QCOW2_VERSION_BYTE) == 2 || byte(QCOW2_FEATURES_BYTE) & QCOW2_DATA_FILE == 0,
        "vmdk" => head.starts_with(b"KDMV") && VMDK_CAPACITY.map(byte).any(|byte| byte != 0),
        "vpc" => byte(VHD_TYPE_BYTE) == VHD_DYNAMIC,
        _ => true,
    }
}

fn path_of(file: &File) -> Result<String> {
    Ok(format!("{}/fd/{}", std::fs::canonicalize("/proc/self")?.display(), file.as_raw_fd()))
}

fn qemu_img<T>(arguments: &[&str], good_codes: &[i32], read: impl FnOnce(BufReader<ChildStdout>) -> T) -> Result<T> {
    let mut complaints = tempfile::tempfile()?;
    let mut command = Command::new("qemu-img");
    command.args(arguments).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(complaints.try_clone()?);
    let mut child = command.spawn().context("can't run qemu-img, which this format needs; install qemu-utils")?;
    let output = read(BufReader::new(child.stdout.take().expect("it is piped")));
    let (status, mut said) = (child.wait()?, Vec::new());
    complaints.rewind()?;
    complaints.take(MOST_COMPLAINT_BYTES).read_to_end(&mut said)?;
    let is_good = status.code().is_some_and(|code| good_codes.contains(&code));
    ensure!(is_good, "qemu-img failed ({status}): {:?}", String::from_utf8_lossy(&said).trim());
    Ok(output)
}
