# drain-hangs-on-bystanders-lost-path

**Found** by a model, as a tester. One of two hosts loses its mount. The drains of 12 of 20 clean disks, which no host holds, then don't end. A hung mount does the same, for the 70 s that were tried.
So does `disk durable-flush on`. A reset, a snapshot and a resize get past that host in 7 s. This breaks P46, and the drain before a site's shutdown.

**Cause.** `choose_host` picks a closed disk's host by the disk's identity, and another only after a setback. A drain gets none: the host waits for its own path, and `watch` in asking.rs only prints that host's trouble with the array.

**Fix.** A drain goes on to the next host if the one that it has asked holds no log of the disk and lacks the array, while another has it.

**Cost.** Such a drain still takes the seconds until that host's probes notice.

**Test.** The script of this name, which failed before.
