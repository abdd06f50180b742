//! An old copy of a disk's files, or of the whole array, is never served until the operator accepts it (D2 to D4, S7).

use super::*;
use crate::harness::{LAYOUTS, MIB, assert_same, random_bytes};
use blockpool_lab::cluster::Node;

/// Puts the folder `incoming` in the array's place, and keeps the array's as `outgoing`.
fn exchange(cluster: &Cluster, incoming: &str, outgoing: &str) {
    fs::rename(cluster.volumes_dir(), cluster.path(outgoing)).unwrap();
    fs::rename(cluster.path(incoming), cluster.volumes_dir()).unwrap();
}

/// Makes the clones `plain` and `layered`, and leaves nothing of them in any host's memory. Gives their older and their
/// present content. The array's copy `copy` is from an earlier drain.
fn drain_twice(cluster: &Cluster) -> [(&'static str, Vec<u8>, Vec<u8>); 2] {
    let image = random_bytes(1, MIB);
    cluster.import("golden", &image);
    let disks = [(10, LAYOUTS[0]), (20, LAYOUTS[1])].map(|(seed, layout)| {
        cluster.ok(&format!("disk clone {} --from golden {layout}", &layout[2..]));
        let new = [random_bytes(seed + 1, MIB / 2), vec![0; MIB / 4], image[3 * MIB / 4..].into()].concat();
        (&layout[2..], [&random_bytes(seed, MIB / 4), &image[MIB / 4..]].concat(), new)
    });
    disks.iter().for_each(|(disk, old, _)| write_and_drain(cluster, disk, &old[..MIB / 4]));
    copy_array_folder(cluster.volumes_dir(), cluster.path("copy"));
    disks.iter().for_each(|(disk, _, new)| write_and_drain(cluster, disk, &new[..3 * MIB / 4]));
    empty_caches(cluster);
    disks
}

/// It fails, or waits for as long as the disk is said to be in trouble.
#[track_caller]
fn assert_does_not_succeed(cluster: &Cluster, command: &str, disk: &str) {
    let mut run = cluster.command(&Vec::from_iter(command.split(' ').chain([disk]))).start();
    wait_until("it ends, or says why not", || !run.is_running() || !cluster.disk(disk)["trouble"].is_null());
    if run.is_running() {
        std::thread::sleep(std::time::Duration::from_secs(2));
    }
    assert!(run.is_running() || !run.finish().status.success(), "`{command} {disk}` succeeds");
}

#[test]
fn an_old_folder_is_never_written_back_over_a_drained_volume() {
    let (cluster, [old, new]) = (on_files(), [1, 2].map(|seed| random_bytes(seed, MIB)));
    cluster.ok("disk create vm --size 1M");
    let guest = log(&cluster, "vm", &[(0, &old)]);
    let copy = snapshot(&cluster, "copy");
    cluster.stop_guest(guest, "vm");
    write_and_drain(&cluster, "vm", &new);
    let right = snapshot(&cluster, "right");
    cluster.kill_all_hosts().unwrap();
    fs::remove_file(format!("{copy}/vm")).unwrap();
    revert(&cluster, &copy, "vm");
    cluster.start_all_hosts().unwrap();

    ["drain", "disk release", "disk check"].iter().for_each(|command| assert_does_not_succeed(&cluster, command, "vm"));
    assert!(cluster.fails(&format!("disk export vm {}", cluster.path("raw"))).contains("lacks writes"));
    assert_same("the volume", &cluster.volume("vm"), &new);
    revert(&cluster, &right, "vm");
    cluster.assert_holds(1, "vm", &new);
}

#[test]
fn a_copy_that_is_mounted_under_a_running_owner_is_not_read() {
    let cluster = on_files();
    cluster.ok("disk create unchanged --size 1M");
    write_and_drain(&cluster, "unchanged", &[7; MIB]);
    let disks = drain_twice(&cluster);
    // The copy keeps up with the daemons' visits, as a lagging replica would.
    copy_array_folder(cluster.volumes_dir().join(".blockpool/visits"), cluster.path("copy/.blockpool/visits"));
    for (disk, _, new) in disks {
        let mut guest = cluster.start_guest(1, disk);
        assert_same("the first block", &guest.read(0, BLOCK), &new[..BLOCK]);
        exchange(&cluster, "copy", "real");
        // Until a host notices the new mount, it goes on using the right folder.
        wait_until("a drain is refused", || cluster.run(&["drain", disk]).is_err());
        assert_same("the other disk", &cluster.connect(1, "unchanged").read(0, MIB), &[7; MIB]);
        assert_reads_nothing_else(&cluster, &mut guest, disk, &new, || exchange(&cluster, "real", "copy"));
    }
}

#[test]
fn files_that_go_back_in_place_under_a_reader_of_a_closed_disk_are_not_read() {
    let cluster = on_files();
    let (disks, right) = (drain_twice(&cluster), snapshot(&cluster, "right"));
    for (disk, _, new) in disks {
        let mut reader = cluster.connect(0, disk);
        assert_same("the first block", &reader.read(0, BLOCK), &new[..BLOCK]);
        revert(&cluster, &cluster.path("copy"), disk);
        assert_reads_nothing_else(&cluster, &mut reader, disk, &new, || revert(&cluster, &right, disk));
    }
}

#[test]
fn files_that_go_back_in_place_under_a_guest_fail_its_drain_and_cost_no_write() {
    let cluster = on_files();
    for (disk, _, mut new) in drain_twice(&cluster) {
        let mut guest = cluster.start_guest(0, disk);
        guest.write(0, &new[..BLOCK]);
        cluster.ok(&format!("drain {disk}"));
        let right = snapshot(&cluster, &format!("right-{disk}"));
        // With the hosts stopped, no file is seen half copied.
        let revert_to = |copy: &str| {
            (0..3).for_each(|host| cluster.pause(Node::Host(host)));
            revert(&cluster, copy, disk);
            (0..3).for_each(|host| cluster.resume(Node::Host(host)));
        };
        revert_to(&cluster.path("copy"));
        assert_does_not_succeed(&cluster, "drain", disk);
        new[8 * BLOCK..][..BLOCK].fill(4);
        guest.write(8 * BLOCK, &[4; BLOCK]);
        assert_does_not_succeed(&cluster, "drain", disk);
        assert_reads_nothing_else(&cluster, &mut guest, disk, &new, || revert_to(&right));
        wait_until("it is drained", || cluster.run(&["drain", disk]).is_ok());
        cluster.assert_holds(1, disk, &new);
    }
}

#[test]
fn after_a_power_cut_a_copy_from_before_the_last_drain_takes_a_reopen_of_its_own() {
    for layout in LAYOUTS {
        let (cluster, [old, new]) = (on_files(), [1, 2].map(|seed| random_bytes(seed, MIB)));
        cluster.ok(&format!("disk create vm --size 1M {layout}"));
        let mut guest = log(&cluster, "vm", &[(0, &old)]);
        copy_array_folder(cluster.volumes_dir(), cluster.path("copy"));
        guest.write(0, &new);
        cluster.ok("drain");
        cluster.kill_all_hosts().unwrap();
        exchange(&cluster, "copy", "real");
        cluster.start_all_hosts().unwrap();
        cluster.wait_for_state("vm", "waiting");

        assert!(cluster.fails("disk reopen --all --accept-data-loss").contains("damaged or old"));
        assert!(cluster.reopen_damaged("vm").contains("even drained ones"));
        cluster.assert_holds(1, "vm", &old);
    }
}

#[test]
fn a_clone_that_is_reopened_on_its_old_files_has_exactly_what_it_had_then() {
    let cluster = on_files();
    for (disk, old, _) in drain_twice(&cluster) {
        revert(&cluster, &cluster.path("copy"), disk);
        cluster.reopen_damaged(disk);
        cluster.assert_holds(1, disk, &old);
    }
}

#[test]
fn a_volume_that_has_gone_back_beside_its_folder_is_not_served_drained_or_released() {
    let cluster = on_files();
    let [(disk, _, mut new), _] = drain_twice(&cluster);
    let (right, volume) = (cluster.volume(disk), cluster.volumes_dir().join(disk));
    fs::copy(cluster.path("copy/plain"), &volume).unwrap();
    ["drain", "disk release", "disk check"].iter().for_each(|command| assert_does_not_succeed(&cluster, command, disk));

    let mut guest = cluster.start_guest(1, disk);
    new[200 * BLOCK..][..BLOCK].fill(4);
    guest.write(200 * BLOCK, &[4; BLOCK]);
    assert_does_not_succeed(&cluster, "drain", disk);
    let put_back = || fs::File::options().write(true).open(&volume).unwrap().write_all_at(&right, 0).unwrap();
    assert_reads_nothing_else(&cluster, &mut guest, disk, &new, put_back);
    wait_until("it is drained", || cluster.run(&["drain", disk]).is_ok());
    cluster.assert_holds(2, disk, &new);
}
