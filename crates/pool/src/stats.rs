//! What a pool tells of itself.

use blockpool_block::{Block, ImageId};
use serde::{Deserialize, Serialize};

/// Counts since the start, and sizes now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Stats {
    pub blocks_from_local: u64,
    pub blocks_from_remote: u64,
    /// Those for which a read waited for the array, here or at the page's home.
    pub blocks_from_array: u64,
    pub blocks_zero: u64,
    /// Images' blocks that this host read from the array, for whatever host and reason.
    pub blocks_loaded: u64,
    /// Windows of 64 KiB that this host read from the array before any guest asked for them. Each is one op.
    pub windows_prefetched_from_array: u64,
    /// Those of which a guest then read any block. One host may count what another has read ahead.
    pub windows_prefetched_from_array_used: u64,
    /// Blocks that this host got from others before any of its guests asked for them.
    pub blocks_prefetched_from_hosts: u64,
    pub blocks_prefetched_from_hosts_used: u64,
    /// Blocks that this host was about to prefetch, and turned out to have under another address.
    pub blocks_found_by_fingerprint: u64,
    /// Blocks that prewarming has brought to this host, from the array or from other hosts.
    pub blocks_prewarmed: u64,
    /// How many images the last round of prewarming was for. It is 0 during a round.
    pub images_prewarmed: u64,
    /// Whether this host has yet to get, or to look over, the images' boots.
    pub is_pulling_boots: bool,
    pub boot_traces_saved: u64,
    pub index_blocks_read: u64,
    /// Blocks of indexes that were missing or damaged, each time that one had to be rebuilt.
    pub index_blocks_unusable: u64,
    /// Blocks from images' volumes that didn't match their index (R13).
    pub image_blocks_mismatched: u64,
    /// The images that gave those, unless the operator has checked them since.
    pub changed_images: Vec<ImageId>,
    /// The images whose reads have waited for seconds, because their indexes hang or can't be rebuilt.
    pub images_awaiting_index: Vec<ImageId>,
    /// Primaries spilled to hosts with more room.
    pub blocks_passed: u64,
    /// Directory entries sent again after a change of membership.
    pub blocks_claimed_again: u64,
    /// Directory and fetch requests served to other hosts.
    pub requests_served: u64,
    /// Directory and fetch requests that got no answer in time.
    pub requests_abandoned: u64,
    /// Times that another host's pages were given other homes because it was silent, or had lost the array.
    pub homes_passed_by: u64,
    /// Times that a page's second home was asked, because the first was late.
    pub second_asks: u64,
    /// Answers that were malformed or contradicted the map. Any at all means a faulty host, or an image that changed.
    pub answers_rejected: u64,
    /// Primaries.
    pub kept_bytes: u64,
    /// Cached copies of blocks whose primaries are elsewhere.
    pub local_copy_bytes: u64,
    /// The part of both that is kept because images' boots read it.
    pub resident_bytes: u64,
    /// The most that this may be, beside the present logs. It is 0 from a host that is too old to say.
    pub resident_limit_bytes: u64,
    /// Whether the last round of pulling boots has left blocks out for lack of that room.
    pub lacks_room_for_boots: bool,
    pub map_bytes: u64,
    pub directory_bytes: u64,
    /// See [`Store::dedup_ratio`](blockpool_block::Store::dedup_ratio).
    pub dedup_ratio: f64,
}

impl Stats {
    pub(crate) fn count_local(&mut self, block: &Block) {
        *if block.is_zero() { &mut self.blocks_zero } else { &mut self.blocks_from_local } += 1;
    }

    pub(crate) fn count_awaited(&mut self, block: &Block, from_array: bool) {
        *match (from_array, block.is_zero()) {
            (true, _) => &mut self.blocks_from_array,
            (false, true) => &mut self.blocks_zero,
            (false, false) => &mut self.blocks_from_remote,
        } += 1;
    }
}
