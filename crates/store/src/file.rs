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
        let mut fields = stem.split('-').map(|field| u64::from_str_radix(field, 16).ok());
        let epoch = Epoch { number: fields.next()??.try_into().ok()?, nonce: fields.next()?? };
        let (kind, _) = SUFFIXES.into_iter().find(|(_, known)| *known == suffix)?;
        Some(FileId { epoch, number: fields.next()??.try_into().ok()?, kind })
    }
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
}

impl File {
    pub fn name(self) -> FileName {
        let hex = |position: Position| blake3::Hash::from(position.to_bytes()).to_hex();
        match self {
            File::Numbered(file) => file.name(),
            File::Header(position) => format!("{}.header", hex(position)).into(),
            File::Record(position) => format!("{}.counted", hex(position)).into(),
        }
    }

    pub fn parse(name: &str) -> Option<File> {
        let (stem, suffix) = name.split_once('.')?;
        let position = || Position::from_bytes(blake3::Hash::from_hex(stem).ok()?.as_bytes());
        let file = match suffix {
            "header" => File::Header(position()?),
            "counted" => File::Record(position()?),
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
