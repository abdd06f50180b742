# A second program that writes closes the first one's connection (open if the first may be a relay)

**How it shows.** Four `qemu-io` processes on one host wrote to separate ranges of one disk, and three got an I/O error. No acknowledged write is lost, and a client that reconnects goes on. Found by a tester of the fix that caused it.

**Promise.** P17 and P18.

**Cause.** Since [the fix for a paused relay](paused-relay-overwrites.md), only one client writes to a disk at a time. A program that is idle looks just like a relay that still holds a dead VM's writes.

**Why that fix stays.** The bug that it ends overwrote acknowledged writes.

**Fix** (R10). Some programs are known to send only their own writes: `qemu-io`, `qemu-img`, `nbdcopy` and `fio`. The daemon tells them by the name of the process at the Unix socket. Their death shows
at once, so another writer no longer closes them. It only suspends them: their next write goes the way of a first one, which closes the connections that have hung up and displaces those that may be relays.
Between two such programs there are no turns, and nobody waits for one that is behind.

Letting them write side by side without that step was rejected. A dead one's write to a part of a block can wait for the old content, and land on a resumed source's before the hang-up has been read.

**Test.** `regressions/clients/second-program-closes-the-first` and `parallel-programs-fail`. In `daemon/clients/tests.rs`, `programs_that_are_no_relays_…`, `a_resumed_program_drops_…` and `a_program_that_is_no_relay_…`.

**Cost.** Each change of writer takes a few passes over the host's connections, which was not timed. A relay that runs under one of those names is trusted. Emulators were on the list at first, but [they can be relays](exporting-emulator-overwrites.md).

## What is left

Any other program is still closed, and `regressions/clients/unknown-program-is-closed` is expected to fail. A program writes, a second one writes, and the first writes again. If the first is a relay whose client has died, P16 forbids
that last write. If not, P17 demands it. The bytes are the same, so only knowledge of the process can decide.

| Other knowledge | Why not |
|---|---|
| The process is stopped, or has unread input | A slow relay is running, and has read all that it holds |
| It has no other socket | A relay may have closed its dead client's |
| The write overlaps nothing that others have read or written since | It may still land after the restart's first write, against P16, and the host doesn't see every read of a disk |
