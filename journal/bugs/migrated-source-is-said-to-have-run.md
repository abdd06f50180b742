# migrated-source-is-said-to-have-run

**Found** by a model that tested the clients.

**How it showed.** After a completed migration, `handover --to` was refused with the advice to end the only copy of the VM.

**Cause.** The source's daemon had been restarted. QEMU 10 resumed the rings of the VM that had left, and the write that was open there counted as a new one.

**Fix.** A device knows whether it has taken only requests that its rings held when they were resumed. Until it takes another, its writes count neither for the clock nor in the owner's sealed log (A7).

**Cost.** The peers can't tell such a write from another. If the source's host then dies too, only the handover with the source's token works.

**Test.** `only_a_request_that_comes_after_its_ring_was_resumed_…`, `a_write_that_a_stopped_source_has_left_open_…`, and the script of this name.
