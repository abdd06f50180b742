//! One host's trouble with the array is no reason to give a redo log up, so the command reads it too (R28).

use super::redo_logs::{examine, lacks_witness};
use anyhow::{Result, bail, ensure};
use blockpool_array::Array;
use blockpool_block::{BLOCK_BYTES, BlockAddr, Fingerprint, Volume};
use blockpool_log::Record;
use blockpool_log::redo::{BlockMap, Chain, Damage, Place};
use futures::{StreamExt, stream};

const READS_IN_FLIGHT: usize = 32;
const BLOCK: u64 = BLOCK_BYTES as u64;

/// What this machine finds of one block that the chain lists.
enum Finding {
    Unreadable,
    Wrong,
    /// Sound in the ring, and not seen on the volume.
    Unapplied,
    Applied,
}

/// Fails if this machine contradicts the disk's owner. Gives `Unreadable` if it has met nothing but read errors.
/// The record must have the owner's logged mark, since a chain is too short only by that.
pub(super) async fn confirm_damage(array: &Array, record: &Record, reported: Damage) -> Result<Damage> {
    match (examine(array, record, reported == Damage::Broken).await?, reported) {
        (Err(damage @ (Damage::Unreadable | Damage::Missing)), Damage::Unreadable | Damage::BadBlock) => Ok(damage),
        (Ok(chain), Damage::BadBlock) => confirm_bad_block(array, record, &chain).await,
        (Ok(chain), Damage::OldVolume) if lacks_witness(array, record, &chain).await => Ok(reported),
        (Ok(_), Damage::OldVolume) => {
            bail!(
                "this machine finds no sign that the volume of disk {} is old; check its owner's mount",
                record.volume
            )
        }
        (Ok(_), _) | (_, Damage::Unreadable) => {
            bail!("this machine can read the redo log of disk {}; check its owner's path to the array", record.volume)
        }
        (Err(_), _) => Ok(reported),
    }
}

/// An owner applies every block that it can read. So a sound one that the volume lacks would be lost for no reason.
async fn confirm_bad_block(array: &Array, record: &Record, chain: &Chain) -> Result<Damage> {
    let Some(redo_log) = &record.redo_log else { return Ok(Damage::Missing) };
    let findings = Vec::from_iter(check_blocks(array, record, redo_log, chain).await?.into_iter().map(|(_, it)| it));
    let is_wrong = findings.iter().any(|it| matches!(it, Finding::Wrong));
    let is_unreadable = findings.iter().any(|it| matches!(it, Finding::Unreadable));
    let unapplied = findings.iter().filter(|it| matches!(it, Finding::Unapplied)).count();
    ensure!(
        unapplied == 0 && (is_wrong || is_unreadable),
        "this machine finds writes in the redo log of disk {} that its owner has yet to apply; if this lasts, check its \
         owner's path to the array, or restore the disk from a snapshot with --skip-bad-blocks",
        record.volume
    );
    array.probe().await?;
    Ok(if is_unreadable { Damage::Unreadable } else { Damage::BadBlock })
}

/// Every block that a disk with bad blocks has had written, once its owner has applied the others. None if this machine
/// finds it otherwise. The record must have the owner's logged mark.
///
/// The volume may have any version of a bad block, since one can be applied long before a note says so. So for those the
/// `salvaged` map decides, which leaves out nothing that the volume has.
pub(super) async fn map_beside_bad_blocks(
    array: &Array,
    record: &Record,
    salvaged: &BlockMap,
) -> Result<Option<BlockMap>> {
    let (Some(redo_log), Ok(chain)) = (&record.redo_log, examine(array, record, false).await?) else { return Ok(None) };
    let mut listed = chain.listed.clone();
    chain.unapplied.starting_at(0).filter(|(_, place)| place.is_zeros()).for_each(|(run, _)| listed.insert(run));
    for (addr, finding) in check_blocks(array, record, redo_log, &chain).await? {
        match finding {
            Finding::Applied => listed.insert(addr..addr + 1),
            Finding::Wrong | Finding::Unreadable if salvaged.contains(addr) => listed.insert(addr..addr + 1),
            Finding::Wrong | Finding::Unreadable => {}
            Finding::Unapplied => return Ok(None),
        }
    }
    Ok(Some(listed))
}

async fn check_blocks(
    array: &Array,
    record: &Record,
    redo_log: &Volume,
    chain: &Chain,
) -> Result<Vec<(BlockAddr, Finding)>> {
    let blocks = chain.unapplied.starting_at(0).filter(|(_, place)| !place.is_zeros());
    let checks: Vec<_> = blocks.map(|(run, place)| (run.start, place)).collect();
    let check =
        async |(addr, place)| (addr, check_block(array, (&record.volume, addr), (redo_log, chain, place)).await);
    let findings = stream::iter(checks).map(check).buffer_unordered(READS_IN_FLIGHT).collect().await;
    array.close(&[redo_log.to_string(), record.volume.to_string()]).await?;
    Ok(findings)
}

async fn check_block(
    array: &Array,
    (volume, addr): (&Volume, BlockAddr),
    (redo_log, chain, place): (&Volume, &Chain, Place),
) -> Finding {
    let in_ring = chain.ring.layout().address(place.position) * BLOCK;
    let Ok(logged) = array.read(redo_log, in_ring, BLOCK_BYTES).await else { return Finding::Unreadable };
    if Fingerprint::of(&logged) != place.fingerprint {
        return Finding::Wrong;
    }
    let length = BLOCK.min(volume.size_bytes.saturating_sub(addr * BLOCK)) as usize;
    match array.read(volume, addr * BLOCK, length).await {
        Ok(stored) if logged.starts_with(&stored) => Finding::Applied,
        _ => Finding::Unapplied,
    }
}
