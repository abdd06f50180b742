//! What etcd and the manifests say of a disk.

use crate::{DiskId, Image, ImageId, Volume, VolumeId, VolumeName};
use serde::{Deserialize, Serialize};

/// Gives a disk's folder its name. Only commands write it. Who owns the disk, who may write it, and its switches are in
/// its head.
///
/// The size, the origin and the home volume are copies for listings and for commands. Guests are served by the folder's.
/// etcd's record follows the folder. A manifest is not rewritten for that, so it may show the disk as it was made (D15).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskRecord {
    pub id: DiskId,
    pub name: VolumeName,
    pub size_bytes: u64,
    /// The image that a clone reads where it has not been written.
    pub origin: Option<Image>,
    /// Only a plain disk has one. It has the disk's name.
    pub home: Option<Volume>,
    /// The image of a reset that has been asked for, and is not known to have been done. The next reset goes to it.
    /// A manifest is rewritten for a rollout that waits, since no folder knows of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_origin: Option<Image>,
    /// The other images that its folder may need: those of its snapshots, and of resets that may be under way.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<Hold>,
}

/// Keeps an image from being removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    /// For as long as the folder may rest on it.
    Folder(ImageId),
    /// For a reset that works only while the head's `attachments_since` is `seen`.
    Reset { image: ImageId, seen: u32 },
}

impl DiskRecord {
    pub fn new(id: DiskId, name: VolumeName, size_bytes: u64, origin: Option<Image>, home: Option<Volume>) -> Self {
        DiskRecord { id, name, size_bytes, origin, home, next_origin: None, holds: Vec::new() }
    }

    /// All that it keeps from being removed.
    pub fn images(&self) -> impl Iterator<Item = ImageId> {
        let held = self.holds.iter().map(|(Hold::Folder(image) | Hold::Reset { image, .. })| *image);
        self.origin.iter().chain(&self.next_origin).map(|image| image.id).chain(held)
    }

    /// A recovery may have given the home volume another name than the folder knows, so only its size is taken.
    pub fn with_sizes(self, size_bytes: u64, home_bytes: Option<u64>) -> DiskRecord {
        let home = self.home.zip(home_bytes).map(|(volume, size_bytes)| Volume { size_bytes, ..volume });
        DiskRecord { size_bytes, home, ..self }
    }

    /// The image that it rests on, and another that its next reset goes to.
    pub fn rollout(&self) -> Option<(Option<ImageId>, ImageId)> {
        let (from, to) = (self.origin.as_ref().map(|image| image.id), self.next_origin.as_ref()?.id);
        (from != Some(to)).then_some((from, to))
    }

    /// Its claims and its manifests go by this number, as an image's go by its volume's.
    pub fn identity(&self) -> VolumeId {
        VolumeId(self.id.0)
    }
}
