//! The services that all of a host's disks share, by subject.

use crate::interface::config::Config;
use crate::interface::io::Io;
use crate::policy::backpressure::admission::Backpressure;
use crate::policy::backpressure::memory::Memory;
use crate::policy::members::hosts::Hosts;
use crate::safety::destage::array_access::ArrayAccess;
use blockpool_block::{Store, Time};

/// Only the types that connect parts take all of this: `Log` and its helpers, `Disk` and `Owner`. Every other part is
/// given just the subjects that it uses.
pub(crate) struct Shared {
    pub io: Io,
    pub memory: Memory,
    pub backpressure: Backpressure,
    pub hosts: Hosts,
    pub array: ArrayAccess,
}

impl Shared {
    pub fn new(config: Config, store: Store, now: Time) -> Shared {
        Shared {
            io: Io::new(config.me, now, config.seed),
            memory: Memory::new(store, config.replicas),
            backpressure: Backpressure::default(),
            hosts: Hosts::new(config.me, config.replicas),
            array: ArrayAccess::new(config.me, now, config.time_of_day, config.redo_interval),
        }
    }
}
