//! How a disk's redo log is named on the array (R18).

use blockpool_block::VolumeId;
use std::fmt;

const PREFIX: &str = "_redo.";

/// `_redo.DISK.VOLUME.ID`. The name alone says whose redo log it is, so it can be found without etcd, and no two redo
/// logs ever have the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RedoLogName {
    pub disk: String,
    /// The identity of the disk's volume.
    pub volume: VolumeId,
    /// The redo log's own identity.
    pub id: VolumeId,
}

impl RedoLogName {
    /// None if this is not the name of a redo log.
    pub fn parse(name: &str) -> Option<RedoLogName> {
        let mut fields = name.strip_prefix(PREFIX)?.rsplitn(3, '.');
        let mut identity = || u64::from_str_radix(fields.next()?, 16).ok().map(VolumeId);
        let (id, volume) = (identity()?, identity()?);
        let parsed = RedoLogName { disk: fields.next()?.into(), volume, id };
        (parsed.to_string() == name).then_some(parsed)
    }

    /// Its name once it has been given up. The disk's name is cut short enough for this to be a volume's name.
    pub fn aside(&self) -> String {
        format!("damaged-redo.{:.160}.{}", self.disk, self.id)
    }

    /// Whether a volume of this name is a redo log that was set aside for a disk of that name.
    pub fn is_aside_for(disk: &str, name: &str) -> bool {
        let id = name.strip_prefix(&format!("damaged-redo.{disk:.160}.")).map(|id| id.trim_end_matches(".other"));
        id.is_some_and(|id| id.len() == 16 && u64::from_str_radix(id, 16).is_ok())
    }
}

impl fmt::Display for RedoLogName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{PREFIX}{}.{}.{}", self.disk, self.volume, self.id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check_name;

    #[test]
    fn every_disks_name_gives_a_name_that_a_file_can_have() {
        for disk in ["a", "vm.0000000000000001.2", &"x".repeat(200)] {
            let name = RedoLogName { disk: disk.into(), volume: VolumeId(1), id: VolumeId(u64::MAX) };
            assert_eq!(RedoLogName::parse(&name.to_string()).as_ref(), Some(&name));
            assert!(check_name(&name.to_string()).is_ok() && name.to_string().len() <= 255);
        }
        assert_eq!(RedoLogName::parse("_redo.vm.1.2"), None);
        assert!(check_name("_redo.a/../b.0000000000000001.0000000000000002").is_err());
    }
}
