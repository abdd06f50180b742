//! The types that go in and come out.

pub(crate) mod cause;
pub(crate) mod client;
pub(crate) mod command;
pub(crate) mod config;
pub(crate) mod etcd;
pub(crate) mod head;
pub mod message;
pub(crate) mod output;
pub(crate) mod status;
pub(crate) mod succession;
