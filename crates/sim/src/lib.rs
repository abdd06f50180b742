//! Drives the daemon's own state machines in virtual time.
//!
//! A `trial` runs guests and faults on a few small hosts, and checks the promises. The rest measures speed on a `site`
//! of real sizes: `storm` plays the lab's loads, `burst` shows the pacing, and `scale` counts each host's costs.

#[cfg(test)]
mod ages;
pub mod burst;
mod queue;
pub mod scale;
mod site;
pub mod storm;
mod trial;

#[cfg(debug_assertions)]
pub use trial::planted;
pub use trial::{Ending, Findings, Scene, Trial, Verdict, Violation, run, run_tampered, run_towards, search};
