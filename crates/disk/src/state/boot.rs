//! What a guest has read of its disk's own earlier blocks since it started, and the pack that serves those.

use crate::runtime::io::Task;
use blockpool_block::{BlockRange, Time};
use blockpool_store::{Epoch, Pack};
use std::rc::Rc;

#[derive(Default)]
pub(crate) enum Boot {
    /// No guest has started here, or all is done.
    #[default]
    None,
    /// The guest has read none of the blocks from before this epoch yet.
    Begun {
        at: Time,
        epoch: Epoch,
    },
    Recording {
        recording: Box<Recording>,
        task: Task,
    },
    /// The task saves a pack once the guest has gone.
    Recorded {
        _task: Task,
    },
}

pub(crate) struct Recording {
    pub epoch: Epoch,
    pub reads: Vec<BlockRange>,
    /// How many reads have needed the array.
    pub misses: usize,
    pub pack: Option<Rc<Pack>>,
    /// One for each of the pack's.
    pub chunks: Vec<Chunk>,
}

pub(crate) enum Chunk {
    Unread,
    Loading { _task: Task },
    Read,
}

impl Boot {
    pub fn recording(&mut self) -> Option<&mut Recording> {
        if let Boot::Recording { recording, .. } = self { Some(recording) } else { None }
    }

    /// Gives the reads, and lets go of the pack.
    pub fn end_recording(&mut self) -> Option<Vec<BlockRange>> {
        let Boot::Recording { recording, task } = std::mem::take(self) else { return None };
        *self = Boot::Recorded { _task: task };
        Some(recording.reads)
    }

    pub fn may_save_pack(&self) -> bool {
        matches!(self, Boot::Recording { .. } | Boot::Recorded { .. })
    }
}
