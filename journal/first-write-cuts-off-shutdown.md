# A first write closes a connection that waits for its answers after a goodbye (open)

**How it shows.** A libnbd client sends a write on each of two new connections, and calls `nbd_shutdown`. One of the writes is never carried out, against R10's rule for goodbyes. With no fault that was about 6 runs of 15,
and the call often reports no error. The write was never answered, so no confirmed data is lost, and P16 allows it. A tester of [the fix for goodbyes](goodbye-write-lands-late.md) found it. It is older than that fix.

**Cause.** `nbd_shutdown` stops sending after its goodbye. `begin_writing` closes every connection that has stopped sending, unless its goodbye has been taken already (`is_owed_its_writes`).

**The fix to try.** Let a first write wait for a connection that has stopped sending but still listens, until that has been read to its end, and then for its writes if a goodbye has turned up. Two such connections must not wait for each other.

**Test.** `known_issues/first-write-cuts-off-shutdown` is expected to fail.
