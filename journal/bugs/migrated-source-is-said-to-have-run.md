# migrated-source-is-said-to-have-run

**Open.** One fix was tried and undone.

**Found** by a model that tested the clients.

**How it shows.** After a completed migration, `handover --to` is refused with the advice to end the only copy of the VM.

**Cause.** The source's daemon has been restarted. QEMU 10 resumes the rings of the VM that has left, and the write that was open there counts as a new one.

**The failed attempt.** A device counted the requests that its rings held when they were resumed. Until it took another, its writes counted neither for the clock nor in the owner's sealed log (A7).
The script held. But a ring also holds what a running guest has added while its daemon was away, and [such a write was lost](handover-misses-write-made-during-restart.md). A false refusal is less bad, so the excuse was removed.

**Left to try.** A ring's indexes don't say when a request was made. A fix needs to know that the request was there before the destination's writes began to wait.

**Test.** The script of this name in `known_issues/`.
