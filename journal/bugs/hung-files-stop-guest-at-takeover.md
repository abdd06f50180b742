# hung-files-stop-guest-at-takeover

**Found** by a model, as tester newcore. The content of a disk's files hangs. A migration's start, or switching `durable-flush` off, then hangs and stops the running guest, also after the command is given up.

**Cause.** `probe::run` makes and deletes an empty file, which works. The owner is sealed. Only then does `inherit_confirmed` (crates/disk/src/procedures/inherit.rs) read the mark's batch, in `lacks`.
That passes if the read fails, but has no time limit if it hangs.

**Fix.** That read gets 5 s. An array that hangs shows as little as one that fails. Reading before the seal would have spared the guest, but `durable-flush off` would still hang in the outage that it is for.

**Test.** The script of this name.

**Cost.** Such a takeover stops the guest for 5 s. A folder that has gone back, and that also takes longer than this to answer, gets the new head, as it does if the read fails.
