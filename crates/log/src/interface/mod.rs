//! What goes into the log and what comes out of it.

pub mod client;
pub mod config;
pub mod etcd;
pub mod ids;
pub mod io;
pub mod message;
pub mod output;
