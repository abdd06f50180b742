# A daemon that was paused during its check believed an old etcd

**How it showed.** A clean disk's owner was paused while it listed [the notices](etcd-member-old-in-partition.md). Another host took the disk over and wrote to it, and etcd went back to a copy. The owner woke, and answered a read with older data.

**Cause.** After a break, reads go on unchecked once the array has been silent for 2 s (R35). That was measured by the clock, so the daemon took its own pause for the array's silence.

**Fix.** It counts silence in steps of 0.1 s, and a pause of any length is one step.

**Test.** `paused-owner-believes-old-etcd`.

**Cost.** A daemon that is starved of CPU waits a little longer for an array that is silent.
