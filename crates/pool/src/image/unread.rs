//! Knows how much of what was prefetched is ever read. No read depends on it.

use crate::page::{Mask, WINDOW_BLOCKS, windows};
use crate::stats::Stats;

/// What has been prefetched of one page, and not read yet.
#[derive(Clone, Copy, Default)]
pub struct Unread {
    /// Whole windows, since that is what the array charges for. They go along to the first host that prefetches them.
    from_array: Mask,
    from_hosts: Mask,
}

fn count_windows(mask: Mask) -> u64 {
    (windows(mask).count_ones() / WINDOW_BLOCKS).into()
}

impl Unread {
    pub fn loaded_here(&self) -> Mask {
        self.from_array
    }

    pub fn add_from_array(&mut self, stats: &mut Stats, mask: Mask) {
        stats.windows_prefetched_from_array += count_windows(mask);
        self.from_array |= windows(mask);
    }

    /// `from_array` is what the sender's [`Unread::hand_over`] gave.
    pub fn add_from_host(&mut self, mask: Mask, from_array: Mask) {
        self.from_hosts |= mask;
        self.from_array |= windows(from_array);
    }

    /// These blocks are being sent to a host that prefetches them. Returns the windows that it is to account for.
    pub fn hand_over(&mut self, mask: Mask) -> Mask {
        let handed = self.from_array & windows(mask);
        self.from_array &= !handed;
        handed
    }

    /// A guest reads these blocks, of which this host lacks the `missing`.
    pub fn note_read(&mut self, stats: &mut Stats, mask: Mask, missing: Mask) {
        if self.from_array != 0 {
            stats.windows_prefetched_from_array_used += count_windows(self.hand_over(mask));
        }
        stats.blocks_prefetched_from_hosts_used += u64::from((self.from_hosts & mask & !missing).count_ones());
        self.from_hosts &= !mask;
    }
}
