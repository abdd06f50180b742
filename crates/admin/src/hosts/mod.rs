//! The commands on hosts, and how a command finds and asks them.

pub(crate) mod certificates;
pub(crate) mod contacts;
pub(crate) mod copies;
pub(crate) mod leaving;
pub(crate) mod power_off;
pub(crate) mod roll_call;
