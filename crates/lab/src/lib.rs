//! The stand-ins and the instruments: everything needed to run, measure and test a cluster without real hardware.

pub mod abilities;
pub mod array;
pub mod cluster;
pub mod desktops;
pub mod fleet;
mod json_file;
pub mod one_host;
pub mod results;
pub mod scenario;
pub mod single_requests;
pub mod stored;

pub use blockpool_workload::content;

/// The array and the load generators hold a connection for each of thousands of desktops.
fn allow_many_open_files() -> std::io::Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
