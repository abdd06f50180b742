//! What desktops do to their disks, and what the disks must hold afterwards. The lab plays these loads on real
//! processes, and the simulator plays them in virtual time. docs/scenarios.md defines them.

mod activity;
pub mod content;
pub mod ledger;
pub mod load;
mod persistent;
pub mod plan;
pub mod script;
mod servers;
pub mod trace;

pub use activity::Activity;
pub use persistent::Day;
pub use servers::Server;
