//! A LUN doesn't go back with the array's folder, so the chain in an old folder would overwrite its newer data (R25).

use super::inventory::{Inventory, while_array_answers};
use crate::commands::redo_logs::inspect;
use crate::saved_files::SavedFile;
use anyhow::Result;
use blockpool_array::{Array, ArrayConfig, lies_outside};
use blockpool_log::{Epoch, Record, Version};

/// No chain reaches this, so the disk waits like any whose redo log has gone back.
const UNKNOWN_MARK: Version = Version { epoch: Epoch(u32::MAX), sequence: 0 };

/// Only the operator knows whether the folder is current, since daemons also start on an old copy. So nothing is applied
/// to a LUN without their word, neither a chain nor a saved log.
pub async fn hold_back(config: &ArrayConfig, array: &Array, inventory: &mut Inventory) -> Result<()> {
    let ArrayConfig::Files { directory, .. } = config else { return Ok(()) };
    for record in &mut inventory.disks {
        if lies_outside(directory, record.volume.id)? && !is_all_applied(array, record).await? {
            record.logged = UNKNOWN_MARK;
            inventory.problems.push(format!(
                "{} lies outside the folder, and may be newer than its redo log, so it goes on waiting when it is first \
                 reopened; then reopen it by name, and add --volume-only if the folder is an old copy",
                record.volume
            ));
        }
    }
    Ok(())
}

async fn is_all_applied(array: &Array, record: &Record) -> Result<bool> {
    let saved = record.saved_log.as_ref().and_then(|file| SavedFile::parse(&file.name));
    let last_saved = saved.zip(record.redo_log.as_ref()).and_then(|(file, it)| file.last_of(record.id, it.id));
    // A redo log that doesn't answer costs only its own disk.
    let chain = tokio::select! {
        biased;
        chain = inspect(array, record) => chain?,
        outlasted = while_array_answers(array) => return outlasted.map(|()| false),
    };
    Ok(chain.is_ok_and(|chain| chain.ring.is_empty() && last_saved <= Some(chain.ring.end().version)))
}

pub fn is_held_back(record: &Record) -> bool {
    record.logged == UNKNOWN_MARK
}

/// For an operator who has named the disk. A search of a damaged redo log would take this mark for lost batches, and keep nothing.
pub fn end_holding_back(record: &mut Record) {
    if record.logged == UNKNOWN_MARK {
        record.logged = Version::default();
    }
}

/// Accepts a redo log that ends early. If it only seemed to because its LUN was held back, the saved log still follows it.
pub fn accept_older_redo_log(record: &mut Record) {
    let saved_log = record.saved_log.take().filter(|_| record.logged == UNKNOWN_MARK);
    record.accept_going_back();
    record.saved_log = saved_log;
}
