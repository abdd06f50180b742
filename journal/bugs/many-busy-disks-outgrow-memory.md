# many-busy-disks-outgrow-memory

**Found** by a model, as a tester.

**How it shows.** A host has `memory = "128MiB"` and 300 clones, whose guests read, write and trim in 3 and 1023 KiB. There is no fault. The daemon's peak is 186 MiB after 10 s, 210 after 40 s and 228 after 100 s. With 150 disks and 8191 KiB it was 193 MiB after 36 s, and with 5 disks it stays at 158. With 1 GiB and the same 300 disks it was 163 MiB over after two minutes, and still rising.

**Promise.** P55: a daemon stays within `host.memory` and 48 MiB, for which the manual says to leave 64.

**Cause.** In part [the maps' tails and the disks' tasks](idle-written-disks-outgrow-memory.md). Without those a debug build still reaches 197 MiB: 145 of heap, 13 of other arenas and 29 of the program. So something else for each busy disk is not counted, and `Overrun` takes at most a sixteenth of the memory from the cache to make up for it.

**Open.**

One play of the check, `power_cut_before_a_fence`, also went 49 MiB over with a few disks. The check allows 64.
