//! Those who work beside the guests: one reads the array directly, and an operator drains disks.

use super::Draw;
use super::dialler::Dialler;
use super::history::{Action, Event, Via, What};
use super::line::Line;
use super::rig::Rig;
use super::workload::SPOT_SECTORS;
use blockpool_block::Random;
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// Reads the array where guests have lately written, until it is aborted.
pub async fn watch_array(dialler: Dialler, seed: u64) {
    let mut random = Random::new(seed);
    let mut lines: HashMap<usize, Line> = HashMap::new();
    loop {
        tokio::time::sleep(Duration::from_millis(3)).await;
        let Some((export, sector)) = lately_written(&dialler, &mut random) else { continue };
        if lines.get(&export).is_none_or(Line::is_lost) {
            let Ok(line) = dialler.connect(export, Via::Array).await else { continue };
            lines.insert(export, line);
        }
        if lines[&export].in_flight() == 0 {
            lines[&export].send(Action::Read, sector / SPOT_SECTORS * SPOT_SECTORS, SPOT_SECTORS);
        }
    }
}

fn lately_written(dialler: &Dialler, random: &mut Random) -> Option<(usize, u32)> {
    let history = dialler.recorder.history();
    let horizon = if random.one_in(2) { 2_000 } else { 50_000 };
    let mut earlier = history.requests.iter().rev().skip(random.index(horizon)).take(20);
    let write = earlier.find(|request| request.action.written().is_some())?;
    let export = history.connection_of(write).export;
    (!history.exports[export].is_deleted).then_some((export, write.sector))
}

/// Now and then drains one disk, or switches write-through for the first. A command may fail while a fault lasts; only
/// one that succeeds has promised anything.
pub fn operate(rig: &Rig, disks: &[usize], seed: u64, is_over: &AtomicBool) {
    let mut random = Random::new(seed);
    let (export, name) = (disks[0], rig.name(disks[0]));
    let mut through_since = None;
    while !is_over.load(Ordering::Relaxed) {
        std::thread::sleep(random.millis(200, 2500));
        if !random.one_in(4) {
            let _ = rig.drain(&[rig.latest_namesake(disks[random.index(disks.len())])]);
        } else if let Some(since) = through_since.take() {
            rig.recorder.event(since, What::WriteThrough { export });
            let _ = rig.operate(&["disk", "write-through", &name, "off"]);
        } else {
            // Even a command that fails may have switched it on.
            rig.recorder.history().events.push(Event { from: 0, until: 0, what: What::WriteThrough { export } });
            through_since = rig.operate(&["disk", "write-through", &name, "on"]).ok().map(|_| rig.recorder.now());
        }
    }
    if let Some(since) = through_since {
        rig.recorder.event(since, What::WriteThrough { export });
    }
}
