# A repeated reopen gave up damage that nobody had seen

**How it showed.** `disk reopen NAME` waited for a fence, and was repeated after it, as the guide says. By then a takeover had found that the redo log was an old copy. The second run applied that, and lost drained writes.

**Cause.** Naming a disk gave up whatever it waited for at that moment.

**Fix** (R28). From a reopen until a guest writes, damage is given up only if a reopen or a drain has reported that very damage. They note it in etcd. A run that is the first to see it says so and fails.

At first a note was no proof that anything had been said: a command on several disks prints only its first failure, and switching a setting off succeeds without a word. So whoever makes a note prints a line for that disk at once.

**Tests.** The known issues' scripts `reopen-by-name-takes-more` and `reopen-takes-unmentioned-damage`.

**Cost.** One more run, if only `status` had shown the damage. A key in etcd for such a disk, until it is removed.

**Left.** A disk's first reopen has [its own page](first-reopen-takes-more.md).
