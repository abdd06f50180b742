# Behind a relay, a VM that was killed while its first write waited for a goodbye overwrote its restart's

**How it showed.** As [twice-restarted-relay-overwrites](twice-restarted-relay-overwrites.md), but the first VM says goodbye with one write open, while a peer is paused. The second writes 8 MiB through
a relay that holds 2 MiB, and is killed. The third VM's acknowledged and flushed write reads back as the dead one's data. The relay is not paused. A tester of that fix found it. It is older than that fix.

**Promise.** P16 and P4.

**Cause.** The second VM's first write waits for the writes before the goodbye (`must_wait` in `begin_writing`). It is not read meanwhile, so its hang-up is stuck in the relay. But it has no predecessors, so
`has_blocked_write` doesn't count it as *behind*. The second and third are then let go together.

**Fix** (R10). A connection is also behind while its first write waits for another's goodbye. The wait for an arriving connection had the same gap, so [every wait now counts](relay-overwrites-earlier-connection.md).

**Test.** `regressions/clients/relay-behind-goodbye-overwrites`.

**Cost.** A later connection waits for such a one too, as for any that is behind.
