//! Reads branches of indexes for the other hosts of the cell. They verify what they get, and do without it if need be.

use super::branch::{branch, branch_of};
use super::index_reader::IndexReader;
use crate::index::Layout;
use crate::message::Message;
use crate::page::PageId;
use crate::services::Services;
use blockpool_block::{ArrayResult, Image, Incarnation, Map, Store};
use std::collections::BTreeSet;
use std::time::Duration;

/// Bounds what an index that hangs can pile up here (R30).
const MOST_BRANCHES: usize = 1024;

pub struct Branches {
    store: Store,
    index: IndexReader,
    /// Those that are being read, with the hosts that wait for them.
    open: Map<PageId, (Image, BTreeSet<Incarnation>)>,
}

impl Branches {
    pub fn new(store: Store) -> Branches {
        Branches { index: IndexReader::down_to(1, store.clone()), store, open: Map::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn has_array_read(&self, tag: u64) -> bool {
        self.index.has_read(tag)
    }

    pub fn handle_ask(&mut self, services: &mut Services, from: Incarnation, image: Image, number: u64) {
        if image.index.is_none() || number >= Layout::of(&image.volume).pages() || self.open.len() >= MOST_BRANCHES {
            return;
        }
        let page = PageId { image: image.id, number };
        let (_, askers) = self.open.entry(branch_of(page)).or_insert_with(|| {
            self.index.request(services, &image, page);
            (image, BTreeSet::new())
        });
        askers.insert(from);
        self.answer(services);
    }

    pub fn handle_array(&mut self, services: &mut Services, tag: u64, result: ArrayResult) {
        self.index.handle_array(services, tag, result);
        self.answer(services);
    }

    pub fn tick(&mut self, services: &mut Services, array_latency: Duration) {
        self.index.tick(services, array_latency);
    }

    fn answer(&mut self, services: &mut Services) {
        while let Some((page, _)) = self.index.poll_finished() {
            let (image, askers) = self.open.remove(&branch_of(page)).expect("each request has one result");
            // All of it counts as used, or the blocks that no page has needed yet would be evicted and read again.
            let user = services.io.next_id();
            let blocks = branch(&image, page.number, |fingerprint| self.store.get_for_search(fingerprint, user));
            let answer = Message::Branch { image, page: page.number, blocks };
            askers.into_iter().for_each(|host| services.io.send(host, answer.clone()));
        }
    }
}
