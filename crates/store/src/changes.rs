//! Where two views of a disk differ, from their maps alone.

use crate::extent::{Content, Extent};
use crate::io::{Io, Purpose};
use crate::view::View;
use blockpool_block::{BLOCK_BYTES, BlockAddr, BlockRange, Fill, Fingerprint, ImageId, Survey};

/// What a map says of a block's bytes, wherever they lie.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Value {
    Known(Fingerprint),
    /// Whatever this image has at the same address.
    OfImage(ImageId),
    Unknown,
}

/// Surveys the first part of the range. [`Fill::Below`] is where both views give the same bytes, and [`Fill::Data`] where
/// they may differ. Beyond its end, a view counts as zeros.
pub async fn changes(io: &impl Io, views: [&View; 2], range: BlockRange, purpose: Purpose) -> Survey {
    let [one, other] = views.map(|view| values(io, view, range.clone(), purpose));
    let (one, other) = futures::join!(one, other);
    let (mut one, mut other) = (one.into_iter().peekable(), other.into_iter().peekable());
    Survey::from_iter(std::iter::from_fn(|| {
        let ((own_end, own), (others_end, others)) = (*one.peek()?, *other.peek()?);
        let end = own_end.min(others_end);
        one.next_if(|run| run.0 == end);
        other.next_if(|run| run.0 == end);
        Some((end, if own == others && own != Value::Unknown { Fill::Below } else { Fill::Data }))
    }))
}

/// Each run has its end, and begins where the one before it ends.
async fn values(io: &impl Io, view: &View, range: BlockRange, purpose: Purpose) -> Vec<(BlockAddr, Value)> {
    let (origin, mut runs) = (view.description().origin.as_ref(), Vec::new());
    for Extent { range, content } in view.locate_first(io, range, purpose).await {
        if let Some(image) = origin.filter(|_| content == Content::Unwritten) {
            let end = range.end.min(image.volume.size_bytes.div_ceil(BLOCK_BYTES as u64));
            runs.extend((range.start < end).then_some((end, Value::OfImage(image.id))));
            if end == range.end {
                continue;
            }
        }
        let value = match content {
            Content::Unwritten | Content::Zeros | Content::KeptZeros => Value::Known(Fingerprint::ZERO),
            Content::Block { fingerprint, .. } => Value::Known(fingerprint),
            Content::Adopted | Content::Unreadable => Value::Unknown,
        };
        runs.push((range.end, value));
    }
    runs
}
