//! What guests write: bytes that say which write they came from.
//!
//! A block is cut into cells, and requests begin and end between cells. A cell holds one value, then filler.

use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, mix};
use std::fmt;
use std::ops::Range;

/// Uneven, so that requests have every kind of alignment.
const CELL_EDGES: [usize; 5] = [0, 9, 512, 2560, BLOCK_BYTES];
pub const CELLS_PER_BLOCK: u64 = CELL_EDGES.len() as u64 - 1;

/// A cell's place in a volume.
pub type Cell = u64;

pub fn cells_of(blocks: Range<BlockAddr>) -> Range<Cell> {
    blocks.start * CELLS_PER_BLOCK..blocks.end * CELLS_PER_BLOCK
}

pub fn blocks_of(cells: &Range<Cell>) -> Range<BlockAddr> {
    cells.start / CELLS_PER_BLOCK..cells.end.div_ceil(CELLS_PER_BLOCK)
}

pub fn byte_offset(cell: Cell) -> u64 {
    cell / CELLS_PER_BLOCK * BLOCK_BYTES as u64 + bytes_in_block(cell).start as u64
}

pub fn bytes_in_block(cell: Cell) -> Range<usize> {
    let index = (cell % CELLS_PER_BLOCK) as usize;
    CELL_EDGES[index]..CELL_EDGES[index + 1]
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Value {
    Zero,
    /// The `index`th cell of one write, found nowhere else.
    Unique {
        write: u16,
        index: u16,
    },
    /// Content that recurs in images and writes, for deduplication to find.
    Common(u32),
    Garbage,
}

const UNIQUE_MARK: &[u8; 4] = b"uniq";
const COMMON_MARK: &[u8; 4] = b"comm";

impl Value {
    pub fn of(block: &Block, cell: Cell) -> Value {
        let (head, filler) = block[bytes_in_block(cell)].split_first_chunk().expect("a cell has room for a value");
        let value = Value::from_head(head);
        let is_whole = filler[0] == value.filler() && filler[1..] == filler[..filler.len() - 1];
        if is_whole { value } else { Value::Garbage }
    }

    /// The unique values in an encoded message.
    pub fn find_unique(bytes: &[u8]) -> impl Iterator<Item = Value> {
        memchr::memmem::find_iter(bytes, UNIQUE_MARK).filter_map(|at| bytes[at..].first_chunk().map(Value::from_head))
    }

    fn from_head(head: &[u8; 8]) -> Value {
        let number = u32::from_le_bytes([head[4], head[5], head[6], head[7]]);
        match &head[..4] {
            mark if mark == UNIQUE_MARK => Value::Unique { write: (number >> 16) as u16, index: number as u16 },
            mark if mark == COMMON_MARK => Value::Common(number),
            _ if *head == [0; 8] => Value::Zero,
            _ => Value::Garbage,
        }
    }

    fn head(self) -> u64 {
        let (mark, number) = match self {
            Value::Zero | Value::Garbage => return 0,
            Value::Unique { write, index } => (UNIQUE_MARK, u32::from(write) << 16 | u32::from(index)),
            Value::Common(number) => (COMMON_MARK, number),
        };
        u64::from(number) << 32 | u64::from(u32::from_le_bytes(*mark))
    }

    fn filler(self) -> u8 {
        mix(self.head()) as u8
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Value::Zero => write!(f, "0"),
            Value::Unique { write, index } => write!(f, "w{write}.{index}"),
            Value::Common(number) => write!(f, "c{number}"),
            Value::Garbage => write!(f, "garbage"),
        }
    }
}

/// The bytes of consecutive cells.
pub fn bytes(first: Cell, values: &[Value]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity((byte_offset(first + values.len() as u64) - byte_offset(first)) as usize);
    for (cell, value) in (first..).zip(values) {
        let end = bytes.len() + bytes_in_block(cell).len();
        bytes.extend(value.head().to_le_bytes());
        bytes.resize(end, value.filler());
    }
    bytes
}

/// The values of the `number`th common block.
pub fn common_block(number: u64) -> [Value; CELLS_PER_BLOCK as usize] {
    std::array::from_fn(|index| Value::Common((number * CELLS_PER_BLOCK) as u32 + index as u32))
}
