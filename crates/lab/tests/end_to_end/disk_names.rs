//! A VM that has lost its connection asks for its disk by name again, and must not get another (R33).

use crate::harness::{Cluster, MIB, copy_array_folder, random_bytes, wait_until};
use blockpool_lab::cluster::{Backend, Node};
use std::fs;

#[test]
fn the_name_of_a_disk_that_was_deleted_under_a_quiet_vm_is_given_to_nothing_else_unasked() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let (content, file) = (random_bytes(1, MIB), cluster.volumes_dir().join("vm"));
    cluster.import("golden", &content);
    cluster.ok("disk clone vm --from golden");
    let attached = cluster.attach_on(0, "vm");
    let _quiet = cluster.connect(0, &attached.export);
    cluster.kill(Node::Host(0)).unwrap();
    cluster.start(Node::Host(0)).unwrap();
    cluster.wait_until_serving(Node::Host(0)).unwrap();
    assert!(cluster.fails("disk delete vm").contains("disk detach vm"));
    cluster.detach("vm", attached.token).unwrap();
    cluster.ok("disk delete vm");

    let assert_refused = |command: &str| {
        assert!(cluster.fails(command).contains("--reuse-name"), "{command}");
        assert!(!cluster.is_exported(0, "vm"), "{command}");
    };
    assert_refused("disk create vm --size 1MiB");
    assert_refused("disk clone vm --from golden");
    assert_refused(&format!("image import vm {}", cluster.path("golden.raw")));

    assert!(!file.exists());
    fs::write(&file, &content).unwrap();
    ["disk adopt vm", "image adopt vm"].into_iter().for_each(assert_refused);
    cluster.ok("disk adopt vm --reuse-name");
    cluster.assert_holds(0, "vm", &content);
    assert!(!cluster.is_exported(0, &attached.export));

    // A released disk may come back, and no other may come in its place.
    cluster.ok("disk release vm");
    cluster.ok("disk adopt vm");
    cluster.ok("disk release vm");
    fs::remove_file(&file).unwrap();
    assert_refused("disk create vm --size 1MiB");
}

#[test]
fn a_vm_that_was_cut_off_while_its_disk_was_deleted_does_not_get_the_restored_disk() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.ok("disk create vm --size 1MiB");
    cluster.ok("disk create other --size 1MiB");
    let snapshot = cluster.path("snapshot");
    copy_array_folder(cluster.volumes_dir(), &snapshot);
    let attached = cluster.attach_on(2, "vm");
    let mut unseen = cluster.connect(2, &attached.export);
    cluster.pause(Node::Host(2));
    wait_until("it has expired", || cluster.metrics(0).sum("blockpool_members") == 2.0);
    assert!(cluster.fails("disk delete vm").contains("disk detach vm"));
    cluster.detach("vm", attached.token).unwrap();
    cluster.ok("fence host-2 --powered-off");
    cluster.ok("disk delete vm");
    cluster.ok(&format!("disk restore vm --from {snapshot}"));
    unseen.start_write(0, &[7; 4096]);
    cluster.resume(Node::Host(2));
    assert!(unseen.is_refused(), "a guest of the deleted disk was answered");
    assert!(!cluster.is_exported(2, &attached.export));
    cluster.assert_holds(2, "vm", &[0; MIB]);

    cluster.ok("disk delete vm");
    assert!(cluster.fails(&format!("disk restore other --from {snapshot} --as vm")).contains("--reuse-name"));
    cluster.ok(&format!("disk restore other --from {snapshot} --as vm --reuse-name"));
    assert!(!cluster.is_exported(2, &attached.export));
}

#[test]
fn names_are_remembered_when_etcd_is_lost() {
    for backend in [Backend::StandIn, Backend::Files] {
        let cluster = Cluster::with(|spec| spec.backend = backend);
        ["gone", "kept"].iter().for_each(|disk| _ = cluster.ok(&format!("disk create {disk} --size 1MiB")));
        cluster.ok("disk delete gone");
        cluster.ok("disk release kept");
        cluster.kill_all_hosts().unwrap();
        cluster.lose_etcd();
        cluster.ok("recover --abandon-hosts");
        cluster.start_all_hosts().unwrap();
        assert!(cluster.fails("disk create gone --size 1MiB").contains("--reuse-name"));
        cluster.ok("disk create gone --size 1MiB --reuse-name");
        cluster.ok("disk adopt kept");
    }
}
