//! One request of virtio-blk, from its descriptors.

use crate::disk::{Disk, MAX_ZEROED_BYTES, SECTOR_BYTES};
use crate::memory::Memory;
use crate::ring::Flaw;
use std::collections::VecDeque;
use virtio_bindings::virtio_blk::*;
use virtio_queue::DescriptorChain;
use vm_memory::{Bytes, GuestAddress, GuestMemoryBackend};

/// As many as the longest ring has. An indirect table could have 65,535.
const MAX_DESCRIPTORS: usize = 1024;

/// Names a request until it has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag(pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Read,
    Write,
    Flush,
    Discard,
    WriteZeroes { keeps_space: bool },
}

/// Any but a flush is not empty, lies within the disk, and changes no disk that is read-only.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub tag: Tag,
    pub kind: Kind,
    pub offset: u64,
    pub length: u32,
}

#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Status {
    Done = VIRTIO_BLK_S_OK as u8,
    Failed = VIRTIO_BLK_S_IOERR as u8,
    Unsupported = VIRTIO_BLK_S_UNSUPP as u8,
}

/// Stretches of the guest's memory, which are used up from the front. None is empty.
#[derive(Default)]
struct Segments(VecDeque<(GuestAddress, u32)>);

impl Segments {
    fn bytes(&self) -> u64 {
        self.0.iter().map(|(_, length)| u64::from(*length)).sum()
    }

    fn cut(&mut self, most_bytes: usize) -> Result<(GuestAddress, usize), Flaw> {
        let (address, length) = self.0.front_mut().ok_or("a request is too short")?;
        let cut = (*address, most_bytes.min(*length as usize));
        (address.0, *length) = (address.0 + cut.1 as u64, *length - cut.1 as u32);
        if *length == 0 {
            self.0.pop_front();
        }
        Ok(cut)
    }

    fn cut_last_byte(&mut self) -> Option<GuestAddress> {
        let (address, length) = self.0.pop_back()?;
        self.0.extend((length > 1).then_some((address, length - 1)));
        Some(GuestAddress(address.0 + u64::from(length - 1)))
    }
}

/// Where a request's bytes are. This is a copy, so the guest can't change it.
pub struct Buffers {
    pub head: u16,
    readable: Segments,
    writable: Segments,
    status: GuestAddress,
    written_bytes: u32,
}

impl Buffers {
    pub fn of(chain: DescriptorChain<&Memory>) -> Result<Buffers, Flaw> {
        let (head, mut is_whole) = (chain.head_index(), false);
        let [mut readable, mut writable] = <[Segments; 2]>::default();
        for descriptor in chain.take(MAX_DESCRIPTORS) {
            descriptor.addr().0.checked_add(descriptor.len().into()).ok_or("a buffer has no end")?;
            let side = if descriptor.is_write_only() { &mut writable } else { &mut readable };
            side.0.extend((descriptor.len() > 0).then_some((descriptor.addr(), descriptor.len())));
            is_whole = !descriptor.has_next();
        }
        let status = writable.cut_last_byte().filter(|_| is_whole).ok_or("a request has no room for its status")?;
        Ok(Buffers { head, readable, writable, status, written_bytes: 0 })
    }

    /// What it takes of this process's memory.
    pub fn held_segments(&self) -> usize {
        self.readable.0.capacity() + self.writable.0.capacity()
    }

    /// Reads the header. `Err` is the answer to a request that the disk need not see.
    pub fn understand(&mut self, memory: &Memory, disk: &Disk, tag: Tag) -> Result<Request, Status> {
        let mut segments = self.readable.0.iter().chain(&self.writable.0);
        if !segments.all(|(address, length)| memory.check_range(*address, *length as usize)) {
            return Err(Status::Failed);
        }
        let [kind, sector] = self.read_words(memory)?;
        let (kind, sector, length, most_bytes) = match kind as u32 {
            // A driver need not accept the limits that it is offered. OVMF reads a whole file at once.
            VIRTIO_BLK_T_IN => (Kind::Read, sector, self.writable.bytes(), u32::MAX),
            VIRTIO_BLK_T_OUT => (Kind::Write, sector, self.readable.bytes(), u32::MAX),
            VIRTIO_BLK_T_FLUSH => return Ok(Request { tag, kind: Kind::Flush, offset: 0, length: 0 }),
            kind @ (VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES) => {
                let [sector, rest] = self.read_words(memory)?;
                let kind = match (kind, (rest >> 32) as u32, self.readable.bytes()) {
                    (VIRTIO_BLK_T_DISCARD, 0, 0) => Kind::Discard,
                    (VIRTIO_BLK_T_WRITE_ZEROES, flags @ (0 | VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP), 0) => {
                        Kind::WriteZeroes { keeps_space: flags == 0 }
                    }
                    _ => return Err(Status::Unsupported),
                };
                (kind, sector, u64::from(rest as u32) * SECTOR_BYTES, MAX_ZEROED_BYTES)
            }
            VIRTIO_BLK_T_GET_ID => {
                let mut serial = disk.serial.clone().into_bytes();
                serial.resize(self.writable.bytes().min(VIRTIO_BLK_ID_BYTES.into()) as usize, 0);
                return Err(self.write(memory, &serial).map_or(Status::Failed, |()| Status::Done));
            }
            _ => return Err(Status::Unsupported),
        };
        let offset = sector.saturating_mul(SECTOR_BYTES);
        let fits = length <= most_bytes.into() && Some(offset.saturating_add(length)) <= disk.size_bytes;
        if !fits || !length.is_multiple_of(SECTOR_BYTES) || disk.read_only && kind != Kind::Read {
            return Err(Status::Failed);
        }
        if length == 0 { Err(Status::Done) } else { Ok(Request { tag, kind, offset, length: length as u32 }) }
    }

    fn read_words(&mut self, memory: &Memory) -> Result<[u64; 2], Status> {
        let mut words = [[0; 8]; 2];
        self.read(memory, words.as_flattened_mut()).map_err(|_| Status::Failed)?;
        Ok(words.map(u64::from_le_bytes))
    }

    /// Copies the next bytes that the guest has sent.
    pub fn read(&mut self, memory: &Memory, mut room: &mut [u8]) -> Result<(), Flaw> {
        while !room.is_empty() {
            let (address, length) = self.readable.cut(room.len())?;
            memory.read_slice(room.split_off_mut(..length).expect("no more was cut"), address)?;
        }
        Ok(())
    }

    /// Gives the guest the next bytes.
    pub fn write(&mut self, memory: &Memory, mut bytes: &[u8]) -> Result<(), Flaw> {
        while !bytes.is_empty() {
            let (address, length) = self.writable.cut(bytes.len())?;
            memory.write_slice(bytes.split_off(..length).expect("no more was cut"), address)?;
            memory.mark(address, length as u64);
            self.written_bytes += length as u32;
        }
        Ok(())
    }

    /// Says how many bytes the guest has got in all.
    pub fn write_status(&self, memory: &Memory, status: Status) -> Result<u32, Flaw> {
        memory.write_obj(status as u8, self.status)?;
        memory.mark(self.status, 1);
        Ok(self.written_bytes + 1)
    }
}
