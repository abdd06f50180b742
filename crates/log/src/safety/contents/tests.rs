//! The tables, each against a model that is too simple to be wrong.

use super::entries::{Entries, Entry};
use super::maps::FingerprintMap;
use crate::interface::ids::{Epoch, Version};
use crate::policy::backpressure::usage::Usage;
use blockpool_block::{Block, BlockAddr, Store};
use proptest::collection::vec;
use proptest::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

fn version(sequence: u64) -> Version {
    Version { epoch: Epoch(1), sequence }
}

/// Every third is zeros.
fn block(number: u64) -> Block {
    if number.is_multiple_of(3) { Block::ZERO } else { Block::split(&number.to_le_bytes()).remove(0) }
}

/// What a peer hears from an owner.
#[derive(Clone, Debug)]
enum Heard {
    Write(u64),
    Watermark(u64),
}

/// The address of each of an owner's writes, and messages about them that are lost, repeated and reordered.
fn history() -> impl Strategy<Value = (Vec<BlockAddr>, Vec<Heard>)> {
    let heard = prop_oneof![8 => (1..40u64).prop_map(Heard::Write), 1 => (0..30u64).prop_map(Heard::Watermark)];
    (vec(0..12u64, 40), vec(heard, 0..80))
}

proptest! {
    #[test]
    fn a_log_has_the_newest_version_of_each_block_above_the_watermark_in_any_order((addrs, heard) in history()) {
        let (store, usage) = (Store::new(1 << 20), Usage::default());
        let (mut log, mut newest, mut watermark) = (Entries::new(&usage), BTreeMap::new(), 0);
        for heard in heard {
            match heard {
                Heard::Write(number) => {
                    let addr = addrs[number as usize];
                    log.insert(Entry { range: addr..addr + 1, version: version(number), block: store.pin(block(number)) });
                    newest.insert(addr, newest.get(&addr).copied().unwrap_or(0).max(number));
                }
                Heard::Watermark(number) => {
                    log.raise_watermark(version(number));
                    watermark = watermark.max(number);
                }
            }
        }
        newest.retain(|_, number| *number > watermark);

        let held = Vec::from_iter(log.starting_at(0).map(|(run, version, block)| (run.start, version, block.fingerprint())));
        let expected = newest.iter().map(|(addr, number)| (*addr, version(*number), block(*number).fingerprint()));
        prop_assert_eq!(held, Vec::from_iter(expected));
        let by_version = Vec::from_iter(log.oldest_first(Default::default()).map(|entry| entry.version.sequence));
        prop_assert_eq!(by_version, Vec::from_iter(BTreeSet::from_iter(newest.values().copied())));

        let with_content = newest.values().filter(|number| !block(**number).is_zero()).count();
        prop_assert_eq!((usage.size().entries, usage.size().blocks), (newest.len(), with_content));
        drop(log);
        prop_assert_eq!((usage.size().bytes(), store.pinned_bytes()), (0, 0));
    }

    #[test]
    fn so_it_has_when_trims_overlap(trims in vec((0..40u64, 1..20u64, 1..12u64), 0..30), watermark in 0..6u64) {
        let (store, mut log, mut newest) = (Store::new(1 << 20), Entries::new(&Usage::default()), BTreeMap::new());
        for (start, blocks, number) in trims {
            let range = start..start + blocks;
            log.insert(Entry { range: range.clone(), version: version(number), block: store.pin(Block::ZERO) });
            for addr in range.filter(|_| number > watermark) {
                newest.insert(addr, newest.get(&addr).copied().unwrap_or(0).max(number));
            }
        }
        log.raise_watermark(version(watermark));
        let held = log.starting_at(0).flat_map(|(run, version, _)| run.map(move |addr| (addr, version.sequence)));
        prop_assert_eq!(BTreeMap::from_iter(held), newest);
        prop_assert_eq!(log.size().entries, log.oldest_first(Default::default()).count());
    }

    #[test]
    fn a_fingerprint_map_forgets_only_when_shrunk_and_is_never_wrong(
        changes in vec((0..200u64, proptest::option::of(1..50u64)), 0..150),
        room in 0..3000usize,
    ) {
        let (mut map, mut model) = (FingerprintMap::default(), BTreeMap::new());
        for (addr, content) in changes {
            if let Some(fingerprint) = content.map(|number| block(number).fingerprint()) {
                map.insert(addr, fingerprint);
                model.insert(addr, fingerprint);
            } else {
                let (range, mut removed) = (addr..addr + 1 + addr % 3 * 20, Vec::new());
                map.remove(range.clone(), |fingerprint| removed.push(fingerprint));
                prop_assert_eq!(removed, Vec::from_iter(range.filter_map(|addr| model.remove(&addr))));
            }
        }
        prop_assert_eq!(&BTreeMap::from_iter(map.starting_at(0)), &model);
        map.shrink_to(room);
        prop_assert!(map.bytes() <= room);
        for addr in 0..200 {
            prop_assert!(map.get(addr).is_none_or(|fingerprint| model.get(&addr) == Some(&fingerprint)));
        }
    }
}

#[test]
fn a_fingerprint_map_keeps_nothing_of_what_it_has_removed() {
    let mut map = FingerprintMap::default();
    (0..1000).for_each(|n| map.insert(32 * n, block(1).fingerprint()));
    map.remove(0..32_000, |_| ());
    assert_eq!(map.bytes(), 0);
}
