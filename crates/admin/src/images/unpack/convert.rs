//! Has qemu-img convert a file that holds a whole disk, and lets it open no other file (R33).

use super::layout::Layout;
use crate::names::limits::check_size;
use crate::{Bars, notice};
use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};
use std::os::fd::AsRawFd;
use std::process::{ChildStdout, Command, Stdio};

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

pub fn to_raw(format: &str, source: &File, raw: &File, bars: Bars) -> Result<()> {
    let needs_others = format!(
        "this {format} file depends on another file, and blockpool follows no name in a header; if clients are to see \
         these very bytes, import them uncompressed with --as-is; else get the whole disk in one file from whoever made it"
    );
    let layout = Layout::of(format, source)?;
    ensure!(layout.opens_alone()?, "{needs_others}");
    let mut image =
        json!({ "driver": format, "backing": null, "file": { "driver": "file", "filename": path_of(source)? } });
    if layout.is_vhd_sized_in_bytes()? {
        image["force_size_calc"] = "current_size".into();
    }
    let image = &format!("json:{image}");

    let info: Value = qemu_img(&["info", "--output=json", image], &[0], serde_json::from_reader)??;
    ensure!(info.get("backing-filename").is_none(), "{needs_others}");
    ensure!(info["encrypted"] != true, "this {format} file is encrypted");
    let disk_bytes = info["virtual-size"].as_u64().context("qemu-img gave no size")?;
    check_size(disk_bytes)?;

    // qemu-img would read what is missing at the end as zeros.
    let check = qemu_img(&["check", "--output=json", image], NO_DAMAGE_FOUND, |report| {
        report.lines().map_while(Result::ok).count()
    });
    check.with_context(|| format!("this {format} file is damaged"))?;
    let extents: Vec<Extent> = qemu_img(&["map", "--output=json", image], &[0], serde_json::from_reader)??;
    let ends = extents.iter().filter(|it| it.data).filter_map(|it| Some(it.offset?.saturating_add(it.length)));
    let data_end = ends.max().unwrap_or(0);
    let is_cut = data_end > source.metadata()?.len()
        || layout.ends_inside_qcow2_cluster()?
        || layout.ends_inside_vhdx_block(disk_bytes)?;
    ensure!(!is_cut, "this {format} file is cut short");

    let bar = bars.bar("converting", 100, "{prefix} [{wide_bar}] {pos}%, {eta} left");
    qemu_img(&["convert", "-p", "-O", "raw", image, &path_of(raw)?], &[0], |progress| {
        let percent = |line: Vec<u8>| str::from_utf8(&line).ok()?.split(['(', '.']).nth(1)?.parse().ok();
        progress.split(b'\r').map_while(Result::ok).filter_map(percent).for_each(|percent| bar.set_position(percent));
    })?;
    bar.finish_and_clear();
    notice(&format!("importing the disk that this {format} file holds"));
    Ok(())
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
