//! The model's content: each sector repeats the eight bytes of its pattern.
//!
//! Built with `--cfg compact_blocks`, such blocks take no hashing and hardly any memory. The tests use real ones.

use blockpool_block::{BLOCK_BYTES, Block};
use blockpool_workload::content::Pattern;
use blockpool_workload::ledger::{SECTOR_BYTES, SECTORS};

pub fn sector(pattern: Pattern) -> [u8; SECTOR_BYTES] {
    let mut bytes = [0; SECTOR_BYTES];
    bytes.as_chunks_mut().0.fill(pattern.0.to_le_bytes());
    bytes
}

#[cfg(compact_blocks)]
pub fn block(pattern: Pattern) -> Block {
    Block::of_words([pattern.0; SECTORS])
}

#[cfg(not(compact_blocks))]
pub fn block(pattern: Pattern) -> Block {
    Block::split([sector(pattern); SECTORS].as_flattened()).remove(0)
}

/// None unless each sector has one.
#[cfg(compact_blocks)]
pub fn patterns(block: &Block) -> Option<[Pattern; SECTORS]> {
    block.words().map(|words| words.map(Pattern))
}

/// None unless each sector has one.
#[cfg(not(compact_blocks))]
pub fn patterns(block: &Block) -> Option<[Pattern; SECTORS]> {
    let (words, _) = block.as_chunks();
    let patterns = std::array::from_fn(|nth| Pattern(u64::from_le_bytes(words[nth * SECTOR_BYTES / 8])));
    (patterns.map(sector).as_flattened() == &block[..]).then_some(patterns)
}

/// A block on the array, in as little memory as gives its bytes back.
#[derive(Clone)]
pub enum Packed {
    Pattern(Pattern),
    /// Eight bytes, and how often they are repeated.
    Runs(Box<[([u8; 8], u16)]>),
    Other(Box<Block>),
}

impl Packed {
    pub fn new(whole: Block) -> Packed {
        match patterns(&whole) {
            Some([first, rest @ ..]) if rest.iter().all(|it| *it == first) => Packed::Pattern(first),
            _ => Packed::Other(Box::new(whole)),
        }
    }

    pub fn of_bytes(bytes: &[u8; BLOCK_BYTES]) -> Packed {
        Packed::Runs(bytes.as_chunks().0.chunk_by(|a, b| a == b).map(|run| (run[0], run.len() as u16)).collect())
    }

    pub fn unpack(&self) -> Block {
        match self {
            Packed::Pattern(pattern) => block(*pattern),
            Packed::Runs(_) => {
                let mut bytes = Vec::new();
                self.append_to(&mut bytes);
                Block::split(&bytes).remove(0)
            }
            Packed::Other(whole) => Block::clone(whole),
        }
    }

    /// It leaves a compact block compact.
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        let mut append = |patterns: [Pattern; SECTORS]| bytes.extend_from_slice(patterns.map(sector).as_flattened());
        match self {
            Packed::Pattern(pattern) => append([*pattern; SECTORS]),
            Packed::Runs(runs) => runs.iter().for_each(|(word, count)| bytes.extend(word.repeat((*count).into()))),
            Packed::Other(whole) => match patterns(whole) {
                Some(patterns) => append(patterns),
                None => bytes.extend_from_slice(&whole[..]),
            },
        }
    }
}
