//! [`ArrayOp`] and its result as plain bytes, so that the array's threads never make or drop a block.

use crate::{Array, Error};
use blockpool_block::{
    ArrayOp, ArrayReply, ArrayResult, BLOCK_BYTES, Block, BlockRange, SessionId, Space, Volume, VolumeId,
};
use bytes::Bytes;
use std::ops::Range;

#[derive(Clone, Debug)]
pub enum Operation {
    Read { volume: Volume, bytes: Range<u64> },
    FindData { volume: Volume, offset: u64 },
    Write { session: SessionId, volume: Volume, offset: u64, bytes: Bytes },
    Discard { session: SessionId, volume: Volume, bytes: Range<u64>, space: Space },
    Flush { session: SessionId, volume: Volume },
    SaveTrace { image: VolumeId, offset: u64, bytes: Bytes },
    Close { volume: Volume },
    OpenSession,
    Fence { session: SessionId },
}

#[derive(Clone, Debug)]
pub enum Outcome {
    Done,
    Bytes(Bytes),
    NextData(Option<u64>),
    Session(SessionId),
    Failed(Error),
}

fn in_bytes(blocks: BlockRange) -> Range<u64> {
    blocks.start.saturating_mul(BLOCK_BYTES as u64)..blocks.end.saturating_mul(BLOCK_BYTES as u64)
}

fn join(blocks: &[Block]) -> Bytes {
    let mut bytes = Vec::with_capacity(blocks.len() * BLOCK_BYTES);
    blocks.iter().for_each(|block| bytes.extend_from_slice(&block[..]));
    bytes.into()
}

impl From<ArrayOp> for Operation {
    fn from(op: ArrayOp) -> Operation {
        match op {
            ArrayOp::Read { volume, range } => Operation::Read { volume, bytes: in_bytes(range) },
            ArrayOp::FindData { volume, start } => Operation::FindData { volume, offset: in_bytes(start..start).start },
            ArrayOp::Write { session, volume, start, blocks } => {
                Operation::Write { session, volume, offset: in_bytes(start..start).start, bytes: join(&blocks) }
            }
            ArrayOp::SaveTrace { image, start, blocks } => {
                Operation::SaveTrace { image, offset: in_bytes(start..start).start, bytes: join(&blocks) }
            }
            ArrayOp::Discard { session, volume, range, space } => {
                Operation::Discard { session, volume, bytes: in_bytes(range), space }
            }
            ArrayOp::Flush { session, volume } => Operation::Flush { session, volume },
            ArrayOp::Close { volume } => Operation::Close { volume },
            ArrayOp::OpenSession => Operation::OpenSession,
            ArrayOp::Fence { session } => Operation::Fence { session },
        }
    }
}

impl From<Outcome> for ArrayResult {
    fn from(outcome: Outcome) -> ArrayResult {
        match outcome {
            Outcome::Done => Ok(ArrayReply::Done),
            Outcome::Bytes(bytes) => Ok(ArrayReply::Blocks(Block::split(&bytes))),
            Outcome::NextData(data) => {
                Ok(ArrayReply::HoleUpTo(data.map_or(u64::MAX, |start| start / BLOCK_BYTES as u64)))
            }
            Outcome::Session(session) => Ok(ArrayReply::Session(session)),
            Outcome::Failed(error) => Err(error.into()),
        }
    }
}

impl Array {
    pub async fn run(&self, operation: Operation) -> Outcome {
        let done = |()| Outcome::Done;
        let length = |bytes: &Range<u64>| bytes.end.saturating_sub(bytes.start);
        match operation {
            Operation::Read { volume, bytes } => {
                self.read_within_share(&volume, bytes.start, length(&bytes) as usize).await.map(Outcome::Bytes)
            }
            Operation::FindData { volume, offset } => self.start_of_data(&volume, offset).await.map(Outcome::NextData),
            Operation::Write { session, volume, offset, bytes } => {
                self.write(session, &volume, offset, bytes).await.map(done)
            }
            Operation::Discard { session, volume, bytes, space } => {
                self.zero(session, &volume, bytes, space).await.map(done)
            }
            Operation::Flush { session, volume } => self.flush(session, &volume).await.map(done),
            Operation::SaveTrace { image, offset, bytes } => {
                let volume = Volume::boot_trace(image);
                async {
                    self.store(&volume, offset, bytes).await?;
                    self.sync(&volume).await
                }
                .await
                .map(done)
            }
            Operation::Close { volume } => self.close(&[volume.to_string()]).await.map(done),
            Operation::OpenSession => self.open_session().await.map(Outcome::Session),
            Operation::Fence { session } => self.fence(session).await.map(done),
        }
        .unwrap_or_else(Outcome::Failed)
    }

    /// Later reads may wait until these bytes have been dropped.
    async fn read_within_share(&self, volume: &Volume, offset: u64, length: usize) -> Result<Bytes, Error> {
        let read = |length, admission| self.read_admitted(volume, offset, length, admission);
        self.admit(volume.id, length, read).await
    }
}
