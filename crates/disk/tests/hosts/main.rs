//! What the simulator's tiny hosts can't show: costs and waits at real sizes, and chosen corners. All times are simulated.

mod faults;
mod guests;
mod reserve;
mod resets;
mod rig;

mod attachments;
mod backlogs;
mod cached_reads;
mod catching_up;
mod closed_readers;
mod costs;
mod damage;
mod failing_array;
mod fences;
mod full;
mod hits;
mod isolation;
mod known_limits;
mod lost_path;
mod membership;
mod memory;
mod moves;
mod orphans;
mod overload;
mod own_reads;
mod records;
mod rollbacks;
mod saves;
mod shares;
mod shutdown;
mod snapshots;
mod starters;
mod succession;
mod troubles;
mod upkeep;
mod versions;
mod written;

use blockpool_block::AttachmentChange;
use blockpool_disk::{Command, Reply, Tenure};
use guests::{Client, write_of};
use rig::{Rig, incarnation};
use std::time::Duration;

const MIB_BLOCKS: u64 = 256;

fn show(what: &str, took: Duration) -> Duration {
    println!("{what}: {took:?}");
    took
}

#[test]
fn idle_disks_cost_no_messages_and_no_ops() {
    let traffic = |disks: usize| {
        let mut rig = Rig::new(2, 64 << 20, 20_000);
        for _ in 0..disks {
            let disk = rig.create();
            let client = rig.attach(0, disk);
            rig.write(client, 0, 1);
        }
        rig.run_for(Duration::from_secs(20));
        let (bytes, ops) = (rig.sent_bytes, rig.array.ops());
        rig.run_for(Duration::from_secs(60));
        assert_eq!(rig.array.ops(), ops);
        rig.sent_bytes - bytes
    };
    // Only the counters of credit in the heartbeats have grown, by a few bytes.
    assert!(traffic(1000) < traffic(1) * 5 / 4);
}

#[test]
fn a_writer_that_outruns_the_array_is_slowed_and_never_stalls() {
    let mut rig = Rig::new(3, 256 << 20, 200);
    let disk = rig.create();
    let (client, began) = (rig.attach(0, disk), rig.now);
    let longest = (0..400 * 16).map(|index| rig.write(client, index * 16, 16)).max().unwrap();
    assert!(show("longest stall", longest) < Duration::from_secs(2));
    rig.command(0, disk, Command::Drain).unwrap();
    // The array needs 32 s for 400 MiB, and 2 s to read a block of each write back.
    assert!(show("400 MiB", rig.now.since(began)) < Duration::from_secs(44));
    rig.assert_written(client, 100 * MIB_BLOCKS, 4 * MIB_BLOCKS);
}

/// Each client writes 64 KiB at a time, as fast as it may. Gives each one's count of writes and its longest wait.
fn write_side_by_side(rig: &mut Rig, clients: &[Client], first_block: u64, span: Duration) -> Vec<(u64, Duration)> {
    let (end, mut figures) = (rig.now + span, vec![(0, Duration::ZERO); clients.len()]);
    let mut open = vec![None; clients.len()];
    rig.run_until(|rig| {
        for (index, ((count, longest), open)) in figures.iter_mut().zip(&mut open).enumerate() {
            if let Some((_, began)) = open.take_if(|(cookie, _)| rig.take_reply(*cookie).is_some()) {
                (*count, *longest) = (*count + 1, rig.now.since(began).max(*longest));
            }
            if open.is_none() && rig.now < end {
                // No two write the same blocks, which would take no memory.
                let start = first_block + (index as u64) * 32_768 + *count * 16;
                *open = Some((rig.submit(clients[index], write_of(start, 16)), rig.now));
            }
        }
        (rig.now >= end && open.iter().all(Option::is_none)).then_some(())
    });
    figures
}

#[test]
fn hosts_with_full_buffers_share_the_array_and_outlast_a_death() {
    let mut rig = Rig::new(6, 64 << 20, 200);
    let disks: Vec<_> = (0..6).map(|_| rig.create()).collect();
    let clients: Vec<Client> = disks.iter().enumerate().map(|(host, disk)| rig.attach(host, *disk)).collect();
    write_side_by_side(&mut rig, &clients, 0, Duration::from_secs(15));
    let shares = write_side_by_side(&mut rig, &clients, 16_384, Duration::from_secs(20));
    println!("{shares:?}");
    // The array takes 667 writes from each in that time.
    assert!(shares.iter().all(|(count, longest)| *count > 400 && *longest < Duration::from_secs(2)));

    rig.hosts[5] = None;
    rig.list_living_hosts();
    let after = write_side_by_side(&mut rig, &clients[..5], 8192, Duration::from_secs(15));
    assert!(show("longest stall", after.iter().map(|(_, longest)| *longest).max().unwrap()) < Duration::from_secs(2));
    rig.run_until(|rig| (rig.head(disks[5]).tenure == Tenure::Closed).then_some(()));
}

#[test]
fn a_silent_peer_is_replaced_within_a_second() {
    let mut rig = Rig::new(3, 1 << 30, 20_000);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 32 * MIB_BLOCKS);
    let peer = rig.head(disk).peers()[0];
    rig.hosts[peer.host.0 as usize] = None;
    assert!(show("stall", rig.write(client, 32 * MIB_BLOCKS, 1)) < Duration::from_secs(1));
    assert_ne!(rig.head(disk).peers(), [peer]);
}

#[test]
fn a_vm_that_starts_elsewhere_need_not_wait_for_etcd_to_drop_the_dead_owner() {
    let mut rig = Rig::new(3, 1 << 30, 20_000);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 32 * MIB_BLOCKS);
    let (began, peer) = (rig.now, rig.head(disk).peers()[0].host.0 as usize);
    rig.hosts[0] = None;
    let client = rig.attach(3 - peer, disk);
    rig.write(client, 0, 1);
    assert!(show("stall", rig.now.since(began)) < Duration::from_millis(1500));
    rig.assert_written(client, 28 * MIB_BLOCKS, 4 * MIB_BLOCKS);
}

#[test]
fn a_handover_sends_the_log_once_and_takes_one_rename() {
    let mut rig = Rig::new(3, 1 << 30, 20_000);
    let disk = rig.create();
    let (source, token) = rig.attach_as(0, disk, AttachmentChange::Attach);
    rig.write(source, 0, 32 * MIB_BLOCKS);
    let (host, bytes) = (3 - rig.head(disk).peers()[0].host.0 as usize, rig.sent_bytes);
    let (target, _) =
        rig.attach_as(host, disk, |attachment| AttachmentChange::AttachIncoming { attachment, from: None });
    assert_eq!(rig.head(disk).owner(), Some(incarnation(0)));

    let (began, epoch, held) = (rig.now, rig.head(disk).epoch.number, rig.submit(target, write_of(1 << 16, 1)));
    let handover = Command::ChangeAttachments {
        change: AttachmentChange::HandoverFrom(token),
        marks: Default::default(),
        seen: 0,
    };
    rig.command(host, disk, handover).unwrap();
    assert!(matches!(rig.run_until(|rig| rig.take_reply(held)), Reply::Written));
    assert!(show("held", rig.now.since(began)) < Duration::from_millis(500));
    assert_eq!(rig.head(disk).epoch.number, epoch + 1);
    assert!(rig.sent_bytes - bytes < 34 << 20);
    rig.assert_written(target, 0, 4 * MIB_BLOCKS);
}

#[test]
fn a_dead_owners_disk_is_logged_and_closed_by_its_peer() {
    let mut rig = Rig::new(3, 1 << 30, 20_000);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, MIB_BLOCKS);
    rig.hosts[0] = None;
    rig.list_living_hosts();
    rig.run_until(|rig| (rig.head(disk).tenure == Tenure::Closed).then_some(()));
    assert!(rig.head(disk).attachments.current.is_some());
    let client = rig.attach(1, disk);
    rig.assert_written(client, 0, MIB_BLOCKS);
}

#[test]
fn a_host_that_stops_leaves_its_disks_closed() {
    let mut rig = Rig::new(3, 1 << 30, 20_000);
    let disk = rig.create();
    let (client, began) = (rig.attach(0, disk), rig.now);
    rig.write(client, 0, 32 * MIB_BLOCKS);
    rig.give(0, rig.now, |disks| disks.handle_leave());
    rig.run_until(|rig| rig.hosts[0].is_none().then_some(()));
    assert!(show("stop", rig.now.since(began)) < Duration::from_secs(1));
    assert_eq!(rig.head(disk).tenure, Tenure::Closed);
    let client = rig.attach(1, disk);
    rig.assert_written(client, 28 * MIB_BLOCKS, 4 * MIB_BLOCKS);
}
