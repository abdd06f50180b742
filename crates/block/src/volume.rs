//! How a volume on the array is addressed (R19).

use crate::mix;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;

/// An image's or a disk's volume has the image's or the disk's name.
pub type VolumeName = Arc<str>;

/// QEMU shows a guest whole sectors, so the guest of any other disk could not write its last one, where a GPT's copy goes.
pub const SECTOR_BYTES: u64 = 512;
/// The names of the volumes that blockpool makes for itself begin with this.
pub const OWN_VOLUME_PREFIX: &str = "_blockpool-";

/// The size of an image's [`Volume::boot_trace`]. It is sparse, and a heavy boot fills a fifth of it.
pub const BOOT_TRACE_BYTES: u64 = 20 << 20;
const BOOT_TRACE_PREFIX: &str = "_blockpool-trace-";

/// Drawn at random when a volume is created or adopted, and never used again. A volume that is released and adopted
/// again gets a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VolumeId(pub u64);

/// One volume, and no other that has or had its name. It is displayed as its name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Volume {
    pub name: VolumeName,
    pub id: VolumeId,
    pub size_bytes: u64,
}

impl Volume {
    pub fn new(name: impl Into<VolumeName>, id: VolumeId, size_bytes: u64) -> Volume {
        Volume { name: name.into(), id, size_bytes }
    }

    /// Where the boot trace of the image with this volume is saved. Its name and identity follow from the image's, so
    /// they are never reused.
    pub fn boot_trace(image: VolumeId) -> Volume {
        let id = VolumeId(mix(image.0 ^ u64::from_le_bytes(*b"bp-trace")));
        Volume::new(format!("{BOOT_TRACE_PREFIX}{image}"), id, BOOT_TRACE_BYTES)
    }

    pub fn is_boot_trace(&self) -> bool {
        self.name.starts_with(BOOT_TRACE_PREFIX)
    }
}

impl fmt::Display for Volume {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.name.fmt(formatter)
    }
}

impl fmt::Display for VolumeId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}
