//! Puts a silent owner's overdue writes on the array from a peer, and seals nothing (S16).
//!
//! A power cut then spares them, and an owner that was only paused still goes on without etcd.

use super::array::Array;
use super::duty::spares_due;
use super::witness::read_head;
use crate::runtime::io::Backoff;
use crate::runtime::signal::race;
use crate::state::disk::{Disk, State};
use blockpool_store::{Epoch, Error};

pub(crate) async fn run(disk: &Disk) {
    let mut backoff = Backoff::default();
    loop {
        disk.when_due(|state| spares_due(disk, state).min()).await;
        // Until its head has landed, a mirror may hold only a part of the inherited log.
        let landed = Box::pin(read_head(disk)).await.ok().map(|head| head.epoch);
        let due = spares_due(disk, &disk.state()).find(|(at, epoch)| *at <= disk.io.now() && Some(*epoch) == landed);
        match due {
            Some((_, epoch)) => {
                Box::pin(write(disk, epoch)).await;
                backoff = Backoff::default();
            }
            None => backoff.wait(&disk.io).await,
        }
    }
}

/// Gives up once the writes have reached the array in another way.
async fn write(disk: &Disk, epoch: Epoch) {
    let begun = disk.state().mirrors.get_mut(&epoch).and_then(|it| Some((it.unspared_since()?, it.begin_spare())));
    let Some((since, spare)) = begun else { return };
    let is_needed = |state: &State| {
        state.mirrors.get(&epoch).is_some_and(|mirror| mirror.mark() == spare.mark)
            || state.sealed.get(&epoch).is_some_and(|sealed| !sealed.pieces.is_empty())
    };
    let written = async {
        let (array, mut backoff) = (Array::for_writes_since(disk, since), Backoff::default());
        loop {
            let urgent = disk.batch_under_way(since);
            if let Ok(_) | Err(Error::Refused(_)) = spare.write(&array, disk.id(), disk.config.store).await {
                return disk.state().mirrors.get_mut(&epoch).into_iter().for_each(|mirror| mirror.end_spare(&spare));
            }
            drop(urgent);
            backoff.wait(&disk.io).await;
        }
    };
    race(disk.until(|state| (!is_needed(state)).then_some(())), written).await;
}
