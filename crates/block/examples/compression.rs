//! What LZ4 would gain and cost on real content: give it files or a raw image.

use blockpool_block::{BLOCK_BYTES, Block};
use std::hint::black_box;
use std::time::Instant;

fn main() {
    let files = std::env::args().skip(1).filter_map(|path| std::fs::read(path).ok());
    let blocks: Vec<Block> = files.flat_map(|bytes| Block::split(&bytes)).filter(|block| !block.is_zero()).collect();
    let packed: Vec<Vec<u8>> = blocks.iter().map(|block| lz4_flex::block::compress(&block[..])).collect();
    let bytes: usize = packed.iter().map(|block| block.len().min(BLOCK_BYTES)).sum();
    println!("{} blocks, {:.2}x", blocks.len(), (blocks.len() * BLOCK_BYTES) as f64 / bytes as f64);
    let mut out = [0; 2 * BLOCK_BYTES];
    let mut time = |name: &str, work: &dyn Fn(usize, &mut [u8])| {
        let run = |_| {
            let start = Instant::now();
            (0..blocks.len()).for_each(|index| work(index, black_box(&mut out)));
            start.elapsed()
        };
        println!("{name}: {:?} a block", (0..5).map(run).min().unwrap_or_default() / blocks.len() as u32);
    };
    time("copy", &|index, out| out[..BLOCK_BYTES].copy_from_slice(&blocks[index][..]));
    time("hash and store", &|index, _| drop(black_box(Block::new(&blocks[index]))));
    time("compress", &|index, out| drop(lz4_flex::block::compress_into(&blocks[index][..], out)));
    time("decompress", &|index, out| drop(lz4_flex::block::decompress_into(&packed[index], out)));
}
