# A backup on another host stopped a guest while its volume or its host's mount hung (narrowed)

**How it showed.** A guest wrote one block and read it back twice a second, while its volume hung. That went on until a backup on another host read one block that was not cached.
Ten seconds later the disk was `recovering`, and the guest's writes and cached reads waited, although its buffers were empty. If instead the guest's host had lost its path to the array, the backup's host kept the disk,
and the guest's writes waited too. That broke P45. Nothing was lost or wrong. A tester of the log and a tester of the clients each found it.

**Cause.** A host whose forwarded read had waited for 10 s took the disk over, even from an owner that served a guest and only waited for the array. A takeover doesn't end while the volume hangs,
and a host without the array can't take the disk back.

**Fix.** The reader repeats its read every 500 ms. The owner now answers a repeat with `InUse` if a connection that has ever written has sent any request in the last 20 s, and the reader's 10 s begin again.
A write still takes the disk at once, and so does a read once the owner has no client. `InUse` counts for nothing from an owner that etcd has dropped.

**Cost.** A new reply between hosts. The backup's uncached reads wait for as long as the owner's do. A VM that has moved away from a host without the array, and only reads, waits up to 30 s and not 10
if its source stays connected. And a migration's destination [may not start](destination-never-starts.md) while the guest is active on such a host.

**Tests.** `regressions/clients/backup-stops-writes` has both faults. `corners/backups.rs` has the active guest, and the VM that has moved.

## What is left

A guest that sends nothing for 30 s while the backup's read waits, or that has never written on its connection, still loses its disk until the array answers. `a_backup_leaves_the_disk_with_a_silent_guest` is expected to fail.
Its owner sees just what it sees of a migration's source that stays connected, and the reader sees just what it sees of a VM that has moved. No choice of a time serves both. Two fixes have not been tried:

- For a hung volume, the reader could first read that volume itself, since a takeover is useless if it hangs there too.
- For a lost path, a host without the array would have to forward its guest's writes to the new owner.
