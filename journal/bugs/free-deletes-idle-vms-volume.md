# free-deletes-idle-vms-volume

Found by a model, as tester managers.

**How it showed.** After a daemon's orderly restart, Proxmox's free_image deletes the volume of a running idle VM, which it refuses at other times.

**Cause.** Only a connection showed that a disk was in use, and QEMU reconnects only for a request.

**Fix.** Hosts note their clients' processes in files that outlive the daemon. See [who uses a disk](../who-uses-a-disk.md).

**Test.** [The script](../../crates/lab/tests/regressions/in_use/free-deletes-idle-vms-volume).

**Cost.** One small file for each client; not measured.
