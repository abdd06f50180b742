//! What each header repeats of the one before it, so that a reopen can do without that one (R18).
//!
//! There is room for the addresses, but not for the fingerprints. Those are computed from the data blocks again, and one
//! digest confirms them all.

use super::{Place, Position};
use crate::Version;
use blockpool_block::{Block, BlockAddr, BlockRange, Fingerprint};
use serde::{Deserialize, Serialize};

type Digest = [u8; 16];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Outline {
    pub after: Version,
    pub through: Version,
    pub ends_batch: bool,
    /// Of the header's position, the hash before it, and its fingerprints.
    digest: Digest,
    /// For each data block, how far its address is from the last one's. Small numbers take less room.
    steps: Vec<u64>,
    zeros: Vec<BlockRange>,
}

impl Outline {
    pub fn new(
        (position, previous): (Position, &[u8; blake3::OUT_LEN]),
        (after, through, ends_batch): (Version, Version, bool),
        entries: impl Iterator<Item = (BlockRange, Place)>,
    ) -> Outline {
        let (mut steps, mut fingerprints, mut zeros, mut last) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for (run, place) in entries {
            if place.is_zeros() {
                zeros.push(run);
            } else {
                steps.push(run.start.wrapping_sub(std::mem::replace(&mut last, run.start)));
                fingerprints.push(place.fingerprint);
            }
        }
        Outline { after, through, ends_batch, digest: digest(position, previous, &fingerprints), steps, zeros }
    }

    pub fn data_blocks(&self) -> u64 {
        self.steps.len() as u64
    }

    /// The header's entries. None unless it was at this position, followed that hash, and had exactly this data.
    pub fn entries(
        &self,
        position: Position,
        previous: &[u8; blake3::OUT_LEN],
        data: &[Block],
    ) -> Option<Vec<(BlockRange, Place)>> {
        let fingerprints = Vec::from_iter(data.iter().map(Block::fingerprint));
        if digest(position, previous, &fingerprints) != self.digest {
            return None;
        }
        let zeros = Place { position, fingerprint: Fingerprint::ZERO };
        let mut entries = Vec::from_iter(self.zeros.iter().map(|run| (run.clone(), zeros)));
        let mut addr: BlockAddr = 0;
        for ((step, fingerprint), position) in self.steps.iter().zip(fingerprints).zip(position + 1..) {
            addr = addr.wrapping_add(*step);
            entries.push((addr..addr.saturating_add(1), Place { position, fingerprint }));
        }
        Some(entries)
    }
}

fn digest(position: Position, previous: &[u8], fingerprints: &[Fingerprint]) -> Digest {
    let bytes = postcard::to_allocvec(&(position, previous, fingerprints));
    *blake3::hash(&bytes.expect("writing to memory can't fail")).as_bytes().first_chunk().expect("a hash is longer")
}
