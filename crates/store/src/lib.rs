//! One disk's folder: segments that are written once, and a map that gives each written block's fingerprint and place.
//!
//! A [`Writer`] appends batches and checkpoints, and each gives a [`View`]: the disk at one [`Position`]. [`Job`]s
//! merge the map, clean and write back, beside the writer. When no writer is left, [`find_end`] tells what the folder
//! holds.
//!
//! The crate has no I/O, clock, threads or randomness. Its procedures are `async fn`s over [`Io`]. It knows nothing of
//! heads, so whoever calls it answers for being the owner, and for which positions count. docs/store-format.md gives
//! the bytes.

/// Whether a test has planted this bug. A release build lacks the means to plant one.
macro_rules! planted {
    ($bug:ident) => {{
        #[cfg(debug_assertions)]
        let is_planted = $crate::planted::is_planted($crate::planted::Bug::$bug);
        #[cfg(not(debug_assertions))]
        let is_planted = false;
        is_planted
    }};
}

mod afresh;
mod batch;
mod blocks;
mod changes;
mod check;
mod checkpoint;
mod codec;
mod counted;
mod cut;
mod delete;
mod description;
mod end;
mod error;
mod export;
mod extent;
mod failed_reads;
mod file;
mod files;
mod header;
mod io;
mod log;
mod map;
mod named;
mod output;
mod pack;
#[cfg(debug_assertions)]
pub mod planted;
mod position;
mod rescue;
mod rescued;
mod salvage;
mod segments;
mod settings;
mod snapshot;
mod spare;
mod staging;
pub mod testing;
mod upkeep;
mod usage;
mod view;
mod writer;

pub use blocks::within_same_ops;
pub use changes::changes;
pub use check::{Report, check, check_in_use, count_unreadable, has_its_files, is_tail_sound};
pub use codec::Codec;
pub use counted::{Records, find_records, has_holder_stopped, has_passed_rescue, is_end_exported, open_counted};
pub use cut::Cut;
pub use delete::{
    begin_epoch, delete_unneeded, delete_unneeded_but_rescues, record, record_epoch, recorded_by, undo_deletes,
};
pub use description::{Change, Description, Home};
pub use end::{End, all_files, find_end, lacks, latest_epoch, proof_of};
pub use error::{Error, Result};
pub use export::{Export, Piece};
pub use extent::{Content, Extent, Place};
pub use io::{HomeOp, Io, Purpose};
pub use map::PageCache;
pub use pack::{Pack, PackWriter};
pub use position::{Epoch, Position};
pub use rescue::{INTERIM_HOLDER, rescue};
pub use rescued::{find_rescue, find_sound_rescue, has_rescue, keep_rescues, take_rescue};
pub use salvage::Salvage;
pub use settings::Settings;
pub use snapshot::Snapshot;
pub use spare::{NeedlessSpares, Spare, extend_by_spare, rescue_from_spare, store_extension};
pub use staging::{Reservation, Staged, Stager};
pub use upkeep::{Chore, Job, Prepared, confirm, confirm_whole_volume, needs_checkpoint};
pub use usage::{Usage, usage};
pub use view::View;
pub use writer::{Writer, create};
