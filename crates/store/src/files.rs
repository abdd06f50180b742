//! Typed operations on the files of one folder.

use crate::error::{Error, Result};
use crate::file::{File, FileId};
use crate::io::{Io, Purpose};
use blockpool_block::{BLOCK_BYTES, FileName, Folder, FolderError, FolderOp, FolderReply, Payload};
use bytes::Bytes;
use futures::{StreamExt, stream};
use std::collections::BTreeSet;
use std::ops::Range;

/// How many operations one step of a procedure has under way. With 1 MiB and 5 ms each, that is 3 GB a second.
const SIDE_BY_SIDE: usize = 16;
/// The same for a file's writes and their samples, which take little further memory. A disk's batches follow each other,
/// so on a long path their round trips limit its rate. See journal/a-floor-for-logging.md.
const PARTS_SIDE_BY_SIDE: usize = 64;

/// The longest read that the store asks for, where it has the choice.
pub(crate) const READ_BYTES: u64 = 1 << 20;

/// The array charges one op for each started piece of this size.
pub(crate) const OP_BYTES: u64 = 64 << 10;

/// Gives the results in order. All work runs to its end, also after a part has failed.
pub(crate) fn side_by_side<F: Future>(work: impl IntoIterator<Item = F>) -> impl Future<Output = Vec<F::Output>> {
    so_many_at_once(SIDE_BY_SIDE, work)
}

fn so_many_at_once<F: Future>(most: usize, work: impl IntoIterator<Item = F>) -> impl Future<Output = Vec<F::Output>> {
    // Without boxes each future would take its room twice, and the queue that much again for itself.
    stream::iter(work.into_iter().map(Box::pin).collect::<Vec<_>>()).buffered(most).collect()
}

/// Which file a read must reach.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Freshness {
    /// Any that has had the name. It serves and copies what is checked anyway, and proves nothing about the folder.
    Any,
    /// The one that the array has under that name now (D2).
    Current,
}

pub(crate) struct Files<'a, I> {
    pub io: &'a I,
    pub folder: Folder,
    pub purpose: Purpose,
}

impl<I> Clone for Files<'_, I> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<I> Copy for Files<'_, I> {}

impl<I> Files<'_, I> {
    /// The same folder, through another view of the array.
    pub fn through<J>(self, io: &J) -> Files<'_, J> {
        Files { io, folder: self.folder, purpose: self.purpose }
    }
}

impl<I: Io> Files<'_, I> {
    async fn ask(self, name: FileName, op: impl FnOnce(Folder, FileName) -> FolderOp) -> Result<FolderReply> {
        let result = self.io.folder(op(self.folder, name.clone()), self.purpose).await;
        result.map_err(|error| match error {
            FolderError::Missing => Error::Damaged(name),
            FolderError::Full => Error::Full,
            FolderError::Failed(why) => Error::Array(format!("{name}: {why}")),
        })
    }

    /// In order. Files with names that the store doesn't know are left out, and so are left alone.
    pub async fn list(self) -> Result<BTreeSet<File>> {
        Ok(self.names().await?.iter().filter_map(|name| File::parse(name)).collect())
    }

    /// Also gives those that are being deleted.
    pub async fn list_with_doomed(self) -> Result<(BTreeSet<File>, BTreeSet<File>)> {
        let names = self.names().await?;
        let parsed = |parse: fn(&str) -> Option<File>| names.iter().filter_map(|name| parse(name)).collect();
        Ok((parsed(File::parse), parsed(File::parse_doomed)))
    }

    async fn names(self) -> Result<Vec<FileName>> {
        match self.ask("the disk's folder".into(), |folder, _| FolderOp::ListFiles { folder }).await? {
            FolderReply::Files(names) => Ok(names),
            _ => Err(Error::Array("a listing has got the wrong kind of answer".into())),
        }
    }

    pub async fn make_draft(self) -> Result<()> {
        let (Folder::Disk(disk) | Folder::Draft(disk) | Folder::GivenUp(disk)) = self.folder;
        self.ask("the folder for new disks".into(), |_, _| FolderOp::MakeDraft { disk }).await.map(drop)
    }

    pub async fn create(self, file: impl Into<File>) -> Result<()> {
        self.ask(file.into().name(), |folder, file| FolderOp::Create { folder, file }).await.map(drop)
    }

    /// Both files are empty.
    pub async fn create_from(self, file: File, old: File) -> Result<()> {
        self.ask(file.name(), |folder, file| FolderOp::CreateFrom { folder, file, old: old.name() }).await.map(drop)
    }

    pub async fn delete(self, file: impl Into<File>) -> Result<()> {
        self.delete_name(file.into().name()).await
    }

    pub async fn delete_name(self, name: FileName) -> Result<()> {
        self.ask(name, |folder, file| FolderOp::Delete { folder, file }).await.map(drop)
    }

    /// Gives the name that is then to be deleted. An array that has no room even for a rename must still be freed.
    pub async fn doom(self, file: File) -> Result<FileName> {
        match self.rename(file.name(), file.doomed_name()).await {
            Err(Error::Full) => Ok(file.name()),
            renamed => renamed.map(|()| file.doomed_name()),
        }
    }

    pub async fn spare(self, doomed: File) -> Result<()> {
        self.rename(doomed.doomed_name(), doomed.name()).await
    }

    async fn rename(self, from: FileName, to: FileName) -> Result<()> {
        self.ask(from, |folder, file| FolderOp::Rename { folder, file, to }).await.map(drop)
    }

    pub async fn keep_given_up(self, file: File) -> Result<()> {
        self.ask(file.name(), |folder, file| FolderOp::KeepGivenUp { disk: folder.disk(), file }).await.map(drop)
    }

    pub async fn close(self) -> Result<()> {
        self.ask("the disk's folder".into(), |folder, _| FolderOp::Close { folder }).await.map(drop)
    }

    /// For a file whose writer may have ended before its last write was answered.
    pub async fn flush(self, file: impl Into<File>) -> Result<()> {
        self.ask(file.into().name(), |folder, file| FolderOp::Flush { folder, file }).await.map(drop)
    }

    /// Gives fewer bytes where the file ends.
    pub async fn read(self, file: impl Into<File>, bytes: Range<u64>, freshness: Freshness) -> Result<Bytes> {
        let op = |folder, file| match freshness {
            Freshness::Any => FolderOp::Read { folder, file, bytes },
            Freshness::Current => FolderOp::ReadBack { folder, file, bytes },
        };
        match self.ask(file.into().name(), op).await? {
            FolderReply::Bytes(bytes) => Ok(bytes),
            _ => Err(Error::Array("a read has got the wrong kind of answer".into())),
        }
    }

    pub async fn length(self, file: impl Into<File>) -> Result<u64> {
        match self.ask(file.into().name(), |folder, file| FolderOp::Length { folder, file }).await? {
            FolderReply::Length(bytes) => Ok(bytes),
            _ => Err(Error::Array("asking for a length has got the wrong kind of answer".into())),
        }
    }

    pub async fn write(self, file: impl Into<File>, writes: &[Write]) -> Result<()> {
        let name = file.into().name();
        let requests = writes.iter().map(|Write { offset, payload }| {
            let (offset, payload) = (*offset, payload.clone());
            self.ask(name.clone(), move |folder, file| FolderOp::Write { folder, file, offset, payload })
        });
        so_many_at_once(PARTS_SIDE_BY_SIDE, requests).await.into_iter().try_for_each(|result| result.map(drop))
    }

    /// For writes that follow each other from the file's end on. Many file systems make writes that lengthen a file one
    /// at a time, so the farthest goes first, and the others into the hole before it.
    pub async fn extend(self, file: FileId, writes: &[Write]) -> Result<()> {
        let (others, farthest) = writes.split_at(if writes.len() > 2 { writes.len() - 1 } else { 0 });
        self.write(file, farthest).await?;
        self.write(file, others).await
    }

    /// A write also succeeds on a file that was deleted, or that went back while it was written and so has a hole (D2).
    pub async fn compare(self, file: FileId, samples: &[Sample]) -> Result<()> {
        let compare = |sample: &Sample| {
            let Sample { offset, length, hash } = *sample;
            async move {
                let found = self.read(file, offset..offset + length, Freshness::Current).await?;
                let is_there = blake3::hash(&found) == hash || planted!(WritesNotSampled);
                if is_there { Ok(()) } else { Err(Error::Damaged(file.name())) }
            }
        };
        so_many_at_once(PARTS_SIDE_BY_SIDE, samples.iter().map(compare)).await.into_iter().collect()
    }
}

/// The last block of one write and the first of the next, so that one read shows both.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    offset: u64,
    length: u64,
    hash: blake3::Hash,
}

pub(crate) struct Write {
    offset: u64,
    payload: Vec<Payload>,
}

impl Write {
    /// Cuts whole blocks' worth of payload into writes. A guest's block is copied only if it lies across a cut.
    pub fn split(mut offset: u64, parts: impl IntoIterator<Item = Payload>, write_bytes: u32) -> Vec<Write> {
        let longest = (write_bytes as usize / BLOCK_BYTES).max(1) * BLOCK_BYTES;
        let (mut writes, mut payload, mut room) = (Vec::new(), Vec::new(), longest);
        for mut part in parts {
            while part.length() > room {
                if room > 0 {
                    let mut rest = match part {
                        Payload::Bytes(bytes) => bytes,
                        Payload::Block(block) => Bytes::copy_from_slice(&block[..]),
                    };
                    payload.push(Payload::Bytes(rest.split_to(room)));
                    part = Payload::Bytes(rest);
                }
                writes.push(Write { offset, payload: std::mem::take(&mut payload) });
                (offset, room) = (offset + longest as u64, longest);
            }
            room -= part.length();
            payload.extend((part.length() > 0).then_some(part));
        }
        assert!(room.is_multiple_of(BLOCK_BYTES), "a write is whole blocks");
        writes.extend((!payload.is_empty()).then_some(Write { offset, payload }));
        writes
    }

    /// They cover a block of each of these writes, which follow each other.
    pub fn samples(writes: &[Write]) -> impl Iterator<Item = Sample> {
        writes.chunks(2).map(|pair| {
            let first_bytes: usize = pair[0].payload.iter().map(Payload::length).sum();
            let (start, end) = (first_bytes - BLOCK_BYTES, first_bytes + (pair.len() - 1) * BLOCK_BYTES);
            let (mut hasher, mut at) = (blake3::Hasher::new(), 0);
            for part in pair.iter().flat_map(|write| &write.payload) {
                let (from, to) = (start.max(at), end.min(at + part.length()));
                if from < to {
                    hasher.update(&part.bytes()[from - at..to - at]);
                }
                at += part.length();
            }
            Sample { offset: pair[0].offset + start as u64, length: (end - start) as u64, hash: hasher.finalize() }
        })
    }
}

/// The zeros that fill this many bytes up to whole blocks.
pub(crate) fn padding(bytes: usize) -> Payload {
    static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];
    Payload::Bytes(Bytes::from_static(&ZEROS[..bytes.next_multiple_of(BLOCK_BYTES) - bytes]))
}
