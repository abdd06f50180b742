//! A guest whose disk is served over vhost-user.

use super::qemu::{Layout, Vm};
use super::{WRITER, assert_clean_on_the_array, create_disk, goes_on};
use crate::harness::{Cluster, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::Node;

/// Keeps reads in flight beside the writes, into fresh pages. So requests end out of order, and a migration that missed
/// a page of the daemon's would show.
const READERS: &str = "head -c 3000000 /dev/urandom >/fixed; sum=$(md5sum </fixed); sync; for size in 4k 1M; do \
    (while [ ! -e /list/stop ]; do [ \"$(dd if=/fixed bs=$size iflag=direct 2>/dev/null | md5sum)\" = \"$sum\" ] \
    || : >/list/wrong; done &); done";

fn works(vm: &mut Vm) {
    goes_on(vm);
    vm.run("[ ! -e /list/wrong ]");
}

#[test]
fn a_vm_over_vhost_user_migrates_outlives_its_daemon_and_sees_its_disk_grow() {
    if !Ability::Qemu.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::start();
    create_disk(&cluster, Layout::VhostUser);
    let mut vm = Vm::boot(&cluster, 0, Layout::VhostUser);
    assert!(vm.run("cat /sys/block/vda/serial").ends_with("vm"));
    vm.run(WRITER);
    vm.run(READERS);
    works(&mut vm);

    assert!(cluster.terminate(Node::Host(0)).unwrap().unwrap().success());
    cluster.restart(Node::Host(0)).unwrap();
    works(&mut vm);
    cluster.kill(Node::Host(0)).unwrap();
    cluster.restart(Node::Host(0)).unwrap();
    works(&mut vm);

    vm = vm.migrate(&cluster, 1, Layout::VhostUser);
    works(&mut vm);

    cluster.ok("disk resize vm --size 256M");
    wait_until("the guest sees the size", || vm.run("cat /sys/block/vda/size").ends_with("524288"));
    vm.run("yes | dd of=/dev/vda bs=4k seek=51200 count=2 iflag=fullblock conv=fsync");
    assert_eq!(cluster.connect(2, "vm").read(200 << 20, 8192), b"y\n".repeat(4096));
    works(&mut vm);

    vm.run("echo u >/proc/sysrq-trigger; until dmesg | grep -q 'Emergency Remount complete'; do sleep 0.1; done; sync");
    vm.quit();
    cluster.detach_all("vm");
    assert_clean_on_the_array(&cluster, Layout::VhostUser);
}
