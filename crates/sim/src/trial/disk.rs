//! The images and disks that a trial begins with.

use super::delete::{Deleted, Deletion};
use super::plan::Plan;
use super::power_cut::Remains;
use crate::cluster::{Blocks, Cluster};
use crate::content::{self, CELLS_PER_BLOCK, Cell, Value};
use crate::dice::Dice;
use crate::history::{History, Moment};
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, DiskId, Image, ImageId, METADATA_VOLUME, Volume, VolumeName};
use blockpool_log::{CloneOrigin, Record, Revised, bitmap, redo};
use std::ops::Range;
use std::rc::Rc;

/// How many different blocks recur in images and writes.
pub const COMMON_BLOCKS: u64 = 24;

pub struct Disk {
    pub id: DiskId,
    pub volume: VolumeName,
    pub redo_log: Volume,
    pub image: Option<Image>,
    /// The parts that guests use. Disks are large and sparse, so that these fall in different pages and regions.
    pub extents: Vec<Range<Cell>>,
    pub first_content: Rc<Blocks>,
    pub history: History,
    /// For handshakes while etcd is down, and drains that were long on their way.
    pub earlier_record: Box<Revised>,
    /// The array holds nothing older than the disk was at this moment.
    pub drained: Moment,
    /// The same of the array together with the redo log.
    pub logged: Moment,
    pub remains: Option<Remains>,
    pub is_reopening: bool,
    /// Each block that was ever written to the redo log, with its place there.
    pub ever_logged: Vec<(BlockAddr, Block)>,
    /// Since when the record has asked for write-through, and since when its owner must have known.
    pub write_through_asked: Option<Moment>,
    pub write_through_known: Option<Moment>,
    pub deletion: Option<Deletion>,
    pub deleted: Option<Deleted>,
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
}

pub fn create_disks(cluster: &mut Cluster, plan: &Plan) -> Vec<Disk> {
    let (mut disks, mut bitmaps) = (Vec::new(), Blocks::default());
    let mut last_image: Option<(Image, Layout)> = None;
    for number in 0..plan.disks as u64 {
        let is_clone = cluster.dice.percent(60);
        let (image, layout) = match last_image.clone().filter(|_| is_clone && cluster.dice.percent(60)) {
            Some((image, layout)) => (Some(image), layout),
            None => {
                let layout = Layout::new(&mut cluster.dice, plan.extent_blocks);
                (is_clone.then(|| create_image(cluster, plan, number, &layout)), layout)
            }
        };
        last_image = image.clone().map(|image| (image, layout.clone()));
        let id = DiskId(number);
        if is_clone && cluster.dice.percent(95) {
            let bitmap = Block::split(&bitmap::encode(id, std::iter::empty()));
            bitmaps.extend((number * bitmap::SLOT_BLOCKS..).zip(bitmap));
        }
        let image = image.map(|image| cluster.perhaps_from_before_its_index(image));
        let origin = image.map(|image| CloneOrigin { image, bitmap_slot: number as u32 });
        let volume = cluster.array.create(&format!("disk-{number}"), layout.size_bytes, layout.blocks.clone());
        let ring = redo::Layout::with_ring(plan.ring_blocks).expect("plans have rings that are long enough");
        cluster.publish_disk(id, volume, origin, ring);
        if plan.has_durable_flush {
            cluster.etcd.put(Record { durable_flush: true, ..cluster.etcd.get(id).record });
        }
        disks.push(Disk::new(cluster.etcd.get(id), layout));
    }
    let metadata_bytes = plan.disks as u64 * bitmap::SLOT_BLOCKS * BLOCK_BYTES as u64;
    cluster.array.create(METADATA_VOLUME, metadata_bytes, Rc::new(bitmaps));
    disks
}

fn create_image(cluster: &mut Cluster, plan: &Plan, number: u64, layout: &Layout) -> Image {
    let volume = cluster.array.create(&format!("image-{number}"), layout.size_bytes, layout.blocks.clone());
    if cluster.dice.percent(50) {
        let starts: Vec<_> = layout.extents.iter().map(|extent| content::blocks_of(extent).start).collect();
        cluster.make_up_trace(volume.id, &starts);
    }
    let index = plan.has_indexes.then(|| cluster.make_index(&volume, &layout.blocks));
    Image { id: ImageId(number), volume, index }
}

impl Disk {
    fn new(revised: Box<Revised>, layout: Layout) -> Disk {
        let mut disk = Disk {
            id: revised.record.id,
            volume: revised.record.volume.name.clone(),
            redo_log: revised.record.redo_log.clone().expect("every disk is published with one"),
            image: revised.record.origin.clone().map(|origin| origin.image),
            extents: layout.extents.clone(),
            first_content: layout.blocks,
            earlier_record: revised,
            history: History::default(),
            drained: 0,
            logged: 0,
            remains: None,
            is_reopening: false,
            ever_logged: Vec::new(),
            write_through_asked: None,
            write_through_known: None,
            deletion: None,
            deleted: None,
        };
        for cell in layout.extents.iter().cloned().flatten() {
            disk.history.begin_with(cell, disk.first_value(cell));
        }
        disk
    }

    pub fn first_value(&self, cell: Cell) -> Value {
        self.first_content.get(&(cell / CELLS_PER_BLOCK)).map_or(Value::Zero, |block| Value::of(block, cell))
    }
}
