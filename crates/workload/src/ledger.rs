//! What a desktop's disk must hold, sector by sector.

use std::path::{Path, PathBuf};

use anyhow::Context;
use blockpool_block::Map;
use serde::{Deserialize, Serialize};

use crate::content::{BLOCK_BYTES, Image, Pattern, pieces};

pub const SECTOR_BYTES: usize = 512;
pub const SECTORS: usize = BLOCK_BYTES / SECTOR_BYTES;

/// A write: where it goes, and the pattern of each block that it touches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub offset: u64,
    pub length: u32,
    pub patterns: Vec<Pattern>,
}

/// A sector by its number, and the pattern that its bytes are taken from.
pub type SectorContent = (u64, Pattern);

impl Write {
    pub fn sectors(&self) -> impl Iterator<Item = SectorContent> {
        let first_block = self.offset / BLOCK_BYTES as u64;
        let sectors = self.offset / SECTOR_BYTES as u64..(self.offset + u64::from(self.length)) / SECTOR_BYTES as u64;
        sectors.map(move |sector| (sector, self.patterns[(sector / SECTORS as u64 - first_block) as usize]))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Written {
    Whole(Pattern),
    Mixed(Box<[Pattern; SECTORS]>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ledger {
    image: Image,
    written: Map<u64, Written>,
    /// What else a sector may hold, because a write to it was never answered.
    doubtful: Map<u64, Vec<Pattern>>,
    /// Counts the desktop's writes, so that each has content of its own.
    writes: u64,
}

impl Ledger {
    pub fn new(image: Image) -> Ledger {
        Ledger { image, written: Map::default(), doubtful: Map::default(), writes: 0 }
    }

    pub fn path(folder: &Path, desktop: u32) -> PathBuf {
        folder.join(format!("{desktop}.ledger"))
    }

    /// The desktops that have a ledger in a folder.
    pub fn desktops_in(folder: &Path) -> anyhow::Result<Vec<u32>> {
        let entries = std::fs::read_dir(folder).with_context(|| format!("reading {}", folder.display()))?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().trim_end_matches(".ledger").parse()?)).collect()
    }

    pub fn load(path: &Path) -> anyhow::Result<Ledger> {
        let bytes = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        Ok(postcard::from_bytes(&bytes)?)
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        std::fs::write(path, postcard::to_stdvec(self)?).with_context(|| format!("writing {}", path.display()))
    }

    pub fn image(&self) -> Image {
        self.image
    }

    pub fn written_blocks(&self) -> impl Iterator<Item = u64> {
        self.written.keys().copied()
    }

    pub fn is_written(&self, block: u64) -> bool {
        self.written.contains_key(&block)
    }

    pub fn number_write(&mut self) -> u64 {
        self.writes += 1;
        self.writes
    }

    /// What the sectors under a write hold before it.
    pub fn replaced_by(&self, write: &Write) -> impl Iterator<Item = SectorContent> {
        write.sectors().flat_map(|(sector, _)| self.allowed(sector).map(move |pattern| (sector, pattern)))
    }

    pub fn acknowledge(&mut self, write: &Write) {
        for ((block, start, range), pattern) in pieces(write.offset, write.length as usize).zip(&write.patterns) {
            let content = if range.len() == BLOCK_BYTES {
                Written::Whole(*pattern)
            } else {
                let mut sectors = self.sectors(block);
                sectors[start / SECTOR_BYTES..][..range.len() / SECTOR_BYTES].fill(*pattern);
                Written::Mixed(Box::new(sectors))
            };
            self.written.insert(block, content);
        }
        if !self.doubtful.is_empty() {
            write.sectors().for_each(|(sector, _)| drop(self.doubtful.remove(&sector)));
        }
    }

    /// Notes a write that may or may not have taken effect.
    pub fn doubt(&mut self, write: &Write) {
        write.sectors().for_each(|(sector, pattern)| self.doubtful.entry(sector).or_default().push(pattern));
    }

    /// The offset of the first sector of `bytes` that holds neither what it must nor what `concurrent` allows.
    pub fn first_wrong(&self, offset: u64, bytes: &[u8], concurrent: &[SectorContent]) -> Option<u64> {
        let suspect = pieces(offset, bytes.len()).filter(|(block, start, range)| {
            self.whole_pattern(*block).is_none_or(|pattern| !pattern.matches(*start, &bytes[range.clone()]))
        });
        let wrong = |at: &usize| {
            let sector = (offset + *at as u64) / SECTOR_BYTES as u64;
            let others = concurrent.iter().filter(|(other, _)| *other == sector).map(|(_, pattern)| *pattern);
            let (start, seen) = (sector as usize % SECTORS * SECTOR_BYTES, &bytes[*at..][..SECTOR_BYTES]);
            !self.allowed(sector).chain(others).any(|pattern| pattern.matches(start, seen))
        };
        suspect.flat_map(|(_, _, range)| range.step_by(SECTOR_BYTES)).find(wrong).map(|at| offset + at as u64)
    }

    /// The pattern of a block, unless its sectors come from several.
    pub fn whole_pattern(&self, block: u64) -> Option<Pattern> {
        match self.written.get(&block) {
            None => Some(self.image.pattern(block)),
            Some(Written::Whole(pattern)) => Some(*pattern),
            Some(Written::Mixed(_)) => None,
        }
    }

    fn sectors(&self, block: u64) -> [Pattern; SECTORS] {
        match self.written.get(&block) {
            None => [self.image.pattern(block); SECTORS],
            Some(Written::Whole(pattern)) => [*pattern; SECTORS],
            Some(Written::Mixed(sectors)) => **sectors,
        }
    }

    /// What a sector may hold while no write to it is in flight.
    pub fn allowed(&self, sector: u64) -> impl Iterator<Item = Pattern> {
        let certain = self.sectors(sector / SECTORS as u64)[sector as usize % SECTORS];
        self.doubtful.get(&sector).into_iter().flatten().copied().chain([certain])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(offset: u64, length: u32, content: u64) -> Write {
        Write { offset, length, patterns: pieces(offset, length as usize).map(|_| Pattern(content)).collect() }
    }

    fn applied(mut disk: Vec<u8>, write: &Write) -> Vec<u8> {
        let under = &mut disk[write.offset as usize..][..write.length as usize];
        crate::content::fill(write.offset, under, |_| write.patterns[0]);
        disk
    }

    fn fresh() -> (Ledger, Vec<u8>) {
        let (image, mut disk) = (Image::new(1, 0), vec![0; 3 * BLOCK_BYTES]);
        image.fill(0, &mut disk);
        (Ledger::new(image), disk)
    }

    #[test]
    fn only_the_latest_acknowledged_content_passes() {
        let (mut ledger, old) = fresh();
        let write = write(3584, 5120, 9);
        let mut new = applied(old.clone(), &write);
        assert_eq!(ledger.first_wrong(0, &new, &[]), Some(3584));
        assert_eq!(ledger.first_wrong(0, &new, &write.sectors().collect::<Vec<_>>()), None);
        ledger.acknowledge(&write);
        assert_eq!(ledger.first_wrong(0, &new, &[]), None);
        assert_eq!(ledger.first_wrong(0, &old, &[]), Some(3584));
        new[9000] ^= 1;
        assert_eq!(ledger.first_wrong(512, &new[512..], &[]), Some(8704));
    }

    #[test]
    fn an_unanswered_write_is_allowed_until_it_is_overwritten() {
        let (mut ledger, old) = fresh();
        let ghost = applied(old.clone(), &write(0, 4096, 1));
        ledger.doubt(&write(0, 4096, 1));
        assert_eq!((ledger.first_wrong(0, &old, &[]), ledger.first_wrong(0, &ghost, &[])), (None, None));
        ledger.acknowledge(&write(0, 4096, 2));
        assert_eq!(ledger.first_wrong(0, &ghost, &[]), Some(0));
    }
}
