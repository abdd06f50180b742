//! What some writes have left, and its stored form.

use crate::codec::{Codec, Encoding};
use crate::extent::{Content, Extent, Gaps, Place, Slot};
use crate::file::FileId;
use crate::io::Io;
use blockpool_block::{Block, BlockAddr, BlockRange, Fingerprint, Payload};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One call of [`Io::compute`] compresses this many blocks, which takes about 5 ms.
const BLOCKS_TO_COMPUTE: usize = 256;

/// Blocks and zeroed ranges. Later calls replace what earlier ones gave for the same blocks.
#[derive(Clone, Debug, Default)]
pub struct Cut {
    /// The caller's own. The batch records it.
    pub sequence: u64,
    /// By start: the end, and the block. Only zeros span more than one address.
    entries: BTreeMap<BlockAddr, (BlockAddr, Block)>,
}

impl Cut {
    /// Blocks and zeroed ranges together. A batch takes no more (D5). A rescue has no limit.
    pub const MAX_ENTRIES: usize = 32 << 10;

    pub fn new(sequence: u64) -> Cut {
        Cut { sequence, entries: BTreeMap::new() }
    }

    pub fn write(&mut self, address: BlockAddr, block: Block) {
        self.put(address..address + 1, block);
    }

    pub fn zero(&mut self, range: BlockRange) {
        self.fill(range, Block::ZERO);
    }

    /// With either kind of zeros.
    pub fn fill(&mut self, range: BlockRange, zeros: Block) {
        assert!(zeros.is_zero());
        if !range.is_empty() {
            self.put(range, zeros);
        }
    }

    pub fn entries(&self) -> usize {
        self.entries.len()
    }

    /// The zeroed ranges that give their space back.
    pub fn trims(&self) -> Vec<BlockRange> {
        let trims = self.entries.iter().filter(|(_, (_, block))| block.is_zero() && !block.keeps_space());
        trims.map(|(start, (end, _))| *start..*end).collect()
    }

    fn put(&mut self, range: BlockRange, block: Block) {
        while let Some((&start, &(end, _))) = self.entries.range(..range.end).next_back()
            && end > range.start
        {
            let (_, zeros) = self.entries.remove(&start).expect("it has just been found");
            let rests = [start..range.start, range.end..end].into_iter().filter(|rest| !rest.is_empty());
            self.entries.extend(rests.map(|rest| (rest.start, (rest.end, zeros.clone()))));
        }
        self.entries.insert(range.start, (range.end, block));
    }

    /// In order.
    pub(crate) fn to_vec(&self) -> Vec<(BlockRange, Block)> {
        self.iter().collect()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (BlockRange, Block)> {
        self.entries.iter().map(|(start, (end, block))| (*start..*end, block.clone()))
    }

    pub(crate) fn end(&self) -> BlockAddr {
        self.entries.last_key_value().map_or(0, |(_, (end, _))| *end)
    }
}

/// What a batch has written. Its blocks follow each other in this order, with nothing between them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Contents(Vec<(u64, Written)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Written {
    Zeros { blocks: u64 },
    Block { fingerprint: Fingerprint, encoding: Encoding },
    KeptZeros { blocks: u64 },
}

impl Contents {
    /// Also gives the blocks' stored bytes.
    pub async fn pack(io: &impl Io, entries: &[(BlockRange, Block)], codec: Codec) -> (Contents, Vec<Payload>) {
        let blocks: Vec<Block> = entries.iter().map(|(_, block)| block).filter(|it| !it.is_zero()).cloned().collect();
        let encode = move |blocks: Vec<Block>| blocks.into_iter().map(|block| codec.encode(block)).collect::<Vec<_>>();
        let encoded = match codec {
            Codec::Raw => vec![encode(blocks)],
            Codec::Zstd => {
                let chunks: Vec<Vec<Block>> = blocks.chunks(BLOCKS_TO_COMPUTE).map(<[Block]>::to_vec).collect();
                join_all(chunks.into_iter().map(|chunk| io.compute(move || encode(chunk)))).await
            }
        };
        let (encodings, payload): (Vec<Encoding>, Vec<Payload>) = encoded.into_iter().flatten().unzip();
        io.note_compressed(payload.iter().filter(|it| matches!(it, Payload::Bytes(_))).map(Payload::length).sum());

        let (mut list, mut gaps, mut encodings) = (Vec::new(), Gaps::default(), encodings.into_iter());
        for (range, block) in entries {
            match (gaps.encode(range), block.is_zero(), list.last_mut()) {
                (0, true, Some((_, Written::KeptZeros { blocks }))) if block.keeps_space() => {
                    *blocks += range.end - range.start
                }
                (gap, true, _) if block.keeps_space() => {
                    list.push((gap, Written::KeptZeros { blocks: range.end - range.start }))
                }
                (0, true, Some((_, Written::Zeros { blocks }))) => *blocks += range.end - range.start,
                (gap, true, _) => list.push((gap, Written::Zeros { blocks: range.end - range.start })),
                (gap, false, _) => {
                    let encoding = encodings.next().expect("each block was encoded");
                    list.push((gap, Written::Block { fingerprint: block.fingerprint(), encoding }));
                }
            }
        }
        (Contents(list), payload)
    }

    pub fn entries(&self) -> usize {
        self.0.len()
    }

    /// If the first block is at this offset. None if the list makes no sense.
    pub fn extents(&self, file: FileId, offset: u64) -> Option<Vec<Extent>> {
        let (mut gaps, mut offset) = (Gaps::default(), u32::try_from(offset).ok()?);
        let mut extents = Vec::with_capacity(self.0.len());
        for (gap, written) in &self.0 {
            extents.push(match *written {
                Written::Zeros { blocks } => Extent { range: gaps.decode(*gap, blocks)?, content: Content::Zeros },
                Written::KeptZeros { blocks } => {
                    Extent { range: gaps.decode(*gap, blocks)?, content: Content::KeptZeros }
                }
                Written::Block { fingerprint, encoding } => {
                    let place = Place(Some(Slot { file, offset, encoding }));
                    offset = offset.checked_add(encoding.bytes())?;
                    Extent { range: gaps.decode(*gap, 1)?, content: Content::Block { fingerprint, place } }
                }
            });
        }
        Some(extents)
    }
}
