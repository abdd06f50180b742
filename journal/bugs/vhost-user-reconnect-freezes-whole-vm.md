# vhost-user-reconnect-freezes-whole-vm

**Found** by a model that tested the clients.

**How it showed.** A daemon restarted while the array hung, and a VM with a pinned disk stood still, its monitor too.

**Cause.** QEMU's first message was answered only after the look-up, and QEMU waits for that under its global lock.

**Fix.** A front end that has had the export before is answered during the look-up, by a device that has no size yet and takes no request. QEMU asks for the size only at its first connection. Whether the disk is read-only comes from the daemon's note of that process, since an image's pinned name looks like a token.

To hang up after a moment was the other option. It would still freeze the VM for that moment in each second, fail a VM's start during an election in etcd, and set off QEMU 7.2's missed reconnects.

**Cost.** None. A hot-plug still waits for its look-up, as over NBD.

**Test.** `a_front_end_that_comes_back_…` in `end_to_end/vhost_user.rs`, and the script of this name.
