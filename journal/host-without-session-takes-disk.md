# A host that started on a full array took disks that it couldn't serve (partly open)

**How it showed.** A tester restarted a daemon while the array was full, and a guest wrote through it. The disk stayed `recovering` on that host, and `drain` didn't end, although the other hosts could have served it.
`status` named no cause. Nothing was lost, and all went on once there was room.

**Cause.** A new writer process needs five empty files, and a takeover needs a session for its flush (R7). The host counted as fit for as long as it could read the marker.

**Fix.** A host whose last try to open a session has failed counts as one that lacks the array. It takes no disk, asks another host to take those that it has begun with, and `status` gives the error.
Before it comes to that, the host removes a hidden file that holds 2 MiB for this, and tries again. That file is kept like [the one for `recover`](recover-stuck-on-full-array.md).

**Tests.** In `known_issues`: `host-without-session-takes-disk`, and `host-starts-on-full-ext4`, which fills a real file system.

**Cost.** 2 MiB of the array. If no host has a session, nobody gathers a dead owner's log until there is room, as when no host has the array.

**What is left.** The file helps once, since other hosts' writes may take what it frees, and under a snapshot not at all. That host's own guests then wait: `regressions/operating/guest-waits-on-host-without-session` is expected to fail.
Marks that are made beforehand would not do, since the name of a writer's file says in which boot it runs.
