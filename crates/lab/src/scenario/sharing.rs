//! Scenarios that ask whether the hosts' memory is one pool: deduplicated, without hot spots, and proof against scans.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;

use super::Observation;
use super::boots::fleet;
use super::figures::{self, MIB};
use super::report::Findings;
use super::rig::Rig;
use super::setup::Then;
use super::watch::{Measure, Readings};
use crate::cluster::Node;
use crate::content::{BLOCK_BYTES, IMAGES, Image, REGION_BYTES};
use crate::desktops::trace::OP_BYTES;
use crate::desktops::{Assignment, FREE_BYTES, FREE_START, Group, Kind, Load};

const STREAM_REQUEST_BYTES: u32 = 128 << 10;

/// The n-th of `parts` slices of a stretch of the images' free space, in whole regions.
fn slice(start: u64, bytes: u64, n: usize, parts: usize) -> Load {
    let edge = |n: usize| bytes / REGION_BYTES * n as u64 / parts as u64 * REGION_BYTES;
    Load::Stream { start: start + edge(n), bytes: edge(n + 1) - edge(n), request_bytes: STREAM_REQUEST_BYTES }
}

fn at_once(desktop: u32, image: u32, host: usize, load: Load) -> Assignment {
    Assignment { desktop, image, host, power_on: Duration::ZERO, load, group: Group::Ordinary }
}

pub(super) fn patch(rig: &Rig) -> Result<Findings> {
    const PATCH_BYTES: u64 = 8 << 20;
    let patch = |desktop| Assignment { load: Load::Patch { bytes: PATCH_BYTES }, ..desktop };
    let desktops: Vec<Assignment> = fleet(rig.scale(), rig.setup.seed).into_iter().map(patch).collect();
    rig.create_disks(&desktops)?;
    let seen = rig.play("patching", desktops, Then::Drain)?;
    let all = Readings::sum(&seen.hosts);
    let written = seen.outcome.total().write_bytes as f64;
    let patch = json!({
        "distinct_mib": PATCH_BYTES as f64 / MIB,
        "written_mib": written / MIB,
        "peak_pinned_mib": all.peak(Measure::PinnedBytes) / MIB,
        "peak_kept_mib": all.peak(Measure::KeptBytes) / MIB,
        "mirrored_to_written": all.last(Measure::LogLinkBytes) / written,
    });
    Ok(figures::common(&seen, rig.scale()).with("patch", patch))
}

pub(super) fn scan(rig: &Rig) -> Result<Findings> {
    const READS_PER_SECOND: f64 = 20.0;
    let scale = rig.scale();
    let working_set = (scale.pool_bytes() / 2 / u64::from(IMAGES)).next_multiple_of(REGION_BYTES);
    let scanned = 2 * scale.pool_bytes();
    ensure!(
        working_set + scanned <= FREE_BYTES,
        "the images are too small to scan twice this pool; give less --memory"
    );
    let everyone: Vec<Assignment> = fleet(scale, rig.setup.seed);
    rig.create_disks(&everyone)?;
    let (scanners, others) = everyone.split_at(everyone.len().div_ceil(10));

    let warm = |desktop: &Assignment| {
        let same_image = || others.iter().filter(|other| other.image == desktop.image);
        let n = same_image().take_while(|other| other.desktop != desktop.desktop).count();
        at_once(desktop.desktop, desktop.image, desktop.host, slice(0, working_set, n, same_image().count()))
    };
    rig.play("reading the working set", others.iter().map(warm).collect(), Then::CarryOn)?;

    let steady = |length| {
        let load = Load::Skewed { bytes: working_set, reads_per_second: READS_PER_SECOND, length };
        others.iter().map(move |desktop| at_once(desktop.desktop, desktop.image, desktop.host, load))
    };
    let before = rig.play("steady load", steady(scale.spread() / 2).collect(), Then::CarryOn)?;

    let scan_time = Duration::from_secs_f64((scanned / OP_BYTES) as f64 / scale.array_iops as f64);
    let scan = |(n, desktop): (usize, &Assignment)| {
        let load = slice(working_set, scanned, n, scanners.len());
        Assignment { power_on: Duration::ZERO, load, group: Group::Heavy, ..*desktop }
    };
    let desktops = steady(scan_time.mul_f64(1.1)).chain(scanners.iter().enumerate().map(scan));
    let during = rig.play("steady load and scan", desktops.collect(), Then::Drain)?;

    // Only a hit can be answered sooner than the array answers. A slow hit counts as a miss.
    let hit_rate = |seen: &Observation| {
        100.0 * seen.outcome.latencies(Group::Ordinary, Kind::Read).share_below(scale.array_latency())
    };
    let (before, during_scan) = (hit_rate(&before), hit_rate(&during));
    let hits = json!({ "before": before, "during_scan": during_scan, "fall": before - during_scan });
    Ok(figures::common(&during, scale).with("hit_percent", hits))
}

/// Half of the desktops read one set of blocks, and then all of them read another: both sets are cold.
pub(super) fn hot_blocks(rig: &Rig) -> Result<Findings> {
    const HOT_BYTES: u64 = 3_000 * BLOCK_BYTES as u64;
    let scale = rig.scale();
    let readers = |count: u32, start| -> Vec<Assignment> {
        let load = Load::Stream { start, bytes: HOT_BYTES, request_bytes: BLOCK_BYTES as u32 };
        (0..count).map(|desktop| at_once(desktop, 0, desktop as usize % scale.hosts, load)).collect()
    };
    let everyone = readers(scale.desktops, 1 << 30);
    rig.create_disks(&everyone)?;
    let half = rig.play("half of the desktops", readers(scale.desktops / 2, 0), Then::CarryOn)?;
    let all = rig.play("all of the desktops", everyone, Then::Drain)?;
    let requests = |seen: &Observation| Readings::sum(&seen.hosts).last(Measure::PoolRequests);
    let doubling = json!({
        "pool_requests_half": requests(&half),
        "pool_requests_all": requests(&all),
        "growth_percent": 100.0 * (requests(&all) / requests(&half) - 1.0),
    });
    Ok(figures::common(&all, scale).with("doubling", doubling))
}

/// Every host reads a part of a stretch. After the last host has left and come back, each reads another part.
pub(super) fn leave_and_join(rig: &Rig) -> Result<Findings> {
    const SETTLING: Duration = Duration::from_secs(4);
    let (scale, hosts) = (rig.scale(), rig.scale().hosts);
    let filled = scale.pool_bytes() / 4;
    ensure!(filled <= FREE_BYTES, "an image is too small to fill this pool; give less --memory");
    let readers = |round: usize| -> Vec<Assignment> {
        let reader =
            |host| at_once((round * hosts + host) as u32, 0, host, slice(0, filled, (host + round) % hosts, hosts));
        (0..hosts).map(reader).collect()
    };
    rig.create_disks(&[readers(0), readers(1)].concat())?;
    rig.play("warming the pool", readers(0), Then::Drain)?;

    let last = Node::Host(hosts - 1);
    let of_the_others = |metric: &str| -> Result<f64> {
        (0..hosts - 1).map(|host| Ok(rig.lab.metrics(Node::Host(host))?.sum(metric))).sum()
    };
    // Of the entries for the other hosts' blocks, against one host's share of them.
    let moved_by = |change: &dyn Fn() -> Result<()>| -> Result<f64> {
        let before = of_the_others("blockpool_directory_entries_moved_total")?;
        change()?;
        std::thread::sleep(SETTLING);
        let share = of_the_others("blockpool_kept_bytes")? / BLOCK_BYTES as f64 / hosts as f64;
        Ok((of_the_others("blockpool_directory_entries_moved_total")? - before) / share)
    };
    let (leaving, joining) = (moved_by(&|| rig.lab.terminate(last).map(drop))?, moved_by(&|| rig.lab.restart(last))?);
    let after = rig.play("reading again", readers(1), Then::Drain)?;
    Ok(figures::common(&after, scale)
        .with("moved_to_share", json!({ "leaving": leaving, "joining": joining }))
        .with("hit_percent", (100.0 * figures::share_without_array(&after)).into()))
}

pub(super) fn one_pool(rig: &Rig) -> Result<Findings> {
    const READERS: usize = 8;
    let scale = rig.scale();
    let (compared, filled) = ((scale.pool_bytes() / 128).next_multiple_of(REGION_BYTES), scale.pool_bytes() / 4 * 3);
    ensure!(compared + filled <= FREE_BYTES, "an image is too small to fill this pool; give less --memory");

    let one_of_each =
        (0..IMAGES).map(|image| at_once(image, image, image as usize % scale.hosts, slice(0, compared, 0, 1)));
    let readers = |host: usize| -> Vec<Assignment> {
        let number = |n: usize| IMAGES + (host * READERS + n) as u32;
        (0..READERS).map(|n| at_once(number(n), 0, host, slice(compared, filled, n, READERS))).collect()
    };
    rig.create_disks(&one_of_each.clone().chain(readers(0)).chain(readers(1)).collect::<Vec<_>>())?;
    let images = rig.play("the same stretch of six images", one_of_each.collect(), Then::CarryOn)?;
    rig.play("through one host", readers(0), Then::CarryOn)?;
    let second = rig.play("through another", readers(1), Then::Drain)?;

    let held_once = json!({
        "read_mib": images.outcome.total().read_bytes as f64 / MIB,
        "distinct_mib": distinct_bytes(rig.setup.seed, compared) as f64 / MIB,
        "kept_mib": Readings::sum(&images.hosts).last(Measure::KeptBytes) / MIB,
    });
    Ok(figures::common(&second, scale)
        .with("hit_percent", (100.0 * figures::share_without_array(&second)).into())
        .with("six_images", held_once))
}

/// How much distinct content the first `bytes` of all images' free space hold.
fn distinct_bytes(seed: u64, bytes: u64) -> usize {
    let patterns = (0..IMAGES).map(|index| Image::new(seed, index)).flat_map(|image| {
        let offsets = (FREE_START..FREE_START + bytes).step_by(BLOCK_BYTES);
        offsets.map(move |offset| image.pattern(image.place(offset) / BLOCK_BYTES as u64))
    });
    patterns.collect::<HashSet<_>>().len() * BLOCK_BYTES
}
