# A VM's save failed a backup by its pinned name

- **Found by** a model that tested the managers.
- **How it showed.** A backup of a paused VM's disk got errors once the VM was saved.
- **Cause.** The pin hashed the last writer, which a save or a shutdown replaces.
- **Fix.** It hashes the disk's version, which neither changes. See [the decision](../a-disks-version.md).
- **Test.** `crates/lab/tests/regressions/libvirt/save-of-vm-fails-backup-by-pinned-name`, `end_to_end/libvirt_hook/pins.rs` and `crates/disk/tests/hosts/versions.rs`.
- **Cost.** It holds only from floor 2.
