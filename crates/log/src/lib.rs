//! Writable disks: the replicated log, takeover and destage. No I/O: events go in by `handle_*`, `advance` acts on
//! them, and actions come out by `poll_*`. R1 to R12 are the rules of docs/design.md.
//!
//! A host plays up to three parts for a disk. `disk` has its clients and decides when to take it over, `takeover`
//! and then `owner` serve it, and `holder` mirrors it for another host.

// In a release build every `planted!` is plain `false`.
#[macro_use(planted)]
extern crate blockpool_block;

mod context;
mod events;
mod interface;
mod log;
mod policy;
mod safety;
mod upkeep;

pub use context::Config;
pub use interface::client::*;
pub use interface::etcd::{EtcdOp, EtcdReply, NewLog};
pub use interface::io::Output;
pub use interface::message::{self, Message};
pub use log::Log;
pub use safety::contents::bitmap;
pub use safety::contents::entries::Version;
pub use safety::destage::extents::ImageCache;
pub use safety::metadata::record::{
    CloneOrigin, Epoch, FirstWrites, Record, Revised, Revision, Segment, SegmentId, Writer,
};
pub use safety::power_off::case::EVIDENCE_LASTS;
pub use safety::power_off::evidence::HostFacts;
pub use safety::power_off::orders::{PowerOffOrder, PowerOffOrders};
pub use safety::power_off::{AgentAction, FenceAgent};
pub use safety::redo;
