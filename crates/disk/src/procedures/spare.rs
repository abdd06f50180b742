//! Has a peer put overdue writes on the array for an owner that is silent, with no seal (S16).
//!
//! A power cut then spares them, and the owner's guest still goes on without etcd.

use super::array::Array;
use super::duty::spares_due;
use super::witness::read_head;
use super::{probe, rescue, room};
use crate::runtime::io::Backoff;
use crate::runtime::signal::race;
use crate::state::disk::{Disk, State};
use crate::state::mirror::Mirror;
use blockpool_block::{Pinned, Time};
use blockpool_store::{Epoch, Error, NeedlessSpares, Position, Spare};
use std::time::Duration;

/// After a copy that the array had no room for. Others get that room meanwhile, and the serial numbers last for hours.
const REST_AFTER_FULL: Duration = Duration::from_secs(10);

pub(crate) async fn run(disk: &Disk) {
    race(write_due(disk), delete_needless(disk)).await;
}

/// No owner deletes them within their epoch, and one that is often paused would fill the array.
async fn delete_needless(disk: &Disk) {
    let mut backoff = Backoff::default();
    loop {
        let needless = disk.until(|state| state.mirrors.values().find_map(|mirror| mirror.needless)).await;
        if Box::pin(delete(disk, needless)).await.is_none() {
            backoff.wait(&disk.io).await;
        } else if let Some(mirror) = disk.state().mirrors.get_mut(&needless.epoch) {
            mirror.needless.take_if(|now| *now == needless);
            backoff = Backoff::default();
        }
    }
}

async fn delete(disk: &Disk, needless: NeedlessSpares) -> Option<()> {
    // A reopen may have passed this host over, and made one of them its base.
    if read_head(disk).await.ok()?.epoch == needless.epoch {
        needless.delete(&Array::of(disk), disk.id()).await.ok()?;
    }
    Some(())
}

async fn write_due(disk: &Disk) {
    let mut backoff = Backoff::default();
    loop {
        disk.when_due(|state| spares_due(disk, state).min()).await;
        // Until its head has landed, a mirror may hold only a part of the inherited log.
        let landed = Box::pin(read_head(disk)).await.ok().map(|head| head.epoch);
        let due = spares_due(disk, &disk.state()).find(|(at, epoch)| *at <= disk.io.now() && Some(*epoch) == landed);
        match due {
            Some((_, epoch)) if !Box::pin(may_fit(disk, epoch)).await => backoff.wait(&disk.io).await,
            Some((_, epoch)) if Box::pin(write(disk, epoch)).await.is_ok() => backoff = Backoff::default(),
            // The epoch has no numbers left for spare copies. The next one has, and etcd is there to begin it.
            Some((_, epoch)) if Box::pin(probe::etcd(disk)).await.is_ok() => rescue::begin(disk, epoch),
            _ => backoff.wait(&disk.io).await,
        }
    }
}

async fn may_fit(disk: &Disk, epoch: Epoch) -> bool {
    let bytes = disk.state().mirrors.get(&epoch).map_or(0, |mirror| mirror.log.bytes());
    room::may_try_copy(disk, bytes as u64).await
}

/// Gives up once the writes have reached the array in another way, or if it has no room. It fails only if the store refuses the copy.
async fn write(disk: &Disk, epoch: Epoch) -> Result<(), Error> {
    let begun_at = disk.io.now();
    let begun = disk.state().mirrors.get_mut(&epoch).and_then(|it| Some((it.unspared_since()?, it.begin_spare())));
    let Some((since, spare)) = begun else { return Ok(()) };
    // The copy holds its blocks to the end, also those that the mirror lets go meanwhile. So they must still count.
    let blocks_of = |mirror: &Mirror| Vec::from_iter(mirror.log.writes_after(0).map(|(_, block)| block.clone()));
    let _pinned: Option<Vec<Pinned>> = disk.state().mirrors.get(&epoch).map(blocks_of);
    let is_needed = |state: &State| {
        state.mirrors.get(&epoch).is_some_and(Mirror::needs_spare)
            || state.sealed.get(&epoch).is_some_and(|sealed| !sealed.pieces.is_empty())
    };
    let written = async {
        let mut backoff = Backoff::default();
        let position = loop {
            match try_to_write(disk, &spare, since).await {
                Ok(position) => break position,
                Err(Error::Full) => {
                    while Box::pin(delete(disk, spare.given_up())).await.is_none() {
                        backoff.wait(&disk.io).await;
                    }
                    disk.io.sleep(REST_AFTER_FULL).await;
                    return Ok(());
                }
                Err(refusal @ Error::Refused(_)) => return Err(refusal),
                Err(_) => backoff.wait(&disk.io).await,
            }
        };
        disk.change(|state| state.mirrors.get_mut(&epoch).map(|mirror| mirror.end_spare(&spare, position, begun_at)));
        Ok(())
    };
    race(disk.until(|state| (!is_needed(state)).then_some(Ok(()))), written).await
}

async fn try_to_write(disk: &Disk, spare: &Spare, since: Time) -> Result<Position, Error> {
    let _urgent = disk.batch_under_way(since);
    spare.write(&Array::for_writes_since(disk, since).spending_most_of_reserve(), disk.id(), disk.config.store).await
}
