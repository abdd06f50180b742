//! A disk's own snapshots, their dirty bitmaps, and images that are made of disks.

use super::{BLOCK, bytes_taken, empty_caches, fits, flip, on_files, place_of, read_each_block, snapshot};
use crate::harness::{Cluster, LAYOUTS, MIB, Run, Workload, assert_same, libnbd, random_bytes, tool, wait_until};
use serde_json::Value;
use std::fs;

fn listed(cluster: &Cluster, disk: &str, field: &str) -> Vec<Value> {
    let rows: Vec<Value> = serde_json::from_str(&cluster.ok(&format!("disk snapshots {disk} --json"))).unwrap();
    rows.iter().map(|row| row[field].clone()).collect()
}

#[track_caller]
fn assert_exports(cluster: &Cluster, export: &str, expected: &[u8]) {
    (0..3).for_each(|host| assert_same(export, &cluster.content(&cluster.uri(host, export)), expected));
}

#[test]
fn snapshots_of_a_running_vm_outlive_a_power_cut_and_can_be_reverted_to_in_any_order() {
    let (cluster, mut content) = (on_files(), random_bytes(1, 2 * MIB + 512));
    cluster.import("golden", &content);
    cluster.ok("disk clone vm --from golden");
    let (mut guest, mut moments) = (cluster.start_guest(0, "vm"), Vec::new());
    for (seed, name) in [(2, "b"), (3, "a"), (4, "a.1")] {
        let (offset, bytes) = (seed * 100_001, random_bytes(seed as u64, 300_000));
        guest.write(offset, &bytes);
        content[offset..][..bytes.len()].copy_from_slice(&bytes);
        cluster.ok(&format!("disk snapshot vm {name}"));
        moments.push((name, content.clone()));
    }
    assert!(cluster.fails("disk revert vm b --force").contains("in use"));
    guest.write(0, &[9; BLOCK]);

    cluster.cut_power();
    cluster.wait_for_state("vm", "waiting");
    cluster.ok(&format!("disk export vm {} --snapshot a", cluster.path("a.raw")));
    assert_same("the export", &fs::read(cluster.path("a.raw")).unwrap(), &moments[1].1);
    cluster.ok("disk reopen vm --accept-data-loss");
    for (name, content) in &moments {
        cluster.ok(&format!("disk revert vm {name}"));
        cluster.assert_holds(1, "vm", content);
        cluster.write(2, "vm", 5, &[8; 500_000]);
        assert_exports(&cluster, &format!("vm/{name}"), content);
    }
    assert_eq!(listed(&cluster, "vm", "name"), ["b", "a", "a.1"]);

    cluster.ok("drain");
    cluster.kill_all_hosts().unwrap();
    let copy = snapshot(&cluster, "copy");
    cluster.start_all_hosts().unwrap();
    cluster.ok(&format!("disk restore vm --from {copy} --snapshot b --as restored"));
    cluster.assert_holds(0, "restored", &moments[0].1);
}

#[test]
fn a_reader_never_gets_another_snapshot_of_the_same_name_and_a_deleted_one_frees_its_space() {
    let (cluster, old, new) = (on_files(), random_bytes(1, 4 * MIB), random_bytes(2, BLOCK));
    cluster.ok("disk create vm --size 4MiB --layered");
    cluster.ok("disk snapshot vm empty");
    cluster.write(0, "vm", 0, &old);
    cluster.ok("disk snapshot vm daily");
    let pinned = format!("vm/{}", listed(&cluster, "vm", "pinned_name")[1].as_str().unwrap());
    empty_caches(&cluster);
    let mut readers = ["vm/daily", &pinned].map(|export| cluster.connect(1, export));
    assert_same("the first block", &readers[0].read(0, BLOCK), &old[..BLOCK]);

    cluster.ok("disk revert vm empty");
    cluster.ok("disk delete-snapshot vm daily");
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(4 * BLOCK, &new);
    assert!(cluster.fails("disk snapshot vm daily").contains("--reuse-name"));
    cluster.ok("disk snapshot vm daily --reuse-name");
    wait_until("the old snapshot's space is free", || bytes_taken(&cluster, "vm") < MIB);
    // Reads may still succeed, from memory or from a deleted file that the host has open.
    assert!(readers.iter_mut().all(|reader| fits(&read_each_block(reader, 6 * BLOCK), &old)));
    assert!(!cluster.is_exported(1, &pinned));
    cluster.ok(&format!("disk delete-snapshot {}", pinned.replace('/', " ")));
    assert_same("the new snapshot", &cluster.connect(1, "vm/daily").read(4 * BLOCK, BLOCK), &new);
}

/// For each context, `dirty` gives the numbers of the blocks that are dirty, or that have data.
const BITMAPS: &str = r#"
def dirty(uri, contexts, flags=0):
    h, found = nbd.NBD(), {context: set() for context in contexts}
    for context in contexts:
        h.add_meta_context(context)
    h.connect_uri(uri)
    assert h.is_read_only() and all(map(h.can_meta_context, contexts))
    at = 0
    while at < h.get_size():
        ends = []
        def note(context, offset, entries, error):
            for length, state in zip(entries[::2], entries[1::2]):
                if state & 1 != (context == "base:allocation"):
                    found[context].update(range(offset // 4096, (offset + length + 4095) // 4096))
                offset += length
            ends.append(offset)
        h.block_status(min(h.get_size() - at, 2048 * MIB), at, note, flags)
        assert len(ends) == len(contexts)
        at = min(ends)
    return [found[context] for context in contexts]
"#;

#[test]
fn a_dirty_bitmap_has_exactly_the_blocks_that_differ_between_any_two_snapshots() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 9GiB --layered");
    let write = r#"
h, name = connect(), uris[2]
model, dice = eval(open(uris[1] + uris[3]).read()), random.Random(name)
for step in range(1500):
    block = dice.choice([0, 1 << 20, (9 << 18) - 3000]) + dice.randrange(2990)
    if step % 20:
        model[block] = dice.choice(b"ab")
        h.pwrite(bytes([model[block]]), block * 4096 + 7)
    else:
        h.trim(10 * 4096, block * 4096)
        model = {at: byte for at, byte in model.items() if not block <= at < block + 10}
open(uris[1] + name, "w").write(repr(model))
"#;
    let models = cluster.file("model-", b"{}");
    for (name, parent) in [("a", ""), ("b", "a"), ("c", "a")] {
        if name == "c" {
            cluster.ok("disk revert vm a");
        }
        libnbd(&[&cluster.attach_on(0, "vm").uri, &models, name, parent], write);
        cluster.ok(&format!("disk snapshot vm {name}"));
        cluster.detach_all("vm");
    }
    let compare = r#"
models = [eval(open(uris[3] + name).read()) for name in "abc"]
contexts = ["base:allocation", *("qemu:dirty-bitmap:" + name for name in "abc")]
for uri, own in zip(uris, models):
    expected = [set(own), *({at for at in {*own, *other} if own.get(at) != other.get(at)} for other in models)]
    assert dirty(uri, contexts) == expected
assert dirty(uri, ["qemu:dirty-bitmap:" + uris[4]], nbd.CMD_FLAG_REQ_ONE) == [expected[2]]
print(4096 * len(expected[2]))
"#;
    let [a, b, c] = [(0, "vm/a"), (1, "vm/b"), (2, "vm/c")].map(|(host, export)| cluster.uri(host, export));
    let pinned = listed(&cluster, "vm", "pinned_name").remove(1);
    let changed = libnbd(&[&a, &b, &c, &models, pinned.as_str().unwrap()], &format!("{BITMAPS}{compare}"));

    let info: Value = serde_json::from_str(&tool("nbdinfo").args(["--json", &c]).succeeds()).unwrap();
    let contexts = ["base:allocation", "qemu:dirty-bitmap:a", "qemu:dirty-bitmap:b", "qemu:dirty-bitmap:c"];
    assert_eq!(info["exports"][0]["contexts"], Value::from(contexts.to_vec()));
    // qemu-img shows what is dirty as lacking data.
    let socket = cluster.socket(1).display().to_string();
    let options =
        format!("driver=nbd,server.type=unix,server.path={socket},export=vm/c,x-dirty-bitmap={}", contexts[2]);
    let map = tool("qemu-img").args(["map", "--output=json", "--image-opts", &options]).succeeds();
    let map: Vec<Value> = serde_json::from_str(&map).unwrap();
    let dirty: u64 = map.iter().filter(|run| run["data"] == false).map(|run| run["length"].as_u64().unwrap()).sum();
    assert_eq!(dirty.to_string(), changed.trim());
}

#[test]
fn a_snapshot_keeps_its_own_image_and_size() {
    let (cluster, first, second) = (on_files(), random_bytes(1, MIB), random_bytes(2, 2 * MIB));
    cluster.import("first", &first);
    cluster.import("second", &second);
    cluster.ok("disk clone vm --from first");
    cluster.ok("disk snapshot vm old");
    cluster.ok("disk reset vm --to second");
    cluster.ok("disk snapshot vm new");
    cluster.ok("disk resize vm --size 4MiB");
    [0, 3 * MIB].iter().for_each(|offset| cluster.write(0, "vm", *offset, b"x"));
    cluster.ok("disk snapshot vm grown");
    let check = r#"assert dirty(uris[0], ["qemu:dirty-bitmap:old", "qemu:dirty-bitmap:new"]) == [{*range(512), 768}, {0, 768}]"#;
    libnbd(&[&cluster.uri(1, "vm/grown")], &format!("{BITMAPS}{check}"));

    assert!(cluster.fails("image delete first").contains("vm"));
    flip(cluster.volumes_dir().join("first"), 0);
    assert!(cluster.fails("disk check vm").contains(r#"in first, in its snapshot "old" ("#));
    flip(cluster.volumes_dir().join("first"), 0);
    cluster.ok("disk check vm");
    assert_exports(&cluster, "vm/old", &first);

    cluster.ok("disk revert vm old");
    cluster.assert_holds(2, "vm", &first);
    let row = cluster.disk("vm");
    assert!(row["image"] == "first" && row["size_bytes"] == MIB, "{row}");
    cluster.ok("disk delete-snapshot vm grown");
    assert!(cluster.fails("image delete second").contains("vm"));
    assert_exports(&cluster, "vm/new", &second);
    cluster.ok("disk delete-snapshot vm new");
    cluster.ok("image delete second");
}

#[test]
fn an_image_of_a_disk_is_a_whole_copy_and_leaves_the_disk_alone() {
    let (cluster, mut content) = (on_files(), random_bytes(1, MIB));
    content.resize(70 * MIB + 512, 0);
    cluster.import("golden", &content);
    let changes = [(5000, random_bytes(2, 9000)), (MIB / 2, vec![0; MIB / 2]), (70 * MIB - 5, vec![7; 517])];
    changes.iter().for_each(|(offset, bytes)| content[*offset..][..bytes.len()].copy_from_slice(bytes));
    for (disk, layout) in ["plain", "layered"].into_iter().zip(LAYOUTS) {
        cluster.ok(&format!("disk clone {disk} --from golden {layout}"));
        let mut guest = cluster.start_guest(0, disk);
        changes.iter().for_each(|(offset, bytes)| guest.write(*offset, bytes));
        cluster.ok(&format!("image create of-{disk} --from-disk {disk}"));
        assert!(listed(&cluster, disk, "name").is_empty());
        let workload = Workload::start(guest, content.clone(), 1);
        workload.goes_on();
        workload.stop();
        cluster.detach_all(disk);
    }
    cluster.ok("disk delete plain layered");
    cluster.ok("image delete golden");
    for image in ["of-plain", "of-layered"] {
        assert_same(image, &cluster.content(&cluster.uri(1, image)), &content);
        // This compares the digest with one of the volume's own bytes.
        cluster.ok(&format!("image index {image}"));
    }
}

#[test]
fn mistakes_and_damage_are_refused_and_change_nothing() {
    let (cluster, then, now) = (on_files(), random_bytes(1, MIB), random_bytes(2, MIB));
    cluster.import("golden", &now);
    cluster.ok("disk create plain --size 1MiB");
    cluster.ok("disk create vm --size 1MiB --layered");
    cluster.write(0, "vm", 0, &then);
    cluster.ok("disk snapshot vm a");
    cluster.write(0, "vm", 0, &now);
    cluster.ok("image create of-a --from-disk vm --snapshot a");
    assert_exports(&cluster, "of-a", &then);
    let (segment, offset) = place_of(cluster.folder("vm"), &then);
    flip(segment, offset);
    for (command, complaint) in [
        ("disk snapshot vm a", "already has a snapshot"),
        ("disk snapshot vm a/b", "can't be a snapshot's name"),
        ("disk snapshot vm a@1", "can't be a snapshot's name"),
        ("disk snapshot vm ..", "can't be a snapshot's name"),
        (&format!("disk snapshot vm {}", "x".repeat(129)), "can't be a snapshot's name"),
        ("disk snapshot plain a", "only a layered disk"),
        ("disk snapshot golden a", "is an image"),
        ("disk snapshots nobody", "no disk named"),
        ("disk revert vm b", "has no snapshot"),
        ("disk release vm", "can't hold its snapshots"),
        (&format!("disk export vm {} --snapshot b", cluster.path("b")), "has no snapshot"),
        ("image create new --from-disk vm --snapshot b", "has no snapshot"),
        ("image create new --from-disk vm --snapshot a", "4096 bytes at byte 0 are lost"),
        ("image create golden --from-disk vm", "already exists"),
        ("disk check vm", r#"in its snapshot "a""#),
    ] {
        let said = cluster.fails(command);
        assert!(said.contains(complaint), "{command}: {said}");
    }
    cluster.attach_on(0, "vm");
    assert!(cluster.fails("disk revert vm a").contains("is attached"));
    let with_token = [format!("{}/a", cluster.attached_export("vm")), format!("vm/a@{}", cluster.current_token("vm"))];
    for export in ["new", "vm/", "vm/b", "vm/a/a", "/a", "golden/a", "plain/a", &with_token[0], &with_token[1]] {
        assert!(!cluster.is_exported(0, export), "{export}");
    }
    let refused = r#"
h = connect()
assert [error(lambda: h.pwrite(b"x", 0)), error(lambda: h.trim(4096, 0))] == ["EPERM"] * 2
for uri, bitmap in zip(uris, "ba"):
    h = nbd.NBD()
    h.add_meta_context("qemu:dirty-bitmap:" + bitmap)
    h.connect_uri(uri)
    assert not h.can_meta_context("qemu:dirty-bitmap:" + bitmap)
"#;
    libnbd(&[&cluster.uri(0, "vm/a"), &cluster.uri(0, "vm")], refused);
    assert_eq!(listed(&cluster, "vm", "name"), ["a"]);
    for disk in ["vm", "vm", "plain"] {
        cluster.ok(&format!("disk delete-snapshot {disk} a"));
    }
    cluster.ok("disk check vm");
    cluster.assert_holds(1, "vm", &now);
}
