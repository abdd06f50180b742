# hung-files-stop-guest-at-takeover

**Found** by a model, as tester newcore. The content of a disk's files hangs. A migration's start, or switching `durable-flush` off, then hangs and stops the running guest, also after the command is given up.

**Cause.** `probe::run` makes and deletes an empty file, which works. The owner is sealed. Only then does `inherit_confirmed` (crates/disk/src/procedures/inherit.rs) read the mark's batch, in `lacks`.
That passes if the read fails, but has no time limit if it hangs.

**Open.** The script of this name shows it.
