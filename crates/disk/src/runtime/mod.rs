//! Runs procedures of several steps as tasks on the caller's thread, in the same order in every run.

pub(crate) mod executor;
pub(crate) mod io;
pub(crate) mod signal;
