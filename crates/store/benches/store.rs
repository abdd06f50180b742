//! What the store's hot paths cost the processor, on an array in memory. Run with `make bench`.

use blockpool_block::{ArrayError, BLOCK_BYTES, Block, DiskId, FolderOp, FolderReply, FolderResult, Random, Volume};
use blockpool_store::testing::MemoryArray;
use blockpool_store::*;
use divan::Bencher;
use divan::counter::{BytesCount, ItemsCount};
use futures::executor::block_on;

const DISK: DiskId = DiskId(1);
const DISK_BLOCKS: u64 = 1 << 24;

fn main() {
    divan::main();
}

fn epoch(number: u32) -> Epoch {
    Epoch { number, nonce: u64::MAX }
}

/// It compresses to about a half.
fn block(random: &mut Random) -> Block {
    let words: Vec<u64> = (0..200).map(|_| random.next_u64()).collect();
    let bytes: Vec<u8> = (0..BLOCK_BYTES / 8).flat_map(|_| words[random.below(200) as usize].to_le_bytes()).collect();
    Block::split(&bytes).remove(0)
}

fn empty(array: &MemoryArray, codec: Codec, cache_bytes: usize) -> Writer {
    let base = block_on(create(array, DISK, epoch(0), Description::blank(DISK_BLOCKS * BLOCK_BYTES as u64))).unwrap();
    array.apply(FolderOp::Publish { disk: DISK, head: "head".into() }).unwrap();
    let view = block_on(View::open(array, &PageCache::new(cache_bytes), DISK, base)).unwrap();
    Writer::new(view, epoch(1), Settings { codec, ..Settings::default() })
}

/// Half a million blocks in runs of 64 KiB, in several layers and 16 batches above them. Also gives the runs.
fn desktop(array: &MemoryArray, cache_bytes: usize) -> (View, Vec<u64>) {
    let (mut writer, mut random, mut runs) = (empty(array, Codec::Raw, cache_bytes), Random::new(1), Vec::new());
    let block = block(&mut random);
    for _ in 0..22 * 15 + 16 {
        let mut cut = Cut::new(0);
        for start in (0..96).map(|_| random.below(DISK_BLOCKS / 16) * 16) {
            (start..start + 16).for_each(|address| cut.write(address, block.clone()));
            runs.push(start);
        }
        let position = block_on(writer.append(array, &cut)).unwrap().position();
        if let Some(job) = writer.upkeep(position, false) {
            block_on(writer.commit(array, &block_on(job.run(array)).unwrap())).unwrap();
        }
    }
    (writer.view().clone(), runs)
}

fn locate(bencher: Bencher, is_written: bool, blocks: u64) {
    let (array, mut random) = (MemoryArray::new(), Random::new(2));
    let (view, runs) = desktop(&array, 1 << 30);
    block_on(view.locate(&array, 0..DISK_BLOCKS, Purpose::GuestRead));
    let start = move || {
        if is_written { runs[random.below(runs.len() as u64) as usize] } else { random.below(DISK_BLOCKS - 16) }
    };
    bencher.with_inputs(start).bench_local_values(|start| view.locate_cached(start..start + blocks).unwrap());
}

#[divan::bench(args = [1, 16], sample_size = 1000)]
fn locate_written(bencher: Bencher, blocks: u64) {
    locate(bencher, true, blocks);
}

/// As for most reads of a clone's image.
#[divan::bench(args = [16], sample_size = 1000)]
fn locate_unwritten(bencher: Bencher, blocks: u64) {
    locate(bencher, false, blocks);
}

/// Reads, checks and decodes a root and a leaf.
#[divan::bench]
fn locate_with_nothing_cached(bencher: Bencher) {
    let array = MemoryArray::new();
    let (view, runs) = desktop(&array, 0);
    bencher.bench_local(|| block_on(view.locate(&array, runs[0]..runs[0] + 16, Purpose::GuestRead)));
}

#[divan::bench(args = [Codec::Raw, Codec::Zstd])]
fn read_64_kib(bencher: Bencher, codec: Codec) {
    let (array, mut random, mut cut) = (MemoryArray::new(), Random::new(1), Cut::new(0));
    (0..16).for_each(|address| cut.write(address, block(&mut random)));
    let view = block_on(empty(&array, codec, 0).append(&array, &cut)).unwrap();
    let extents = view.locate_cached(0..16).unwrap();
    let bencher = bencher.counter(BytesCount::new(16 * BLOCK_BYTES));
    bencher.bench_local(|| block_on(view.read(&array, &extents, Purpose::GuestRead)));
}

/// Keeps only a batch's first write, which is all that is read back.
struct Forgetful(MemoryArray);

impl Io for Forgetful {
    async fn folder(&self, op: FolderOp, _: Purpose) -> FolderResult {
        if matches!(op, FolderOp::Write { offset: 1.., .. }) { Ok(FolderReply::Done) } else { self.0.apply(op) }
    }

    async fn home(&self, _: &Volume, _: HomeOp, _: Purpose) -> std::result::Result<Vec<Block>, ArrayError> {
        unreachable!("the disk is layered")
    }
}

#[divan::bench(args = [Codec::Raw, Codec::Zstd], sample_count = 10)]
fn append_64_mib(bencher: Bencher, codec: Codec) {
    let mut random = Random::new(1);
    let blocks: Vec<Block> = (0..16 << 10).map(|_| block(&mut random)).collect();
    let disk = || Some(MemoryArray::new()).map(|array| (empty(&array, codec, 0), Forgetful(array))).unwrap();
    bencher.counter(BytesCount::new(64usize << 20)).with_inputs(disk).bench_local_refs(|(writer, io)| {
        let mut cut = Cut::new(0);
        (0..).step_by(3).zip(&blocks).for_each(|(address, block)| cut.write(address, block.clone()));
        block_on(writer.append(io, &cut)).unwrap()
    });
}

/// The longest that a checkpoint keeps the processor: it merges 128 Ki entries.
#[divan::bench(sample_count = 10)]
fn checkpoint(bencher: Bencher) {
    let disk = || {
        let (array, mut random) = (MemoryArray::new(), Random::new(1));
        let (mut writer, block) = (empty(&array, Codec::Raw, 1 << 30), block(&mut random));
        for _ in 0..6 {
            let mut cut = Cut::new(0);
            (0..21 << 10).for_each(|_| cut.write(random.below(DISK_BLOCKS), block.clone()));
            block_on(writer.append(&array, &cut)).unwrap();
        }
        (writer, array)
    };
    let bencher = bencher.counter(ItemsCount::new(126usize << 10)).with_inputs(disk);
    bencher.bench_local_refs(|(writer, array)| block_on(writer.checkpoint(array)).unwrap());
}
