# idle-vms-volume-has-no-lock

Found by a model, as tester plain.

**How it showed.** After a daemon's restart, an idle VM's volume has no lock. A second QEMU that is started on it by mistake destroys drained data.

**Cause.** The lock lasted only as long as a connection.

**Fix.** A host also holds it for a noted process that has yet to reconnect, until that or its token ends. While the daemon itself is down, [another process does](volume-is-unlocked-while-daemon-is-down.md). See [who uses a disk](../who-uses-a-disk.md).

**Test.** [The script](../../crates/lab/tests/regressions/in_use/idle-vms-volume-has-no-lock).

**Cost.** One read of etcd a second for each such plain disk.
