//! What the tests share: a disk on an array in memory, and what it should hold.

use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, DiskId, Folder, FolderOp, Random, Volume, VolumeId};
use blockpool_store::testing::MemoryArray;
use blockpool_store::*;
use futures::executor::block_on;
use std::collections::BTreeMap;

pub const DISK: DiskId = DiskId(7);
pub const FOLDER: Folder = Folder::Disk(DISK);

pub fn epoch(number: u32) -> Epoch {
    Epoch { number, nonce: blockpool_block::mix(u64::from(number) + 1) }
}

pub fn cache() -> PageCache {
    PageCache::new(1 << 20)
}

/// Even seeds give blocks that compress.
pub fn block(seed: u64) -> Block {
    let (mut random, mut bytes) = (Random::new(seed), [0; BLOCK_BYTES]);
    let words = if seed.is_multiple_of(2) { 1 + random.below(300) as usize } else { BLOCK_BYTES / 8 };
    bytes.as_chunks_mut().0[..words].fill_with(|| random.next_u64().to_le_bytes());
    Block::new(&bytes)
}

pub fn layered(blocks: u64) -> Description {
    Description::blank(blocks * BLOCK_BYTES as u64)
}

pub fn plain(blocks: u64) -> Description {
    let volume = Volume::new("home", VolumeId(9), blocks * BLOCK_BYTES as u64);
    Description { home: Some(Home { volume, adopted: 0..0 }), ..layered(blocks) }
}

pub fn snapshot(name: &str) -> Change {
    thread_local!(static TAKEN: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
    Change::Snapshot { name: name.into(), id: TAKEN.replace(TAKEN.get() + 1), unix_seconds: 1_800_000_000 }
}

/// The blocks that were written or zeroed.
pub type Blocks = BTreeMap<BlockAddr, Block>;

/// Adds a few writes and trims to both.
pub fn scribble(cut: &mut Cut, blocks: &mut Blocks, size: u64, random: &mut Random) {
    for _ in 0..random.below(5) {
        // The low addresses are the busy ones.
        let within = 1 + random.below(size);
        let start = random.below(within);
        let range = start..size.min(start + 1 + random.below(6));
        if random.below(5) == 0 {
            cut.zero(range.clone());
            blocks.extend(range.map(|address| (address, Block::ZERO)));
            continue;
        }
        for address in range {
            blocks.insert(address, block(random.next_u64()));
            cut.write(address, blocks[&address].clone());
        }
    }
}

/// All that a view gives by an export, and the addresses that it refuses.
pub fn export(io: &impl Io, view: &View) -> (Blocks, Vec<BlockAddr>) {
    let (mut blocks, mut refused, mut export, mut end) = (Blocks::new(), Vec::new(), Export::new(view), 0);
    while let Some(pieces) = block_on(export.next(io)) {
        for (range, piece) in pieces {
            assert_eq!(std::mem::replace(&mut end, range.end), range.start, "the pieces leave no gap");
            match piece {
                Ok(Piece::Unwritten) => {}
                Ok(Piece::Zeros) => blocks.extend(range.map(|address| (address, Block::ZERO))),
                Ok(Piece::Block(block)) => blocks.extend(range.map(|address| (address, block.clone()))),
                Err(_) => refused.extend(range),
            }
        }
    }
    assert_eq!(end, view.description().blocks());
    (blocks, refused)
}

/// The same as a guest reads it.
pub fn read(io: &impl Io, view: &View, range: std::ops::Range<u64>) -> (Blocks, Vec<BlockAddr>) {
    let extents = block_on(view.locate(io, range.clone(), Purpose::GuestRead));
    assert!(extents.iter().flat_map(|extent| extent.range.clone()).eq(range.clone()), "{extents:?} cover {range:?}");
    let (mut blocks, mut refused) = (Blocks::new(), Vec::new());
    for (address, block) in block_on(view.read(io, &extents, Purpose::GuestRead)) {
        match block {
            Ok(block) => _ = blocks.insert(address, block),
            Err(_) => refused.push(address),
        }
    }
    for Extent { range, content } in extents {
        match content {
            Content::KeptZeros => panic!("a view shows them as zeros"),
            Content::Zeros => blocks.extend(range.map(|address| (address, Block::ZERO))),
            Content::Unreadable => refused.extend(range),
            _ => {}
        }
    }
    refused.sort();
    (blocks, refused)
}

pub fn publish(array: &MemoryArray, description: Description) -> Position {
    let base = block_on(create(array, DISK, epoch(0), description)).unwrap();
    array.apply(FolderOp::Publish { disk: DISK, head: "head-0".into() }).unwrap();
    base
}

/// A disk whose every position counts at once.
pub struct Disk {
    pub array: MemoryArray,
    pub epoch: Epoch,
    pub base: Position,
    pub writer: Writer,
    pub settings: Settings,
    pub blocks: Blocks,
    /// What the disk held at each sequence number.
    pub history: Vec<Blocks>,
    pub random: Random,
}

impl Disk {
    pub fn new(description: Description, settings: Settings) -> Disk {
        let array = MemoryArray::new();
        let base = publish(&array, description);
        let writer = Writer::new(block_on(View::open(&array, &cache(), DISK, base)).unwrap(), epoch(1), settings);
        let (blocks, history, random) = (Blocks::new(), vec![Blocks::new()], Random::new(1));
        Disk { array, epoch: epoch(1), base, writer, settings, blocks, history, random }
    }

    pub fn position(&self) -> Position {
        self.writer.view().position()
    }

    /// As a host that has nothing cached sees it.
    pub fn open(&self) -> View {
        block_on(View::open(&self.array, &cache(), DISK, self.position())).unwrap()
    }

    pub fn take_over(&mut self, base: Position) {
        (self.base, self.epoch) = (base, epoch(self.epoch.number + 1));
        let view = block_on(View::open(&self.array, &cache(), DISK, base)).unwrap();
        self.writer = Writer::new(view, self.epoch, self.settings);
    }

    /// The next cut, which is taken as written.
    pub fn cut(&mut self, fill: impl FnOnce(&mut Cut, &mut Blocks, &mut Random)) -> Cut {
        let mut cut = Cut::new(self.history.len() as u64);
        fill(&mut cut, &mut self.blocks, &mut self.random);
        self.history.push(self.blocks.clone());
        cut
    }

    pub fn cut_of(&mut self, addresses: impl IntoIterator<Item = BlockAddr>) -> Cut {
        self.cut(|cut, blocks, random| {
            for address in addresses {
                blocks.insert(address, block(random.next_u64()));
                cut.write(address, blocks[&address].clone());
            }
        })
    }

    pub fn random_cut(&mut self) -> Cut {
        let size = self.writer.view().description().blocks();
        self.cut(|cut, blocks, random| scribble(cut, blocks, size, random))
    }

    pub fn append(&mut self, cut: &Cut) -> Result<View> {
        block_on(self.writer.append(&self.array, cut))
    }

    pub fn write(&mut self, addresses: impl IntoIterator<Item = BlockAddr>) -> View {
        let cut = self.cut_of(addresses);
        self.append(&cut).unwrap()
    }

    pub fn scribble(&mut self) -> View {
        let cut = self.random_cut();
        self.append(&cut).unwrap()
    }

    pub fn checkpoint(&mut self) -> View {
        block_on(self.writer.checkpoint(&self.array)).unwrap()
    }

    pub fn change(&mut self, change: Change) -> Result<View> {
        let sequence = self.writer.view().sequence();
        block_on(self.writer.change(&self.array, &change, sequence))
    }

    /// Runs the jobs that are due, and deletes what isn't needed.
    pub fn upkeep(&mut self) -> Result<Vec<Chore>> {
        let mut chores = Vec::new();
        while let Some(job) = self.writer.upkeep(self.position(), true) {
            chores.push(job.chore());
            assert!(chores.len() < 100, "upkeep ends: {chores:?}");
            let prepared = block_on(job.run(&self.array))?;
            block_on(self.writer.commit(&self.array, &prepared))?;
        }
        block_on(delete_unneeded(&self.array, self.epoch, self.writer.view()))?;
        Ok(chores)
    }

    pub fn record(&self) {
        block_on(record(&self.array, DISK, self.position(), None)).unwrap();
    }

    pub fn find_end(&self, array: &MemoryArray) -> Result<End> {
        block_on(find_end(array, &cache(), DISK, self.epoch, self.base, None))
    }

    pub fn assert_intact(&self) {
        assert_eq!(export(&self.array, &self.open()), (self.blocks.clone(), Vec::new()));
    }

    /// The names of the files with this suffix, oldest first.
    pub fn files(&self, suffix: &str) -> Vec<blockpool_block::FileName> {
        self.array.files(FOLDER).into_iter().filter(|name| name.ends_with(suffix)).collect()
    }
}

pub fn edit_file(array: &MemoryArray, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = array.file(FOLDER, name).unwrap();
    edit(&mut bytes);
    array.set_file(FOLDER, name, Some(&bytes));
}
