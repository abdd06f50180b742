# destination-is-answered-without-peer

Found by a model, as tester caveats.

**How it showed.** After the only peer had died, a destination's write of the same bytes was acknowledged with one copy.

**Cause.** It was treated as a read, and a lease outlasts the peer that gave it.

**Fix.** If those blocks are in the log, it waits for a lease that was asked for later, or until they are logged.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_destinations_write_of_the_same_bytes_is_not_answered_on_a_dead_peers_lease` in crates/disk/tests/hosts.

**Cost.** Up to one heartbeat for such a write, if its blocks were written in the last seconds. This is not measured.
