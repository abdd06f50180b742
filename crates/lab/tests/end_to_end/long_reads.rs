//! A read that is too long to hold at once still gets the array's error, and the connection goes on.

use crate::harness::{Cluster, MIB, libnbd, random_bytes};
use blockpool_lab::cluster::{Backend, Node};

#[test]
fn a_long_read_that_the_array_fails_is_answered_with_an_error() {
    let script = r#"
content = open(uris[1], "rb").read()
handles = [connect(0, structured) for structured in (True, False)]
# The host caches these, and can then read nothing else beyond them.
assert handles[0].pread(8 * MIB, 0) == content[: 8 * MIB]
open(uris[1], "r+b").truncate(8 * MIB)
for handle in handles:
    for at, length in ((40 * MIB, 8 * MIB), (1000, 32 * MIB)):
        assert error(lambda: handle.pread(length, at)) == "EIO"
        assert handle.pread(7 * MIB, 1000) == content[1000:][: 7 * MIB]
whole = lambda length: handles[0].pread_structured(length, 0, lambda *chunk: 0, nbd.CMD_FLAG_DF)
assert error(lambda: whole(32 * MIB)) == "EIO" and whole(8 * MIB) == content[: 8 * MIB]
"#;
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let volume = cluster.volumes_dir().join("vm");
    cluster.ok("disk create vm --size 64MiB");
    cluster.write(0, "vm", 0, &random_bytes(1, 32 * MIB));
    cluster.write(0, "vm", 32 * MIB, &random_bytes(2, 32 * MIB));
    cluster.ok("drain");
    // Hosts that are restarted one by one could pass cached blocks on.
    (0..3).for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
    (0..3).for_each(|host| cluster.restart(Node::Host(host)).unwrap());
    libnbd(&[&cluster.uri(0, "vm"), volume.to_str().unwrap()], script);
    assert_eq!(cluster.metrics(0).sum("blockpool_buffer_bytes"), 0.0);
}
