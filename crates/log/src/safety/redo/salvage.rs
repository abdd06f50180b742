//! Finds out what a damaged redo log still says of the blocks that its guest has written (R18).
//!
//! Each header is taken on its own hash, and damage to one hides no other. A linked clone's volume shows every block that
//! was applied, except those that were set to zeros. So its map needs only the note's, and the chain's zeros.

use super::batch::Header;
use super::careful_read::read_carefully;
use super::outline::Outline;
use super::{BlockMap, Damage, Layout, NOTES, Note, Place, Point, Position, Remains, Unapplied};
use crate::Version;
use blockpool_block::{Block, BlockAddr, BlockRange, Fingerprint};
use std::collections::BTreeSet;
use std::ops::Range;

/// The search ends after this many stripes in a row that have no header: 3 MiB of the usual ring.
const MOST_EMPTY_STRIPES: usize = 8;
/// Or after this many, while the note says that more was logged.
const MOST_EMPTY_STRIPES_BEFORE_MARK: usize = 128;
const PIECE_BLOCKS: u64 = 256;

#[derive(Default)]
pub struct Salvaged {
    pub listed: BlockMap,
    /// The note's map is sound. Without it, nothing says which blocks were set to zeros before that note.
    pub has_map: bool,
    /// None if the volume lacks no write that is still there, or if applying those could undo a drain.
    pub remains: Option<Remains>,
}

/// What is kept of a header.
struct Part {
    /// Of the header and its data.
    positions: Range<Position>,
    previous: [u8; blake3::OUT_LEN],
    hash: [u8; blake3::OUT_LEN],
    after: Version,
    through: Version,
    ends_batch: bool,
    entries: Vec<(BlockRange, Place)>,
    /// The blocks that a lost header had, and whose content nothing confirms. Their fingerprints match no data.
    unconfirmed: Vec<(BlockRange, Place)>,
    /// Of the header before.
    outline: Option<Outline>,
}

/// `logged` is the record's mark. It goes round bad sectors, and fails if the redo log can't be read at all.
/// `read_volume` gives a block of the disk's volume, if it can.
pub async fn salvage<E>(
    layout: Layout,
    disk_blocks: u64,
    logged: Version,
    read: impl AsyncFn(BlockRange) -> Result<Vec<Block>, E>,
    read_volume: impl AsyncFn(BlockAddr) -> Option<Block>,
) -> Result<Salvaged, E> {
    let notes = read_carefully(NOTES, &read).await?;
    let Ok((note, _)) = Note::newest(&notes) else { return Ok(Salvaged::default()) };
    if (note.first_ring_blocks, note.long_ring_blocks) != (layout.first_ring_blocks, layout.long_ring_blocks) {
        return Ok(Salvaged::default());
    }
    let map = map_of(&note, layout, disk_blocks, &read).await?;
    let has_map = map.is_ok();
    let mut listed = map.or_else(|_| BlockMap::of_note_alone(&note.map, disk_blocks)).unwrap_or_default();

    let (mut chain, mut has_rebuilt, mut has_gap) = (Vec::new(), false, false);
    let stretches = note.stretches.iter().map(|stretch| (stretch.start, stretch.end.position));
    for (start, end) in stretches.chain([(note.start, Position::MAX)]) {
        let end = end.min(start.position + layout.at(start.position).ring_blocks());
        let (mut parts, mut position, mut empty_stripes) = (Vec::new(), start.position, 0);
        let patience = |last: Option<&Part>| match last.map_or(start.version, |part| part.through) < note.logged {
            true => MOST_EMPTY_STRIPES_BEFORE_MARK,
            false => MOST_EMPTY_STRIPES,
        };
        while position < end && empty_stripes < patience(parts.last()) {
            let (stripe_end, parts_before) = (layout.stripe_end(position).min(end), parts.len());
            let first = layout.address(position);
            let blocks = read_carefully(first..first + (stripe_end - position), &read).await?;
            parts.extend((position..).zip(&blocks).filter_map(|(at, block)| Part::decode(&note, layout, at, block)));
            empty_stripes = if parts.len() == parts_before { empty_stripes + 1 } else { 0 };
            position = stripe_end;
        }
        // The first header of a batch that never counted is erased on purpose (R17). Such a batch is left out first.
        let mut tip = start;
        for part in of_this_chain(parts, start, [logged, note.logged]) {
            if part.previous != tip.hash {
                let outlined = part.outline.as_ref().map(|outline| (outline, part.positions.start, part.previous));
                let rebuilt = Part::rebuild((layout, disk_blocks), tip, outlined, &read, &read_volume).await?;
                has_rebuilt |= rebuilt.is_some();
                has_gap |= rebuilt.is_none();
                chain.extend(rebuilt);
            }
            tip = Point { position: part.positions.end, hash: part.hash, version: part.whole_up_to() };
            chain.push(part);
        }
        if start == note.start {
            let outlined = note.outline.as_ref().map(|(outline, end)| (outline, end.position, end.hash));
            let rebuilt = Part::rebuild((layout, disk_blocks), tip, outlined, &read, &read_volume).await?;
            has_rebuilt |= rebuilt.is_some();
            chain.extend(rebuilt);
        }
        has_gap |= note.stretches.iter().any(|stretch| stretch.start == start && stretch.end.hash != tip.hash);
    }
    // A later note may have had the applied mark of a drain.
    let slots = layout.at(note.start.position).note_slots().map(|slot| &notes[slot as usize]);
    let may_lack_note = slots.iter().any(|it| note.may_have_been_followed_by(it, logged) && !note.is_repeated_by(it));
    for part in &mut chain {
        // An earlier version is better than none, but must not replace one that may have been drained.
        if may_lack_note || part.after < logged && part.through > note.logged {
            part.entries.append(&mut part.unconfirmed);
        }
        part.entries.retain(|(run, _)| !run.is_empty() && run.end <= disk_blocks);
        part.entries.iter().filter(|(_, place)| place.is_zeros()).for_each(|(run, _)| listed.insert(run.clone()));
    }
    // A lost note's applied mark isn't needed if every header's addresses are known, since an owner would follow such a
    // chain from this note too.
    let reaches_marks = chain.last().is_some_and(|last| last.whole_up_to() >= logged.max(note.logged));
    let is_safe = !may_lack_note || has_rebuilt && !has_gap && reaches_marks;
    let remains = remains_of(&note, layout, logged, past_old_copy(&note, logged, &chain)).filter(|_| is_safe);
    Ok(Salvaged { listed, has_map, remains })
}

/// If batches are missing that the record's mark covers and the note's doesn't, all before them may be an old copy, whose
/// original was drained since. An owner may have put a batch on top of that copy (R34).
fn past_old_copy<'a>(note: &Note, logged: Version, chain: &'a [Part]) -> &'a [Part] {
    let lacks_batches_before = |index: &usize| {
        let reached = chain[..*index].last().map_or(note.logged, Part::whole_up_to).max(note.logged);
        reached < chain.get(*index).map_or(logged, |next| next.after.min(logged))
    };
    &chain[(0..=chain.len()).rfind(lacks_batches_before).unwrap_or(0)..]
}

/// Leaves out what the note knows to be applied. A lost header may have had a later write of such a block, which is drained.
fn remains_of(note: &Note, layout: Layout, logged: Version, chain: &[Part]) -> Option<Remains> {
    let flushed = chain.iter().map(|part| part.after).fold(logged.max(note.logged), Version::max);
    let has_whole_tail = chain.last()?.ends_batch;
    // The last batch may be torn. It is kept apart, so that a block which never landed hides no earlier version.
    let mut layers: [Unapplied; 2] = Default::default();
    for part in chain.iter().filter(|part| part.through > note.applied && (part.through <= flushed || has_whole_tail)) {
        let layer = &mut layers[usize::from(part.through > flushed)];
        part.entries.iter().for_each(|(run, place)| layer.insert(run.clone(), *place, part.after, |_| ()));
    }
    Remains::new(layout, &layers)
}

/// The newest note's map, which lists all that has been drained. An owner may be at work, and rarely makes this fail.
pub async fn noted_map<E>(
    layout: Layout,
    disk_blocks: u64,
    read: impl AsyncFn(BlockRange) -> Result<Vec<Block>, E>,
) -> Result<Result<BlockMap, Damage>, E> {
    match Note::newest(&read_carefully(NOTES, &read).await?) {
        Ok((note, _)) => map_of(&note, layout, disk_blocks, &read).await,
        Err(damage) => Ok(Err(damage)),
    }
}

async fn map_of<E>(
    note: &Note,
    layout: Layout,
    disk_blocks: u64,
    read: &impl AsyncFn(BlockRange) -> Result<Vec<Block>, E>,
) -> Result<Result<BlockMap, Damage>, E> {
    let (range, mut records) = (note.map.records.range(layout.at(note.start.position)).unwrap_or_default(), Vec::new());
    for start in range.clone().step_by(PIECE_BLOCKS as usize) {
        records.extend(read_carefully(start..range.end.min(start + PIECE_BLOCKS), read).await?);
    }
    Ok(BlockMap::decode(&note.map, &records, disk_blocks))
}

impl Part {
    fn decode(note: &Note, layout: Layout, position: Position, block: &Block) -> Option<Part> {
        let (header, hash) = Header::decode(&note.key, layout, position, block)?;
        let Header { previous, after, through, ends_batch, .. } = header;
        let (positions, entries) = (position..header.end(), header.entries().collect());
        let (unconfirmed, outline) = (Vec::new(), header.outline);
        Some(Part { positions, previous, hash, after, through, ends_batch, entries, unconfirmed, outline })
    }

    fn whole_up_to(&self) -> Version {
        if self.ends_batch { self.through } else { self.after }
    }

    /// The part that has this outline, end and hash, if that alone is missing after `tip`.
    async fn rebuild<E>(
        (layout, disk_blocks): (Layout, u64),
        tip: Point,
        outlined: Option<(&Outline, Position, [u8; blake3::OUT_LEN])>,
        read: &impl AsyncFn(BlockRange) -> Result<Vec<Block>, E>,
        read_volume: &impl AsyncFn(BlockAddr) -> Option<Block>,
    ) -> Result<Option<Part>, E> {
        let Point { position, hash: previous, .. } = tip;
        let Some((outline, end, hash)) = outlined.filter(|(it, end, _)| position + 1 + it.data_blocks() == *end) else {
            return Ok(None);
        };
        let (&Outline { after, through, ends_batch, .. }, positions) = (outline, position..end);
        let (entries, unconfirmed) = Default::default();
        let part = Part { positions, previous, hash, after, through, ends_batch, entries, unconfirmed, outline: None };
        let (mut in_ring, mut on_volume) = (Vec::new(), Vec::new());
        for range in layout.addresses(position + 1..end) {
            in_ring.extend(read_carefully(range, read).await?.iter().map(Block::fingerprint));
        }
        let lost = Fingerprint::of(b"a block whose fingerprint is lost");
        let mut confirmed = outline.confirm((position, &previous), &in_ring, &[]);
        if confirmed.is_none() {
            for addr in outline.addresses() {
                let block = if addr < disk_blocks { read_volume(addr).await } else { None };
                on_volume.push(block.map_or(lost, |block| block.fingerprint()));
            }
            confirmed = outline.confirm((position, &previous), &in_ring, &on_volume);
        }
        if let Some(fingerprints) = confirmed {
            return Ok(Some(Part { entries: outline.entries(position, fingerprints.into_iter().map(Some)), ..part }));
        }
        // The volume keeps a block that it has in common with the ring, or that it can't show. No data block is zeros.
        let kept = in_ring.iter().zip(on_volume).map(|(in_ring, on_volume)| {
            (on_volume == lost || on_volume == *in_ring && on_volume != Fingerprint::ZERO).then_some(on_volume)
        });
        let entries = outline.entries(position, kept.clone());
        let unconfirmed = outline.entries(position, kept.map(|kept| kept.is_none().then_some(lost)));
        Ok((after == tip.version).then_some(Part { entries, unconfirmed, ..part }))
    }
}

/// Leaves out what remains of batches that never counted, since a later drain has vouched for the disk without them.
/// A part belongs to the chain if it links to the last one, if a mark names its batch, or if it follows a lost batch.
fn of_this_chain(parts: Vec<Part>, start: Point, marks: [Version; 2]) -> impl Iterator<Item = Part> {
    let counted = BTreeSet::from_iter(parts.iter().map(|part| part.after).chain(marks));
    let (mut hash, mut version) = (start.hash, start.version);
    parts.into_iter().filter(move |part| {
        let is_counted = part.through > start.version && part.through >= version && counted.contains(&part.through);
        let belongs = part.previous == hash || is_counted || part.after > version;
        if belongs {
            (hash, version) = (part.hash, part.through);
        }
        belongs
    })
}
