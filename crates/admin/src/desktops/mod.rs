//! The commands on sets of desktops.
//!
//! A set is a name, a count and an image. Its desktops are the disks `NAME-0001` and so on, up to that count. Each command
//! changes the set, says what it will do, and brings the disks in line with it by a clone, a reset or a delete of each.
//! So a command that is repeated finishes what it finds undone, and `may_discard` guards every disk as usual (R35).

pub(crate) mod copies;
pub(crate) mod list;
pub(crate) mod push;
pub(crate) mod resize;
pub(crate) mod set;
