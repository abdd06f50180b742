//! A seeded simulator that drives the daemon's own state machines.
//!
//! `cluster` stands in for all that surrounds a host: clocks, the network, etcd and the array. A `trial` runs guests
//! and faults on a small one and checks the promises. `scale` counts what hosts do in a large one, and
//! `burst` measures pacing. `storm` plays the lab's loads at the sizes of a real site, for speed and not for safety.

pub mod burst;
mod cluster;
mod content;
mod dice;
mod history;
#[cfg(debug_assertions)]
pub mod planted;
mod queue;
mod redo_format;
pub mod scale;
pub mod storm;
pub mod suite;
mod trial;

pub use trial::{
    DEAD_RACK_SEEDS, DELETING_SEEDS, FAILOVER_SEEDS, Failure, Findings, GOING_BACK_SEEDS, IDENTITY_SEEDS, INDEX_SEEDS,
    NEW_DATA_SEEDS, Outcome, POWER_CUT_SEEDS, ROLLBACK_SEEDS, SHARED_MOUNT_SEEDS, Scene, SeedDigest, Situation,
    Symptom, Violation, digests, run, run_tampered, search,
};
