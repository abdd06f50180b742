//! The `move` scenario: disks hop between hosts, and back, while their blocks are overwritten and read.

use super::fleet;
use super::guest::Habits;
use super::history::{Action, History, Time, Via};
use super::report::{Report, percentiles};
use super::rig::{Rig, on_new_lab};
use super::stamp::{SECTORS_PER_BLOCK as BLOCK, Stamp};
use super::workload::Mix;
use crate::scenario::Setup;
use anyhow::Result;
use serde_json::{Value, json};
use std::collections::HashSet;
use std::path::Path;
use std::time::Duration;

const DISK_BYTES: u64 = 4 << 20;
const HEAVY_HANDOVERS: u32 = 10;

const HOPPING: Habits = Habits {
    mix: Mix::Everything,
    requests_per_second: 12,
    stay: Some(Duration::from_secs(4)),
    restarts: false,
    patience: None,
    linger: Duration::from_millis(500),
};

pub fn run(dir: &Path, setup: &Setup) -> Result<Report> {
    let Setup { scale, seed, .. } = setup;
    on_new_lab(dir, &fleet::lab_spec(setup, scale.replicas), |rig, report| {
        report.figures = json!({"scenario": "move", "seed": seed, "scale": scale});
        let image = rig.import_image("image", DISK_BYTES, 0)?;
        let guests = fleet::start_desktops(rig, setup, |_, name| rig.clone_disk(name, image), |_| HOPPING)?;
        rig.recorder.note("disks are moving");
        std::thread::sleep(scale.spread());
        report.measure(&rig.recorder.history());
        report.figures["handover_ms"] = percentiles(first_writes(&rig.recorder.history()));

        // 64 MiB at full scale.
        let dirty_bytes = scale.memory_bytes / 8;
        let heavy = rig.create_disk("heavy", 2 * dirty_bytes)?;
        report.figures["heavy_handover"] = hand_over_dirty(rig, heavy, dirty_bytes)?;
        let disks: Vec<usize> = guests.iter().map(|guest| guest.export).chain([heavy]).collect();
        fleet::finish(rig, &guests, &disks, report)
    })
}

/// How long the first write took on each connection but a disk's first. That is the write which moves the disk.
fn first_writes(history: &History) -> Vec<Time> {
    let (mut connections, mut exports) = (HashSet::new(), HashSet::new());
    let writes = history.requests.iter().filter(|request| request.action.written().is_some());
    let firsts = writes.filter(|write| connections.insert(write.connection));
    let moves = firsts.filter(|write| !exports.insert(history.connection_of(write).export));
    moves.filter(|write| write.is_done()).map(|write| write.answered - write.sent).collect()
}

/// Dirties a disk with blocks that can't be merged, and times its next write, on the next host.
fn hand_over_dirty(rig: &Rig, disk: usize, dirty_bytes: u64) -> Result<Value> {
    let (mut times, mut dirty) = (Vec::new(), Vec::new());
    let mut source = rig.connect(disk, Via::Host(0))?;
    for round in 1..=HEAVY_HANDOVERS {
        let content = Stamp::series(u32::MAX / 2 + round);
        let sectors = (0..(dirty_bytes / 4096) as u32).map(|block| 2 * block * BLOCK);
        rig.perform(&source, sectors.map(|sector| (Action::Write(content.after(sector)), sector, BLOCK)))?;
        let destination = rig.connect(disk, Via::Host(round as usize % rig.lab.spec().hosts))?;
        dirty.push(rig.status(disk)?.dirty_bytes);
        let began = rig.recorder.now();
        rig.perform(&destination, [(Action::Write(content.after(BLOCK)), BLOCK, BLOCK)])?;
        times.push(rig.recorder.now() - began);
        rig.perform(&source, [(Action::Flush, 0, 0), (Action::Read, 0, 64 * BLOCK)])?;
        source = destination;
    }
    Ok(json!({"ms": percentiles(times), "dirty_bytes": dirty}))
}
