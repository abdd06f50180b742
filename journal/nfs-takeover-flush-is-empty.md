# A takeover's flush didn't cover the dead owner's writes

**How it showed.** With `wsize=32768` an owner died between a batch's WRITEs and their COMMIT. Its successor counted the batch as logged, the server restarted, and the batch was gone.

**Cause.** Linux sends a direct write that needs several requests as unstable, and commits it afterwards. A client that has written nothing sends no COMMIT for an `fsync`.

**Fix.** On NFS no write is longer than `wsize`, so the client sends each as one stable request (R31). `wsize` comes from the mount table, or from the block
size once the mount has been detached.

The slow mount and the simulator keep a flush that covers other hosts' writes. With this fix NFS has no write that has landed and needs a flush, and on a LUN a
flush does cover them all. A flush for one client alone, over writes that stay volatile, would model neither.

**Test.** The scene `with_a_small_wsize_no_write_depends_on_a_commit_that_only_its_own_host_could_send` counts the host's COMMITs. It checks the cause, and doesn't
replay the crash.

**Cost.** None for a write within `wsize`, which is usually 1 MiB. A longer one becomes several stable requests, one after the other. That was not measured.
The writer reads the mount table once for each channel.

**What is left.** This rests on how Linux's client chooses stable writes, seen on 6.1. The scene would show a change. Other network file systems were not examined.
