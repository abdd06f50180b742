//! fio, qemu-img and nbdcopy write through one host and read back through another.

use crate::harness::{Cluster, MIB, Run, assert_same, random_bytes, tool};
use std::process::Command;

/// Random writes of 512 bytes to 128 KiB, many in flight, each with a checksum that fio verifies.
fn fio(uri: &str, seed: u32) -> Command {
    let mut fio = tool("fio");
    fio.args(["--name=verify", "--ioengine=nbd", "--rw=randwrite", "--bsrange=512-128k", "--size=48m", "--iodepth=32"]);
    fio.args(["--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0"]);
    fio.args([format!("--uri={uri}"), format!("--randseed={seed}")]);
    fio
}

fn fio_passes_from_host_to_host(cluster: &Cluster) {
    cluster.ok("disk create vm --size 48MiB");
    // Each round overwrites the last, in another order, so a stale block fails its checksum or has the wrong header.
    for (seed, writer, reader) in [(1, 0, 1), (2, 2, 0)] {
        fio(&cluster.attach_on(writer, "vm").uri, seed).succeeds();
        fio(&cluster.uri(reader, "vm"), seed).arg("--verify_only").succeeds();
    }
    let content = cluster.content(&cluster.uri(1, "vm"));
    cluster.assert_holds(2, "vm", &content);
    fio(&cluster.array_uri("vm"), 2).arg("--verify_only").succeeds();
}

#[test]
fn fio_verifies_through_another_host_and_on_the_array() {
    fio_passes_from_host_to_host(&Cluster::start());
}

#[test]
fn fio_verifies_with_two_peers() {
    fio_passes_from_host_to_host(&Cluster::with(|spec| (spec.hosts, spec.replicas) = (4, 2)));
}

#[test]
fn fio_notices_a_wrong_block() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 48MiB");
    fio(&cluster.attach_on(0, "vm").uri, 1).succeeds();
    cluster.write(0, "vm", 20 * MIB, &[7; 4096]);
    assert!(!fio(&cluster.uri(1, "vm"), 1).arg("--verify_only").start().finish().status.success());
}

/// Data, with a hole and a stretch of repeated blocks in it.
fn mixed_content(seed: u64) -> Vec<u8> {
    let mut content = random_bytes(seed, 32 * MIB);
    content[5 * MIB + 512..9 * MIB].fill(0);
    content.copy_within(..2 * MIB, 20 * MIB);
    content
}

#[test]
fn qemu_img_converts_checks_and_compares() {
    let cluster = Cluster::start();
    let content = mixed_content(1);
    let source = cluster.file("source.raw", &content);
    let qemu_img = |words: &str, files: &[&str]| tool("qemu-img").args(words.split(' ')).args(files).succeeds();

    // Onto a clone, so that the source's holes must be zeroed.
    cluster.import("golden", &random_bytes(2, 32 * MIB));
    cluster.ok("disk clone raw --from golden");
    qemu_img("convert -n -W -f raw -O raw", &[&source, &cluster.attach_on(0, "raw").uri]);
    qemu_img("compare -f raw -F raw", &[&source, &cluster.uri(1, "raw")]);
    cluster.assert_holds(2, "raw", &content);

    cluster.ok("disk create qcow2 --size 48MiB");
    qemu_img("convert -f raw -O qcow2", &[&source, &cluster.attach_on(1, "qcow2").uri]);
    cluster.ok("drain");
    for uri in [cluster.uri(2, "qcow2"), cluster.array_uri("qcow2")] {
        assert!(qemu_img("check -f qcow2", &[&uri]).contains("No errors were found"));
        qemu_img("compare -f raw -F qcow2", &[&source, &uri]);
    }
}

#[test]
fn nbdcopy_copies_over_several_connections() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 32MiB");
    for (seed, writer, reader) in [(1, 0, 1), (2, 1, 2), (3, 0, 2)] {
        let content = mixed_content(seed);
        let source = cluster.file("source.raw", &content);
        tool("nbdcopy")
            .args(["--connections=4", "--threads=4", "--flush", &source, &cluster.attach_multi_conn(writer, "vm").uri])
            .succeeds();
        cluster.assert_holds(reader, "vm", &content);
    }
}

#[test]
fn a_clone_keeps_its_writes_to_itself() {
    let cluster = Cluster::start();
    let image = mixed_content(1);
    cluster.import("golden", &image);
    cluster.ok("disk clone a --from golden");
    cluster.ok("disk clone b --from golden");
    cluster.assert_holds(0, "a", &image);

    let mut changed = image.clone();
    changed[1000..3 * MIB].copy_from_slice(&random_bytes(2, 3 * MIB - 1000));
    cluster.write(0, "a", 1000, &changed[1000..3 * MIB]);
    cluster.assert_holds(1, "a", &changed);
    cluster.assert_holds(1, "b", &image);
    for host in 0..3 {
        assert_same("the image", &cluster.content(&cluster.uri(host, "golden")), &image);
    }
}
