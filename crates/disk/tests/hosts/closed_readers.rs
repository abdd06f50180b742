//! Backups and other readers of a disk that has no VM (S18).

use crate::faults::io_error;
use crate::guests::{Client, read_of};
use crate::rig::Rig;
use crate::show;
use blockpool_block::DiskId;
use blockpool_disk::{Command, Reply};
use std::time::Duration;

/// The disk has one block, which each of these hosts has read.
fn read_on(hosts: usize, readers: impl IntoIterator<Item = usize>) -> (Rig, DiskId, Vec<Client>) {
    let mut rig = Rig::with_memory(&vec![64 << 20; hosts]);
    rig.keeps_blocks = true;
    let disk = rig.create();
    let writer = rig.attach(0, disk);
    rig.write(writer, 0, 1);
    rig.disconnect(writer);
    rig.command(0, disk, Command::Drain).unwrap();
    rig.run_until(|rig| rig.is_closed(disk).then_some(()));
    rig.run(5);
    let readers = Vec::from_iter(readers.into_iter().map(|host| rig.connect(host, disk, None)));
    readers.iter().for_each(|reader| assert!(rig.reads_within(1, *reader, 1)));
    (rig, disk, readers)
}

fn time_to_start(rig: &mut Rig, disk: DiskId) -> Duration {
    let (began, writer) = (rig.now, rig.attach(0, disk));
    rig.write(writer, 1, 1);
    show("the start", rig.now.since(began))
}

#[test]
fn reads_go_on_while_etcd_is_down() {
    let (mut rig, disk, readers) = read_on(3, [1, 2]);
    let head = rig.head(disk);
    rig.faults.etcd_calls_left = Some(0);
    for pause in [0, 3, 600] {
        rig.run(pause);
        assert!(readers.iter().all(|reader| rig.reads_within(1, *reader, 1)));
    }
    assert_eq!(rig.head(disk), head);
}

#[test]
fn a_read_waits_for_the_array_since_etcd_may_be_a_copy() {
    let (mut rig, _, readers) = read_on(3, [1]);
    rig.hang(|_| true);
    let read = rig.submit(readers[0], read_of(0, 1));
    rig.run(10);
    assert!(rig.take_reply(read).is_none());
    rig.mend_array();
    rig.run(1);
    assert!(matches!(rig.take_reply(read), Some(Reply::Blocks(_))));
}

#[test]
fn etcd_hears_of_no_read_and_nobody_of_an_idle_reader() {
    let (mut rig, disk, readers) = read_on(3, [1]);
    let (began, before) = (rig.now, rig.stats(1).etcd_ops);
    (0..2000).for_each(|_| assert!(rig.reads_within(1, readers[0], 1)));
    assert!(rig.stats(1).etcd_ops - before <= 2 * rig.now.since(began).as_secs());

    rig.run(90);
    let before = (rig.stats(1).etcd_ops, rig.array_calls);
    rig.run(600);
    assert_eq!((rig.stats(1).etcd_ops, rig.array_calls), before);
    assert!(rig.etcd[&disk].readers.is_empty() && rig.reads_within(1, readers[0], 1));
}

#[test]
fn a_start_waits_only_for_readers_that_it_cannot_ask() {
    let (mut rig, disk, readers) = read_on(3, [0, 1, 2]);
    assert!(time_to_start(&mut rig, disk) < Duration::from_millis(100));
    assert!(readers.iter().all(|reader| rig.reads_within(1, *reader, 2)));

    let (mut rig, disk, readers) = read_on(3, [2]);
    rig.disconnect(readers[0]);
    rig.run_millis(10);
    rig.kill(2);
    assert!(time_to_start(&mut rig, disk) < Duration::from_millis(100));

    let (mut rig, disk, _) = read_on(3, [2]);
    rig.kill(2);
    assert!(time_to_start(&mut rig, disk) < Duration::from_millis(3100));
}

#[test]
fn readers_finish_the_notice_of_a_taker_that_has_died() {
    let (mut rig, disk, readers) = read_on(4, [2, 3]);
    rig.start(0, disk);
    rig.run_until(|rig| rig.etcd[&disk].readers.has_notice.then_some(()));
    rig.kill(0);
    assert!(readers.iter().all(|reader| rig.reads_within(10, *reader, 1)));
}

/// The last host is on etcd's list, or is one of more readers than that names.
#[test]
fn a_reader_that_has_missed_a_start_believes_neither_an_old_array_nor_an_old_etcd() {
    for (last, hears_hosts) in [(2, true), (2, false), (10, false)] {
        for (phase_millis, array_goes_back) in (0..700).step_by(100).flat_map(|it| [(it, true), (it, false)]) {
            let (mut rig, disk, readers) = read_on(last + 1, 2..=last);
            rig.run_millis(phase_millis);
            let (old_array, old_etcd) = (rig.array.fork(), rig.etcd.clone());
            rig.faults.network = Some(Box::new(move |from, to, now| match !hears_hosts && from.max(to) == last {
                true => now + Duration::from_secs(3600),
                false => now,
            }));
            rig.set_members(0..last);
            rig.faults.without_etcd = vec![last];
            rig.fail(io_error(), move |it| it.host == last);
            time_to_start(&mut rig, disk);
            if array_goes_back {
                rig.array.roll_back_to(&old_array);
                rig.mend_array();
            } else {
                rig.etcd = old_etcd;
                rig.faults.without_etcd.clear();
            }
            let read = rig.submit(readers[last - 2], read_of(1, 1));
            rig.run(10);
            let is_old = matches!(rig.take_reply(read), Some(Reply::Blocks(blocks)) if blocks[0].is_zero());
            assert!(!is_old, "an old block is served");
        }
    }
}
