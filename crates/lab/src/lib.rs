//! The stand-ins and the instruments: everything needed to run, measure and test a cluster without real hardware.

pub mod array;
pub mod cluster;
pub mod content;
pub mod desktops;
pub mod fleet;
mod json_file;
pub mod results;
pub mod scenario;
pub mod torture;
pub mod yardsticks;
