# A second program that writes closes the first one's connection (open)

**How it shows.** Four `qemu-io` processes on one host wrote to separate ranges of one disk, and three got an I/O error. No acknowledged write is lost, and a client that reconnects goes on. Found by a tester of the fix that caused it.

**Promise.** P17 and P18.

**Cause.** Since [the fix for a paused relay](paused-relay-overwrites.md), only one client writes to a disk at a time. A program that is idle looks just like a relay that still holds a dead VM's writes.

**Why that fix stays.** The bug that it ends overwrote acknowledged writes.

**A fix to try.** Displace only a client whose process is stopped. A relay that is slow, and not stopped, would then overwrite again.

**Test.** `known_issues/second-program-closes-the-first`.
