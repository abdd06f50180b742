//! What a back end does when a request can't reach its volume (R19): the mount is missing, or the name has a new one.
//!
//! The real back ends do I/O and don't run here, so R19's bugs are planted in this model of them. They show what the
//! hosts would make of a back end that broke the rule, and that the checks would see it.

use super::Cluster;
use crate::content;
use crate::queue::Nanos;
use blockpool_block::{ArrayError, ArrayOp, ArrayReply, ArrayResult, Block, Map, Volume, VolumeName, planted};

#[derive(Default)]
pub struct Identities {
    /// By machine.
    unmounted_until: Map<usize, Nanos>,
    /// The names that lead to a volume that no record has.
    replaced_until: Map<VolumeName, Nanos>,
}

pub(super) enum Route {
    ToVolume,
    WaitsForMount(Nanos),
    Answered(ArrayResult),
}

impl Cluster {
    /// Leaves the machine a bare mount point.
    pub fn unmount(&mut self, machine: usize, span: Nanos) {
        let until = self.identities.unmounted_until.entry(machine).or_default();
        *until = (*until).max(self.now + span);
    }

    pub(super) fn is_mounted(&self, machine: usize) -> bool {
        self.identities.unmounted_until.get(&machine).is_none_or(|until| *until <= self.now)
    }

    /// Gives the name to another volume, for this long or for good.
    pub fn reuse_name(&mut self, name: &VolumeName, span: Option<Nanos>) {
        let until = self.identities.replaced_until.entry(name.clone()).or_default();
        *until = (*until).max(span.map_or(Nanos::MAX, |span| self.now + span));
    }

    pub(super) fn route(&self, machine: usize, op: &ArrayOp) -> Route {
        let Some(volume) = volume_of(op) else { return Route::ToVolume };
        let remounted_at = self.identities.unmounted_until.get(&machine).filter(|until| **until > self.now);
        if let Some(remounted_at) = remounted_at {
            if planted!(BareMountIsArray) && !matches!(op, ArrayOp::Read { .. }) {
                return Route::Answered(on_a_stranger(op, &Block::ZERO));
            }
            return match op {
                ArrayOp::Read { .. } => Route::WaitsForMount(*remounted_at),
                _ => Route::Answered(Err(ArrayError::Failed("the marker is missing".into()))),
            };
        }
        if self.identities.replaced_until.get(&volume.name).is_none_or(|until| *until <= self.now) {
            return Route::ToVolume;
        }
        if planted!(VolumeKnownByName) {
            let content = Block::split(&content::bytes(0, &content::common_block(1 << 20))).remove(0);
            return Route::Answered(on_a_stranger(op, &content));
        }
        Route::Answered(Err(ArrayError::Refused("the volume is gone".into())))
    }
}

fn volume_of(op: &ArrayOp) -> Option<&Volume> {
    match op {
        ArrayOp::Read { volume, .. }
        | ArrayOp::Write { volume, .. }
        | ArrayOp::Discard { volume, .. }
        | ArrayOp::Flush { volume, .. } => Some(volume),
        _ => None,
    }
}

/// The answer of some other volume, all of whose blocks have this content.
fn on_a_stranger(op: &ArrayOp, content: &Block) -> ArrayResult {
    Ok(match op {
        ArrayOp::Read { range, .. } => ArrayReply::Blocks(range.clone().map(|_| content.clone()).collect()),
        _ => ArrayReply::Done,
    })
}
