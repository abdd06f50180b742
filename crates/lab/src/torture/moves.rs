//! The `move` scenario: disks hop between hosts, and back, while their blocks are overwritten and read.

use super::fleet;
use super::guest::Habits;
use super::history::{History, Time};
use super::report::{Report, percentiles};
use super::rig::{Managed, on_new_lab};
use super::workload::Mix;
use crate::scenario::Setup;
use anyhow::Result;
use serde_json::json;
use std::collections::HashSet;
use std::path::Path;
use std::time::Duration;

const DISK_BYTES: u64 = 4 << 20;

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
    on_new_lab(dir, &fleet::lab_spec(setup, scale.replicas), Managed::AsLoad, |rig, report| {
        report.figures = json!({"scenario": "move", "seed": seed, "scale": scale});
        let image = rig.import_image("image", DISK_BYTES, 0)?;
        let guests = fleet::start_desktops(rig, setup, |_, name| rig.clone_disk(name, image), |_| HOPPING)?;
        rig.recorder.note("disks are moving");
        std::thread::sleep(scale.spread());
        report.measure(&rig.recorder.history());
        report.figures["handover_ms"] = percentiles(first_writes(&rig.recorder.history()));
        let disks: Vec<usize> = guests.iter().map(|guest| guest.export).collect();
        fleet::finish(rig, &guests, &disks, report)
    })
}

/// How long the first write took on each connection but a disk's first. That write waits for the handover.
fn first_writes(history: &History) -> Vec<Time> {
    let (mut connections, mut exports) = (HashSet::new(), HashSet::new());
    let writes = history.requests.iter().filter(|request| request.action.written().is_some());
    let firsts = writes.filter(|write| connections.insert(write.connection));
    let moves = firsts.filter(|write| !exports.insert(history.connection_of(write).export));
    moves.filter(|write| write.is_done()).map(|write| write.answered - write.sent).collect()
}
