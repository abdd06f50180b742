//! fio on several disks at once. All content is new, and each record of it has a checksum and its own offset.

use crate::cluster::Lab;
pub use crate::single_requests::fio::Timing;
use crate::single_requests::fio::time;
use anyhow::Result;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

pub const IMAGE_RECORD_BYTES: u64 = 64 << 10;
/// As QEMU's NBD client has it.
pub const DEPTH: u32 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Read,
    /// A read that checks each record, which must have been written by a request of the same size.
    Check,
    Write,
}

#[derive(Clone, Copy)]
pub enum Amount {
    /// Each place once.
    Once,
    For(Duration),
}

#[derive(Clone, Copy)]
pub struct Load {
    pub direction: Direction,
    pub request_bytes: u64,
    /// The nth disk's requests go to random places in its nth part of this size.
    pub part_bytes: u64,
    pub depth: u32,
    pub amount: Amount,
}

impl Load {
    pub fn once(direction: Direction, request_bytes: u64, part_bytes: u64) -> Load {
        Load { direction, request_bytes, part_bytes, depth: DEPTH, amount: Amount::Once }
    }

    pub fn run(self, lab: &Lab, uris: &[String]) -> Result<Timing> {
        let mut fio = fio();
        fio.args(match self.direction {
            Direction::Read => &["--rw=randread"][..],
            Direction::Check => &["--rw=randread", "--verify=crc32c"],
            Direction::Write => &["--rw=randwrite", "--verify=crc32c", "--do_verify=0"],
        });
        fio.args(["--ioengine=nbd".into(), format!("--iodepth={}", self.depth)]);
        fio.args([format!("--bs={}", self.request_bytes), format!("--size={}", self.part_bytes)]);
        if let Amount::For(time) = self.amount {
            fio.args(["--time_based".into(), format!("--runtime={}ms", time.as_millis())]);
        }
        for (number, uri) in (0..).zip(uris) {
            fio.args(["--name=disk".into(), format!("--uri={uri}"), format!("--offset={}", number * self.part_bytes)]);
        }
        time(fio, self.direction == Direction::Write, &Vec::from_iter(lab.hosts().iter().map(|host| host.pid)))
    }
}

pub fn make_image(path: &Path, bytes: u64) -> Result<()> {
    let mut fio = fio();
    fio.args(["--name=image", "--rw=write", "--verify=crc32c", "--do_verify=0", "--filename"]).arg(path);
    fio.args([format!("--bs={IMAGE_RECORD_BYTES}"), format!("--size={bytes}")]);
    time(fio, true, &[]).map(drop)
}

fn fio() -> Command {
    let mut fio = Command::new("fio");
    fio.args(["--group_reporting", "--output-format=json", "--randrepeat=0", "--verify_state_save=0"]);
    fio.arg("--lat_percentiles=1");
    fio
}
