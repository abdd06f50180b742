//! One host has mounted something with other options than the guide's (R31).

use crate::harness::{MIB, Run, assert_same, random_bytes, tool, wait_until};
use crate::nfs::site::{Site, nfsctl};
use blockpool_lab::cluster::Node;
use std::fs;

fn remount(client: &str, options: &str) {
    nfsctl(&format!("unmount {client}"));
    nfsctl(&format!("mount {client} {options}"));
}

/// A client sends COMMIT for just those writes that the server has answered from its memory.
fn commits_of(client: &str) -> u64 {
    let statistics = fs::read_to_string("/proc/self/mountstats").unwrap();
    let (_, of_mount) = statistics.split_once(&format!(" mounted on /nfs/{client} ")).unwrap();
    of_mount.split_once("COMMIT:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

#[test]
#[ignore = "played inside the NFS machine"]
fn with_a_small_wsize_no_write_depends_on_a_commit_that_only_its_own_host_could_send() {
    let site = Site::after(|| remount("host-0", "wsize=8192"));
    site.ok("disk create vm --size 1MiB");
    let mut guest = site.start_guest(0, "vm");
    guest.write(0, &[1; 4096]);
    site.ok("drain vm");

    let (before, content) = (commits_of("host-0"), random_bytes(1, MIB));
    guest.write(0, &content);
    wait_until("the write is logged", || site.disk("vm")["unlogged_bytes"] == 0);
    site.ok("drain vm");
    assert_eq!(commits_of("host-0"), before, "some writes were only in the server's memory when they landed");
    site.assert_exports("vm", &content);
    site.finish();
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_host_writes_nothing_through_a_link_to_what_it_has_mounted_soft() {
    let (site, second) = (Site::start(), tempfile::tempdir().unwrap());
    let mount_second = |options: &str| {
        remount("operator", options);
        tool("mount").args(["--bind", "/nfs/operator"]).arg(second.path()).succeeds();
        remount("operator", "hard");
    };
    let unmount_second = || tool("umount").arg("--lazy").arg(second.path()).succeeds();
    fs::create_dir(site.on_server("elsewhere")).unwrap();
    fs::write(site.on_server("elsewhere/vm"), vec![0; MIB]).unwrap();
    std::os::unix::fs::symlink(second.path().join("elsewhere/vm"), site.on_server("vm")).unwrap();
    mount_second("hard,nosharecache");
    site.ok("disk adopt vm");
    unmount_second();

    mount_second("soft,nosharecache");
    let content = random_bytes(1, MIB);
    site.write(0, "vm", 0, &content);
    let mut drain = site.command(&["drain", "vm"]).start();
    wait_until("the host says why it doesn't write", || {
        assert!(drain.is_running(), "the drain has ended: {:?}", drain.finish());
        fs::read_to_string(site.log_path(Node::Host(0))).unwrap().contains("`soft` NFS mount")
    });
    assert_same("the volume", &fs::read(site.on_server("vm")).unwrap(), &vec![0; MIB]);
    drop(drain);
    unmount_second();

    mount_second("hard,nosharecache");
    site.ok("drain vm");
    site.assert_exports("vm", &content);
    unmount_second();
    site.finish();
}
