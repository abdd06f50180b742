//! Looks after the users that have no connection: locks their plain disks' volumes, and forgets those that have ended.
//! It also tells etcd of the readers, for the time when this daemon is away.

use super::home_locks::HomeLocks;
use super::users::Users;
use blockpool_block::{HostId, Map, Standing};
use blockpool_cluster::etcd::Etcd;
use std::time::Duration;
use tokio::time::sleep;

/// A volume stays locked for up to this long after its idle VM, or that VM's token, has ended.
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub async fn look_after(users: Users, home_locks: HomeLocks, etcd: Etcd, host: HostId) {
    tokio::spawn(forget_writers_of_gone_disks(users.clone(), etcd.clone()));
    tokio::spawn(tell_of_readers(users.clone(), etcd.clone(), host));
    // A token that has ended keeps its entry, with no lock.
    let mut locks = Map::default();
    users.forget_ended();
    let inherited = users.awaited_homes();
    locks.extend(inherited.iter().map(|(_, token, home)| (*token, Some(home_locks.want(home)))));
    tokio::spawn(home_locks.clone().take_over(inherited.into_iter().map(|(.., home)| home).collect()));
    loop {
        users.forget_ended();
        let awaited = users.awaited_homes();
        locks.retain(|locked, _| awaited.iter().any(|(_, token, _)| token == locked));
        for (_, token, home) in &awaited {
            locks.entry(*token).or_insert_with(|| Some(home_locks.want(home)));
        }
        for (disk, token, _) in awaited {
            if locks[&token].is_some()
                && let Ok(Some(witness)) = etcd.witness(disk).await
                && witness.head.attachments.standing(token) == Standing::Revoked
            {
                locks.insert(token, None);
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// A disk is told of at its second look, so a tool that only glances at one costs etcd nothing.
async fn tell_of_readers(users: Users, etcd: Etcd, host: HostId) {
    let (mut before, mut told) = (users.read_disks(), None);
    loop {
        let now = users.read_disks();
        let lasting = &std::mem::replace(&mut before, now) & &before;
        if told.as_ref() != Some(&lasting) {
            told = etcd.note_read_disks(host, &lasting).await.is_ok().then_some(lasting);
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Not even a reboot ends the note of a client over TCP, and it would keep a released volume locked.
async fn forget_writers_of_gone_disks(users: Users, etcd: Etcd) {
    let mut awaited = users.awaited_over_tcp();
    while !awaited.is_empty() {
        let Ok(disks) = etcd.disks().await else {
            sleep(LOOK_EVERY).await;
            continue;
        };
        for gone in awaited.drain(..).filter(|id| disks.iter().all(|disk| disk.id != *id)) {
            users.forget_writers_over_tcp(gone);
        }
    }
}
