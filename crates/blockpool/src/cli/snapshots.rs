//! The commands for a disk's snapshots. Their doc comments are the help text and the manual.

use super::{forced, print};
use anyhow::Result;
use blockpool_admin::{Operator, SnapshotRow};
use clap::Subcommand;
use std::time::{Duration, UNIX_EPOCH};

/// The end of the year 9999. A later time has no form in RFC 3339.
const LAST_UNIX_SECOND: u64 = 253_402_300_799;

#[derive(Subcommand)]
pub enum SnapshotCommand {
    /// Keep a layered disk as it is now; its VM may be running
    ///
    /// The snapshot is one moment of the disk, with all that was acknowledged before the command began. It copies nothing,
    /// and every host offers it as the read-only export DISK/NAME. See docs/snapshots.md.
    Snapshot {
        /// The disk's name
        disk: String,
        /// A name that none of its snapshots has
        name: String,
        /// Take the name although a client has read an earlier snapshot by it, and not by its pinned name
        // Lets such a name be used again. Off, since a backup that reconnects would mix the two snapshots. Use it once
        // that client has ended (journal/bugs/backup-reconnects-to-later-snapshot.md).
        #[arg(long)]
        reuse_name: bool,
    },
    /// List a disk's snapshots, oldest first
    Snapshots {
        /// The disk's name
        disk: String,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Delete a snapshot; the disk's VM may be running
    ///
    /// It also succeeds if there is none of that name. A client that is still reading it gets its content, or errors.
    DeleteSnapshot {
        /// The disk's name
        disk: String,
        /// The snapshot's name or pinned name
        name: String,
        /// Go ahead although a saved VM reads it
        // Gains a way out once a save is gone, which no hook tells. Off, since that VM could not be restored. Use it when
        // the refusal names it (journal/one-guard-for-discards.md).
        #[arg(long)]
        force: bool,
    },
    /// Take a disk back to a snapshot, and discard what it holds now; refused while it is attached
    ///
    /// The disk gets the snapshot's content, size and image. All its snapshots stay, the later ones too.
    Revert {
        /// The disk's name
        disk: String,
        /// The snapshot's name or pinned name
        name: String,
        /// Revert an attached disk too, unless it is in use or its host doesn't answer. Its attachments end
        // Saves a detach. Off, since a VM may be about to start on the disk. Use it when the VM is known to have
        // ended (journal/snapshots.md).
        #[arg(long)]
        force: bool,
    },
}

pub async fn run(operator: &Operator, command: SnapshotCommand) -> Result<()> {
    match command {
        SnapshotCommand::Snapshot { disk, name, reuse_name } => {
            if !reuse_name {
                operator.ensure_no_reader_awaits_snapshot(&disk, &name).await?;
            }
            operator.take_snapshot(&disk, &name).await?
        }
        SnapshotCommand::Snapshots { disk, json } => {
            let (rows, header) =
                (operator.list_snapshots(&disk).await?, ["SNAPSHOT", "TAKEN", "SIZE", "IMAGE", "PINNED NAME"]);
            if json {
                print::json(&rows)
            } else {
                print::text(&print::table(header, rows.into_iter().map(cells)))
            };
        }
        SnapshotCommand::DeleteSnapshot { disk, name, force } => {
            if !operator.delete_snapshot(&disk, &name, forced(force)).await? {
                print::text(&format!("disk {disk} has no snapshot {name:?}"));
            }
        }
        SnapshotCommand::Revert { disk, name, force } => operator.revert_disk(&disk, &name, forced(force)).await?,
    }
    Ok(())
}

fn cells(row: SnapshotRow) -> [String; 5] {
    let taken = UNIX_EPOCH + Duration::from_secs(row.unix_seconds.min(LAST_UNIX_SECOND));
    let taken = humantime::format_rfc3339_seconds(taken).to_string();
    [row.name, taken, print::bytes(row.size_bytes), row.image.unwrap_or("-".into()), row.pinned_name]
}
