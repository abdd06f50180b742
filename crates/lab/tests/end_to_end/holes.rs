//! Where a plain disk's volume has holes, and that commands pass over them.

use crate::harness::{Cluster, MIB, Run, assert_same, tool};
use blockpool_lab::cluster::{Backend, Node};
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};

#[test]
fn zeros_with_no_hole_take_space_also_after_a_failover_until_they_are_trimmed() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.ok("disk create vm --size 32MiB");
    let run = |host, commands: &[&str]| {
        let (uri, commands) = (cluster.attach_on(host, "vm").uri, commands.iter().flat_map(|it| ["-c", it]));
        tool("qemu-io").args(["-f", "raw", "-d", "unmap"]).args(commands).arg(uri).succeeds();
    };
    let taken_mib = || {
        cluster.ok("drain");
        cluster.volumes_dir().join("vm").metadata().unwrap().blocks() >> 11
    };
    // qemu-io sets the flag unless it is given -u.
    run(0, &["write -P 1 0 2M", "write -z 512 16M", "write -z -u 4M 4M", "write -z -u 17M 1M"]);
    cluster.kill_daemon(Node::Host(0)).unwrap();
    run(1, &["read -P 0 512 16M"]);
    cluster.start(Node::Host(0)).unwrap();
    assert_eq!(taken_mib(), 12);
    assert_same("the volume", &cluster.volume("vm"), &[vec![1; 512], vec![0; 32 * MIB - 512]].concat());
    run(1, &["discard 8M 8M"]);
    assert_eq!(taken_mib(), 4);
    cluster.ok("disk check vm");
}

/// Reading its holes would take hours.
#[test]
fn a_huge_sparse_disk_is_checked_and_released_and_a_stray_block_in_it_is_found() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.ok("disk create vm --size 8TiB");
    cluster.write(0, "vm", 1 << 40, &[1; 4096]);
    cluster.detach_all("vm");
    cluster.ok("drain");
    cluster.ok("disk check vm");
    let volume = File::options().write(true).open(cluster.volumes_dir().join("vm")).unwrap();
    for offset in [(5 << 40) + 4097, (8 << 40) - 1] {
        volume.write_all_at(&[1], offset).and_then(|()| volume.sync_all()).unwrap();
        assert!(cluster.fails("disk release vm").contains("doesn't hold what was written"));
        volume.write_all_at(&[0], offset).and_then(|()| volume.sync_all()).unwrap();
    }
    cluster.ok("disk release vm");
}
