//! What a guest is told of its disk.

use crate::open_logs::OpenLogs;
use std::mem::offset_of;
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_bindings::virtio_ring::{VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC};

pub const SECTOR_BYTES: u64 = 512;
/// QEMU asks for one for each of the guest's cores.
pub const MAX_RINGS: u16 = 256;
pub const SERIAL_BYTES: usize = VIRTIO_BLK_ID_BYTES as usize;
/// With its header and its status, such a request fills a ring of QEMU's usual size.
const SEGMENTS: u32 = 126;
const SEGMENT_BYTES: u32 = 256 << 10;
pub const MAX_ZEROED_BYTES: u32 = 1 << 30;
const SECTORS_PER_BLOCK: u16 = 8;

#[derive(Clone, Debug)]
pub struct Disk {
    pub name: String,
    /// The guest sees only whole sectors. Until it is known, requests wait, and so does a front end that asks for it.
    pub size_bytes: Option<u64>,
    pub read_only: bool,
    /// The guest sees its first [`SERIAL_BYTES`].
    pub serial: String,
    /// For a writer.
    pub open_logs: Option<OpenLogs>,
}

impl Disk {
    /// A guest keeps those that it has chosen through restarts and migrations. So no release may drop one.
    pub(crate) fn features(&self) -> u64 {
        let ring = [VIRTIO_F_VERSION_1, VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC, VIRTIO_BLK_F_MQ];
        let limits = [VIRTIO_BLK_F_SIZE_MAX, VIRTIO_BLK_F_SEG_MAX, VIRTIO_BLK_F_BLK_SIZE, VIRTIO_BLK_F_TOPOLOGY];
        let writing = [VIRTIO_BLK_F_FLUSH, VIRTIO_BLK_F_DISCARD, VIRTIO_BLK_F_WRITE_ZEROES];
        let access: &[u32] = if self.read_only { &[VIRTIO_BLK_F_RO] } else { &writing };
        ring.iter().chain(&limits).chain(access).map(|bit| 1 << bit).sum()
    }

    /// The device's configuration space.
    pub(crate) fn config(&self) -> Vec<u8> {
        let mut config = vec![0; size_of::<virtio_blk_config>()];
        macro_rules! put {
            ($($field:ident: $value:expr,)*) => {$(
                let bytes = $value.to_le_bytes();
                config[offset_of!(virtio_blk_config, $field)..][..bytes.len()].copy_from_slice(&bytes);
            )*};
        }
        put! {
            capacity: self.size_bytes.unwrap_or(0) / SECTOR_BYTES,
            size_max: SEGMENT_BYTES,
            seg_max: SEGMENTS,
            blk_size: SECTOR_BYTES as u32,
            physical_block_exp: SECTORS_PER_BLOCK.ilog2() as u8,
            min_io_size: SECTORS_PER_BLOCK,
            num_queues: MAX_RINGS,
            max_discard_sectors: MAX_ZEROED_BYTES / SECTOR_BYTES as u32,
            max_discard_seg: 1u32,
            discard_sector_alignment: u32::from(SECTORS_PER_BLOCK),
            max_write_zeroes_sectors: MAX_ZEROED_BYTES / SECTOR_BYTES as u32,
            max_write_zeroes_seg: 1u32,
            write_zeroes_may_unmap: 1u8,
        }
        config
    }
}
