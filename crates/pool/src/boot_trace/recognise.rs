//! Tells a boot from other reading.

use super::Step;
use blockpool_block::{BLOCK_BYTES, ImageId, Set};

/// More than a tool reads that looks at a header, or a firmware of a disk that it can't boot. Less than any kernel.
pub const LEAST_BOOT_BYTES: u64 = 256 << 10;
/// A desktop that wakes up or migrates looks like one that boots, but reads less than one part in this many.
const LEAST_SHARE_OF_A_BOOT: usize = 4;
/// A backup looks like one too, but all except one in this many of its reads are in the order of their addresses.
const LEAST_SHARE_OUT_OF_ORDER: usize = 50;
/// Fewer steps than this may be in order by chance.
const LEAST_SCAN_STEPS: usize = 4096;
/// A read that goes back by up to this many times its length is still in order.
const SLACK_READS: u64 = 128;
/// A trace of no more pages than this is a look at a disk, and isn't worth room on every host.
const PAGES_OF_NO_BOOT: usize = 128;

/// Such readers must have no vote, since with three of them a block needs two votes, and a lone boot has one.
pub fn is_probe(steps: &[Step]) -> bool {
    let blocks = steps.iter().map(|step| u64::from(step.blocks()));
    blocks.take(LEAST_BOOT_BYTES as usize / BLOCK_BYTES).sum::<u64>() * (BLOCK_BYTES as u64) < LEAST_BOOT_BYTES
}

/// `usual_steps` is the length of other boots of the same content.
pub fn is_boot(steps: &[Step], usual_steps: usize) -> bool {
    steps.len() * LEAST_SHARE_OF_A_BOOT >= usual_steps && (steps.len() < LEAST_SCAN_STEPS || !is_in_order(steps))
}

/// Whether every host keeps this trace's blocks. Guesses foresee one that is in order.
pub fn is_kept_resident(trace: &[Step]) -> bool {
    let mut pages = Set::default();
    let is_long = trace.iter().any(|step| pages.insert(step.place(ImageId(0)).0) && pages.len() > PAGES_OF_NO_BOOT);
    is_long && !is_in_order(trace)
}

fn is_in_order(steps: &[Step]) -> bool {
    let goes_back = |pair: &&[Step]| pair[1].start() + SLACK_READS * u64::from(pair[0].blocks()) < pair[0].start();
    let enough = steps.len() / LEAST_SHARE_OUT_OF_ORDER;
    steps.windows(2).filter(goes_back).nth(enough).is_none()
}
