//! Finding blocks in other hosts' memory by their fingerprints.
//!
//! Blocks that are read together are mostly kept together. So a search locates only its first block, asks that
//! block's holder for all of them, and goes to the directory for the rest only if some are left.

use crate::message::{Change, MAX_BLOCKS};
use crate::page::{Mask, PageId};
use crate::peers::PROBE_AFTER_TICKS;
use crate::{Message, Output, Pool};
use blockpool_block::{Block, Fingerprint, Incarnation, Map, Role, Time};
use std::collections::BTreeMap;

/// Whatever a search has not found by now is a miss.
const SEARCH_TICKS: u32 = 5;

pub enum Purpose {
    Fetch { tag: u64 },
    Page { page: PageId, mask: Mask },
}

struct Search {
    purpose: Purpose,
    fingerprints: Vec<Fingerprint>,
    blocks: Vec<Option<Block>>,
    open_requests: usize,
    ticks: u32,
}

struct Request {
    search: u64,
    to: Incarnation,
    /// Places in the search.
    places: Vec<usize>,
    /// It rests on where the first block is, and what it doesn't find is looked up block by block.
    is_guess: bool,
}

#[derive(Default)]
pub struct Searches {
    open: Map<u64, Search>,
    requests: Map<u64, Request>,
}

impl Searches {
    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }
}

impl Pool {
    /// Looks for blocks in this host's and other hosts' memory, and answers in bounded time.
    pub fn fetch(&mut self, now: Time, tag: u64, fingerprints: Vec<Fingerprint>) {
        self.set_time(now);
        // A disk's own blocks have one reader, so each fetch must count as a new user.
        let user = self.next_id();
        let blocks: Vec<_> =
            fingerprints.iter().map(|fingerprint| self.store.get_for_search(fingerprint, user)).collect();
        blocks.iter().flatten().for_each(|block| self.stats.count_local(block));
        self.search(Purpose::Fetch { tag }, fingerprints, blocks);
    }

    /// Fills the gaps in `blocks`.
    pub(crate) fn search(&mut self, purpose: Purpose, fingerprints: Vec<Fingerprint>, blocks: Vec<Option<Block>>) {
        let missing: Vec<usize> = (0..blocks.len()).filter(|place| blocks[*place].is_none()).collect();
        if missing.is_empty() || !self.config.sharing {
            return self.report(purpose, blocks);
        }
        let id = self.next_id();
        self.searches.open.insert(id, Search { purpose, fingerprints, blocks, open_requests: 1, ticks: 0 });
        for places in missing.chunks(MAX_BLOCKS) {
            let key = self.searches.open[&id].fingerprints[places[0]].key();
            let to = self.peers.directory.owner(key);
            if places.len() > 1 && self.peers.answers(to) {
                let request = self.open_request(Request { search: id, to, places: places.to_vec(), is_guess: true });
                self.send(to, Message::Locate { request, keys: vec![key] });
            } else {
                self.locate_each(id, places);
            }
        }
        self.close_request(id);
    }

    fn locate_each(&mut self, search: u64, places: &[usize]) {
        let mut by_owner: BTreeMap<Incarnation, (Vec<usize>, Vec<u64>)> = BTreeMap::new();
        let Search { fingerprints, blocks, .. } = &self.searches.open[&search];
        for &place in places.iter().filter(|place| blocks[**place].is_none()) {
            let key = fingerprints[place].key();
            let (places, keys) = by_owner.entry(self.peers.directory.owner(key)).or_default();
            places.push(place);
            keys.push(key);
        }
        for (to, (places, keys)) in by_owner {
            if self.peers.answers(to) {
                let request = self.open_request(Request { search, to, places, is_guess: false });
                self.send(to, Message::Locate { request, keys });
            }
        }
    }

    pub(crate) fn handle_located(&mut self, from: Incarnation, request: u64, holders: &[Option<Incarnation>]) {
        let Some(Request { search, places, is_guess, .. }) = self.take_request(from, request) else { return };
        let mut by_holder: BTreeMap<Incarnation, Vec<usize>> = BTreeMap::new();
        for (holder, place) in holders.iter().zip(&places) {
            if let Some(holder) = holder.filter(|holder| self.peers.answers(*holder)) {
                by_holder.entry(holder).or_default().push(*place);
            }
        }
        if !is_guess {
            by_holder.into_iter().for_each(|(to, places)| self.send_fetch(Request { search, to, places, is_guess }));
        } else if let Some((to, _)) = by_holder.pop_first() {
            self.send_fetch(Request { search, to, places, is_guess });
        } else {
            self.locate_each(search, &places[1..]);
        }
        self.close_request(search);
    }

    fn send_fetch(&mut self, request: Request) {
        let all = &self.searches.open[&request.search].fingerprints;
        let fingerprints = request.places.iter().map(|place| all[*place]).collect();
        let (to, listed) = (request.to, !request.is_guess);
        let request = self.open_request(request);
        self.send(to, Message::Fetch { request, fingerprints, listed });
    }

    pub(crate) fn handle_fetch(&mut self, from: Incarnation, request: u64, fingerprints: &[Fingerprint], listed: bool) {
        let user = self.next_id();
        let mut blocks = Vec::new();
        for fingerprint in fingerprints.iter().take(MAX_BLOCKS) {
            match self.store.get_for_search(fingerprint, user) {
                Some(block) => blocks.push(block),
                // A withdrawal was lost, and the entry would stop any other host from keeping the block.
                None if listed => self.tell_directory(fingerprint.key(), Change::Withdraw),
                None => {}
            }
        }
        self.send(from, Message::Fetched { request, blocks });
    }

    pub(crate) fn handle_fetched(&mut self, from: Incarnation, request: u64, blocks: Vec<Block>) {
        let Some(request) = self.take_request(from, request) else { return };
        let search = self.searches.open.get_mut(&request.search).expect("a request ends with its search");
        let mut blocks = blocks.into_iter().peekable();
        if planted!(PoolTrustsFetchedBlocks) {
            request.places.iter().zip(&mut blocks).for_each(|(place, block)| search.blocks[*place] = Some(block));
        }
        for &place in &request.places {
            // A block's fingerprint is computed on arrival, so this is the check of its content.
            let Some(block) = blocks.next_if(|block| block.fingerprint() == search.fingerprints[place]) else {
                continue;
            };
            self.store.insert(&block, Role::Copy);
            if let Purpose::Fetch { .. } = search.purpose {
                self.store.get_for_search(&block.fingerprint(), request.search);
                self.stats.blocks_from_remote += 1;
            }
            search.blocks[place] = Some(block);
        }
        self.end_request(&request);
    }

    fn open_request(&mut self, request: Request) -> u64 {
        let id = self.next_id();
        self.searches.open.get_mut(&request.search).expect("only an open search sends requests").open_requests += 1;
        self.searches.requests.insert(id, request);
        id
    }

    fn take_request(&mut self, from: Incarnation, id: u64) -> Option<Request> {
        self.searches.requests.get(&id).filter(|request| request.to == from)?;
        self.searches.requests.remove(&id)
    }

    fn end_request(&mut self, request: &Request) {
        if request.is_guess && self.searches.open[&request.search].ticks < SEARCH_TICKS {
            self.locate_each(request.search, &request.places);
        }
        self.close_request(request.search);
    }

    fn close_request(&mut self, id: u64) {
        let search = self.searches.open.get_mut(&id).expect("a request ends with its search");
        search.open_requests -= 1;
        if search.open_requests == 0 {
            let search = self.searches.open.remove(&id).expect("it was just there");
            self.report(search.purpose, search.blocks);
        }
    }

    fn report(&mut self, purpose: Purpose, blocks: Vec<Option<Block>>) {
        match purpose {
            Purpose::Fetch { tag } => self.outputs.push_back(Output::Found { tag, blocks }),
            Purpose::Page { page, mask } => self.handle_searched(page, mask, blocks),
        }
    }

    pub(crate) fn tick_searches(&mut self) {
        self.searches.open.values_mut().for_each(|search| search.ticks += 1);
        let Searches { open, requests } = &self.searches;
        let late = requests.values().filter(|request| open[&request.search].ticks >= PROBE_AFTER_TICKS);
        late.map(|request| request.to).collect::<Vec<_>>().into_iter().for_each(|peer| self.probe(peer));
        self.abandon_silent_requests();
    }

    pub(crate) fn abandon_silent_requests(&mut self) {
        let Searches { open, requests } = &mut self.searches;
        let is_hopeless =
            |request: &Request| !self.peers.answers(request.to) || open[&request.search].ticks >= SEARCH_TICKS;
        let abandoned: Vec<_> = requests.extract_if(|_, request| is_hopeless(request)).collect();
        for (_, request) in abandoned {
            self.stats.requests_abandoned += 1;
            self.end_request(&request);
        }
    }
}
