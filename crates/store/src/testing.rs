//! An array in memory, for tests and simulators.

use crate::files::OP_BYTES;
use crate::io::{HomeOp, Io, Purpose};
use blockpool_block::{
    ArrayError, BLOCK_BYTES, Block, BlockAddr, DiskId, FileName, Folder, FolderError, FolderOp, FolderReply,
    FolderResult, HeadName, Payload, Random, Reserve, ReserveOp, Room, Volume, VolumeId,
};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

/// Answers every operation at once, and correctly. Wrap it to delay or fail them. Clones share it.
///
/// It counts ops as the lab's array does: one for each started 64 KiB, and one for any other request.
#[derive(Clone, Default)]
pub struct MemoryArray(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    folders: BTreeMap<Folder, Directory>,
    volumes: BTreeMap<VolumeId, Blocks>,
    /// Without the reserve.
    capacity_bytes: Option<u64>,
    reserve: ReserveFiles,
    ops: u64,
}

#[derive(Clone, Copy, Default)]
struct ReserveFiles {
    all: u64,
    spent: u64,
    bytes_each: u64,
}

#[derive(Clone, Default)]
struct Directory {
    head: Option<HeadName>,
    files: BTreeMap<FileName, Blocks>,
}

/// A file or a volume. Equal blocks share their memory if they were written as `Block`s.
#[derive(Clone, Default)]
struct Blocks {
    blocks: BTreeMap<BlockAddr, Block>,
    length: u64,
    /// What each block that was written since the last flush held before.
    unflushed: BTreeMap<BlockAddr, Block>,
    flushed_length: u64,
}

impl Blocks {
    fn get(&self, index: BlockAddr) -> Block {
        self.blocks.get(&index).cloned().unwrap_or(Block::ZERO)
    }

    fn write(&mut self, start: BlockAddr, blocks: impl IntoIterator<Item = Block>) {
        for (index, block) in (start..).zip(blocks) {
            let old = self.blocks.insert(index, block).unwrap_or(Block::ZERO);
            self.unflushed.entry(index).or_insert(old);
            self.length = self.length.max((index + 1) * BLOCK_BYTES as u64);
        }
    }

    fn read(&self, bytes: Range<u64>) -> Vec<u8> {
        let (mut at, end) = (bytes.start, bytes.end.min(self.length));
        let mut read = Vec::with_capacity(end.saturating_sub(at) as usize);
        while at < end {
            let within = at as usize % BLOCK_BYTES;
            let length = (BLOCK_BYTES - within).min((end - at) as usize);
            read.extend_from_slice(&self.get(at / BLOCK_BYTES as u64)[within..within + length]);
            at += length as u64;
        }
        read
    }

    fn flush(&mut self) {
        self.unflushed.clear();
        self.flushed_length = self.length;
    }

    /// Makes only these blocks durable.
    fn settle(&mut self, bytes: Range<u64>) {
        let blocks = bytes.start / BLOCK_BYTES as u64..bytes.end / BLOCK_BYTES as u64;
        self.unflushed.retain(|index, _| !blocks.contains(index));
        self.flushed_length = self.flushed_length.max(bytes.end);
    }

    fn cut_power(&mut self, random: &mut Random) {
        let lost_share = [0.0, 0.1, 0.5, 1.0][random.below(4) as usize];
        let lost = std::mem::take(&mut self.unflushed).into_iter().filter(|_| random.fraction() < lost_share);
        self.blocks.extend(lost);
        if random.fraction() < lost_share {
            let grown = (self.length - self.flushed_length) / BLOCK_BYTES as u64;
            self.length -= random.below(grown + 1) * BLOCK_BYTES as u64;
            self.blocks.split_off(&self.length.div_ceil(BLOCK_BYTES as u64));
        }
        self.flush();
    }
}

fn ops_for(bytes: u64) -> u64 {
    bytes.div_ceil(OP_BYTES).max(1)
}

fn to_blocks(payload: Vec<Payload>) -> Vec<Block> {
    let (mut blocks, mut loose) = (Vec::new(), Vec::new());
    for part in payload {
        match part {
            Payload::Block(block) if loose.len().is_multiple_of(BLOCK_BYTES) => {
                blocks.extend(Block::split(&std::mem::take(&mut loose)));
                blocks.push(block);
            }
            part => loose.extend_from_slice(part.bytes()),
        }
    }
    assert!(loose.len().is_multiple_of(BLOCK_BYTES), "a write is whole blocks");
    blocks.extend(Block::split(&loose));
    blocks
}

impl State {
    fn folder(&mut self, folder: Folder) -> Result<&mut Directory, FolderError> {
        self.folders.get_mut(&folder).ok_or(FolderError::Missing)
    }

    fn file(&mut self, folder: Folder, file: &str) -> Result<&mut Blocks, FolderError> {
        self.folder(folder)?.files.get_mut(file).ok_or(FolderError::Missing)
    }

    fn head(&mut self, disk: DiskId) -> Result<&mut HeadName, FolderError> {
        self.folder(Folder::Disk(disk))?.head.as_mut().ok_or(FolderError::Missing)
    }

    fn used_bytes(&self) -> u64 {
        self.folders.values().flat_map(|folder| folder.files.values()).map(|file| file.length).sum()
    }

    fn free_bytes(&self) -> u64 {
        let freed = self.reserve.spent * self.reserve.bytes_each;
        self.capacity_bytes.map_or(u64::MAX / 2, |capacity| (capacity + freed).saturating_sub(self.used_bytes()))
    }

    fn use_reserve(&mut self, op: ReserveOp) -> FolderResult {
        let fits = self.capacity_bytes.is_none_or(|capacity| self.used_bytes() <= capacity);
        let has_room = self.capacity_bytes.is_none_or(|capacity| self.used_bytes() + Reserve::PROBE_BYTES <= capacity);
        let is_room_scarce = self.free_bytes() < Reserve::SCARCE_BYTES;
        let ReserveFiles { all, spent, bytes_each } = &mut self.reserve;
        match op {
            ReserveOp::Spend if has_room => return Ok(FolderReply::Done),
            ReserveOp::Spend if spent == all => return Err(FolderError::Full),
            ReserveOp::Spend => *spent += 1,
            ReserveOp::Refill if fits => *spent = 0,
            ReserveOp::Refill | ReserveOp::Look => {}
        }
        Ok(FolderReply::Reserve(Reserve { bytes: (*all - *spent) * *bytes_each, is_short: *spent > 0, is_room_scarce }))
    }

    /// On a full array, the part that fits lands.
    fn write(&mut self, folder: Folder, file: &str, offset: u64, blocks: Vec<Block>) -> Result<(), FolderError> {
        assert!(offset.is_multiple_of(BLOCK_BYTES as u64), "a write begins at a block");
        let (free_bytes, wanted) = (self.free_bytes(), blocks.len());
        let file = self.file(folder, file)?;
        let fitting = ((file.length + free_bytes).saturating_sub(offset) / BLOCK_BYTES as u64) as usize;
        file.write(offset / BLOCK_BYTES as u64, blocks.into_iter().take(fitting));
        if fitting < wanted { Err(FolderError::Full) } else { Ok(()) }
    }

    fn apply(&mut self, op: FolderOp) -> FolderResult {
        self.ops += MemoryArray::cost(&op);
        match op {
            FolderOp::ListFolders => return Ok(FolderReply::Folders(self.folders.keys().copied().collect())),
            FolderOp::MakeDraft { disk } => _ = self.folders.entry(Folder::Draft(disk)).or_default(),
            FolderOp::Publish { disk, .. } if self.folders.contains_key(&Folder::Disk(disk)) => {}
            FolderOp::Publish { disk, head } => {
                let draft = self.folders.remove(&Folder::Draft(disk)).ok_or(FolderError::Missing)?;
                self.folders.insert(Folder::Disk(disk), Directory { head: Some(head), ..draft });
            }
            FolderOp::RemoveFolder { folder } => _ = self.folders.remove(&folder),
            FolderOp::ReadHead { disk } => return Ok(FolderReply::Head(self.head(disk)?.clone())),
            FolderOp::ConfirmHead { disk, head } => {
                return Ok(FolderReply::Confirmed(self.head(disk).is_ok_and(|now| *now == head)));
            }
            FolderOp::SwapHead { disk, from, to } => match self.head(disk)? {
                head if *head == from => *head = to,
                _ => return Err(FolderError::Missing),
            },
            FolderOp::ListFiles { folder } => {
                return Ok(FolderReply::Files(self.folder(folder)?.files.keys().cloned().collect()));
            }
            FolderOp::Create { folder, file } => _ = self.folder(folder)?.files.entry(file).or_default(),
            FolderOp::CreateFrom { folder, file, old } => {
                let Directory { files, .. } = self.folder(folder)?;
                files.remove(&old);
                files.entry(file).or_default();
            }
            FolderOp::Write { folder, file, offset, payload } => {
                self.write(folder, &file, offset, to_blocks(payload))?
            }
            FolderOp::Flush { folder, file } => self.file(folder, &file)?.flush(),
            FolderOp::Read { folder, file, bytes } | FolderOp::ReadBack { folder, file, bytes } => {
                return Ok(FolderReply::Bytes(self.file(folder, &file)?.read(bytes).into()));
            }
            FolderOp::Length { folder, file } => return Ok(FolderReply::Length(self.file(folder, &file)?.length)),
            FolderOp::Delete { folder, file } => _ = self.folder(folder).map(|folder| folder.files.remove(&file)),
            FolderOp::Rename { folder, file, to } => {
                if let Ok(Directory { files, .. }) = self.folder(folder) {
                    files.remove(&file).map(|file| files.insert(to, file));
                }
            }
            FolderOp::KeepGivenUp { file, disk } if self.file(Folder::GivenUp(disk), &file).is_ok() => {}
            FolderOp::KeepGivenUp { disk, file } => {
                let kept = self.file(Folder::Disk(disk), &file)?.clone();
                self.folders.entry(Folder::GivenUp(disk)).or_default().files.insert(file, kept);
            }
            FolderOp::Find { folder } => _ = self.folder(folder)?,
            FolderOp::Close { .. } => {}
            FolderOp::Reserve(op) => return self.use_reserve(op),
            FolderOp::Room => {
                let free_bytes = self.free_bytes();
                let total_bytes = self.capacity_bytes.unwrap_or(free_bytes + self.used_bytes()).max(1);
                return Ok(FolderReply::Room(Room { free_bytes, total_bytes, inodes: None }));
            }
        }
        Ok(FolderReply::Done)
    }
}

impl MemoryArray {
    pub fn new() -> MemoryArray {
        MemoryArray::default()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a test has failed while it used the array")
    }

    /// What an operation costs in ops.
    pub fn cost(op: &FolderOp) -> u64 {
        match op {
            FolderOp::Write { payload, .. } => ops_for(payload.iter().map(|part| part.length() as u64).sum()),
            FolderOp::Read { bytes, .. } | FolderOp::ReadBack { bytes, .. } => ops_for(bytes.end - bytes.start),
            _ => 1,
        }
    }

    pub fn apply(&self, op: FolderOp) -> FolderResult {
        let FolderOp::Write { folder, file, offset, payload } = &op else { return self.begin(op) };
        let (folder, file, state) = (*folder, file.clone(), &mut *self.state());
        let bytes = *offset..offset + payload.iter().map(|part| part.length() as u64).sum::<u64>();
        state.apply(op)?;
        if !planted!(WriteNotDurable) {
            state.file(folder, &file)?.settle(bytes);
        }
        Ok(FolderReply::Done)
    }

    /// Like `apply`, for a request that has not been answered. A write can be read, but a power cut may still tear it.
    pub fn begin(&self, op: FolderOp) -> FolderResult {
        self.state().apply(op)
    }

    /// A volume holds zeros until it is written, and takes none of the capacity.
    pub fn apply_home(&self, volume: &Volume, op: HomeOp) -> Vec<Block> {
        let state = &mut *self.state();
        let volume = state.volumes.entry(volume.id).or_default();
        let mut read = Vec::new();
        let mut moved_blocks = 0;
        match op {
            HomeOp::Read(range) => read.extend(range.map(|address| volume.get(address))),
            HomeOp::Write(start, blocks) => {
                moved_blocks = blocks.len();
                volume.write(start, blocks);
            }
            HomeOp::Zero(range) | HomeOp::Allocate(range) => {
                let written: Vec<BlockAddr> = volume.blocks.range(range).map(|(address, _)| *address).collect();
                written.into_iter().for_each(|address| volume.write(address, [Block::ZERO]));
            }
            HomeOp::Flush => volume.flush(),
        }
        state.ops += ops_for(((read.len() + moved_blocks) * BLOCK_BYTES) as u64);
        read
    }

    pub fn ops(&self) -> u64 {
        self.state().ops
    }

    /// By all folders.
    pub fn used_bytes(&self) -> u64 {
        self.state().used_bytes()
    }

    /// Writes fail once the folders take this much.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state().capacity_bytes = bytes;
    }

    /// A new array has no reserve. Its room comes on top of the capacity, and doesn't count as used.
    pub fn set_reserve(&self, files: u64, bytes_each: u64) {
        self.state().reserve = ReserveFiles { all: files, spent: 0, bytes_each };
    }

    /// Each file and volume loses none, some or all of its unflushed blocks.
    pub fn power_cut(&self, random: &mut Random) {
        let State { folders, volumes, .. } = &mut *self.state();
        let files = folders.values_mut().flat_map(|folder| folder.files.values_mut());
        files.chain(volumes.values_mut()).for_each(|blocks| blocks.cut_power(random));
    }

    /// Makes all that has been written durable.
    pub fn flush_all(&self) {
        let State { folders, volumes, .. } = &mut *self.state();
        let files = folders.values_mut().flat_map(|folder| folder.files.values_mut());
        files.chain(volumes.values_mut()).for_each(Blocks::flush);
    }

    /// A copy of this instant that goes its own way.
    pub fn fork(&self) -> MemoryArray {
        MemoryArray(Arc::new(Mutex::new(self.state().clone())))
    }

    /// Takes on the folders and volumes of another, as an array does that is rolled back to a snapshot.
    pub fn roll_back_to(&self, earlier: &MemoryArray) {
        let State { folders, volumes, .. } = earlier.state().clone();
        let state = &mut *self.state();
        (state.folders, state.volumes) = (folders, volumes);
    }

    pub fn head(&self, disk: DiskId) -> Option<HeadName> {
        self.state().head(disk).ok().cloned()
    }

    /// In order. None are listed for a folder that is missing.
    pub fn files(&self, folder: Folder) -> Vec<FileName> {
        self.state().folder(folder).map(|folder| folder.files.keys().cloned().collect()).unwrap_or_default()
    }

    pub fn file(&self, folder: Folder, file: &str) -> Option<Vec<u8>> {
        self.state().file(folder, file).ok().map(|file| file.read(0..u64::MAX))
    }

    /// Replaces or removes a file, durably. It makes the folder if need be.
    pub fn set_file(&self, folder: Folder, file: &str, bytes: Option<&[u8]>) {
        let mut state = self.state();
        let files = &mut state.folders.entry(folder).or_default().files;
        files.remove(file);
        if let Some(bytes) = bytes {
            let (blocks, length) = ((0..).zip(Block::split(bytes)).collect(), bytes.len() as u64);
            files.insert(file.into(), Blocks { blocks, length, unflushed: BTreeMap::new(), flushed_length: length });
        }
    }
}

impl Io for MemoryArray {
    async fn folder(&self, op: FolderOp, _: Purpose) -> FolderResult {
        self.apply(op)
    }

    async fn home(&self, volume: &Volume, op: HomeOp, _: Purpose) -> Result<Vec<Block>, ArrayError> {
        Ok(self.apply_home(volume, op))
    }
}
