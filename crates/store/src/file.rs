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
}

const SUFFIXES: [(Kind, &str); 4] =
    [(Kind::Log, "log"), (Kind::Data, "data"), (Kind::Map, "map"), (Kind::MapCopy, "map2")];
const RECORD_SUFFIX: &str = ".counted";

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

    pub fn parse(name: &str) -> Option<FileId> {
        let (stem, suffix) = name.split_once('.')?;
        let mut fields = stem.split('-').map(|field| u64::from_str_radix(field, 16).ok());
        let epoch = Epoch { number: fields.next()??.try_into().ok()?, nonce: fields.next()?? };
        let (kind, _) = SUFFIXES.into_iter().find(|(_, known)| *known == suffix)?;
        let file = FileId { epoch, number: fields.next()??.try_into().ok()?, kind };
        (*file.name() == *name).then_some(file)
    }
}

/// A record is an empty file whose name says that a position has counted (D3).
pub(crate) fn record_name(position: Position) -> FileName {
    format!("{}{RECORD_SUFFIX}", blake3::Hash::from(position.to_bytes())).into()
}

pub(crate) fn parse_record(name: &str) -> Option<Position> {
    Position::from_bytes(blake3::Hash::from_hex(name.strip_suffix(RECORD_SUFFIX)?).ok()?.as_bytes())
}
