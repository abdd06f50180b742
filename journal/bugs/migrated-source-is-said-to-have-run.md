# migrated-source-is-said-to-have-run

**Found** by a model that tested the clients.

**How it showed.** After a completed migration, `handover --to` was refused with the advice to end the only copy of the VM.

**Cause.** The source's daemon has been restarted. QEMU 10 resumes the rings of the VM that has left, and the write that was open there counts as a new one.

**The failed attempt.** A device counted the requests that its rings held when they were resumed. Until it took another, its writes counted neither for the clock nor in the owner's sealed log (A7).
The script held. But a ring also holds what a running guest has added while its daemon was away, and [such a write was lost](handover-misses-write-made-during-restart.md). A false refusal is less bad, so the excuse was removed.

**Fix.** No write is excused. The old ones are instead not repeated. A daemon that gets a source's connection asks whether the destination's writes wait. If they do, and QEMU has its log switched on, the device takes nothing from its rings.
That ends when QEMU switches the log off, as it does when the VM is resumed, when it stops a ring, or when the incoming token has gone. A write that is then taken counts as before (A7). One that is held was never acknowledged, so a handover loses nothing.

A note by the standby that the VM has stopped was rejected, since the standby often hangs up before that.

**What is left.** If the destination's daemon doesn't answer within 5 s, and the head has no note of its waiting writes, the open write is repeated and the handover refused.

**Cost.** A guest whose daemon is restarted amid a migration waits for one question to the destination. If an abandoned destination's writes still wait during a later migration or save, it waits until that ends or the token is detached.

**Test.** The script of this name, `clients/migrated-source-runs-again`, and in CI `the_requests_of_a_guest_that_may_have_left_…`.
