# A stalled mount took the daemon past its memory

**How it showed.** 64 guests had 128 reads open each when the mount stalled for 5 s. The daemon made 3,584 threads, and took 617 MiB where 560 are allowed.

**Cause.** Each volume could always have 64 threads, and nothing counted them. With its request, one takes about 23 KiB.

**Fix** (R30). Every thread comes from one of three tiers that the host limits: 768 in all for each 2 GiB of `host.memory`, and never fewer. They [come out of the store](bugs/first-threads-have-no-budget.md).
Two thirds are only for the first four threads of each volume's reads and of its writes, so hung volumes leave those to the others. A read that waits for a thread is smaller too: its future held several copies of itself.

**Tests.** `regressions/clients/threads-outgrow-memory`, and the unit tests of `threads.rs`.

**Cost.** On files, the store of a host of 8 GiB is 96 MiB smaller. Once volumes that hang have used up the upper tiers, the others have four requests at a time in each direction, not 64.
On a host of under 4 GiB two deep queues do that, one volume has 192 threads at most and not 512, and the hung queues of 128 volumes stop the rest. With 8 GiB that takes 512. Speed was not measured.
