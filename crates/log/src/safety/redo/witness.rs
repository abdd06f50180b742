//! A few blocks that were lately written to a disk's volume, and that an old copy of the volume would lack (R34).

use super::Position;
use crate::Version;
use blockpool_block::{Block, BlockAddr, Fingerprint};
use serde::{Deserialize, Serialize};

/// A round gives about this many, so that some are left when the guest has written most of its blocks again.
const OF_EACH_ROUND: usize = 8;
/// A note has room for this many.
const NOTED: usize = 12;
const KEPT: usize = 64;

/// The volume has flushed this block, and keeps it until a round of applying writes there again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub addr: BlockAddr,
    key: [u8; 8],
}

/// Oldest first. Each comes with its place in the ring, unless it is known that the chain doesn't have it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Witnesses {
    kept: Vec<(Witness, Option<Position>)>,
    /// The first of the latest round, until it is taken.
    #[serde(skip)]
    unseen: Option<Witness>,
}

/// A witness that the volume has been found to lack, and where the chain ended then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lacked {
    pub witness: Witness,
    pub logged: Version,
    /// The others that its finder had, of which no note may name the newest. They tell a reopen rot from an old volume.
    #[serde(default)]
    pub others: Vec<Witness>,
}

/// The checks of R34 would make up for these planted bugs, whose harm the simulator could then not be seen to find.
pub(crate) fn are_checks_off() -> bool {
    planted!(RemountIgnored)
        || planted!(MapTrustedAfterRemount)
        || planted!(StaleReadEntersMap)
        || planted!(BareMountIsArray)
}

impl Witness {
    pub(crate) fn new(addr: BlockAddr, fingerprint: Fingerprint) -> Witness {
        Witness { addr, key: fingerprint.key().to_le_bytes() }
    }

    pub fn is_shown_by(&self, block: &Block) -> bool {
        *self == Witness::new(self.addr, block.fingerprint()) || are_checks_off() || planted!(WitnessIgnored)
    }

    /// An old volume is likely to have zeros too, so such a witness says little.
    pub fn is_zeros(&self) -> bool {
        *self == Witness::new(self.addr, Fingerprint::ZERO)
    }
}

impl Witnesses {
    pub(super) fn of_note(noted: &[Witness]) -> Witnesses {
        Witnesses { kept: noted.iter().map(|witness| (*witness, None)).collect(), unseen: None }
    }

    /// Takes some of what a round has flushed, evenly from its first block to its last. Only one is ever of zeros.
    pub fn add(&mut self, mut written: Vec<(BlockAddr, Fingerprint, Option<Position>)>) {
        let of =
            |&(addr, fingerprint, position): &(_, _, Option<Position>)| (Witness::new(addr, fingerprint), position);
        let zeros = written.iter().rfind(|(_, fingerprint, _)| *fingerprint == Fingerprint::ZERO).map(of);
        written.retain(|(_, fingerprint, _)| *fingerprint != Fingerprint::ZERO);
        let count = written.len().min(OF_EACH_ROUND);
        self.kept.retain(|(witness, _)| zeros.is_none() || !witness.is_zeros());
        self.kept.extend(zeros);
        self.kept.extend((0..count).map(|index| of(&written[index * (written.len() - 1) / (count - 1).max(1)])));
        self.unseen = written.first().map(of).or(zeros).map(|(first, _)| first).or(self.unseen);
        if self.kept.len() > KEPT {
            // The older half is thinned out and not dropped, since a note has use only for what the chain has passed.
            let mut index = 0..;
            self.kept.retain(|_| index.next().is_some_and(|index| index >= KEPT / 2 || index % 2 == 1));
        }
    }

    pub fn take_unseen(&mut self) -> Option<Witness> {
        self.unseen.take()
    }

    pub fn retain(&mut self, is_kept: impl Fn(BlockAddr) -> bool) {
        self.kept.retain(|(witness, _)| is_kept(witness.addr));
    }

    pub fn remove(&mut self, witness: Witness) {
        self.kept.retain(|(kept, _)| *kept != witness);
    }

    pub fn contains(&self, witness: Witness) -> bool {
        self.newest_first().any(|kept| kept == witness)
    }

    pub fn newest_first(&self) -> impl Iterator<Item = Witness> {
        self.kept.iter().rev().map(|(witness, _)| *witness)
    }

    /// Newest first.
    pub(super) fn passed(&self, is_passed: impl Fn(Position) -> bool) -> impl Iterator<Item = Witness> {
        let passed = self.kept.iter().rev().filter(move |(_, position)| position.is_none_or(&is_passed));
        passed.map(|(witness, _)| *witness)
    }
}

/// Oldest first, as a note has them.
pub(super) fn for_note(newest_first: impl Iterator<Item = Witness>) -> Vec<Witness> {
    let mut noted = Vec::from_iter(newest_first.take(NOTED));
    noted.reverse();
    noted
}
