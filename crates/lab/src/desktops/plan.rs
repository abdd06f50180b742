//! Which desktop does what, where and when.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Load;

/// One stretch of load. Times count from a start that all generators share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub seed: u64,
    pub desktops: Vec<Assignment>,
    pub outages: Vec<Outage>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    /// Names the desktop's disk, and is the same in all plans of a run.
    pub desktop: u32,
    pub image: u32,
    pub host: usize,
    pub power_on: Duration,
    pub load: Load,
    pub group: Group,
}

/// Desktops are reported in two groups, where some are there to disturb the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Group {
    Ordinary,
    Heavy,
}

/// A host fails with its VMs: they restart on other hosts, and none is started there until it is back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub host: usize,
    pub from: Duration,
    pub until: Duration,
}

impl Outage {
    pub fn covers(&self, host: usize, now: Duration) -> bool {
        host == self.host && (self.from..self.until).contains(&now)
    }
}

pub fn disk_name(desktop: u32) -> String {
    format!("desktop-{desktop}")
}

pub fn image_name(image: u32) -> String {
    format!("image-{image}")
}
