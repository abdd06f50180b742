//! The names of a folder's files.

use crate::position::{Epoch, Position};
use blockpool_block::FileName;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// A segment of batches.
    Log,
    /// A segment of bare blocks, from the cleaner or a rescue.
    Data,
    /// The pages of one layer.
    Map,
    /// The same bytes again (D3).
    MapCopy,
    /// Copies of the blocks of a boot. Nothing names it, and it has numbers of its own.
    Pack,
}

const SUFFIXES: [(Kind, &str); 5] =
    [(Kind::Log, "log"), (Kind::Data, "data"), (Kind::Map, "map"), (Kind::MapCopy, "map2"), (Kind::Pack, "pack")];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct FileId {
    pub epoch: Epoch,
    pub number: u32,
    pub kind: Kind,
}

impl FileId {
    /// The segment that holds this position's batch.
    pub fn of(position: Position) -> FileId {
        FileId { epoch: position.epoch, number: position.segment, kind: Kind::Log }
    }

    /// Both files of the layer that has this one.
    pub fn map_copies(self) -> [FileId; 2] {
        [Kind::Map, Kind::MapCopy].map(|kind| FileId { kind, ..self })
    }

    pub fn name(self) -> FileName {
        let FileId { epoch, number, kind } = self;
        format!("{:08x}-{:016x}-{number:08x}.{}", epoch.number, epoch.nonce, SUFFIXES[kind as usize].1).into()
    }

    fn parse(stem: &str, suffix: &str) -> Option<FileId> {
        let (epoch, number) = stem.rsplit_once('-')?;
        let (kind, _) = SUFFIXES.into_iter().find(|(_, known)| *known == suffix)?;
        Some(FileId { epoch: parse_epoch(epoch)?, number: u32::from_str_radix(number, 16).ok()?, kind })
    }
}

fn parse_epoch(text: &str) -> Option<Epoch> {
    let (number, nonce) = text.split_once('-')?;
    Some(Epoch { number: u32::from_str_radix(number, 16).ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? })
}

/// Any file that the store makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum File {
    Numbered(FileId),
    /// The header of a checkpoint or a rescue, once more (D3). It is made after that is flushed, so its name alone
    /// shows that the position was whole.
    Header(Position),
    /// It is empty, and its name says that the position has counted (D3).
    Record(Position),
    /// It is empty, and says that this epoch was the head's, and that a folder without a record of it lacks something.
    Epoch(Epoch),
    /// It is empty, and says that this epoch has had no record yet. A slow copy that misses files can't gain it.
    Begun(Epoch),
}

impl File {
    pub fn name(self) -> FileName {
        let hex = |position: Position| blake3::Hash::from(position.to_bytes()).to_hex();
        match self {
            File::Numbered(file) => file.name(),
            File::Header(position) => format!("{}.header", hex(position)).into(),
            File::Record(position) => format!("{}.counted", hex(position)).into(),
            File::Epoch(epoch) => format!("{:08x}-{:016x}.epoch", epoch.number, epoch.nonce).into(),
            File::Begun(epoch) => format!("{:08x}-{:016x}.begun", epoch.number, epoch.nonce).into(),
        }
    }

    /// The name that it has while it is being deleted. It is no longer, so that a full array takes the rename.
    pub fn doomed_name(self) -> FileName {
        self.name().replace('.', "_").into()
    }

    pub fn parse_doomed(name: &str) -> Option<File> {
        File::parse(&name.replace('_', ".")).filter(|file| *file.doomed_name() == *name)
    }

    pub fn parse(name: &str) -> Option<File> {
        let (stem, suffix) = name.split_once('.')?;
        let position = || Position::from_bytes(blake3::Hash::from_hex(stem).ok()?.as_bytes());
        let file = match suffix {
            "header" => File::Header(position()?),
            "counted" => File::Record(position()?),
            "epoch" => File::Epoch(parse_epoch(stem)?),
            "begun" => File::Begun(parse_epoch(stem)?),
            _ => File::Numbered(FileId::parse(stem, suffix)?),
        };
        (*file.name() == *name).then_some(file)
    }
}

impl From<FileId> for File {
    fn from(file: FileId) -> File {
        File::Numbered(file)
    }
}
