//! What a checkpoint keeps in order to notice a home volume that has lost writes (D13).

use crate::extent::Extent;
use blockpool_block::{BlockAddr, Fingerprint, Set, mix};

/// A checkpoint lists this many blocks that were written back, of all ages. The guest may write most of them again.
pub(super) const LISTED: usize = 64;

/// So many stay for good. They have the lowest hashes, and so are a fair sample of all that was ever written back.
const LASTING: usize = 12;

/// An entry of the stored list with either bit lies beyond every disk's end, where release 0.4.0 passes over it.
const IS_WITNESS: u64 = 1 << 63;
const IS_UNCOMPARED: u64 = 1 << 62;
/// What the witness at the same address has replaced.
const IS_REPLACED: u64 = IS_WITNESS | IS_UNCOMPARED;
/// Only beside [`IS_UNCOMPARED`].
const MAY_BE_OLD: u64 = 1 << 61;
const ADDRESS_BITS: u32 = 40;
const DIGEST_BITS: u32 = 22;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Samples {
    /// Newest first. The map has their fingerprints, until the guest writes them again.
    pub addresses: Vec<BlockAddr>,
    pub witnesses: Vec<Witness>,
    /// The volume has differed, and has since been compared with the map only up to here.
    pub uncompared_from: Option<BlockAddr>,
    /// The volume has lost a witness. Nothing is written to it until that is back, or the comparison has ended.
    pub may_be_old: bool,
}

/// The last write to the volume, which every rollback loses. It carries a part of its fingerprint, so it can be checked
/// until the volume itself is written there, whatever the guest has logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Witness {
    pub address: BlockAddr,
    digest: u64,
    /// Of the content before. It is kept only if any still older copy would also lack a write far from here.
    replaced: Option<u64>,
}

fn low_bits(value: u64, bits: u32) -> u64 {
    value & ((1 << bits) - 1)
}

fn digest_of(fingerprint: Fingerprint) -> u64 {
    low_bits(u32::from_le_bytes(std::array::from_fn(|index| fingerprint.0[index])).into(), DIGEST_BITS)
}

impl Witness {
    /// Of the extent's first block.
    pub fn of(written: &Extent) -> Option<Witness> {
        let address = Some(written.range.start).filter(|address| *address < 1 << ADDRESS_BITS)?;
        Some(Witness { address, digest: digest_of(written.content.fingerprint()?), replaced: None })
    }

    pub fn replacing(self, former: Option<Fingerprint>) -> Witness {
        Witness { replaced: former.map(digest_of).filter(|former| *former != self.digest), ..self }
    }

    /// Whether the loss of this write alone can't explain what is found in its place.
    pub fn is_damaged(self, found: Fingerprint) -> bool {
        found != Fingerprint::ZERO && self.replaced.is_some_and(|replaced| replaced != digest_of(found))
    }

    pub fn matches(self, fingerprint: Fingerprint) -> bool {
        self.digest == digest_of(fingerprint)
    }

    /// An old copy may well have zeros in the same place.
    pub fn is_zeros(self) -> bool {
        self.matches(Fingerprint::ZERO)
    }
}

impl Samples {
    /// The last write of data, and a trim that has followed it.
    const MOST_WITNESSES: usize = 2;

    pub fn decode(stored: &[u64]) -> Samples {
        let mut samples = Samples::default();
        for &entry in stored {
            if entry & IS_WITNESS != 0 {
                let (address, digest) = (low_bits(entry, ADDRESS_BITS), low_bits(entry >> ADDRESS_BITS, DIGEST_BITS));
                if entry & IS_REPLACED != IS_REPLACED {
                    samples.witnesses.push(Witness { address, digest, replaced: None });
                } else if let Some(witness) = samples.witnesses.iter_mut().find(|it| it.address == address) {
                    witness.replaced = Some(digest);
                }
            } else if entry & IS_UNCOMPARED != 0 {
                samples.uncompared_from = Some(entry & !(IS_UNCOMPARED | MAY_BE_OLD));
                samples.may_be_old = entry & MAY_BE_OLD != 0;
            } else {
                samples.addresses.push(entry);
            }
        }
        samples.addresses.truncate(LISTED);
        samples.witnesses.truncate(Samples::MOST_WITNESSES);
        samples
    }

    pub fn encode(&self) -> Vec<u64> {
        let witnesses = self.witnesses.iter().map(|it| IS_WITNESS | it.digest << ADDRESS_BITS | it.address);
        let replaced =
            self.witnesses.iter().filter_map(|it| Some(IS_REPLACED | it.replaced? << ADDRESS_BITS | it.address));
        let flags = IS_UNCOMPARED | if self.may_be_old { MAY_BE_OLD } else { 0 };
        let uncompared = self.uncompared_from.map(|address| flags | address);
        self.addresses.iter().copied().chain(witnesses).chain(replaced).chain(uncompared).collect()
    }

    /// The older ones are thinned out evenly, and not dropped from the end: a guest that writes its latest blocks again
    /// would then leave none that shows a volume which has gone back.
    pub fn add(&mut self, new: Vec<BlockAddr>) {
        let mut older = std::mem::replace(&mut self.addresses, new);
        older.retain(|address| !self.addresses.contains(address));
        let mut lasting = older.clone();
        lasting.sort_by_key(|address| mix(*address));
        lasting.truncate(LASTING);
        let others = Vec::from_iter(older.iter().copied().filter(|address| !lasting.contains(address)));
        let excess = (self.addresses.len() + older.len()).saturating_sub(LISTED).min(others.len());
        let dropped = Set::from_iter((0..excess).map(|n| others[(2 * n + 1) * others.len() / (2 * excess)]));
        self.addresses.extend(older.into_iter().filter(|address| !dropped.contains(address)));
    }

    pub fn add_witness(&mut self, witness: Witness) {
        self.witnesses.retain(|earlier| witness.is_zeros() && !earlier.is_zeros());
        self.witnesses.truncate(Samples::MOST_WITNESSES - 1);
        self.witnesses.push(witness);
    }
}
