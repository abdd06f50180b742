//! Content that says what it is, so that a record of 8 bytes stands for a sector and every byte is still checked.

use blockpool_block::mix;
use serde::{Deserialize, Serialize};

/// Smaller than a block, so that the record shows partial blocks being merged.
pub const SECTOR_BYTES: usize = 512;
pub const SECTORS_PER_BLOCK: u32 = 8;

/// Names the content of one sector. The sectors of one write carry consecutive stamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub u64);

/// `sectors` sectors whose stamps count up from `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub first: Stamp,
    pub sectors: u32,
}

impl Stamp {
    pub const ZERO: Stamp = Stamp(0);
    /// Bytes that no stamp generates.
    pub const GARBAGE: Stamp = Stamp(u64::MAX);

    /// The start of a series of 2^32 stamps that overlaps no other.
    pub fn series(number: u32) -> Stamp {
        Stamp((u64::from(number) + 1) << 32)
    }

    /// The stamp that many sectors on.
    pub fn after(self, sectors: u32) -> Stamp {
        if self == Stamp::ZERO || self == Stamp::GARBAGE { self } else { Stamp(self.0.wrapping_add(sectors.into())) }
    }

    pub fn generate(self, sectors: u32) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(sectors as usize * SECTOR_BYTES);
        for word in (0..sectors).flat_map(|sector| self.after(sector).words()) {
            bytes.extend_from_slice(&word.to_le_bytes());
        }
        bytes
    }

    /// Some blocks compress and the others don't, as on a real disk.
    fn words(self) -> impl Iterator<Item = u64> {
        let step = if self.0 & 0x18 == 0 { 0 } else { mix(self.0) | 1 };
        (0..SECTOR_BYTES as u64 / 8).map(move |index| self.0 ^ step.wrapping_mul(index))
    }

    fn of(sector: &[u8; SECTOR_BYTES]) -> Stamp {
        let (words, _) = sector.as_chunks::<8>();
        let stamp = Stamp(u64::from_le_bytes(words[0]));
        let is_whole = words.iter().map(|word| u64::from_le_bytes(*word)).eq(stamp.words());
        if is_whole { stamp } else { Stamp::GARBAGE }
    }
}

/// What whole sectors hold.
pub fn recognise(bytes: &[u8]) -> Vec<Stretch> {
    let mut stretches: Vec<Stretch> = Vec::new();
    for stamp in bytes.as_chunks().0.iter().map(Stamp::of) {
        match stretches.last_mut() {
            Some(last) if last.first.after(last.sectors) == stamp => last.sectors += 1,
            _ => stretches.push(Stretch { first: stamp, sectors: 1 }),
        }
    }
    stretches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_byte_is_garbage() {
        for first in [Stamp::ZERO, Stamp::series(1), Stamp::series(1).after(8)] {
            let mut bytes = first.generate(2);
            assert_eq!(recognise(&bytes), [Stretch { first, sectors: 2 }]);
            for at in 0..bytes.len() {
                bytes[at] ^= 0x10;
                assert!(recognise(&bytes).contains(&Stretch { first: Stamp::GARBAGE, sectors: 1 }));
                bytes[at] ^= 0x10;
            }
        }
    }
}
