//! What several modules' tests share.

use crate::access::{Access, Transport};
use crate::opened::Opened;
use blockpool_block::DiskId;
use blockpool_disk::Head;
use blockpool_host::Export;
use blockpool_nbd::{ExportInfo, Negotiated, ReplyStyle};
use blockpool_store::testing::MemoryArray;
use blockpool_store::{Description, Epoch};

/// That of a disk that has just been made.
pub fn first_head() -> Head {
    let description = Description { size_bytes: 4096, origin: None, home: None, snapshots: Vec::new() };
    let (array, epoch) = (MemoryArray::new(), Epoch { number: 1, nonce: 0 });
    let base = futures::executor::block_on(blockpool_store::create(&array, DiskId(1), epoch, description));
    Head::first(epoch, base.unwrap())
}

pub const DISK_BYTES: u64 = 1 << 30;

/// A client of the disk `vm` that has finished its handshake.
pub fn negotiated(disk: u64, access: Access, via: Transport) -> Negotiated<Opened> {
    let export = blockpool_disk::Export {
        disk: DiskId(disk),
        head: first_head(),
        token: access.token(),
        snapshot: None,
        guessed_size: None,
        is_outdated: false,
        guessed_content: None,
        pinned_version: None,
    };
    let (export, volumes) = (Export::Disk(Box::new(export)), Vec::new());
    let export = Opened {
        name: "vm".into(),
        export,
        volumes,
        access,
        via,
        snapshots: Vec::new(),
        home_lock: None,
        visit: None,
        asked_at: Default::default(),
        tap: Default::default(),
        _opening: Default::default(),
    };
    let info = ExportInfo { size_bytes: DISK_BYTES, read_only: false, multi_conn: true };
    Negotiated { export, info, style: ReplyStyle::Simple, contexts: Vec::new() }
}
