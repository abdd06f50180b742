//! The files that a header names. They were flushed before it was written, but the array may have gone back since (D2).

use crate::checkpoint::Segment;
use crate::error::{Error, Result};
use crate::file::{FileId, Kind};
use crate::files::{Files, side_by_side};
use crate::io::Io;
use crate::map::Layer;
use std::sync::Arc;

/// A file's last write is made after all others, so one that has gone back is shorter than this.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Named {
    pub file: FileId,
    pub bytes: u64,
}

impl Named {
    pub fn all(layers: &[Arc<Layer>], segments: &[Segment]) -> Vec<Named> {
        let root_end = |layer: &Layer| layer.root.offset.saturating_add(layer.root.bytes.into());
        let layers = layers.iter().map(|layer| Named { file: layer.file, bytes: root_end(layer) });
        layers.chain(segments.iter().map(|segment| Named { file: segment.file, bytes: segment.bytes })).collect()
    }

    /// Fails unless the array has each of them in its full length now. One copy of a layer is enough.
    pub async fn confirm_all(files: Files<'_, impl Io>, named: &[Named]) -> Result<()> {
        side_by_side(named.iter().map(|named| named.confirm(files))).await.into_iter().collect()
    }

    pub async fn confirm(self, files: Files<'_, impl Io>) -> Result<()> {
        match self.confirm_in(files, self.file).await {
            Err(Error::Damaged(_)) if self.file.kind == Kind::Map => {
                self.confirm_in(files, self.file.map_copies()[1]).await
            }
            result => result,
        }
    }

    async fn confirm_in(self, files: Files<'_, impl Io>, copy: FileId) -> Result<()> {
        if files.length(copy).await? >= self.bytes { Ok(()) } else { Err(Error::Damaged(copy.name())) }
    }
}
