//! Volumes whose writes keep failing, beside a sound one on the same host.

use crate::rig::Rig;
use crate::{MEMORY, write};
use blockpool_block::ArrayError;
use std::time::Duration;

const FAILING_DISKS: u64 = 30;

/// Gives how many sessions the host opened while the sound disk was destaged, over two minutes.
fn sessions_opened_beside(error: ArrayError) -> u64 {
    let failing_volumes = Some(("failing", error));
    let mut rig = Rig { failing_volumes, array_latency: Duration::from_millis(50), ..Rig::new(2, MEMORY) };
    // One after another, so that their retries are spread out.
    for number in 0..FAILING_DISKS {
        let disk = rig.create(&format!("failing-{number}"));
        let client = rig.connect(0, disk);
        (0..64).for_each(|addr| rig.request(0, client, write(addr)));
        rig.run_millis(170);
    }
    let sound = rig.create("sound");
    let client = rig.connect(0, sound);
    rig.run(30);
    let dirty_bytes = |rig: &Rig| rig.logs[0].disks().iter().find(|disk| disk.id == sound).map(|disk| disk.dirty_bytes);
    let sessions_before = rig.logs[0].stats().sessions_opened;
    (0..1000).for_each(|n| rig.request(0, client, write(n * 100)));
    rig.run(120);
    assert_eq!(dirty_bytes(&rig), Some(0), "the sound disk is not destaged");
    let sessions = rig.logs[0].stats().sessions_opened - sessions_before;

    rig.failing_volumes = None;
    rig.run(30);
    assert_eq!(rig.logs[0].stats().dirty_bytes, 0, "the volumes are mended, and still not destaged");
    sessions
}

#[test]
fn full_volumes_cost_the_host_no_session() {
    assert_eq!(sessions_opened_beside(ArrayError::Refused("no space left".into())), 0);
}

#[test]
fn writes_of_unknown_outcome_cost_a_session_only_now_and_then() {
    let sessions = sessions_opened_beside(ArrayError::Failed("I/O error".into()));
    assert!((1..=25).contains(&sessions), "{sessions} sessions");
}
