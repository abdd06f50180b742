# Behind a relay, a VM that was killed while its first write waited overwrote its restart's

**How it showed.** As [relayed-ghost-overwrites](relayed-ghost-overwrites.md), with a relay that holds 2 MiB, but the restarted VM was killed too while its first write waited. The third VM's acknowledged
and flushed write read back as a dead one's data (P16, P4). The relay was not paused. A tester of that fix found it.

**Cause.** Only a connection that had begun to write could be *behind*. The second VM's was not read either, since it waited for the first's, so its hang-up was stuck in the relay. The second and third were then let go together.

**Fix** (R10). A connection is also behind while its first write waits for a predecessor.

**Test.** `regressions/clients/twice-restarted-relay-overwrites`.

**Cost.** Connections that come one by one to a busy disk, and write at once, wait for each other in turn: 1 s each, or 16 MiB of writes. Four took 3.4 s, against 0.3.
At first [that never ended](first-writes-queue-without-end.md), even on an idle disk.
