# A flood of connections took a daemon past its memory

**How it showed.** `floods::abusive_nbd_clients_are_bounded_…` failed on a busy machine: a host of 64 MiB took 117, where P55 allows 112. It failed in two more runs of six, with 112 and 113. Found by a run of the tests.

**Cause.** There was almost no slack. The flood had taken that host to 109 MiB before, and the [fixes for goodbyes and relays](relayed-ghost-overwrites.md), which keep more for each connection, added about 3.
Why one run took several more is not known.

**Fix** (R30, `daemon/clients/overhead.rs`). Connections' queues and unread bytes may take 4 MiB in all [on a small host](crowd-closes-slow-reader.md), and not 8. Six runs side by side then peaked at 105 or 106 MiB.

**Test.** The same, unchanged.

**Cost.** Once about 30 connections wait for room with full buffers, where it was 60, all take their requests a few at a time, and stalled clients are closed. That was not measured.
