//! What a job changes in a checkpoint, and the simplest job: merging layers.

use super::progress::Progress;
use super::samples::Samples;
use crate::checkpoint::{Checkpoint, Pass, Segment};
use crate::error::Result;
use crate::file::FileId;
use crate::io::Io;
use crate::map::{Layer, LayerBuilder, Map};
use crate::output::Output;
use crate::position::Position;
use crate::view::View;
use blockpool_block::{BlockAddr, Set};
use std::ops::Range;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct Edit {
    /// These layers make way for the new one. The range may be empty.
    pub replaced: Range<usize>,
    pub layer: Option<Arc<Layer>>,
    pub dropped: Set<FileId>,
    pub added: Vec<Segment>,
    pub finding: Option<Finding>,
    /// In place of those of the checkpoint.
    pub samples: Option<Samples>,
}

pub(super) enum Finding {
    PassGivenUp,
    /// The round has taken this many of the checkpoint's `freed_bytes` into account.
    Allowance {
        allowed_bytes: u64,
        freed_bytes: u64,
    },
    /// A round of write-back has ended. With `is_unfinished`, the next one goes on with the new layer.
    Round {
        goal: Position,
        is_unfinished: bool,
    },
    Fingerprinted(Progress),
}

impl Edit {
    /// It puts a layer right above those of the view's checkpoint.
    pub fn on_top(view: &View, layer: Option<Layer>) -> Edit {
        let layers = view.0.checkpoint.layers.len();
        Edit { replaced: layers..layers, layer: layer.map(Arc::new), ..Edit::default() }
    }

    pub fn apply(&self, checkpoint: &mut Checkpoint) {
        checkpoint.layers.splice(self.replaced.clone(), self.layer.clone());
        checkpoint.segments.retain(|segment| !self.dropped.contains(&segment.file));
        checkpoint.segments.extend(&self.added);
        // A pass needs its versions even if they have been written over since, and the cleaner takes those for dead.
        checkpoint.unfinished_pass.take_if(|_| !self.dropped.is_empty());
        if let Some(samples) = &self.samples {
            checkpoint.home_samples = samples.encode();
        }
        match &self.finding {
            None => {}
            Some(Finding::Allowance { allowed_bytes, freed_bytes }) => {
                checkpoint.allowed_bytes = *allowed_bytes;
                checkpoint.freed_bytes = checkpoint.freed_bytes.saturating_sub(*freed_bytes);
            }
            Some(Finding::Round { goal, is_unfinished }) => {
                checkpoint.unfinished_pass =
                    is_unfinished.then(|| Pass { goal: *goal, layers: self.replaced.start + 1 });
                if self.layer.as_ref().is_none_or(|layer| layer.is_at_home) {
                    checkpoint.written_back = Some(*goal);
                }
            }
            Some(Finding::PassGivenUp) => checkpoint.unfinished_pass = None,
            Some(Finding::Fingerprinted(progress)) => {
                checkpoint.description.home.iter_mut().for_each(|home| home.adopted = progress.still_adopted(home));
            }
        }
    }
}

/// The segments of the view's checkpoint that a job may drop. Later batches may go into the checkpoint's own.
pub(super) fn closed_segments(view: &View) -> impl Iterator<Item = &Segment> {
    let open = FileId::of(view.checkpoint());
    view.0.checkpoint.segments.iter().filter(move |segment| segment.file != open || planted!(CleansOpenSegment))
}

/// Writes one layer that says what this map does.
pub(crate) async fn merge<I: Io>(output: &Output<'_, I>, map: &Map) -> Result<Option<Layer>> {
    let (mut scan, mut layer) = (map.scan(0..BlockAddr::MAX), LayerBuilder::new(output, Some(map)));
    while let Some(extents) = scan.next_written(output.files).await? {
        layer.extend(extents).await?;
    }
    layer.finish().await
}
