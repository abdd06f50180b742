# A host read a marker that had been replaced

**How it showed.** After a second `recover`, a host of the old cluster woke up, opened a session that nobody fenced, and wrote over drained data.

**Cause.** A marker that came from a recovery has a second link. When it is replaced it doesn't go stale, so a client of NFS went on opening it through its cached name.

**Fix.** The server is asked about `.blockpool` before each reading of the marker, which makes the client look the name up anew (R31).

**Test.** `cached_names::a_marker_that_came_from_a_recovery_is_not_read_once_the_next_has_replaced_it`, on the slow mount.

**Cost.** One more request for each probe and each new session.
