//! A connection that shares in another's count must not let a ghost write in (R10).

use crate::redo_log::ask;
use crate::rig::Rig;
use crate::{MEMORY, READ, write};
use blockpool_block::{BLOCK_BYTES, DiskId};
use blockpool_log::{ClientId, ConnectionId, Reply, Request};

fn fill_first_block(byte: u8) -> Request {
    Request::Write { offset: 0, data: vec![byte; BLOCK_BYTES].into() }
}

/// The guest is started on host 2, which is paused with its first write, and then on a connection to host 0.
fn restart_twice(rig: &mut Rig, disk: DiskId, idle: ConnectionId) {
    let restarted = rig.connect(2, disk);
    rig.run_millis(100);
    rig.cut_off.push(2);
    rig.request(2, restarted, fill_first_block(2));
    rig.etcd_calls_left = None;
    assert!(matches!(ask(rig, 0, idle, fill_first_block(3)), Reply::Written));
    rig.cut_off.clear();
    rig.run(10);
    let reader = rig.connect(0, disk);
    let Reply::Blocks(blocks) = ask(rig, 0, reader, READ) else { panic!("no read") };
    assert_eq!(blocks[0][0], 3, "a ghost write has landed");
}

#[test]
fn no_ghost_write_lands_on_a_connection_that_was_idle_at_its_hosts_last_count() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    let (source, destination) = (rig.connect(0, disk), rig.connect(0, disk));
    ask(&mut rig, 0, source, fill_first_block(1));
    rig.logs[0].handle_disconnect(source);
    restart_twice(&mut rig, disk, destination);
}

#[test]
fn no_ghost_write_lands_if_the_writer_hangs_up_before_its_count_is_confirmed() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    let earlier = rig.connect(0, disk);
    ask(&mut rig, 0, earlier, write(1));
    let (source, destination) = (rig.connect(0, disk), rig.connect(0, disk));
    let count = rig.records[&disk].record.first_writes.count;
    rig.etcd_calls_left = Some(1);
    rig.request(0, source, fill_first_block(1));
    rig.run_millis(100);
    assert_eq!(rig.records[&disk].record.first_writes.count, count + 1, "only etcd's answer is lost");
    rig.logs[0].handle_disconnect(source);
    restart_twice(&mut rig, disk, destination);
}

#[test]
fn no_ghost_write_lands_on_another_client_than_the_one_that_was_counted() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    let [source, destination] = [1, 2].map(|client| rig.connect_as(ClientId(client), 0, disk));
    ask(&mut rig, 0, source, fill_first_block(1));
    restart_twice(&mut rig, disk, destination);
}

/// Both guests come through one relay, so they pass for one client.
#[test]
#[should_panic(expected = "a ghost write has landed")]
fn no_ghost_write_lands_while_the_first_writer_stays_connected() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    let (source, destination) = (rig.connect(0, disk), rig.connect(0, disk));
    ask(&mut rig, 0, source, fill_first_block(1));
    restart_twice(&mut rig, disk, destination);
}

#[test]
fn a_reader_that_hangs_up_makes_no_first_write_wait_for_etcd() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    let [first, second, backup] = [(); 3].map(|()| rig.connect(0, disk));
    ask(&mut rig, 0, first, write(1));
    ask(&mut rig, 0, backup, READ);
    rig.etcd_calls_left = Some(0);
    rig.logs[0].handle_disconnect(backup);
    assert!(matches!(ask(&mut rig, 0, second, write(2)), Reply::Written));
}
