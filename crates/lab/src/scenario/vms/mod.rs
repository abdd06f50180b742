//! Scenarios whose guests follow no script, because they migrate or wait for the cluster to reach some state.

pub(super) mod backlog;
pub(super) mod moves;
pub(super) mod one_disk;
mod vm;
