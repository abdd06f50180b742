//! The format of an image's trace volume.
//!
//! The volume has two slots, which are written in turn, so that a save that is cut short leaves the one before it.
//! A slot starts with a header. Its body follows at once: the boots, in postcard's encoding.
//!
//! | bytes | field, little-endian | |
//! |---|---|---|
//! | 32 | BLAKE3 of the rest of the header | every version keeps these three |
//! | 8 | `bp-trace` | |
//! | 4 | version | |
//! | 8 | the identity of the image's volume | |
//! | 8 | generation: one more at each save | |
//! | 4 | the body's length | |
//! | 32 | BLAKE3 of the body | |

use super::step::{BOOTS, Boot, MAX_STEPS};
use blockpool_block::{BLOCK_BYTES, BOOT_TRACE_BYTES, BlockAddr, VolumeId};

pub const SLOTS: u64 = 2;
const SLOT_BYTES: u64 = BOOT_TRACE_BYTES / SLOTS;
const MAGIC: &[u8; 8] = b"bp-trace";
const VERSION: u32 = 1;
const HEADER_BYTES: usize = 96;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unusable {
    /// Never written, damaged, or another image's. It may be overwritten.
    Invalid,
    /// A later version of blockpool has written it.
    UnknownVersion,
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub generation: u64,
    body_bytes: usize,
    body_hash: [u8; 32],
}

/// Where the save of this generation goes.
pub fn slot_start(generation: u64) -> BlockAddr {
    generation % SLOTS * SLOT_BYTES / BLOCK_BYTES as u64
}

impl Header {
    /// `slot` is at least the slot's first block.
    pub fn parse(image: VolumeId, slot: &[u8]) -> Result<Header, Unusable> {
        let mut rest = slot.get(..HEADER_BYTES).ok_or(Unusable::Invalid)?;
        let hash: [u8; 32] = take(&mut rest);
        if blake3::hash(rest) != hash || take(&mut rest) != *MAGIC {
            return Err(Unusable::Invalid);
        }
        if u32::from_le_bytes(take(&mut rest)) != VERSION {
            return Err(Unusable::UnknownVersion);
        }
        let owner = VolumeId(u64::from_le_bytes(take(&mut rest)));
        let generation = u64::from_le_bytes(take(&mut rest));
        let body_bytes = u32::from_le_bytes(take(&mut rest)) as usize;
        let fits = (HEADER_BYTES + body_bytes) as u64 <= SLOT_BYTES;
        let is_valid = owner == image && fits && generation < u64::MAX;
        is_valid.then_some(Header { generation, body_bytes, body_hash: take(&mut rest) }).ok_or(Unusable::Invalid)
    }

    /// How much of the slot [`decode`] needs.
    pub fn blocks(&self) -> u64 {
        (HEADER_BYTES + self.body_bytes).div_ceil(BLOCK_BYTES) as u64
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> [u8; N] {
    let (field, rest) = bytes.split_first_chunk().expect("the header's fields add up to its length");
    *bytes = rest;
    *field
}

pub fn decode(image: VolumeId, slot: &[u8]) -> Result<Vec<Boot>, Unusable> {
    let header = Header::parse(image, slot)?;
    let body = slot[HEADER_BYTES..].get(..header.body_bytes).filter(|body| blake3::hash(body) == header.body_hash);
    let boots: Vec<Boot> = body.and_then(|body| postcard::from_bytes(body).ok()).ok_or(Unusable::Invalid)?;
    let is_bounded = boots.len() <= BOOTS + 1 && boots.iter().all(|boot| boot.steps.len() <= MAX_STEPS);
    is_bounded.then_some(boots).ok_or(Unusable::Invalid)
}

/// The content for the slot at [`slot_start`], in whole blocks. There may be one more than [`BOOTS`] boots, of at
/// most [`MAX_STEPS`] each.
pub fn encode(image: VolumeId, generation: u64, boots: &[Boot]) -> Vec<u8> {
    seal(image, generation, VERSION, &postcard::to_stdvec(boots).expect("writing to memory can't fail"))
}

fn seal(image: VolumeId, generation: u64, version: u32, body: &[u8]) -> Vec<u8> {
    let fields: [&[u8]; 6] = [
        MAGIC,
        &version.to_le_bytes(),
        &image.0.to_le_bytes(),
        &generation.to_le_bytes(),
        &(body.len() as u32).to_le_bytes(),
        &<[u8; 32]>::from(blake3::hash(body)),
    ];
    let header = fields.concat();
    let mut slot = [blake3::hash(&header).as_bytes(), &header[..], body].concat();
    slot.resize(slot.len().next_multiple_of(BLOCK_BYTES).min(SLOT_BYTES as usize), 0);
    slot
}

#[cfg(test)]
mod tests {
    use super::super::Step;
    use super::*;
    use proptest::prelude::*;

    const IMAGE: VolumeId = VolumeId(7);

    #[test]
    fn the_largest_trace_fits_its_slot() {
        let boots =
            vec![Boot { reader: u64::MAX, steps: vec![Step(u64::MAX); MAX_STEPS], is_complete: true }; BOOTS + 1];
        assert!(decode(IMAGE, &encode(IMAGE, 1, &boots)) == Ok(boots));
    }

    #[test]
    fn an_empty_slot_and_another_images_are_invalid_and_a_later_version_is_told_apart() {
        assert_eq!(decode(IMAGE, &[0; BLOCK_BYTES]), Err(Unusable::Invalid));
        assert_eq!(decode(IMAGE, &encode(VolumeId(8), 1, &[])), Err(Unusable::Invalid));
        assert_eq!(decode(IMAGE, &seal(IMAGE, 1, VERSION + 1, &[0])), Err(Unusable::UnknownVersion));
    }

    proptest! {
        #[test]
        fn a_damaged_slot_is_invalid_or_unchanged(steps: Vec<u64>, place in 0..1200_usize, flip in 1..=u8::MAX) {
            let boots = vec![Boot { reader: 1, steps: steps.into_iter().map(Step).collect(), is_complete: true }];
            let mut slot = encode(IMAGE, 1, &boots);
            prop_assert_eq!(decode(IMAGE, &slot), Ok(boots.clone()));
            slot[place] ^= flip;
            prop_assert!([Ok(boots), Err(Unusable::Invalid)].contains(&decode(IMAGE, &slot)));
        }
    }
}
