//! The content store keeps its bound, its pins and its popular blocks.

use blockpool_block::{BLOCK_BYTES, Block, Random, Residence, Role, STORED_BLOCK_BYTES, Store, Time};
use std::collections::BTreeSet;
use std::time::Duration;

fn block(number: u64) -> Block {
    let mut bytes = [1; BLOCK_BYTES];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    Block::new(&bytes)
}

fn has(store: &Store, number: u64) -> bool {
    store.peek(&block(number).fingerprint()).is_some()
}

#[test]
fn equal_pins_share_a_block_that_goes_with_the_last() {
    let store = Store::new(0);
    let (first, second) = (store.pin(block(1)), store.pin(block(1)));
    assert_eq!(store.pinned_bytes(), BLOCK_BYTES);
    drop(first);
    assert!(has(&store, 1));
    drop(second);
    assert!(!has(&store, 1));
}

#[test]
fn a_scan_that_reads_each_block_in_halves_evicts_only_itself() {
    for role in [Role::Primary, Role::Cached] {
        let store = Store::new(100 * STORED_BLOCK_BYTES);
        for number in 0..2000 {
            store.insert(&block(number), role);
            let users = if number < 50 { [1, 2] } else { [3, 3] };
            users.iter().for_each(|user| drop(store.get(&block(number).fingerprint(), *user)));
        }
        assert!((0..50).all(|number| has(&store, number)));
    }
}

#[test]
fn copies_fill_free_memory_and_give_it_back() {
    let store = Store::new(800 * STORED_BLOCK_BYTES);
    (0..2000).for_each(|number| _ = store.insert(&block(number), Role::Cached));
    assert_eq!(store.clean_bytes(Role::Cached), 800 * BLOCK_BYTES);
    (2000..2700).for_each(|number| _ = store.insert(&block(number), Role::Primary));
    assert_eq!((store.clean_bytes(Role::Cached), store.room_blocks()), (100 * BLOCK_BYTES, 0));
    assert!(store.take_evicted().is_empty());
    store.insert(&block(2700), Role::Primary);
    assert_eq!(store.take_evicted().len(), 1);
}

#[test]
fn any_mix_of_calls_keeps_the_bound_and_every_pin() {
    let (store, mut random, mut pins) = (Store::new(64 * STORED_BLOCK_BYTES), Random::new(1), Vec::new());
    let blocks: Vec<Block> = (0..200).map(block).chain([Block::ZERO]).collect();
    for user in 0..100_000 {
        let block = &blocks[random.below(blocks.len() as u64) as usize];
        match random.below(7) {
            0 => _ = store.insert(block, Role::Primary),
            1 if user % 2 == 0 => store.insert_awaited(block),
            1 => _ = store.insert(block, Role::Cached),
            2 => store.demote(block.fingerprint().key()),
            3 => assert!(store.get(&block.fingerprint(), user).is_none_or(|found| found == *block)),
            4 => store.set_log_overhead_bytes(random.below(50_000) as usize),
            _ if pins.len() < random.below(40) as usize + 1 => pins.push(store.pin(block.clone()).clone()),
            _ => drop(pins.swap_remove(random.below(pins.len() as u64) as usize)),
        }
        assert!(store.used_bytes() <= store.capacity_bytes());
        assert!(pins.iter().all(|pin| store.peek(&pin.fingerprint()).is_some()));
    }
}

#[test]
fn blocks_that_were_given_up_count_as_room_and_go_first_unless_they_are_wanted_again() {
    let store = Store::new(800 * STORED_BLOCK_BYTES);
    let key = |number| block(number).fingerprint().key();
    (0..700).for_each(|number| _ = store.insert(&block(number), Role::Primary));
    store.get(&block(300).fingerprint(), 1);
    (300..400).for_each(|number| _ = store.give_up(key(number)));
    assert!((0..700).all(|number| has(&store, number)));
    assert_eq!(store.room_blocks(), 99, "one has a reader");
    store.get_for_search(&block(301).fingerprint(), 2);
    store.insert(&block(302), Role::Primary);
    (1000..1197).for_each(|number| _ = store.insert(&block(number), Role::Cached));
    assert_eq!(store.take_discarded(), (303..400).map(key).collect::<Vec<_>>());
    assert!((0..303).chain(400..700).chain(1000..1197).all(|number| has(&store, number)));
    assert!(store.take_evicted().is_empty());
}

#[test]
fn any_mix_with_giving_up_keeps_the_bound_and_tells_of_each_primary_that_goes() {
    let (store, mut random, mut pins) = (Store::new(64 * STORED_BLOCK_BYTES), Random::new(1), Vec::new());
    let (blocks, mut listed) = ((0..100).map(block).collect::<Vec<_>>(), BTreeSet::new());
    for user in 0..100_000 {
        let block = &blocks[random.below(blocks.len() as u64) as usize];
        let key = block.fingerprint().key();
        match random.below(10) {
            0 | 1 => listed.extend(store.insert(block, Role::Primary).then_some(key)),
            2 => _ = store.insert_prefetched(block, Role::Cached),
            3 => {
                store.demote(key);
                listed.remove(&key);
            }
            4 => _ = store.get_for_search(&block.fingerprint(), user),
            5 => store.set_log_overhead_bytes(random.below(50_000) as usize),
            6 | 7 => _ = store.give_up(key),
            _ if pins.len() < random.below(40) as usize + 1 => pins.push(store.pin(block.clone())),
            _ => drop(pins.swap_remove(random.below(pins.len() as u64) as usize)),
        }
        let evicted = store.take_evicted().into_iter().map(|block| block.fingerprint().key());
        assert!(evicted.chain(store.take_discarded()).all(|key| listed.remove(&key)));
        assert_eq!(listed, store.primary_keys(0, usize::MAX).into_iter().flatten().collect());
        assert!(store.used_bytes() <= store.capacity_bytes());
        assert!(pins.iter().all(|pin| store.peek(&pin.fingerprint()).is_some()));
    }
}

#[test]
fn blocks_used_once_outlast_a_scan_but_not_for_ever() {
    let store = Store::new(1000 * STORED_BLOCK_BYTES);
    let scan =
        |numbers: std::ops::Range<u64>| numbers.for_each(|number| _ = store.insert(&block(number), Role::Primary));
    scan(0..5000);
    assert!((0..500).all(|number| has(&store, number)));
    store.set_time(Time::default() + Duration::from_secs(2 * 3600));
    scan(5000..5700);
    assert!((5000..5700).all(|number| has(&store, number)));
}

#[test]
fn residents_keep_the_bound_through_any_mix_of_calls_and_more_reviews_than_their_counter_holds() {
    let (store, mut random, mut pins) = (Store::new(64 * STORED_BLOCK_BYTES), Random::new(1), Vec::new());
    let blocks: Vec<Block> = (0..100).map(block).collect();
    for _ in 0..700_000 {
        let block = &blocks[random.below(blocks.len() as u64) as usize];
        match random.below(9) {
            0 => _ = store.insert(block, Role::Primary),
            1 => _ = store.insert(block, Role::Cached),
            2 => store.demote(block.fingerprint().key()),
            3 => _ = store.give_up(block.fingerprint().key()),
            4 => {
                let residence = [Residence::Spare, Residence::Essential][random.below(2) as usize];
                store.make_resident([block.fingerprint()].iter(), residence, store.resident_limit_blocks());
            }
            5 => store.review_residents(),
            6 if random.below(2) == 0 => store.retire_spare_residents(random.below(64) as usize, 1),
            6 => _ = store.retire_residents(usize::from(random.below(20) == 0)),
            _ if pins.len() < random.below(70) as usize % 63 + 1 => pins.push(store.pin(block.clone())),
            _ => drop(pins.swap_remove(random.below(pins.len() as u64) as usize)),
        }
        drop((store.take_evicted(), store.take_discarded()));
        assert!(store.used_bytes() <= store.capacity_bytes());
    }
    pins.clear();
    store.review_residents();
    assert!(!store.retire_residents(65));
    assert_eq!(store.resident_blocks(), 0);
}
