//! The disks' folders. Every byte that the store writes comes back, but a guest's block takes only a few in memory.

use super::blocks::Packed;
use super::volumes::Volumes;
use blockpool_block::{
    ArrayError, BLOCK_BYTES, Block, DiskId, FileName, Folder, FolderError, FolderOp, FolderReply, FolderResult,
    HeadName, Map, Payload, Room, Volume,
};
use blockpool_disk::Head;
use blockpool_store::{Description, Epoch, HomeOp, Io, Purpose};
use futures::executor::block_on;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

/// The array never fills.
const ROOM: Room = Room { free_bytes: 1 << 50, total_bytes: 1 << 50, inodes: None };

/// A draft has no head yet.
#[derive(Default)]
struct Directory {
    head: Option<HeadName>,
    files: BTreeMap<FileName, Vec<Packed>>,
}

#[derive(Default)]
pub struct Folders(RefCell<Map<DiskId, Directory>>);

impl Folders {
    pub fn head(&self, disk: DiskId) -> Head {
        let name = self.0.borrow()[&disk].head.clone().expect("the disk has been published");
        Head::try_from(name).expect("hosts write only valid heads")
    }

    pub fn perform(&self, op: FolderOp) -> FolderResult {
        if let FolderOp::Reserve(_) = op {
            return Ok(FolderReply::Reserve(Default::default()));
        }
        let Some(disk) = op.folder().map(Folder::disk) else { return Ok(FolderReply::Room(ROOM)) };
        let mut folders = self.0.borrow_mut();
        let Directory { head, files } = folders.entry(disk).or_default();
        match op {
            FolderOp::Publish { head: first, .. } => *head = Some(first),
            FolderOp::ReadHead { .. } => return head.clone().map(FolderReply::Head).ok_or(FolderError::Missing),
            FolderOp::ConfirmHead { head: name, .. } => return Ok(FolderReply::Confirmed(*head == Some(name))),
            FolderOp::SwapHead { from, to, .. } => {
                *head.as_mut().filter(|head| **head == from).ok_or(FolderError::Missing)? = to
            }
            FolderOp::ListFiles { folder: Folder::GivenUp(_) } => return Err(FolderError::Missing),
            FolderOp::ListFiles { .. } => return Ok(FolderReply::Files(files.keys().cloned().collect())),
            FolderOp::Create { file, .. } => _ = files.entry(file).or_default(),
            FolderOp::CreateFrom { file, old, .. } => {
                files.remove(&old);
                files.entry(file).or_default();
            }
            FolderOp::Delete { file, .. } => _ = files.remove(&file),
            FolderOp::Rename { file, to, .. } => _ = files.remove(&file).map(|file| files.insert(to, file)),
            FolderOp::Write { file, offset, payload, .. } => {
                write(files.get_mut(&file).ok_or(FolderError::Missing)?, offset, payload)
            }
            FolderOp::Read { file, bytes, .. } | FolderOp::ReadBack { file, bytes, .. } => {
                return Ok(FolderReply::Bytes(read(files.get(&file).ok_or(FolderError::Missing)?, bytes).into()));
            }
            FolderOp::Length { file, .. } => {
                let blocks = files.get(&file).ok_or(FolderError::Missing)?;
                return Ok(FolderReply::Length((blocks.len() * BLOCK_BYTES) as u64));
            }
            FolderOp::MakeDraft { .. } | FolderOp::Flush { .. } | FolderOp::Close { .. } => {}
            other => unreachable!("no load leads to {other:?}"),
        }
        Ok(FolderReply::Done)
    }
}

fn write(file: &mut Vec<Packed>, offset: u64, payload: Vec<Payload>) {
    // All of the guests' blocks are compressed or none, so the bytes between two raw ones fill whole blocks.
    let runs = payload.chunk_by(|one, next| matches!((one, next), (Payload::Bytes(_), Payload::Bytes(_))));
    let blocks = runs.flat_map(|run| match run {
        [Payload::Block(block)] => vec![Packed::new(block.clone())],
        _ => Payload::join(run).as_chunks().0.iter().map(Packed::of_bytes).collect(),
    });
    for (index, block) in (offset as usize / BLOCK_BYTES..).zip(blocks) {
        file.resize_with(file.len().max(index), || Packed::new(Block::ZERO));
        file.splice(index..file.len().min(index + 1), [block]);
    }
}

fn read(file: &[Packed], range: Range<u64>) -> Vec<u8> {
    let (start, end) = (range.start as usize, range.end as usize);
    let mut bytes = Vec::with_capacity(end - start + 2 * BLOCK_BYTES);
    file.iter().take(end.div_ceil(BLOCK_BYTES)).skip(start / BLOCK_BYTES).for_each(|block| block.append_to(&mut bytes));
    bytes.drain(..bytes.len().min(start % BLOCK_BYTES));
    bytes.truncate(end - start);
    bytes
}

/// The array as a command sees it, with no host between. That takes no time and isn't counted.
pub struct Offline<'a>(pub &'a Folders, pub &'a Volumes);

impl Offline<'_> {
    pub fn create(&self, disk: DiskId, description: Description) {
        let epoch = Epoch { number: 1, nonce: disk.0 };
        let base = block_on(blockpool_store::create(self, disk, epoch, description)).expect("the array never fails");
        let head = Head::first(epoch, base).name();
        self.0.perform(FolderOp::Publish { disk, head }).expect("the array never fails");
    }
}

impl Io for Offline<'_> {
    async fn folder(&self, op: FolderOp, _: Purpose) -> FolderResult {
        self.0.perform(op)
    }

    async fn home(&self, volume: &Volume, op: HomeOp, _: Purpose) -> Result<Vec<Block>, ArrayError> {
        let HomeOp::Read(range) = op else { unreachable!("only hosts write to home volumes") };
        Ok(self.1.read(volume, range))
    }
}
