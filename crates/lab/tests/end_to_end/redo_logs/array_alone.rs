//! Bringing disks back with etcd and all hosts gone.

use super::{BLOCK, RedoFile, names_in, on_files, redo_logs};
use crate::harness::{Cluster, MIB, Run, assert_same, random_bytes, tool, wait_until};
use blockpool_lab::cluster::{ArraySpec, Backend, Node};
use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

fn start_new_cluster(cluster: &Cluster) {
    cluster.lose_etcd();
    cluster.ok("array init --take-over");
    cluster.start_all_hosts().unwrap();
}

#[test]
fn a_disk_comes_back_with_all_that_was_logged() {
    // Applying 2,000 scattered blocks takes this array 20 s.
    let cluster = Cluster::with(|spec| spec.array.iops = 100);
    let mut content = vec![0; 256 * MIB];
    cluster.ok("disk create vm --size 256MiB");
    cluster.ok("disk durable-flush vm on");
    let mut client = cluster.connect(0, "vm");
    for (index, offset) in (0..content.len()).step_by(128 << 10).enumerate() {
        content[offset..][..4096].copy_from_slice(&random_bytes(index as u64, 4096));
        client.write(offset, &content[offset..][..4096]);
    }
    client.flush();
    cluster.kill_all_hosts().unwrap();
    let fast = ArraySpec { iops: 100_000, ..cluster.spec().array.clone() };
    cluster.restart_array_as(fast).unwrap();
    start_new_cluster(&cluster);

    let on_array = || cluster.content(&cluster.array_uri("vm"));
    let before = on_array();
    assert!(before != content, "the volume has everything already");
    assert!(cluster.fails("disk adopt vm").contains("--apply-redo-log"));
    assert!(cluster.fails("image adopt vm").contains("--apply-redo-log"));
    assert_same("the volume after a refusal", &on_array(), &before);
    cluster.ok("disk adopt vm --apply-redo-log");
    assert_same("the volume", &on_array(), &content);
    assert_same("the disk", &cluster.content(&cluster.uri(1, "vm")), &content);
    assert_eq!(redo_logs(&cluster), [cluster.disk("vm")["redo_log"].as_str().unwrap()]);
}

#[test]
fn a_leftover_redo_log_is_found_by_identity_or_by_name_and_never_passed_over() {
    let cluster = on_files();
    // The last block is partial, and some blocks are zeros.
    let size = 2 * MIB + 512;
    let image = random_bytes(1, size);
    cluster.import("golden", &image);
    cluster.ok("disk clone idle renamed copied discarded torn unreadable --from golden");
    let mut logged = random_bytes(2, size);
    logged[MIB..MIB + 65536].fill(0);
    for disk in ["renamed", "copied", "discarded", "torn"] {
        let redo_log = RedoFile::of(&cluster, disk);
        let batch = redo_log.next_batch(&logged);
        redo_log.write(&batch);
        if disk == "torn" {
            redo_log.file.write_all_at(&[0; 512], redo_log.layout.address(batch.start + 300) * BLOCK).unwrap();
        }
    }
    RedoFile::of(&cluster, "unreadable").overwrite_notes();
    let (folder, copied_log) = (cluster.volumes_dir(), RedoFile::of(&cluster, "copied").path);
    cluster.kill_all_hosts().unwrap();
    fs::rename(folder.join("renamed"), folder.join("new-name")).unwrap();
    // As when both are restored from a snapshot, file by file.
    for path in [folder.join("copied"), copied_log] {
        tool("cp").arg("--sparse=always").arg(&path).arg(folder.join("copy")).succeeds();
        fs::rename(folder.join("copy"), path).unwrap();
    }
    start_new_cluster(&cluster);

    for disk in ["new-name", "copied", "discarded", "unreadable"] {
        assert!(cluster.fails(&format!("disk adopt {disk}")).contains("--discard-redo-log"));
    }
    assert!(cluster.fails("disk adopt unreadable --apply-redo-log").contains("no readable note"));
    cluster.ok("image adopt golden");
    for (disk, option, expected) in [
        ("idle", "", &image),
        ("torn", "", &image),
        ("new-name", " --apply-redo-log --scan-against golden", &logged),
        ("copied", " --apply-redo-log", &logged),
        ("discarded", " --discard-redo-log", &image),
        ("unreadable", " --discard-redo-log", &image),
    ] {
        cluster.ok(&format!("disk adopt {disk}{option}"));
        assert_same(disk, &fs::read(folder.join(disk)).unwrap(), expected);
        assert_same(disk, &cluster.connect(0, disk).read(0, size), expected);
    }
    cluster.ok("disk delete idle torn new-name copied discarded unreadable");
    assert_eq!(redo_logs(&cluster), [""; 0]);
    cluster.ok("image delete golden");
    // Those of the metadata volume, of the file that `copied` replaced, and of the volume that remembers the image's name.
    assert_eq!(names_in(&cluster, ".blockpool/volumes").len(), 3);
}

#[test]
fn a_snapshot_is_restored_beside_its_disk_and_leaves_that_alone() {
    let cluster = on_files();
    cluster.ok("disk create vm --size 1MiB");
    let (folder, original, then) = (cluster.volumes_dir(), RedoFile::of(&cluster, "vm"), random_bytes(1, MIB));
    original.write(&original.next_batch(&then));
    let copy = folder.join(original.path.file_name().unwrap().to_str().unwrap().replace(".vm.", ".old."));
    fs::copy(folder.join("vm"), folder.join("old")).unwrap();
    fs::hard_link(&original.path, &copy).unwrap();
    assert!(cluster.fails("disk adopt old --apply-redo-log").contains("in use"));
    fs::remove_file(&copy).unwrap();
    fs::copy(&original.path, &copy).unwrap();

    cluster.ok("disk adopt old --apply-redo-log");
    assert_same("the restored disk", &cluster.connect(1, "old").read(0, MIB), &then);
    assert!(original.path.with_file_name(".blockpool/volumes").join(original.path.extension().unwrap()).exists());
    assert_same("the original", &cluster.connect(0, "vm").read(0, MIB), &then);
}

#[test]
fn a_host_that_was_wrongly_thought_gone_cannot_write_once_the_array_is_taken_over() {
    for backend in [Backend::StandIn, Backend::Files] {
        let cluster = Cluster::with(|spec| {
            spec.backend = backend;
            spec.settings = vec!["redo.interval='100ms'".into()];
        });
        cluster.ok("disk create vm --size 1MiB");
        let mut client = cluster.connect(0, "vm");
        client.write(0, &[1; 4096]);
        cluster.ok("drain");
        cluster.kill(Node::Host(if cluster.disk("vm")["peers"][0] == "host-1" { 2 } else { 1 })).unwrap();
        let errors = || cluster.metrics(0).sum("blockpool_array_errors_total");
        assert_eq!(errors(), 0.0);
        cluster.lose_etcd();
        let said = cluster.ok("array init --take-over");
        assert!(!said.contains("host-0"), "{said}");

        let read = |name: &str| match backend {
            Backend::StandIn => cluster.content(&cluster.array_uri(name)),
            _ => fs::read(cluster.volumes_dir().join(name)).unwrap(),
        };
        let on_array = || [read("vm"), read(&redo_logs(&cluster)[0])];
        let before = on_array();
        client.write(0, &[2; 4096]);
        wait_until("the host has tried to write", || errors() > 0.0);
        std::thread::sleep(Duration::from_secs(1));
        assert!(on_array() == before, "a host of the old cluster has written to the array");
    }
}
