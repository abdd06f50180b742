//! An array whose operations are slow, fail, tear, and land late. It fails a test that overwrites a place (S3).

use blockpool_block::{
    ArrayError, BLOCK_BYTES, Block, FileName, Fingerprint, FolderError, FolderOp, FolderResult, Map, Payload, Random,
    Volume,
};
use blockpool_store::testing::MemoryArray;
use blockpool_store::{HomeOp, Io, Purpose};
use std::cell::RefCell;
use std::rc::Rc;
use std::task::Poll;

#[derive(Clone)]
pub struct Faulty {
    pub array: MemoryArray,
    state: Rc<RefCell<State>>,
}

struct State {
    random: Random,
    failing_share: f64,
    late: Vec<FolderOp>,
    asked: Map<(FileName, u64), Fingerprint>,
    is_home_lossy: bool,
}

impl Faulty {
    pub fn new(array: MemoryArray, seed: u64) -> Faulty {
        let (late, asked) = Default::default();
        let state = State { random: Random::new(seed), failing_share: 0.0, late, asked, is_home_lossy: false };
        Faulty { array, state: Rc::new(RefCell::new(state)) }
    }

    pub fn set_failing_share(&self, share: f64) {
        self.state.borrow_mut().failing_share = share;
    }

    /// One of the operations that have failed takes effect after all.
    pub fn land_late(&self) {
        let state = &mut *self.state.borrow_mut();
        if !state.late.is_empty() {
            let index = state.random.below(state.late.len() as u64) as usize;
            _ = self.array.begin(state.late.swap_remove(index));
        }
    }

    /// The server loses what isn't durable, and the home volume's writer learns of that when it flushes.
    pub fn restart(&self) {
        let state = &mut *self.state.borrow_mut();
        self.array.power_cut(&mut state.random);
        state.is_home_lossy = true;
    }

    async fn dawdle(&self) {
        let mut turns = self.state.borrow_mut().random.below(3);
        let wait = std::future::poll_fn(|context| {
            context.waker().wake_by_ref();
            turns.checked_sub(1).map_or(Poll::Ready(()), |left| {
                turns = left;
                Poll::Pending
            })
        });
        wait.await;
    }
}

impl State {
    fn fails(&mut self) -> bool {
        self.random.fraction() < self.failing_share
    }

    /// Gives the write as one op for each block.
    fn note_write(&mut self, op: &FolderOp) -> Vec<FolderOp> {
        let FolderOp::Write { folder, file, offset, payload } = op else { return vec![op.clone()] };
        let bytes = payload.iter().map(Payload::bytes).collect::<Vec<_>>().concat();
        let offsets = (*offset..).step_by(BLOCK_BYTES);
        let note = |(offset, block): (u64, Block)| {
            let earlier = *self.asked.entry((file.clone(), offset)).or_insert(block.fingerprint());
            assert_eq!(earlier, block.fingerprint(), "other bytes are written to {file} at {offset}");
            FolderOp::Write { folder: *folder, file: file.clone(), offset, payload: vec![Payload::Block(block)] }
        };
        offsets.zip(Block::split(&bytes)).map(note).collect()
    }
}

impl Io for Faulty {
    async fn folder(&self, op: FolderOp, _: Purpose) -> FolderResult {
        self.dawdle().await;
        let state = &mut *self.state.borrow_mut();
        let parts = state.note_write(&op);
        if state.fails() {
            for part in parts {
                match state.random.below(3) {
                    0 => _ = self.array.begin(part),
                    1 => state.late.push(part),
                    _ => {}
                }
            }
            return Err(FolderError::Failed("planned".into()));
        }
        self.array.apply(op)
    }

    async fn home(&self, volume: &Volume, op: HomeOp, _: Purpose) -> Result<Vec<Block>, ArrayError> {
        self.dawdle().await;
        let state = &mut *self.state.borrow_mut();
        if state.fails() || (matches!(op, HomeOp::Flush) && std::mem::take(&mut state.is_home_lossy)) {
            if state.random.below(2) == 0 {
                self.array.apply_home(volume, op);
            }
            return Err(ArrayError::Ended("planned".into()));
        }
        Ok(self.array.apply_home(volume, op))
    }
}
