//! What goes into the log and what comes out of it.

pub mod client;
pub mod etcd;
pub mod io;
pub mod message;
