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
    // Those of the metadata volume, and of the file that `copied` replaced.
    assert_eq!(names_in(&cluster, ".blockpool/volumes").len(), 2);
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
