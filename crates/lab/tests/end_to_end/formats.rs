//! qcow2 overlays on images, and files that are not raw, all made by the real qemu-img.

use crate::harness::{Cluster, MIB, Run, random_bytes, tool};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::Backend;
use serde_json::Value;
use std::fs;
use std::os::unix::fs::symlink;

fn create_overlay(backing_file: &str, overlay: &str) {
    tool("qemu-img").args(["create", "-f", "qcow2", "-F", "raw", "-b", backing_file, overlay]).succeeds();
}

fn compare(cluster: &Cluster, overlay: &str) -> std::process::Command {
    let mut compare = tool("qemu-img");
    compare.args(["compare", "-f", "qcow2", "-F", "raw", overlay, &cluster.path("golden.raw")]);
    compare
}

/// A guest may have written the header that a refusal is about (R33).
#[track_caller]
fn assert_advises_no_tool(refusal: &str) {
    assert!(!["`", "qemu-img", "convert", "rebase", "delete"].iter().any(|word| refusal.contains(word)), "{refusal}");
}

#[test]
fn a_header_that_a_guest_has_written_gets_the_operator_no_command_to_run_on_its_disk() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.import("golden", &random_bytes(1, MIB));
    cluster.ok("disk create vm --size 1MiB");
    create_overlay(&cluster.uri(0, "golden"), &cluster.path("header"));
    let mut content = fs::read(cluster.path("header")).unwrap();
    content.resize(MIB, 0);
    cluster.write(0, "vm", 0, &content);
    assert_advises_no_tool(&cluster.fails("image delete golden"));
    cluster.ok("disk release vm");
    assert_advises_no_tool(&cluster.fails("disk adopt vm"));
    cluster.ok("disk adopt vm --as-is");
    cluster.assert_holds(1, "vm", &content);
}

#[test]
fn an_image_is_not_taken_from_under_the_overlays_in_disks() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.import("golden", &random_bytes(1, MIB));
    cluster.import("other", &random_bytes(2, MIB));
    for (disk, export) in [("plain", "golden".to_owned()), ("pinned", cluster.pinned_name("golden"))] {
        cluster.ok(&format!("disk create {disk} --size 4MiB"));
        // While a disk has a client, a write this small stays dirty for half a minute.
        let mut client = cluster.start_guest(0, disk);
        create_overlay(&cluster.uri(0, &export), &cluster.path("header"));
        client.write(0, &std::fs::read(cluster.path("header")).unwrap());
        assert!(cluster.fails("image delete golden").contains(disk));
    }
    cluster.ok("drain");
    assert!(cluster.fails("image release golden").contains("overlays in pinned, plain"));
    cluster.ok("image delete other");
    for disk in ["plain", "pinned"] {
        compare(&cluster, &cluster.uri(1, disk)).succeeds();
    }
    cluster.detach_all("plain");
    cluster.ok("disk delete plain");
    assert!(cluster.fails("image delete golden").contains("overlays in pinned;"));
    cluster.ok("image delete golden --ignore-overlays");
}

#[test]
fn an_image_is_not_taken_from_under_an_image_that_is_a_layer_on_it() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.import("golden", &random_bytes(1, MIB));
    create_overlay(&cluster.uri(0, &cluster.pinned_name("golden")), &cluster.path("layer"));
    cluster.ok(&format!("image import apps {} --as-is", cluster.path("layer")));
    cluster.ok("disk create vm --size 4MiB");
    let (apps, vm) = (cluster.uri(0, &cluster.pinned_name("apps")), cluster.attach_on(0, "vm").uri);
    tool("qemu-img").args(["create", "-f", "qcow2", "-F", "qcow2", "-b", &apps, &vm]).succeeds();
    for command in ["image delete golden", "image release golden"] {
        assert!(cluster.fails(command).contains("overlays in apps;"), "{command}");
    }
    compare(&cluster, &vm).succeeds();
    cluster.detach_all("vm");
    ["disk delete vm", "image delete apps", "image delete golden"].iter().for_each(|command| _ = cluster.ok(command));
}

#[test]
fn an_image_is_not_deleted_while_a_volume_that_may_be_an_overlay_is_out_of_sight() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.import("golden", &random_bytes(1, MIB));
    // A file on another file system is known by its description, as a LUN is.
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    let (lun, absent) = (elsewhere.path().join("lun"), elsewhere.path().join("absent"));
    create_overlay(&cluster.uri(0, "golden"), lun.to_str().unwrap());
    tool("truncate").args(["--size", "%512"]).arg(&lun).succeeds();
    symlink(&lun, cluster.volumes_dir().join("vm")).unwrap();
    cluster.ok("disk adopt vm --as-is");
    fs::rename(&lun, &absent).unwrap();
    assert!(cluster.fails("image delete golden").contains("can't tell whether vm is an overlay"));
    fs::rename(absent, lun).unwrap();
    compare(&cluster, &cluster.uri(0, "vm")).succeeds();
}

#[test]
fn an_images_name_goes_to_other_content_only_on_the_operators_word() {
    for backend in [Backend::StandIn, Backend::Files] {
        let cluster = Cluster::with(|spec| spec.backend = backend);
        let (first, overlay) = (random_bytes(1, MIB), cluster.path("overlay.qcow2"));
        let patched = cluster.file("patched", &[&first[..MIB - 1], &[!first[MIB - 1]]].concat());
        let longer = cluster.file("longer", &[&first[..], &[0; 4096]].concat());
        let assert_refused = |command: &str| assert!(cluster.fails(command).contains("--reuse-name"), "{command}");
        cluster.import("golden", &first);
        cluster.import("other", &[1; 4096]);
        create_overlay(&cluster.uri(0, "golden"), &overlay);
        // A command that fails leaves the memory as it is.
        cluster.fails(&format!("image import golden {patched} --reuse-name"));

        cluster.ok("image release golden");
        assert_refused("disk adopt golden");
        if backend == Backend::StandIn {
            assert_refused("image adopt golden --no-index");
        }
        cluster.ok("image adopt golden");
        cluster.ok("image delete golden");
        [&patched, &longer].iter().for_each(|file| assert_refused(&format!("image import golden {file}")));
        ["disk create golden --size 1MiB", "disk clone golden --from other"].into_iter().for_each(assert_refused);
        cluster.import("golden", &first);
        compare(&cluster, &overlay).succeeds();

        cluster.ok("image delete golden");
        cluster.ok(&format!("image import golden {patched} --reuse-name"));
        cluster.ok("image delete golden");
        assert_refused(&format!("image import golden {}", cluster.path("golden.raw")));
        cluster.ok("disk create golden --size 1MiB --reuse-name");
        cluster.ok("disk delete golden");
        // The image is forgotten by now, and the disk is not.
        assert!(cluster.fails("disk create golden --size 1MiB").contains("an earlier disk"));
        cluster.ok("disk create golden --size 1MiB --reuse-name");
        cluster.ok("disk release golden");
        cluster.ok("disk adopt golden");
    }
}

#[test]
fn an_image_that_is_deleted_on_a_full_array_is_remembered_there() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| spec.backend = Backend::Mount);
    cluster.import("golden", &random_bytes(1, MIB));
    cluster.break_mount(MountFault::Full, Scope::default()).unwrap();
    cluster.ok("image delete golden");
    cluster.heal_mounts(None).unwrap();
    let in_etcd = cluster.etcdctl().args(["get", "--prefix", "/"]).succeeds();
    assert!(!in_etcd.contains("golden"), "the memory must not depend on etcd: {in_etcd}");
    let patched = cluster.file("patched", &random_bytes(2, MIB));
    assert!(cluster.fails(&format!("image import golden {patched}")).contains("--reuse-name"));
}

#[test]
fn an_overlay_that_is_kept_elsewhere_never_gets_a_new_image_of_the_same_name() {
    let cluster = Cluster::start();
    cluster.import("golden", &random_bytes(1, MIB));
    let (pinned, overlay) = (cluster.pinned_name("golden"), cluster.path("overlay.qcow2"));
    create_overlay(&cluster.uri(0, &pinned), &overlay);
    compare(&cluster, &overlay).succeeds();
    let client = cluster.connect(1, &pinned);
    assert!(cluster.fails("image delete golden").contains("in use on host-1"));
    drop(client);

    cluster.ok("image delete golden");
    cluster.import_anew("golden", &random_bytes(2, MIB));
    let attempt = compare(&cluster, &overlay).start().finish();
    assert!(!attempt.status.success() && attempt.stderr.contains("is gone, and an image has its name"), "{attempt:?}");
    assert_eq!(cluster.connect(0, "golden").read(0, MIB), random_bytes(2, MIB));
}

#[test]
fn files_that_are_not_raw_are_refused_and_no_tool_is_advised_that_would_follow_their_headers() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let raw = cluster.file("source.raw", &random_bytes(1, MIB));
    for format in ["qcow", "qcow2", "qed", "vmdk", "vhdx", "vpc", "vdi", "parallels"] {
        let file = cluster.volumes_dir().join(format).to_str().unwrap().to_owned();
        tool("qemu-img").args(["convert", "-f", "raw", "-O", format, &raw, &file]).succeeds();
        let before = std::fs::read(&file).unwrap();
        let import = ["qcow", "qed", "parallels"].contains(&format).then_some("image import golden {file}");
        for command in ["image adopt {name}", "disk adopt {name}"].into_iter().chain(import) {
            let refusal = cluster.fails(&command.replace("{file}", &file).replace("{name}", format));
            assert!(refusal.contains(&format!("like a {format} file")) && refusal.contains("--as-is"), "{refusal}");
            assert_advises_no_tool(&refusal);
        }
        assert!(std::fs::read(&file).unwrap() == before, "a refusal changed the {format} file");
    }
    tool("gzip").args(["-k", &raw]).succeeds();
    fs::copy(format!("{raw}.gz"), cluster.volumes_dir().join("gzip")).unwrap();
    let refusal = cluster.fails("image adopt gzip");
    assert!(refusal.contains("like a gzip file"), "{refusal}");
    assert_advises_no_tool(&refusal);
    for list in ["image list --json", "disk list --json"] {
        assert_eq!(serde_json::from_str::<Value>(&cluster.ok(list)).unwrap(), Value::Array(Vec::new()));
    }

    cluster.ok("disk adopt qcow2 --as-is");
    let refusal = cluster.fails(&format!("image import golden {}", cluster.volumes_dir().join("qcow2").display()));
    assert!(refusal.contains("like a qcow2 file"), "a disk's volume is never converted: {refusal}");
    tool("qemu-img").args(["compare", "-f", "qcow2", "-F", "raw", &cluster.uri(0, "qcow2"), &raw]).succeeds();
}
