use super::*;
use proptest::prelude::*;
use std::collections::BTreeMap;

type Stored = BTreeMap<BlockAddr, Block>;

fn layout(pages: u64) -> Layout {
    Layout::of(&Volume::new("image", VolumeId(7), pages * PAGE_BYTES - 1))
}

fn piece(page: u64) -> Block {
    piece_of(&(page + 1).to_le_bytes())
}

fn store(layout: Layout, pages: impl IntoIterator<Item = u64>) -> (Fingerprint, Stored) {
    let (digest, blocks) = build(layout, pages.into_iter().map(|page| (page, Some(piece(page)))));
    (digest, blocks.into_iter().collect())
}

fn find(layout: Layout, digest: Fingerprint, stored: &Stored, page: u64) -> Option<Block> {
    let mut found: Option<Block> = None;
    for node in (0..=layout.header().level).rev().map(|level| Node::above(page, level)) {
        let expected = found.map_or(digest, |parent| entry(&parent, node.number));
        let block = stored.get(&layout.addr(node)).filter(|_| expected != Fingerprint::ZERO);
        let block = block.cloned().unwrap_or(Block::ZERO);
        found = Some(layout.verifies(node, expected, &block).then_some(block)?);
    }
    found
}

/// Sizes on both sides of those at which the tree gains a level, with some pages that aren't zeros.
fn images() -> impl Strategy<Value = (u64, Vec<u64>)> {
    let sizes = prop_oneof![1..4_u64, 125..132_u64, 127 * 128 - 2..129 * 128_u64];
    let pages = |size| prop::collection::btree_set(prop_oneof![0..size, Just(size - 1)], 1..=size.min(20) as usize);
    sizes.prop_flat_map(move |size| (Just(size), pages(size).prop_map(Vec::from_iter)))
}

#[test]
fn an_index_is_at_most_eight_thousandths_of_its_image_and_two_blocks() {
    for pages in (1..40_000).chain([81_920, 1 << 21, 1 << 25]) {
        let limit = pages * PAGE_BYTES * 8 / 1000 + if pages < 160 { 2 * BLOCK_BYTES as u64 } else { 0 };
        assert!(layout(pages).volume().size_bytes <= limit, "{pages} pages");
    }
}

#[test]
fn zeros_take_no_room() {
    assert_eq!(store(layout(1 << 20), []).1.len(), 1);
    assert_eq!(store(layout(1 << 20), [12_345]).1.len(), 4);
}

#[test]
fn a_header_of_another_version_or_image_is_refused_even_with_its_own_digest() {
    let ours = layout(10);
    let header = store(ours, [1]).1[&0].clone();
    let mut later = *header;
    later[BLOCK_BYTES - ENTRY_BYTES..].copy_from_slice(&ours.header_fields(VERSION + 1));
    let verifies = |layout: Layout, header: &Block| layout.verifies(layout.header(), header.fingerprint(), header);
    assert!(verifies(ours, &header));
    assert!(!verifies(ours, &Block::new(&later)));
    assert!(!verifies(Layout { image: VolumeId(8), ..ours }, &header));
    assert!(!verifies(layout(11), &header));
    assert!(!verifies(ours, &Block::ZERO));
}

proptest! {
    #[test]
    fn every_page_finds_its_own_piece((size, pages) in images(), other: u64) {
        let (digest, stored) = store(layout(size), pages.iter().copied());
        prop_assert!(stored.keys().all(|addr| addr * (BLOCK_BYTES as u64) < layout(size).volume().size_bytes));
        for page in pages.iter().copied().chain([other % size, size - 1]) {
            let expected = if pages.contains(&page) { piece(page) } else { Block::ZERO };
            prop_assert_eq!(find(layout(size), digest, &stored, page), Some(expected));
        }
    }

    #[test]
    fn a_block_that_is_lost_or_misplaced_silences_the_pages_below_it_and_no_others(
        (size, pages) in images(),
        [victim, source]: [prop::sample::Index; 2],
        is_lost: bool,
    ) {
        let (digest, mut stored) = store(layout(size), pages.iter().copied());
        let addrs: Vec<BlockAddr> = stored.keys().copied().collect();
        let (victim, source) = (*victim.get(&addrs), stored[source.get(&addrs)].clone());
        let wrong = if is_lost || source == stored[&victim] { Block::ZERO } else { source };
        stored.insert(victim, wrong);
        for page in pages {
            let mut path = (0..=layout(size).header().level).map(|level| layout(size).addr(Node::above(page, level)));
            let expected = path.all(|addr| addr != victim).then(|| piece(page));
            prop_assert_eq!(find(layout(size), digest, &stored, page), expected);
        }
    }
}
