//! A saved log's pages (R27), and the choice among logs.

use blockpool_block::{BLOCK_BYTES, Block, Volume, VolumeId};
use blockpool_log::saved::{Content, Head, Seen, choose, pages};
use blockpool_log::{Epoch, Version};

const FILE: VolumeId = VolumeId(1);

/// The input is tried as a script that damages a file, as a header under a true hash, and as what hosts say of their logs.
pub fn saved_log(input: &[u8]) {
    damage(input);

    let body = &Block::split(&[&[0; 32], input].concat())[0][32..].to_vec();
    let hash = blake3::hash(&[&FILE.0.to_le_bytes()[..], &[0; 8], body].concat());
    let forged = read(&[Block::split(&[hash.as_bytes(), &body[..]].concat()).remove(0)]);
    assert!(
        forged.is_some() || !input.starts_with(&[1, 0, 0, 1, 0]),
        "the format has changed, and this target has not"
    );
    let merged = Content::merge(forged);
    assert!(merged.entries.is_sorted_by(|(a, ..), (b, ..)| a.end <= b.start));

    if let Ok((seen, heads)) = postcard::from_bytes::<(Vec<Seen>, Vec<Head>)>(input) {
        let chosen = choose(&seen, &heads).logs;
        assert!(chosen.iter().all(|number| heads[*number].epoch == heads[chosen[0]].epoch));
    }
}

/// A damaged file gives the log that was written, or none.
fn damage(input: &[u8]) {
    let Some((&entries, script)) = input.split_first() else { return };
    let entry = |number: u8| {
        let (start, block) = (u64::from(number) * 8, Block::new(&[number % 4; BLOCK_BYTES]));
        let version = Version { epoch: Epoch(1), sequence: start + 1 };
        (start..start + if block.is_zero() { 5 } else { 1 }, version, block)
    };
    let (log, mut blocks) =
        (Content { watermark: Version::default(), entries: (0..entries).map(entry).collect() }, Vec::new());
    pages::append(FILE, &mut blocks, &log);
    assert!(read(&blocks).is_some());
    for &[kind, first, second] in script.as_chunks().0.iter().take(3) {
        let [at, other] = [first, second].map(|number| usize::from(number) % blocks.len());
        match kind % 4 {
            0 => blocks[at] = blocks[other].clone(),
            1 => blocks[at] = Block::ZERO,
            2 => blocks.truncate(at + 1),
            _ => {
                let mut bytes = blocks[at].to_vec();
                bytes[usize::from(second)] ^= kind;
                blocks[at] = Block::split(&bytes).remove(0);
            }
        }
    }
    assert!(read(&blocks).is_none_or(|found| found.entries == log.entries && found.watermark == log.watermark));
}

fn read(blocks: &[Block]) -> Option<Content> {
    let file = Volume::new("saved", FILE, (blocks.len() * BLOCK_BYTES) as u64);
    let mut reader = pages::Reader::new(&file, 0);
    while let Some(range) = reader.wanted() {
        reader.take(blocks.get(range.start as usize..range.end as usize).unwrap_or_default());
    }
    reader.finish()
}
