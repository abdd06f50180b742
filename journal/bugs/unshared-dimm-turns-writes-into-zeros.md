# unshared-dimm-turns-writes-into-zeros

**Found** by a model that tested the clients.

**How it showed.** Writes from a DIMM without `share=on` were acknowledged, and stored zeros.

**Cause.** QEMU passes every region that has a descriptor, also one that it has mapped privately. The daemon mapped the same file, and saw none of the guest's stores.

**Fix.** Each new mapping is looked up in the front end's `/proc/PID/maps`. A private one is left out, so its requests fail, and the log says why. That file can wait for QEMU, so a thread reads it, and the device takes no request meanwhile.

Nothing else shows a private mapping. The descriptor is the same, a private store allocates the file's page too, and a trial seal would change the file. libvirt runs no hook for a hot-plug. To hang up would have stopped the requests in sound memory too.

**Cost.** The unit gives the daemon `CAP_SYS_PTRACE`, without which it can't read another user's maps. Where it can't see the process at all, it still takes the memory to be shared. A device has one more descriptor.

**Test.** `a_write_from_memory_that_is_mapped_privately_fails` in `end_to_end/vhost_user.rs`, one in `crates/vhost`, and the script of this name.
