# An active VM can't be migrated away from a host without the array if its first block is not cached

**How it shows.** A host has lost its path to the array. Its guest has written earlier, and now reads what is cached. QEMU is started on a sound host with `-incoming`, and is still not ready after 45 s.
Before [the fix for a backup's takeover](backup-stops-writes.md) it was ready after 10 s, and the guest's reads went on. A guest that went on writing hung then, which was worse.
The guide says to migrate as with any shared storage. Nothing is lost or wrong. A tester of that fix found it.

**Cause.** QEMU reads a virtio disk's first block as it starts, to guess the geometry. That read is forwarded, and the owner answers `InUse` for as long as the guest is active, as it would to a backup.

**A fix to try.** None is small: a host without the array would have to forward its guest's writes. By the code, pausing the VM for 30 s lets the destination start.

**Test.** `regressions/clients/destination-never-starts` is expected to fail.

**Closed** with the redo log. The script [passes on the new store](switch-tests-clients.md).
