//! The load generator: desktops that use their disks over NBD or vhost-user, and check every byte they read.
//!
//! A [`Plan`] says which desktop does what, where and when. Each generator process plays its share of a plan and
//! leaves an [`Outcome`], and a [`Ledger`] of what each disk must now hold.

mod attacher;
pub mod cli;
mod connection;
mod desktop;
mod generator;
mod ledger_copy;
mod outcome;
mod so_far;
mod split;
mod virtio;

use blockpool_workload::{ledger, load, plan, script};

pub use blockpool_workload::trace;
pub use connection::{Endpoint, Reply, Transport};
pub use desktop::{Desktop, MAX_IN_FLIGHT};
pub use ledger::Ledger;
pub use ledger_copy::replay_ledger_copy;
pub use load::{FREE_BYTES, FREE_START, Load, WORKDAY_BYTES};
pub use outcome::{DesktopOutcome, Latencies, Outcome, Second};
pub use plan::{Assignment, Group, Outage, Plan, disk_name, image_name};
pub use script::{Playhead, Script, Step};
pub use so_far::SoFar;
pub use split::Split;
pub use trace::Kind;
pub use virtio::Device;
