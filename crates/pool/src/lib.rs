//! The deduplicated read cache that hosts share. No I/O: events go in by `handle_*`, actions come out by `poll_*`.
//!
//! [`Pool`] only connects five parts. Each uses only those that are listed below it.
//!
//! | folder | subject | a bug there causes |
//! |---|---|---|
//! | `prewarm` | keeping every boot on an idle host, and filling an idle pool with whole images | slow reads |
//! | `prefetch` | which blocks to fetch before a guest asks for them | slow reads |
//! | `image` | from an address in an image to its block: maps, homes, reads in flight | **wrong data** |
//! | `directory` | from a fingerprint to the host that has the block | slow reads, given one check in `lookup` |
//! | `members` | which hosts answer, and which of them is responsible for what | slow reads |

// In a release build every `planted!` is plain `false`.
#[macro_use(planted)]
extern crate blockpool_block;

pub mod boot_trace;
mod directory;
mod image;
pub mod index;
mod io;
mod members;
mod message;
mod page;
mod pool;
mod prefetch;
mod prewarm;
mod services;
mod stats;
pub mod testbed;

pub use io::Output;
pub use message::{
    Answer, Ask, AskTrace, BootPages, Change, ImageList, Listed, Message, Need, Refusal, Report, Stretch,
};
pub use page::PageId;
pub use pool::{Config, Pool};
pub use stats::Stats;
