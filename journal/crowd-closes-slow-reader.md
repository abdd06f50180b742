# Fifty waiting connections made a large host close another disk's slow reader

**How it shows.** On a host of 16 GiB, the writes of 50 connections waited for a paused peer. Another disk's client was 8 s late in taking a reply of 2 MiB, and was closed. With 10 connections it was served, and with 50 before
[the limit was halved](flood-has-no-slack.md). Nothing confirmed is lost. A tester of that fix found it.

**Cause.** The limit on connections' queues also starts `close_stalled`. It was 4 MiB whatever the host's memory.

**Fix.** It is as large as the host's buffers, from 4 to 8 MiB. So it is as before from 256 MiB of memory on.

**Test.** `regressions/clients/crowd-closes-slow-reader`.

**Cost.** Such hosts have no more slack in a flood than they had.
