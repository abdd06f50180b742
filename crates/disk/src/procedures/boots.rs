//! Keeps each disk's own boot together (journal/packs.md). No rule depends on this.
//!
//! The owner records which of the disk's earlier blocks a guest reads when it starts. Once the guest has gone, it copies
//! what those addresses then hold into a pack. At the next start, a block that the pool lacks comes from there.

use super::array::Array;
use super::room;
use crate::interface::output::Output;
use crate::policy::forecast::OP_BLOCKS;
use crate::runtime::signal::race;
use crate::state::boot::{Boot, Chunk, Recording};
use crate::state::disk::{Disk, State};
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange, Fingerprint, Map, Role, Set, Time};
use blockpool_store::{Extent, Pack, PackWriter, Purpose, View};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

/// Long enough for the login too.
const BOOT_SPAN: Duration = Duration::from_secs(300);
/// A Windows login has 156,000 reads in all.
const MOST_READS: usize = 128 << 10;
/// With fewer, a pack would save less than it costs to write.
const LEAST_READS: usize = 64;
/// The same goes for a pack that takes more than one op for so many reads.
const READS_PER_OP: usize = 3;
/// Looking for the pack costs an op, so a guest that hardly misses goes without.
const MISSES_BEFORE_LOOKING: usize = 2;
/// A chunk is read with so many after it.
const CHUNKS_AHEAD: usize = 4;
/// A pack that hangs must not stop reads which the segments could answer.
const LONGEST_WAIT_FOR_CHUNK: Duration = Duration::from_secs(1);
/// A pack is kept while it lacks less than one block in so many. Each that it lacks may cost as much as a chunk.
const LACKING_SHARE: usize = 16;
/// A pack holds at most one part in so many of the host's memory, which also bounds its index there.
const MEMORY_SHARE: usize = 8;
/// The disk stays open for the pack, but no longer than this. After half of it, only blocks at hand are added.
const LONGEST_SAVING: Duration = Duration::from_secs(60);
/// After looking up so many addresses, the task lets the host's guests have a turn.
const LOOKUPS_AT_ONCE: usize = 256;
const PAUSE: Duration = Duration::from_millis(1);

/// A guest needs the blocks of these extents. Long reads fill their ops anyway, and aren't recorded.
pub(crate) fn note_read(disk: &Disk, boot: &mut Boot, extents: &[Extent]) {
    let epoch = match boot {
        Boot::Begun { epoch, .. } => *epoch,
        Boot::Recording { recording, .. } => recording.epoch,
        Boot::None | Boot::Recorded { .. } => return,
    };
    let mut earlier = extents.iter().filter(|extent| extent.content.may_be_from_before(epoch));
    let Some(first) = earlier.next() else { return };
    let range = first.range.start..earlier.next_back().unwrap_or(first).range.end;
    if let Boot::Begun { at, .. } = *boot {
        let recording = Recording { epoch, reads: Vec::new(), misses: 0, pack: None, chunks: Vec::new() };
        *boot = Boot::Recording { recording: recording.into(), task: disk.io.spawn(run(disk.clone(), at)) };
    }
    let reads = &mut boot.recording().expect("it has just begun, if not before").reads;
    if range.end - range.start < OP_BLOCKS && reads.len() < MOST_READS && reads.last() != Some(&range) {
        reads.push(range);
    }
}

/// Brings those of these blocks into memory that the pack has. Each chunk is read only once.
pub(crate) async fn load_from_pack(disk: &Disk, wanted: impl Iterator<Item = Fingerprint>) {
    let Some(chunks) = send_for_chunks(disk, wanted) else { return };
    let have_come = |state: &mut State| {
        let is_loading = |all: &[Chunk]| chunks.iter().any(|it| matches!(all.get(*it), Some(Chunk::Loading { .. })));
        state.boot.recording().is_none_or(|recording| !is_loading(&recording.chunks)).then_some(())
    };
    disk.io.within(LONGEST_WAIT_FOR_CHUNK, disk.until(have_come)).await;
}

fn send_for_chunks(disk: &Disk, wanted: impl Iterator<Item = Fingerprint>) -> Option<BTreeSet<usize>> {
    let mut state = disk.state();
    let recording = state.boot.recording()?;
    recording.misses += 1;
    if recording.misses == MISSES_BEFORE_LOOKING {
        disk.notify();
    }
    let pack = recording.pack.as_ref()?;
    let chunks: BTreeSet<usize> = wanted.filter_map(|fingerprint| pack.chunk_of(&fingerprint)).collect();
    for chunk in chunks.iter().flat_map(|chunk| *chunk..pack.chunks().min(chunk + 1 + CHUNKS_AHEAD)) {
        if let Chunk::Unread = recording.chunks[chunk] {
            let task = disk.io.spawn(load_chunk(disk.clone(), pack.clone(), chunk));
            recording.chunks[chunk] = Chunk::Loading { _task: task };
        }
    }
    Some(chunks)
}

async fn load_chunk(disk: Disk, pack: Rc<Pack>, chunk: usize) {
    let blocks = pack.read(&Array::of(&disk), [chunk], Purpose::GuestRead).await;
    disk.io.stats().blocks_from_array += blocks.len() as u64;
    // Those who wait go on before the pool has had its turn.
    blocks.iter().for_each(|block| _ = disk.memory.store.insert(block, Role::Cached));
    disk.io.output(Output::Keep(blocks));
    disk.change(|state| state.boot.recording().map(|recording| recording.chunks[chunk] = Chunk::Read));
}

async fn run(disk: Disk, began: Time) {
    let guest_has_gone = || disk.until(|state| (!state.has_writer()).then_some(()));
    race(race(disk.io.sleep_until(began + BOOT_SPAN), guest_has_gone()), open_pack(&disk)).await;
    let reads = disk.change(|state| state.boot.end_recording()).unwrap_or_default();
    if let Some(addrs) = worth_packing(&disk, &reads).await {
        drop(reads);
        guest_has_gone().await;
        disk.io.within(LONGEST_SAVING, Box::pin(save(&disk, &addrs))).await;
    }
    disk.change(|state| state.boot = Boot::None);
}

/// Never ends.
async fn open_pack(disk: &Disk) {
    disk.until(|state| (state.boot.recording()?.misses >= MISSES_BEFORE_LOOKING).then_some(())).await;
    let pack = Pack::find(&Array::of(disk), disk.id(), Purpose::GuestRead).await;
    if let Some((pack, recording)) = pack.zip(disk.state().boot.recording()) {
        recording.chunks.resize_with(pack.chunks(), || Chunk::Unread);
        recording.pack = Some(pack.into());
    }
    std::future::pending().await
}

/// In the order of the boot. Blocks that other disks here have read are left out, since the pool will have those.
async fn worth_packing(disk: &Disk, reads: &[BlockRange]) -> Option<Vec<BlockAddr>> {
    let store = &disk.memory.store;
    let most = Pack::MOST_BLOCKS.min(store.capacity_bytes() / MEMORY_SHARE / BLOCK_BYTES);
    let is_private = |it: &Extent| it.content.fingerprint().is_some_and(|it| !store.has_other_reader(&it, disk.id().0));
    let (mut addrs, mut seen, mut spared_reads) = (Vec::new(), Set::default(), 0);
    for part in reads.chunks(LOOKUPS_AT_ONCE) {
        let view = disk.until(|state| state.serving()?.view().cloned()).await;
        for range in part {
            let (extents, before) = (view.locate_cached(range.clone()).unwrap_or_default(), addrs.len());
            let private = extents.into_iter().filter(is_private).map(|extent| extent.range.start);
            addrs.extend(private.filter(|addr| seen.insert(*addr)).take(most - before));
            spared_reads += usize::from(addrs.len() > before);
        }
        disk.io.sleep(PAUSE).await;
    }
    (spared_reads >= LEAST_READS.max(READS_PER_OP * addrs.len() / OP_BLOCKS as usize)).then_some(addrs)
}

async fn save(disk: &Disk, addrs: &[BlockAddr]) -> Option<()> {
    let (array, hurry_from) = (Array::of(disk), disk.io.now() + LONGEST_SAVING / 2);
    let logged = |state: &mut State| {
        let owner = state.serving().filter(|owner| owner.is_logged())?;
        Some((owner.head.epoch, owner.view()?.clone()))
    };
    let ((epoch, view), mut blocks) = (disk.until(logged).await, Vec::new());
    for part in addrs.chunks(LOOKUPS_AT_ONCE) {
        for run in part.chunk_by(|one, next| one + 1 == *next) {
            let extents = view.locate(&array, run[0]..run[0] + run.len() as u64, Purpose::Upkeep).await;
            blocks.extend(extents.into_iter().filter_map(|extent| Some((extent.content.fingerprint()?, extent))));
        }
        disk.io.sleep(PAUSE).await;
    }
    let old = Pack::find(&array, disk.id(), Purpose::Upkeep).await;
    let lacking = blocks.iter().filter(|(it, _)| old.as_ref().is_none_or(|old| old.chunk_of(it).is_none())).count();
    if lacking * LACKING_SHARE <= blocks.len() || !room::is_reserve_whole(disk).await {
        return None;
    }
    let writer = PackWriter::begin(&array, (disk.id(), epoch), disk.config.store, blocks.len(), old.as_ref());
    let mut writer = writer.await.ok()?;
    for group in blocks.chunks(Pack::GROUP_BLOCKS) {
        let view = Some(&view).filter(|_| disk.io.now() < hurry_from);
        writer.append(collect(disk, group, old.as_ref(), view).await).await.ok()?;
    }
    writer.finish().await.ok()
}

/// From memory, or else the old pack, or else the view. It leaves out what none of them gives.
async fn collect(disk: &Disk, wanted: &[(Fingerprint, Extent)], old: Option<&Pack>, view: Option<&View>) -> Vec<Block> {
    let (array, keyed) = (Array::of(disk), |block: Block| (block.fingerprint().key(), block));
    let mut found: Map<u64, Block> =
        wanted.iter().filter_map(|(it, _)| disk.memory.store.peek(it)).map(keyed).collect();
    let lacking = |found: &Map<u64, Block>| Vec::from_iter(wanted.iter().filter(|it| !found.contains_key(&it.0.key())));
    if let Some(old) = old {
        let chunks: BTreeSet<usize> = lacking(&found).into_iter().filter_map(|(it, _)| old.chunk_of(it)).collect();
        found.extend(old.read(&array, chunks, Purpose::Upkeep).await.into_iter().map(keyed));
    }
    if let Some(view) = view {
        let extents = Vec::from_iter(lacking(&found).into_iter().map(|(_, extent)| extent.clone()));
        let read = view.read(&array, &extents, Purpose::Upkeep).await;
        found.extend(read.into_iter().filter_map(|(_, block)| block.ok()).map(keyed));
    }
    wanted.iter().filter_map(|(fingerprint, _)| found.remove(&fingerprint.key())).collect()
}
