//! Writable disks: the replicated log, takeover and destage. No I/O.

mod client;
mod etcd;
mod record;

pub use client::*;
pub use etcd::{EtcdOp, EtcdReply};
pub use record::{Epoch, FirstWrites, Origin, Record, Revised, Revision, Segment, SegmentId, Writer};

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum Message {}

pub mod bitmap {
    //! The durable diverged bitmap (R11).
    use blockpool_block::{BlockAddr, DiskId};

    /// Slot `n` of the metadata volume begins at block `n * SLOT_BLOCKS`.
    pub const SLOT_BLOCKS: u64 = 16;

    /// Whole blocks to write at the start of the slot. `diverged` is in rising order.
    pub fn encode(_disk: DiskId, _diverged: impl Iterator<Item = BlockAddr>) -> Vec<u8> {
        vec![0; 4096]
    }
}
