# A pinned name came back with other content

- **Found by** a model that tested the managers.
- **How it showed.** After each `virsh snapshot-create-as --halt` a disk had the same pinned name. A saved reader was restored on the new content.
- **Cause.** The pin hashed the last writer, which the hook sets to a constant there.
- **Fix.** It hashes the disk's version, which the head keeps apart. See [the decision](../a-disks-version.md).
- **Test.** `crates/lab/tests/regressions/libvirt/pinned-name-comes-back-with-other-content`, `end_to_end/libvirt_hook/pins.rs` and `crates/disk/tests/hosts/versions.rs`.
- **Cost.** A new field of the head and a new message, both from floor 2.
