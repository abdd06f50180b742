# slow-own-disk-stalls-durable-flush

**Found** by a model, as a tester. While a flush of a host's own disk takes 3 s, so does each durable flush of its guests. `status` says OK, and the log is silent. P46 allows a slow host 1.5 s, though only for other disks. It began with the fix of reopen-misses-last-flushes.

**Cause.** `LocalRecords::keep` goes on without its copy, and warns, only if one flush takes over 5 s.

**Fix.** A flush waits at most 1 s for its note, and the daemon then warns. Later ones don't wait until a note has been made within that time again.

**Cost.** Meanwhile a reopen may not notice that the array has lost the very last flushes.

**Test.** The script of this name, which failed before.
