# An older `forget` hid the clients of a replaced daemon

**How it showed.** A paused host was forgotten, and a daemon at another address took its name and ended. `forget` of f928403 was run for that name. This version's `disk delete` then deleted a disk that the first daemon's guest was using.
After this version's `forget` it refused. Found by a tester of [the fix for older commands](older-command-loses-writes.md).

**Promise.** `disk delete` refuses a disk that has a client.

**Cause.** That fix guards only the disks' records. The older command swaps a host's entry before it reads any record, and drops `replaced`, `powered_off`, and by reading `is_forwarded` and `wished_replicas`.

**Fix.** Store `retired`, which f928403 requires, under another name, and read it under either.

**Cost.** Older commands that read the hosts then fail as soon as one newer daemon has started, and so do older daemons.

**Test.** `known_issues/older-forget-hides-clients`. It runs the old program if `BLOCKPOOL_OLD` names it.
