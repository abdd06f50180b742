# reopen-takes-disk-of-lapsed-holders

**Found** by a model, as a tester. Both holders of a disk run, but are cut off from etcd. `disk reopen --all --accept-data-loss` waits until they have joined again, and then reopens the disk, which has lost nothing. It keeps its writes, but its attachment is ended.

That breaks P32. Before the fix of [reopen-takes-lapsed-hosts-for-stopped](reopen-takes-lapsed-hosts-for-stopped.md) it took a short race.

**Cause.** `plan_reopen` goes by the state that the disk had before the wait, and skips `ensure_gone` if a holder is to reopen the disk.

**Fix.** The roll call also asks hosts that are no members. If the holder that is to reopen the disk has answered there that it holds the log, the disk doesn't wait for its holders, and is left alone unless it is damaged.
If another host was chosen, `ensure_gone` refuses as before.

Listing the disks again after the wait would also do, but the memberships can lapse again during that listing.

**Test.** The script of this name.

**Cost.** None.
