//! The state of the file server behind the mounts.

use super::unflushed::Unflushed;
use crate::array::budget::Budget;
use crate::array::counters::Meter;
use crate::array::faults::Faults;
use crate::array::patterns::Patterns;
use crate::array::volumes::Shared;
use std::collections::HashMap;
use std::fs::File;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, RwLock};

/// What all mounts share.
pub(super) struct Server {
    pub(super) folder: PathBuf,
    pub(super) budget: Arc<Budget>,
    pub(super) meter: Arc<Meter>,
    pub(super) faults: Faults,
    /// For the files in disks' folders.
    pub(super) patterns: Option<Patterns>,
    /// By inode number. The file is kept open, so that its number is never given to another.
    pub(super) generated: RwLock<HashMap<u64, (File, Arc<Shared>)>>,
    /// Absent unless the array has a volatile cache.
    pub(super) unflushed: Option<Mutex<Unflushed>>,
    /// Held for reading while a request takes effect, so that none straddles a power cut.
    pub(super) power: RwLock<()>,
    /// The socket to ask about each change, by the name of the mount.
    pub(super) supervisors: RwLock<HashMap<String, PathBuf>>,
    pub(super) runtime: tokio::runtime::Handle,
}
