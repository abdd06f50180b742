# lone-copy-takes-flushes-in-outage

**Found** by a model that tested writes.

**How it shows.** All mounts fail, and the owner's comes back first, as a copy. It answers durable flushes from there, and a reopen later loses them.

**Cause.** A member counted as present even if it had no mount, and so could not tell.

**Fix.** Every host must see the trial file in [a doubted directory](../a-doubted-directory.md).

**Test.** `regressions/going_back/lone-copy-takes-flushes-in-outage`.
