//! What etcd and the manifests say of a disk.

use crate::{DiskId, Image, Volume, VolumeId, VolumeName};
use serde::{Deserialize, Serialize};

/// Gives a disk's folder its name. Only commands write it. Who owns the disk, who may write it, and its switches are in
/// its head.
///
/// The size, the origin and the home volume are copies for listings and for commands. Guests are served by the folder's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskRecord {
    pub id: DiskId,
    pub name: VolumeName,
    pub size_bytes: u64,
    /// The image that a clone reads where it has not been written.
    pub origin: Option<Image>,
    /// Only a plain disk has one. It has the disk's name.
    pub home: Option<Volume>,
}

impl DiskRecord {
    /// Its claims and its manifests go by this number, as an image's go by its volume's.
    pub fn identity(&self) -> VolumeId {
        VolumeId(self.id.0)
    }
}
