//! The deduplicated read cache that hosts share. No I/O: events go in by `handle_*`, actions come out by `poll_*`.

use blockpool_block::{
    ArrayOp, ArrayReply, ArrayResult, Block, BlockAddr, BlockRange, Fingerprint, Image, ImageId, Incarnation, Member,
    Store, Time,
};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Incarnation,
    /// Off, each host caches for itself alone: the `per-host` rival.
    pub sharing: bool,
    pub seed: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {}

#[derive(Debug)]
pub enum Output {
    Send {
        to: Incarnation,
        message: Message,
    },
    Array {
        tag: u64,
        op: ArrayOp,
    },
    /// Answers `read_image` or `fetch`, block for block. `None` is a miss of a fetch, or an array error of a read.
    Found {
        tag: u64,
        blocks: Vec<Option<Block>>,
    },
}

/// Counts since the start, and sizes now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    pub blocks_from_local: u64,
    pub blocks_from_remote: u64,
    pub blocks_from_array: u64,
    pub blocks_zero: u64,
    /// Directory and fetch requests served to other hosts.
    pub requests_served: u64,
    /// Blocks of which this host has the cluster's one kept copy.
    pub kept_bytes: u64,
    /// Disposable copies of blocks that are kept elsewhere.
    pub local_copy_bytes: u64,
    pub map_bytes: u64,
    pub directory_bytes: u64,
}

pub struct Pool {
    outputs: VecDeque<Output>,
}

impl Pool {
    pub fn new(_config: Config, _store: Store) -> Pool {
        Pool { outputs: VecDeque::new() }
    }

    /// `reader` tells one desktop's reads from another's. `tag` is below 2^62.
    pub fn read_image(&mut self, _now: Time, tag: u64, _reader: u64, image: &Image, range: BlockRange) {
        self.outputs.push_back(Output::Array { tag, op: ArrayOp::Read { volume: image.volume.clone(), range } });
    }

    /// Looks for blocks in this host's and other hosts' memory, and answers in bounded time.
    pub fn fetch(&mut self, _now: Time, tag: u64, fingerprints: Vec<Fingerprint>) {
        self.outputs.push_back(Output::Found { tag, blocks: vec![None; fingerprints.len()] });
    }

    /// Offers a disk's own blocks, just destaged or read from the array, as clean cache.
    pub fn keep(&mut self, _now: Time, _blocks: Vec<Block>) {}

    /// An image's block, if both its fingerprint and its content are on this host.
    pub fn peek(&self, _image: ImageId, _addr: BlockAddr) -> Option<Block> {
        None
    }

    pub fn handle_members(&mut self, _now: Time, _members: &[Member]) {}

    pub fn handle_message(&mut self, _now: Time, _from: Incarnation, _message: Message) {}

    pub fn handle_link_down(&mut self, _now: Time, _peer: Incarnation) {}

    pub fn handle_array(&mut self, _now: Time, tag: u64, result: ArrayResult) {
        let blocks = match result {
            Ok(ArrayReply::Blocks(blocks)) => blocks.into_iter().map(Some).collect(),
            _ => vec![None],
        };
        self.outputs.push_back(Output::Found { tag, blocks });
    }

    pub fn handle_timeout(&mut self, _now: Time) {}

    pub fn poll_timeout(&self) -> Option<Time> {
        None
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn stats(&self) -> Stats {
        Stats::default()
    }
}
