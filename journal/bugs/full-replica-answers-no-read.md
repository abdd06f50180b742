# full-replica-answers-no-read

**Found** by a model that tested the fix of [a doubted directory](../a-doubted-directory.md), which had caused it.

**How it shows.** All hosts have mounted a replica that has no room for a file. Uncached reads hang.

**Cause.** Only a trial file clears a doubt, and cleaning can't make room without reading.

**Fix.** The trial of a doubted directory may spend a file of the reserve. With no reserve left, `status` says what it waits for.

**Test.** `regressions/going_back/full-replica-answers-no-read`.
