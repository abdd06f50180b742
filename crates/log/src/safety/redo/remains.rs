//! Carries the writes that are sound in a damaged redo log over to the one that replaces it (R18).
//!
//! Only an owner may write the volume, since a command can't be fenced. But nobody uses the new redo log before it has
//! its name. So the command logs those writes there, and the next owner applies them like any others.

use super::careful_read::read_carefully;
use super::first_blocks::first_blocks_up_to;
use super::{BlockMap, Ending, Key, Layout, Note, NotedMap, Place, Position, Ring, Unapplied};
use blockpool_block::{Block, BlockAddr, BlockRange};
use std::collections::BTreeMap;

type Entries = Vec<(BlockRange, Place)>;
/// Blocks to write, each run with its address.
type Runs = Vec<(BlockAddr, Vec<Block>)>;

pub struct Remains {
    /// Of the damaged redo log.
    layout: Layout,
    /// Each has entries from one stripe, in order of address, and takes one read and one write.
    batches: Vec<Entries>,
}

impl Remains {
    /// Later layers overwrite earlier ones. None if all are empty.
    pub(super) fn new(layout: Layout, layers: &[Unapplied]) -> Option<Remains> {
        let mut batches = Vec::new();
        for layer in layers {
            let mut stripes: BTreeMap<Position, Entries> = BTreeMap::new();
            for (run, place) in layer.starting_at(0) {
                stripes.entry(layout.stripe_start(place.position)).or_default().push((run, place));
            }
            batches.extend(stripes.into_values());
        }
        (!batches.is_empty()).then_some(Remains { layout, batches })
    }

    /// Like [`first_blocks`](super::first_blocks()), in runs. `read` is of the damaged redo log, whose bad blocks are left out.
    /// The flag is false if the new ring had no room for all.
    pub async fn carry_over<E>(
        &self,
        (layout, key, listed): (Layout, Key, &BlockMap),
        read: impl AsyncFn(BlockRange) -> Result<Vec<Block>, E>,
    ) -> Result<(Runs, bool), E> {
        let mut ring = Ring::new(layout, Note::first(layout, key, NotedMap::default()), 0, None);
        let (mut runs, mut has_room) = (Vec::new(), true);
        for entries in &self.batches {
            let changes = self.sound_blocks(entries, &read).await?;
            let changes = changes.iter().map(|(run, block)| (run.clone(), block));
            // These versions are of epoch 0, and so come before every owner's.
            let batch = ring.encode(&[], changes, ring.end().version.next(), Ending::Whole);
            has_room = batch.blocks.len() as u64 <= ring.free_blocks();
            if !has_room {
                break;
            }
            runs.push((layout.address(batch.start), batch.blocks));
            ring.header_flushed(batch.last_header, batch.end);
            ring.extend_to(batch.end);
        }
        // An owner allocates the reserve only with a ring's first batch.
        let reserve = layout.reserve().start + ring.end().position..layout.reserve().end;
        if !reserve.is_empty() {
            runs.push((reserve.start, reserve.map(|_| Block::ZERO).collect()));
        }
        let first = first_blocks_up_to(layout, key, listed, ring.end().version).into_iter();
        Ok((first.map(|(addr, block)| (addr, vec![block])).chain(runs).collect(), has_room))
    }

    async fn sound_blocks<E>(
        &self,
        entries: &Entries,
        read: &impl AsyncFn(BlockRange) -> Result<Vec<Block>, E>,
    ) -> Result<Vec<(BlockRange, Block)>, E> {
        let addresses = || entries.iter().map(|(_, place)| self.layout.address(place.position));
        let (Some(first), Some(last)) = (addresses().min(), addresses().max()) else { return Ok(Vec::new()) };
        let blocks = read_carefully(first..last + 1, read).await?;
        let sound = |((run, place), addr): (&(BlockRange, Place), BlockAddr)| {
            let block = if place.is_zeros() { Block::ZERO } else { blocks[(addr - first) as usize].clone() };
            (block.fingerprint() == place.fingerprint).then(|| (run.clone(), block))
        };
        Ok(entries.iter().zip(addresses()).filter_map(sound).collect())
    }
}
