//! A pool that reads an image whose index has been tampered with.

use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, Image, ImageId, Volume, VolumeId};
use blockpool_pool::index::{self, ENTRIES, Layout, PAGE_BYTES};
use blockpool_pool::testbed::Testbed;
use std::collections::BTreeMap;
use std::time::Duration;

/// Only these pages, and the last, have content. Each has one block of it, at its start.
const PAGES: [u64; 3] = [0, 1, 126];

fn content(addr: BlockAddr, pages: u64) -> Block {
    let has_content =
        addr.is_multiple_of(ENTRIES) && (PAGES.contains(&(addr / ENTRIES)) || addr / ENTRIES == pages - 1);
    if has_content { Block::split(&(addr + 1).to_le_bytes()).remove(0) } else { Block::ZERO }
}

/// The input is two bytes that choose the image's size, one that says whether the record's digest is forged to fit the
/// header, and then edits of four bytes each. Without a forged digest, every read must be right. One may wait only
/// if the digest is forged or several blocks are damaged. Its host must say so, and answer once the index is sound.
pub fn index(input: &[u8]) {
    let Some((&[size_high, size_low, mode], edits)) = input.split_first_chunk() else { return };
    let (pages, is_forged) = (1 + u64::from(size_high % 80) * 256 + u64::from(size_low), mode % 4 == 0);
    let volume = Volume::new("image", VolumeId(1), pages * PAGE_BYTES);
    let mut used: Vec<u64> = PAGES.into_iter().filter(|page| page + 1 < pages).collect();
    used.push(pages - 1);
    let piece = |page: &u64| (*page, Some(index::listing([content(page * ENTRIES, pages).fingerprint()])));
    let (digest, mut blocks) = index::build(Layout::of(&volume), used.iter().map(piece));
    let sound = BTreeMap::from_iter(blocks.clone());
    edits.as_chunks().0.iter().for_each(|change| edit(&mut blocks, *change));
    let blocks = BTreeMap::from_iter(blocks);
    let damaged = blocks.iter().filter(|(addr, block)| sound[addr] != **block).count();
    let is_forged = is_forged && blocks[&0] != sound[&0];
    let digest = if is_forged { blocks[&0].fingerprint() } else { digest };

    let index = Layout::of(&volume).volume().id;
    let new_bed = || Testbed::new(2, 1 << 20, true, Box::new(move |_, addr| Some(content(addr, pages))));
    let (image, mut bed) = (Image { id: ImageId(1), volume, index: Some(digest) }, new_bed());
    for start in used.iter().chain([&(pages / 2)]).map(|page| page * ENTRIES) {
        bed.array.indexes.insert(index, blocks.clone());
        bed.call(0, |pool, now| pool.read_image(now, 0, 0, &image, start..start + 2));
        bed.run_for(Duration::from_secs(2));
        let may_wait = is_forged || damaged > 1;
        if may_wait && bed.found.is_empty() {
            // The host gives up on the page's home, and may itself have the block that the home lacks.
            bed.run_for(Duration::from_secs(6));
        }
        if may_wait && bed.found.is_empty() {
            assert_eq!(bed.hosts[0].pool.stats().images_awaiting_index, [image.id], "a read that waits is reported");
            if is_forged {
                // No index has this digest.
                bed = new_bed();
                continue;
            }
            bed.array.indexes.insert(index, sound.clone());
            bed.run_for(Duration::from_secs(2));
        }
        let (_, found) = bed.found.pop_front().expect("every read is answered");
        assert!(is_forged || found == [start, start + 1].map(|addr| Some(content(addr, pages))), "at {start}");
    }
}

fn edit(blocks: &mut [(BlockAddr, Block)], [which, kind, place, value]: [u8; 4]) {
    let (target, source) = (usize::from(which) % blocks.len(), usize::from(place) % blocks.len());
    let mut bytes = *blocks[target].1;
    match kind % 5 {
        0 => bytes.fill(0),
        1 => bytes = *blocks[source].1,
        2 => bytes[usize::from(place)] = value,
        3 => bytes[BLOCK_BYTES - 1 - usize::from(place)] = value,
        _ => bytes[..32].copy_from_slice(&blocks[source].1.fingerprint().0),
    }
    blocks[target].1 = Block::new(&bytes);
}
