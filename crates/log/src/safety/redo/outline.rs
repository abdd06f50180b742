//! What each header repeats of the one before it, and each note of the last, so that a reopen can do without that one (R18).
//!
//! There is room for the addresses, but not for the fingerprints. Those are computed from the data blocks again, and one
//! digest confirms them all.

use super::{Place, Position};
use crate::Version;
use blockpool_block::{BlockAddr, BlockRange, Fingerprint};
use serde::{Deserialize, Serialize};
use std::ops::Range;

type Digest = [u8; 16];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

    /// Of its data blocks, in order.
    pub fn addresses(&self) -> impl Iterator<Item = BlockAddr> {
        self.steps.iter().scan(0, |addr: &mut BlockAddr, step| {
            *addr = addr.wrapping_add(*step);
            Some(*addr)
        })
    }

    /// The header's fingerprints, if it was at this position and followed that hash. They are those found in the ring,
    /// except for one run of damaged blocks, which the volume must have.
    pub fn confirm(
        &self,
        (position, previous): (Position, &[u8; blake3::OUT_LEN]),
        in_ring: &[Fingerprint],
        on_volume: &[Fingerprint],
    ) -> Option<Vec<Fingerprint>> {
        let runs = (0..on_volume.len()).flat_map(|start| (start..on_volume.len()).map(move |last| start..last + 1));
        let mixed = |run: Range<usize>| [&in_ring[..run.start], &on_volume[run.clone()], &in_ring[run.end..]].concat();
        std::iter::once(0..0).chain(runs).map(mixed).find(|it| digest(position, previous, it) == self.digest)
    }

    /// The entries of the header at this position, without the data blocks that are given no fingerprint.
    pub fn entries(
        &self,
        position: Position,
        fingerprints: impl Iterator<Item = Option<Fingerprint>>,
    ) -> Vec<(BlockRange, Place)> {
        let zeros = Place { position, fingerprint: Fingerprint::ZERO };
        let mut entries = Vec::from_iter(self.zeros.iter().map(|run| (run.clone(), zeros)));
        for ((addr, fingerprint), position) in self.addresses().zip(fingerprints).zip(position + 1..) {
            entries
                .extend(fingerprint.map(|fingerprint| (addr..addr.saturating_add(1), Place { position, fingerprint })));
        }
        entries
    }
}

fn digest(position: Position, previous: &[u8], fingerprints: &[Fingerprint]) -> Digest {
    let bytes = postcard::to_allocvec(&(position, previous, fingerprints));
    *blake3::hash(&bytes.expect("writing to memory can't fail")).as_bytes().first_chunk().expect("a hash is longer")
}
