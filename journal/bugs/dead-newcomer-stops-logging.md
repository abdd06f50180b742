# dead-newcomer-stops-logging

**Found** by a model, as a tester. All hosts have once got a new mount. Later a host that holds nothing restarts, and fails together with etcd before the others write again. Their durable flushes then hang.

That breaks P44. It came with the fix of [two-hosts-vouch-for-same-copy](two-hosts-vouch-for-same-copy.md).

**Cause.** A newcomer ends `Sighting::Agreed`, and the trial is repeated only at the next write. The dead host is silent, and stays a member while etcd is down.

**Fix.** The newcomer has left its answer on the array: its visit. A member's entry in etcd now names the visit of its start, and a host lists a directory's visits at its first trial that proves nothing.
If a member's visit has appeared there since, that daemon has started in this very directory, and a trial that nobody denies counts as confirmed.

| Option | Why not |
|---|---|
| Let silence leave an agreement standing | The silent host may be the one that has the array, which was the bug before this one |
| Hold the trial as soon as a host joins | It only shortens the time in which that host must not fail |
| Take a restarted host for one that has agreed | It may have restarted on the array, while this host was paused on a copy |

**Test.** The script of this name. `two-hosts-vouch-for-same-copy` still passes, also with `SILENT=1`.

**Cost.** One more request to etcd at a daemon's start, and one listing for each new mount. A host whose visit the array was too full or too slow to take, or that was only cut off, must still answer one trial itself.
