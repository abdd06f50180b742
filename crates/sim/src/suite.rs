//! The seeds that the tests run. The same seeds must find every planted bug.

use crate::{
    DELETING_SEEDS, FAILOVER_SEEDS, GOING_BACK_SEEDS, IDENTITY_SEEDS, INDEX_SEEDS, NEW_DATA_SEEDS, POWER_CUT_SEEDS,
    ROLLBACK_SEEDS, SHARED_MOUNT_SEEDS, Scene,
};
use std::ops::Range;

/// A few more than ten thousand, so that the seeds with special plans leave 9,400 plain ones.
pub const ORDINARY: Range<u64> = 0..11_650;
pub const FAILOVER: Range<u64> = FAILOVER_SEEDS.start..FAILOVER_SEEDS.start + 3_000;
pub const NEW_DATA: Range<u64> = NEW_DATA_SEEDS.start..NEW_DATA_SEEDS.start + 2_500;
pub const INDEX: Range<u64> = INDEX_SEEDS.start..INDEX_SEEDS.start + 1_500;
pub const GOING_BACK: Range<u64> = GOING_BACK_SEEDS.start..GOING_BACK_SEEDS.start + 3_000;
pub const ROLLBACK: Range<u64> = ROLLBACK_SEEDS.start..ROLLBACK_SEEDS.start + 3_000;
pub const POWER_CUT: Range<u64> = POWER_CUT_SEEDS.start..POWER_CUT_SEEDS.start + 3_000;
pub const IDENTITY: Range<u64> = IDENTITY_SEEDS.start..IDENTITY_SEEDS.start + 1_500;
pub const DELETING: Range<u64> = DELETING_SEEDS..DELETING_SEEDS + 2_000;
pub const SHARED_MOUNT: Range<u64> = SHARED_MOUNT_SEEDS..SHARED_MOUNT_SEEDS + 3_000;

pub fn scene(scene: Scene) -> Range<u64> {
    scene.seeds().start..scene.seeds().start + 500
}
