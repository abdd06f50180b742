//! What one block costs to make, to find and to replace. Run with `make bench`.

use blockpool_block::{BLOCK_BYTES, Block, Random, Role, STORED_BLOCK_BYTES, Store};
use divan::Bencher;
use divan::counter::BytesCount;

/// 256 MiB, so that the store doesn't fit in the processor's caches.
const STORE_BLOCKS: usize = 1 << 16;

fn main() {
    divan::main();
}

fn random_bytes(random: &mut Random, blocks: usize) -> Vec<u8> {
    (0..blocks * BLOCK_BYTES / 8).flat_map(|_| random.next_u64().to_le_bytes()).collect()
}

fn random_block(random: &mut Random) -> Block {
    Block::split(&random_bytes(random, 1)).remove(0)
}

/// Gives a full store, and its blocks.
fn full_store(random: &mut Random) -> (Store, Vec<Block>) {
    let store = Store::new(STORE_BLOCKS * STORED_BLOCK_BYTES);
    let blocks: Vec<Block> = (0..STORE_BLOCKS).map(|_| random_block(random)).collect();
    for block in &blocks {
        store.insert(block, Role::Cached);
    }
    (store, blocks)
}

#[divan::bench(args = [1, 4, 32])]
fn copy_and_hash(bencher: Bencher, blocks: usize) {
    let bytes = random_bytes(&mut Random::new(1), blocks);
    bencher.counter(BytesCount::of_slice(&bytes)).bench_local(|| Block::split(&bytes)[blocks - 1].fingerprint());
}

#[divan::bench]
fn find_in_store(bencher: Bencher) {
    let mut random = Random::new(2);
    let (store, blocks) = full_store(&mut random);
    let any_fingerprint = || blocks[random.below(STORE_BLOCKS as u64) as usize].fingerprint();
    bencher.with_inputs(any_fingerprint).bench_local_values(|fingerprint| store.get(&fingerprint, 0));
}

#[divan::bench]
fn insert_and_evict(bencher: Bencher) {
    let mut random = Random::new(3);
    let (store, _) = full_store(&mut random);
    bencher.with_inputs(|| random_block(&mut random)).bench_local_values(|block| store.insert(&block, Role::Cached));
}
