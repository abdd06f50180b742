//! The images and disks that a trial begins with.

use super::coverage::Sightings;
use super::delete::{Deleted, Deletion};
use super::failover::Outage;
use super::lost_etcd::SavedLog;
use super::plan::Plan;
use super::power_cut::Remains;
use crate::cluster::{Blocks, Cluster};
use crate::content::{self, CELLS_PER_BLOCK, Cell, Value};
use crate::dice::Dice;
use crate::history::{History, Moment};
use crate::queue::Nanos;
use crate::redo_format::{Geometry, Listing};
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, DiskId, Image, ImageId, Set, Volume, VolumeName};
use blockpool_log::{CloneOrigin, Record, Revised, redo};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

/// How many different blocks recur in images and writes.
pub const COMMON_BLOCKS: u64 = 24;

/// What a disk's origin is, and what its volume begins with (R24).
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// The volume has all of the content, and every block is listed.
    Adopted,
    Blank,
    /// The array has cloned the image.
    WholeClone,
    LinkedClone,
    /// A linked clone on storage that has been used before.
    LinkedCloneOnGarbage,
}

use Kind::*;

impl Kind {
    /// Those listed twice are twice as likely.
    #[rustfmt::skip]
    pub const ALL: &[Kind] = &[
        Adopted, Adopted, Blank, Blank, WholeClone, WholeClone, WholeClone, LinkedClone, LinkedCloneOnGarbage,
        LinkedCloneOnGarbage,
    ];
    pub const WITH_ORIGIN: &[Kind] = Kind::ALL.split_at(2).1;

    pub fn is_linked(self) -> bool {
        matches!(self, Kind::LinkedClone | Kind::LinkedCloneOnGarbage)
    }
}

pub struct Disk {
    pub id: DiskId,
    pub kind: Kind,
    pub volume: VolumeName,
    pub redo_log: Volume,
    pub geometry: Geometry,
    /// The blocks of the redo log that hosts have written, and have not given back.
    pub allocated: BTreeSet<BlockAddr>,
    pub image: Option<Image>,
    /// The parts that guests use. Disks are large and sparse, so that these fall in different pages and regions.
    pub extents: Vec<Range<Cell>>,
    first_content: Rc<Blocks>,
    pub first_listed: Listing,
    /// The blocks that guests have sent writes for.
    pub written: Set<BlockAddr>,
    pub history: History,
    /// For handshakes while etcd is down, and drains that were long on their way.
    pub earlier_record: Box<Revised>,
    /// The array holds nothing older than the disk was at this moment.
    pub drained: Moment,
    /// The same of the array together with the redo log.
    pub logged: Moment,
    pub remains: Option<Remains>,
    pub is_reopening: bool,
    /// How often the operator has taken it from its VM, by a reopen or a detach.
    pub resets: u32,
    /// The newest that a recovery has made, which the next one finds again.
    pub saved_log: Option<SavedLog>,
    /// Each block that was ever written to the redo log, with its place there.
    pub ever_logged: Vec<(BlockAddr, Block)>,
    /// Since when the record has asked for write-through, and since when its owner must have known.
    pub write_through_asked: Option<Moment>,
    pub write_through_known: Option<Moment>,
    pub deletion: Option<Deletion>,
    pub deleted: Option<Deleted>,
    pub outage: Option<Outage>,
    pub owners_lost: usize,
    /// The last time at which it had a reason to wait for a fence.
    pub last_excused: Nanos,
    pub seen: Sightings,
}

#[derive(Clone)]
struct Layout {
    size_bytes: u64,
    extents: Vec<Range<Cell>>,
    blocks: Rc<Blocks>,
}

impl Layout {
    fn new(dice: &mut Dice, extent_blocks: u64) -> Layout {
        let (mut extents, mut blocks, mut end) = (Vec::new(), Blocks::default(), 0);
        for _ in 0..dice.between(1, 3) {
            let start = end + dice.pick(&[0, 13, 255, 4094, 3_000_000]);
            end = start + extent_blocks;
            extents.push(content::cells_of(start..end));
        }
        let last = extents.last_mut().expect("there is an extent");
        last.end -= dice.pick(&[0, 0, 0, 1, 2]);
        let size_bytes = content::byte_offset(last.end);
        for extent in &extents {
            for addr in content::blocks_of(extent) {
                let number = if dice.percent(50) { dice.below(COMMON_BLOCKS) } else { dice.below(1 << 20) };
                let cells = (extent.end - addr * CELLS_PER_BLOCK).min(CELLS_PER_BLOCK) as usize;
                if dice.percent(85) {
                    let bytes = content::bytes(0, &content::common_block(number)[..cells]);
                    blocks.insert(addr, Block::split(&bytes).remove(0));
                }
            }
        }
        Layout { size_bytes, extents, blocks: Rc::new(blocks) }
    }

    /// Makes the content end somewhere in an extent, often within a block. Returns its new size.
    fn shorten_content(&mut self, dice: &mut Dice) -> u64 {
        let extent = &self.extents[dice.index(self.extents.len())];
        let size_bytes = content::byte_offset(dice.between(extent.start + 1, extent.end));
        let (last, kept_bytes) = (size_bytes / BLOCK_BYTES as u64, size_bytes as usize % BLOCK_BYTES);
        let blocks = Rc::make_mut(&mut self.blocks);
        let cut = blocks.remove(&last).and_then(|block| Block::split(&block[..kept_bytes]).pop());
        blocks.retain(|addr, _| *addr < last);
        blocks.extend(cut.map(|block| (last, block)));
        size_bytes
    }

    fn used_blocks(&self) -> impl Iterator<Item = BlockAddr> {
        self.extents.iter().flat_map(content::blocks_of)
    }

    /// Scattered blocks that no guest uses, and that are zeros in the origin and on the volume alike. Listing them
    /// gives a disk a map of several blocks from the start.
    fn scattered_blocks(&self, dice: &mut Dice) -> Vec<Range<BlockAddr>> {
        let (used, step) = (Set::from_iter(self.used_blocks()), dice.pick(&[2, 50]));
        let blocks = (0..self.size_bytes / BLOCK_BYTES as u64).step_by(step).take(2500);
        blocks.filter(|addr| !used.contains(addr)).map(|addr| addr..addr + 1).collect()
    }
}

pub fn create_disks(cluster: &mut Cluster, plan: &Plan) -> Vec<Disk> {
    let mut disks = Vec::new();
    let mut last_image: Option<(Image, Layout)> = None;
    for number in 0..plan.disks as u64 {
        let kind = cluster.dice.pick(plan.kinds);
        let is_clone = !matches!(kind, Kind::Adopted | Kind::Blank);
        let (image, mut layout) = match last_image.clone().filter(|_| is_clone && cluster.dice.percent(60)) {
            Some((image, layout)) => (Some(image), layout),
            None => {
                let mut layout = Layout::new(&mut cluster.dice, plan.extent_blocks);
                (is_clone.then(|| create_image(cluster, plan, number, &mut layout)), layout)
            }
        };
        last_image = image.clone().map(|image| (image, layout.clone()));
        if kind == Kind::Blank {
            layout.blocks = Rc::default();
        }
        let image = image.map(|image| cluster.perhaps_from_before_its_index(image));
        disks.push(create_disk(cluster, plan, (DiskId(number), kind), image, layout));
    }
    disks
}

fn create_disk(
    cluster: &mut Cluster,
    plan: &Plan,
    (id, kind): (DiskId, Kind),
    image: Option<Image>,
    layout: Layout,
) -> Disk {
    // A read of a volume's last block gives zeros beyond the volume's end.
    let bytes_in = |addr: BlockAddr| (layout.size_bytes - addr * BLOCK_BYTES as u64).min(BLOCK_BYTES as u64) as usize;
    let garbage = |addr| (addr, Block::split(&[0xa5; BLOCK_BYTES][..bytes_in(addr)]).remove(0));
    let on_volume = match kind {
        Kind::Adopted | Kind::Blank | Kind::WholeClone => layout.blocks.clone(),
        Kind::LinkedClone => Rc::default(),
        Kind::LinkedCloneOnGarbage => Rc::new(layout.used_blocks().map(garbage).collect()),
    };
    let volume = cluster.array.create(&format!("disk-{}", id.0), layout.size_bytes, on_volume);
    let origin = image.map(|image| CloneOrigin { image, linked: kind.is_linked() });
    let record = Record { durable_flush: plan.has_durable_flush, ..Record::new(id, volume, origin) };
    let first_listed = Listing::new(match kind {
        Kind::Adopted => std::iter::once(0..record.blocks()).collect(),
        _ if plan.append_percent > 0 && cluster.dice.percent(5) => layout.scattered_blocks(&mut cluster.dice),
        _ => Vec::new(),
    });
    let mut map = redo::BlockMap::default();
    first_listed.ranges().iter().for_each(|range| map.insert(range.clone()));
    let ring =
        redo::Layout::with_ring(plan.ring_blocks, record.blocks()).expect("plans have rings that are long enough");
    cluster.publish_disk(record, ring, &map);
    Disk::new(cluster.etcd.get(id), kind, layout, Geometry::of(ring), first_listed)
}

fn create_image(cluster: &mut Cluster, plan: &Plan, number: u64, layout: &mut Layout) -> Image {
    let is_shorter = cluster.dice.percent(20);
    let size_bytes = if is_shorter { layout.shorten_content(&mut cluster.dice) } else { layout.size_bytes };
    let volume = cluster.array.create(&format!("image-{number}"), size_bytes, layout.blocks.clone());
    if cluster.dice.percent(50) {
        let starts: Vec<_> = layout.extents.iter().map(|extent| content::blocks_of(extent).start).collect();
        cluster.make_up_trace(volume.id, &starts);
    }
    let index = plan.has_indexes.then(|| cluster.make_index(&volume, &layout.blocks));
    Image { id: ImageId(number), volume, index }
}

impl Disk {
    fn new(revised: Box<Revised>, kind: Kind, layout: Layout, geometry: Geometry, first_listed: Listing) -> Disk {
        let mut disk = Disk {
            id: revised.record.id,
            kind,
            volume: revised.record.volume.name.clone(),
            redo_log: revised.record.redo_log.clone().expect("every disk is published with one"),
            geometry,
            allocated: BTreeSet::new(),
            image: revised.record.origin.clone().map(|origin| origin.image),
            extents: layout.extents.clone(),
            first_content: layout.blocks,
            first_listed,
            written: Set::default(),
            earlier_record: revised,
            history: History::default(),
            drained: 0,
            logged: 0,
            remains: None,
            is_reopening: false,
            resets: 0,
            saved_log: None,
            ever_logged: Vec::new(),
            write_through_asked: None,
            write_through_known: None,
            deletion: None,
            deleted: None,
            outage: None,
            owners_lost: 0,
            last_excused: 0,
            seen: Sightings::default(),
        };
        for cell in layout.extents.iter().cloned().flatten() {
            disk.history.begin_with(cell, disk.first_value(cell));
        }
        disk
    }

    /// What a block is for as long as it is not listed.
    pub fn origin(&self, addr: BlockAddr) -> Block {
        self.first_content.get(&addr).filter(|_| self.kind != Kind::Adopted).cloned().unwrap_or(Block::ZERO)
    }

    pub fn first_value(&self, cell: Cell) -> Value {
        self.first_content.get(&(cell / CELLS_PER_BLOCK)).map_or(Value::Zero, |block| Value::of(block, cell))
    }
}
