//! The commands on disks.

pub(crate) mod adopt;
pub(crate) mod alter;
pub(crate) mod asking;
pub(crate) mod create;
pub(crate) mod delete;
pub(crate) mod discard;
pub(crate) mod drain;
pub(crate) mod heads;
pub(crate) mod inspect;
pub(crate) mod into_image;
pub(crate) mod last_head;
pub(crate) mod list;
pub(crate) mod release;
pub(crate) mod reopen;
pub(crate) mod reset;
pub(crate) mod resize;
mod second_look;
pub(crate) mod show;
pub(crate) mod snapshots;
pub(crate) mod switches;
pub(crate) mod waits;
pub(crate) mod without_host;
