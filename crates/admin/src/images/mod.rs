//! The commands on images.

pub(crate) mod boot_traces;
pub(crate) mod borrow;
pub(crate) mod clients;
mod devices;
pub(crate) mod formats;
pub(crate) mod import;
pub(crate) mod index;
pub(crate) mod inherit;
pub(crate) mod lost_index;
pub(crate) mod overlays;
pub(crate) mod rehearse;
pub(crate) mod remove;
pub(crate) mod unpack;
pub(crate) mod volumes;
pub(crate) mod warm;
pub(crate) mod writers;
