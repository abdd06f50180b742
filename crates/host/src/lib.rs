//! One host's pool and log, joined into one state machine with no sockets, clocks or threads.
//! The daemon drives it with real ones, and the simulator with faults.

mod event;
mod message;

pub use event::{Export, Input, Output};
pub use message::{DecodeError, MAX_MESSAGE_BYTES, Message, PROTOCOL_VERSION};

use blockpool_block::{Incarnation, Time};
use blockpool_log::DiskStatus;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Incarnation,
    /// N: how many peers mirror each write.
    pub replicas: usize,
    /// For blocks, maps, the directory and logs. The driver keeps its own buffers out of this.
    pub memory_bytes: usize,
    /// Off, each host's read cache is its own.
    pub sharing: bool,
    pub seed: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub pool: blockpool_pool::Stats,
    pub log: blockpool_log::Stats,
    /// The disks that this host owns.
    pub disks: Vec<DiskStatus>,
}

pub struct Host {}

impl Host {
    pub fn new(_config: Config, _now: Time) -> Host {
        Host {}
    }

    /// `now` must have been read after the input arrived (R9).
    pub fn handle(&mut self, _now: Time, _input: Input) {}

    /// Call until it gives `None`, after one input or a batch of them.
    pub fn poll_output(&mut self) -> Option<Output> {
        None
    }

    /// When to give `Input::Timeout`. Ask after `poll_output` has given `None`.
    pub fn poll_timeout(&self) -> Option<Time> {
        None
    }

    pub fn status(&self) -> Status {
        Status::default()
    }
}
