//! Made-up servers, which share nothing and so have least to gain from a cache.
//!
//! Most trickle small writes. A busy one reads and overwrites files, and the pages of a table. All have a partition
//! that starts at sector 63, so hardly a request is aligned to 4 KiB.

use std::time::Duration;

use blockpool_block::Random;
use serde::{Deserialize, Serialize};

use crate::activity::OLD_PARTITION_START;
use crate::content::{BLOCK_BYTES, Image};
use crate::script::{Script, Step};
use crate::trace::Kind;

const BLOCK: u64 = BLOCK_BYTES as u64;
const MIB: u64 = 1 << 20;
const COPY_BYTES: u64 = 64 << 10;
const LONGEST_FILE_BYTES: u64 = 8 * MIB;
const LONGEST_PAGE_BYTES: u64 = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Server {
    pub is_busy: bool,
    /// The sum of its pauses. Its work, and a busy one's data, grow with that.
    pub length: Duration,
}

impl Server {
    /// It uses so much of the start of its disk.
    pub fn data_bytes(self) -> u64 {
        if self.is_busy { (24 + 12 * self.length.as_secs()) * MIB } else { 8 * MIB }
    }

    pub(crate) fn script(self, image: Image, random: &mut Random) -> Script {
        let (partition_bytes, jobs) = (self.data_bytes() - MIB, (self.length.as_secs_f64() * 12.0).ceil() as u32);
        let (mut script, mut journal_end) = (Script::default(), 0);
        for _ in 0..jobs {
            let (kind, requests) = match self.is_busy {
                true => busy_job(partition_bytes, random),
                false => trickle(partition_bytes, &mut journal_end, random),
            };
            let (depth, pause) = (1 << random.below(3), (self.length / jobs).mul_f64(2.0 * random.fraction()));
            let step = |((offset, bytes), nth): ((u64, u64), u32)| {
                let offset = offset + OLD_PARTITION_START;
                let logical = image.logical_block(offset / BLOCK).expect("servers have first versions");
                let gap = if nth < depth { pause } else { Duration::ZERO };
                Step { gap, ..Step::new(kind, logical * BLOCK + offset % BLOCK, bytes as u32) }
            };
            script = script.then(depth, requests.into_iter().zip(0..).map(step));
        }
        script
    }
}

/// Offsets in the partition, and lengths.
type Job = (Kind, Vec<(u64, u64)>);

/// The table has the first sixth of the partition, and files have the rest.
fn busy_job(partition_bytes: u64, random: &mut Random) -> Job {
    let (table_bytes, kind) = (partition_bytes / 6, if random.below(100) < 55 { Kind::Read } else { Kind::Write });
    if random.below(100) < 45 {
        return (kind, (0..20).map(|_| popular_page(table_bytes, random)).collect());
    }
    let requests = ((LONGEST_FILE_BYTES / COPY_BYTES) as f64).powf(random.fraction()) as u64;
    let start = (table_bytes + random.below(partition_bytes - table_bytes - LONGEST_FILE_BYTES)) / BLOCK * BLOCK;
    (kind, (0..requests).map(|nth| (start + nth * COPY_BYTES, COPY_BYTES)).collect())
}

/// The journal has the last MiB of the partition.
fn trickle(partition_bytes: u64, journal_end: &mut u64, random: &mut Random) -> Job {
    let journal = partition_bytes - MIB;
    match random.below(20) {
        0 => (Kind::Read, vec![popular_page(journal, random)]),
        1..10 => (Kind::Write, vec![popular_page(journal, random)]),
        _ => {
            let (start, bytes) = (*journal_end % MIB, 512 << random.below(5));
            *journal_end = start + bytes;
            (Kind::Write, vec![(journal + start, bytes)])
        }
    }
}

/// 4 to 32 KiB, at the n-th most popular place with a chance of 1/n.
fn popular_page(area_bytes: u64, random: &mut Random) -> (u64, u64) {
    // A prime, which scatters the popular places over the whole area.
    const STRIDE: u64 = 1_000_003;
    let places = area_bytes / LONGEST_PAGE_BYTES;
    let rank = (places as f64).powf(random.fraction()) as u64;
    (rank * STRIDE % places * LONGEST_PAGE_BYTES, BLOCK << random.below(4))
}
