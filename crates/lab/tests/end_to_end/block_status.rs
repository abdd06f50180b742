//! NBD's block status, as libnbd and qemu-img see it.

use crate::harness::{Cluster, MIB, Run, libnbd, random_bytes, tool};
use blockpool_lab::cluster::Backend;
use std::fs;
use std::os::unix::fs::MetadataExt;

/// `data` gives the numbers of the blocks that are not reported as zeros.
const SURVEYING: &str = r#"
def surveyor(index):
    h = nbd.NBD()
    h.add_meta_context("base:allocation")
    h.connect_uri(uris[index])
    return h
def extents(h, length, at, flags=0):
    found = []
    h.block_status(length, at, lambda context, offset, entries, error: found.extend(entries), flags)
    assert 0 < sum(found[::2]) <= length and all(found[::2]) and len(found) <= (2 if flags else 512), found
    return list(zip(found[::2], found[1::2]))
def data(h, flags=0):
    at, blocks = 0, set()
    while at < h.get_size():
        for length, state in extents(h, min(h.get_size() - at, 2048 * MIB), at, flags):
            assert state in (0, 3)
            blocks.update([] if state else range(at // 4096, (at + length + 4095) // 4096))
            at += length
    return blocks
IN_IMAGE = {*range(256), *range(65 * 256, 65 * 256 + 128), 70 * 256}
"#;

fn survey(uris: &[&str], script: &str) {
    libnbd(uris, &format!("{SURVEYING}{script}"));
}

/// It spans two blocks of the index above the pieces, and ends amid a block.
fn import_sparse_image(cluster: &Cluster) {
    let mut content = random_bytes(1, MIB);
    content.resize(70 * MIB + 512, 0);
    (content[65 * MIB + 5000], content[70 * MIB]) = (1, 1);
    cluster.import("golden", &content);
}

#[test]
fn every_host_reports_exactly_the_zeros_of_the_log_the_map_and_the_image() {
    let cluster = Cluster::start();
    import_sparse_image(&cluster);
    survey(&[&cluster.uri(2, "golden")], "assert data(surveyor(0)) == IN_IMAGE");
    cluster.ok("disk clone clone --from golden");
    cluster.ok("disk create plain --size 5GiB");
    let write = r#"
h, other = surveyor(0), surveyor(1)
for step in range(700):
    block = dice.randrange(69 * 256)
    if step % 10:
        h.pwrite(b"x", block * 4096 + 7)
        model.add(block)
    else:
        count = dice.randrange(1, 200)
        dice.choice([h.trim, h.zero])(count * 4096, block * 4096)
        model -= set(range(block, block + count))
    assert extents(other, 3, block * 4096 + 6) == [(3, 0 if block in model else 3)]
assert data(h) == data(other) == data(h, nbd.CMD_FLAG_REQ_ONE) == model
open(uris[2], "w").write(repr(model))
"#;
    let (path, saved) = (cluster.path("model"), "eval(open(uris[-1]).read())");
    for (disk, at_first) in [("clone", "IN_IMAGE"), ("plain", "set()")] {
        for (host, model) in [at_first, saved].into_iter().enumerate() {
            let script = format!("model, dice = {model}, random.Random({host}){write}");
            survey(&[&cluster.attach_on(host, disk).uri, &cluster.uri(2, disk), &path], &script);
            cluster.ok("drain");
            cluster.wait_for_state(disk, "clean");
            survey(&[&cluster.uri(2, disk), &path], &format!("assert data(surveyor(0)) == {saved}"));
            assert_eq!(cluster.disk(disk)["state"], "clean");
        }
    }
}

#[test]
fn copies_of_a_thin_disk_are_thin_and_right() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 64MiB");
    let mut content = vec![0; 64 * MIB];
    content[9 * MIB + 1..][..MIB].copy_from_slice(&random_bytes(1, MIB));
    cluster.write(0, "vm", 9 * MIB + 1, &random_bytes(1, MIB));
    // With these options, neither tool looks for zeros in what it reads.
    let (uri, copy) = (cluster.uri(1, "vm"), cluster.path("copy"));
    tool("nbdcopy").args(["--sparse=0", &uri, &copy]).succeeds();
    assert!(fs::read(&copy).unwrap() == content);
    assert!(fs::metadata(&copy).unwrap().blocks() * 512 < 2 * MIB as u64);
    let map = tool("qemu-img").args(["map", "-f", "raw", "--output=json", &uri]).succeeds();
    let map: Vec<serde_json::Value> = serde_json::from_str(&map).unwrap();
    let data = map.iter().filter(|it| it["zero"] == false).map(|it| it["length"].as_u64().unwrap());
    assert_eq!(data.sum::<u64>(), MIB as u64 + 4096);
    assert!(tool("nbdinfo").arg(&uri).succeeds().contains("base:allocation"));
}

#[test]
fn neither_a_wiped_index_nor_an_adopted_volume_passes_for_zeros() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    import_sparse_image(&cluster);
    let mut files = fs::read_dir(cluster.volumes_dir()).unwrap().map(Result::unwrap);
    let index = files.find(|it| it.file_name().to_string_lossy().contains("index-")).unwrap();
    fs::write(index.path(), vec![0; index.metadata().unwrap().len() as usize]).unwrap();
    survey(&[&cluster.uri(0, "golden")], "assert data(surveyor(0)) >= IN_IMAGE");

    fs::write(cluster.volumes_dir().join("vm"), random_bytes(2, MIB)).unwrap();
    cluster.ok("disk adopt vm");
    survey(&[&cluster.uri(0, "vm")], "assert data(surveyor(0)) == set(range(256))");
}

#[test]
fn block_status_is_refused_like_a_read_and_shares_a_connection_with_long_ones() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 32MiB");
    let script = r#"
h, unprepared = surveyor(0), connect(0)
for handle, length, at in [(h, 0, 0), (h, 2, 32 * MIB - 1), (unprepared, 1, 0)]:
    handle.set_strict_mode(0)
    try:
        extents(handle, length, at)
        raise AssertionError((length, at))
    except nbd.Error as error:
        assert error.errno == "EINVAL", error
found, cookies = [], []
for number in range(2000):
    cookies.append(h.aio_block_status(MIB, 1, lambda context, offset, entries, error: found.append(entries)))
    if number % 700 == 0:
        cookies.append(h.aio_pread(nbd.Buffer(32 * MIB), 0))
while h.aio_in_flight():
    h.poll(-1)
assert all(map(h.aio_command_completed, cookies)) and found == [[MIB, 3]] * 2000
"#;
    survey(&[&cluster.attach_multi_conn(0, "vm").uri], script);
}
