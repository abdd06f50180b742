//! Each part of the NBD protocol that a host offers, as libnbd sees it.

use crate::harness::{Cluster, MIB, Run, libnbd, nbd, program, random_bytes, tool};
use serde_json::Value;

#[test]
fn every_host_lists_every_export_with_its_features() {
    let cluster = Cluster::start();
    cluster.import("golden", &random_bytes(1, MIB));
    cluster.ok("disk create vm --size 40GiB");
    for host in 0..3 {
        let listing = tool("nbdinfo").args(["--list", "--json", &cluster.uri(host, "")]).succeeds();
        let listing: Value = serde_json::from_str(&listing).unwrap();
        assert_eq!(listing["protocol"], "newstyle-fixed");
        assert_eq!(listing["structured"], true);
        let exports = listing["exports"].as_array().unwrap();
        assert_eq!(exports.len(), 2, "{listing}");
        let export = |name: &str| exports.iter().find(|export| export["export-name"] == name).unwrap();

        assert_eq!(export("golden")["export-size"], MIB);
        assert_eq!(export("golden")["is_read_only"], true);
        assert_eq!(export("vm")["export-size"], 40u64 << 30);
        assert_eq!(export("vm")["is_read_only"], true);

        let attached = tool("nbdinfo").args(["--json", &cluster.attach_multi_conn(host, "vm").uri]).succeeds();
        let attached = &serde_json::from_str::<Value>(&attached).unwrap()["exports"][0];
        assert_eq!(attached["export-size"], 40u64 << 30);
        assert_eq!(attached["is_read_only"], false);
        for feature in ["can_flush", "can_fua", "can_trim", "can_zero", "can_multi_conn"] {
            assert_eq!(attached[feature], true, "{feature}");
        }
    }
}

#[test]
fn any_command_works_at_any_offset_and_length() {
    let cluster = Cluster::start();
    cluster.import("golden", &random_bytes(1, 4 * MIB));
    cluster.ok("disk clone vm --from golden");
    let script = r#"
import subprocess
_, model_path, blockpool, config = uris
model = bytearray(connect(0).pread(4 * MIB, 0))
dice = random.Random(1)
for host, structured in [(0, True), (1, False), (2, True), (0, False)]:
    attach = [blockpool, "--config", config, "disk", "attach", "vm", "--host", f"host-{host}", "--force"]
    uris[0] = subprocess.check_output(attach, text=True).strip()
    h = connect(0, structured)
    assert h.get_structured_replies_negotiated() == structured
    for _ in range(400):
        length = dice.choice([1, 8, 511, 4095, 4096, 4097, dice.randrange(1, 300 * KIB)])
        offset = dice.choice([0, len(model) - length, dice.randrange(len(model) - length)] * 2 + [4096, 4095])
        span, flags = slice(offset, offset + length), dice.choice([0, nbd.CMD_FLAG_FUA])
        command = dice.choice(["read", "read", "read", "write", "write", "write", "trim", "zero", "flush"])
        if command == "read":
            assert h.pread(length, offset) == model[span], (host, offset, length)
        elif command == "write":
            model[span] = dice.randbytes(length)
            h.pwrite(model[span], offset, flags)
        elif command == "trim":
            model[span] = bytes(length)
            h.trim(length, offset, flags)
        elif command == "zero":
            model[span] = bytes(length)
            h.zero(length, offset, flags | dice.choice([0, nbd.CMD_FLAG_NO_HOLE]))
        else:
            h.flush()
    assert h.pread(len(model), 0) == model
    h.shutdown()
open(model_path, "wb").write(model)
"#;
    let model = cluster.path("model");
    let (blockpool, config) = (program("blockpool"), cluster.config_path());
    libnbd(&[&cluster.array_uri("golden"), &model, blockpool.to_str().unwrap(), config.to_str().unwrap()], script);
    cluster.assert_holds(1, "vm", &std::fs::read(model).unwrap());
}

#[test]
fn many_requests_in_flight_on_several_connections_all_take_effect() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 4MiB");
    // Neighbouring sectors of one block go over different connections at once, so each must be merged onto the others.
    let script = r#"
handles = [connect() for _ in range(4)]
model = random.Random(1).randbytes(MIB)
def settle(cookies):
    while any(h.aio_in_flight() for h in handles):
        for h in handles:
            if h.aio_in_flight():
                h.poll(1)
    assert all(h.aio_command_completed(cookie) for h, cookie in cookies)
sectors = [(handles[n % 4], n * 512) for n in range(len(model) // 512)]
settle([(h, h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(model[at:at + 512])), at)) for h, at in sectors])
buffers = {at: nbd.Buffer(512) for _, at in sectors}
handles.reverse()
settle([(handles[0], handles[0].aio_pread(buffer, at)) for at, buffer in buffers.items()])
assert b"".join(buffer.to_bytearray() for buffer in buffers.values()) == model
assert connect(1).pread(MIB, 0) == model
"#;
    libnbd(&[&cluster.attach_multi_conn(0, "vm").uri, &cluster.uri(1, "vm")], script);
}

#[test]
fn the_largest_requests_work_at_the_end_of_a_large_disk() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 40GiB");
    let script = r#"
h = connect()
length = min(h.get_block_size(nbd.SIZE_MAXIMUM) or 32 * MIB, 32 * MIB)
data, at = random.Random(1).randbytes(length), h.get_size() - length - 1
h.pwrite(data, at)
assert connect(1).pread(length, at) == data
# As mkfs does: discard gigabytes at once.
h.trim(2048 * MIB - 4096, h.get_size() - 2048 * MIB)
assert h.pread(length, at) == bytes(length - 4095) + data[-4095:]
"#;
    libnbd(&[&cluster.attach_on(0, "vm").uri, &cluster.uri(1, "vm")], script);
    cluster.ok("drain");
    let script = "h = connect(); assert h.pread(MIB, h.get_size() - 4096 - MIB) == bytes(MIB)";
    libnbd(&[&cluster.array_uri("vm")], script);
}

#[test]
fn an_image_whose_size_is_not_whole_blocks_is_read_to_its_end() {
    let cluster = Cluster::start();
    let content = random_bytes(1, MIB + 512);
    cluster.import("odd", &content);
    let found = cluster.content(&cluster.uri(1, "odd"));
    assert!(found.starts_with(&content) && found[content.len()..].iter().all(|byte| *byte == 0));
}

/// What QEMU does in a live migration: the destination reads early, and the source flushes late.
#[test]
fn only_a_handover_moves_a_disk_that_is_in_use() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 4MiB");
    let attached = cluster.attach_on(0, "vm");
    let mut source = cluster.connect(0, &attached.export);
    source.write(0, b"from the source");

    let mut destination = cluster.connect(1, &cluster.attach_incoming(1, "vm").export);
    assert_eq!(destination.read(0, 8), b"from the");
    source.write(0, b"FROM");
    assert_eq!(destination.read(0, 8), b"FROM the");
    assert_eq!(cluster.disk("vm")["owner"], "host-0");

    destination.start_write(9, b"target");
    cluster.handover("vm", attached.token).unwrap();
    assert_eq!(destination.reply().unwrap(), 0, "the error of the destination's write");
    source.flush();
    source.send(&nbd::request(nbd::READ, 0, 15)).unwrap();
    assert_eq!(source.reply().unwrap(), nbd::EPERM, "the error of the source's read");
    assert_eq!(cluster.connect(0, "vm").read(0, 15), b"FROM the target");
    assert_eq!(cluster.disk("vm")["owner"], "host-1");
}
