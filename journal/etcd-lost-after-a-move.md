# Losing etcd lost the writes of a host with no usable session

This page also covers `etcd-lost-with-no-crash`, `etcd-lost-and-new-mount`, `etcd-lost-and-array-error` and `array-error-without-etcd-loses-writes`.

**How it showed.** etcd was lost, and no host crashed. But one host had been fenced by a move some time before, or got a new mount, or had a write fail. `recover` refused, and
`--abandon-hosts` lost every unlogged write of that host's disks.

**Cause.** `recover` had the daemons log their writes. Logging needs a session, and a new session must be recorded in etcd.

**Fix.** Saved logs (R27). A daemon writes all that it holds to a new file, which needs no session, fence or etcd. `recover` merges those into one file for each disk, and the next takeover
logs that before it serves. Provisional batches are no longer written.

**What reviewing the first version found.**

| Fault | Now |
|---|---|
| Three seconds of read errors on the owner made a sound saved log count as damaged, and the next `disk reopen` gave it up | The command reads the file itself, and gives it up only if it is damaged or removed |
| A killed `recover` or daemon left a file's hidden link for good | A notice announces each file, and goes last |
| A repeated `recover` kept the earlier run's files, and could name one that was never flushed | It replaces them |
| `disk restore` left the saved writes out | It applies them, or refuses |
| The saved log of a disk without a manifest could never be used | A later recovery finds it by the disk's id, and `disk restore` says how to use it |
| A takeover whose first page filled a tiny memory never began a slice. The simulator found that | Its own entries no longer count against the slice |
| A second file of one host could hide that another host's was damaged | Files are counted by host |
| One bad bit in a disk's file cost all its writes | [See there](bad-bit-in-a-saved-log.md) |
| Files were merged and removed one at a time | Sixteen at a time |

**Tests.** `recovery::saved_logs`. The simulator's scenes `Recoveries` and `SmallHeirOfSavedLog` take disks over from saved logs, and seven bugs are planted against R27.
`interrupted_commands` cuts every mount during `recover`, and loses etcd without a drain. The fuzz target is `saved_log`. One scene runs on NFS.

**Cost.** Protocol 13: a segment's head says whether the mirror is whole, and the record names the saved log. An owner drops earlier segments one heartbeat later. A recovery needs room for about
N + 3 times the unlogged bytes. `drain`, `disk delete` and `disk reopen` list the array's folder once more.
With a dead owner of 2,000 written disks, on an overloaded machine, `recover` took 51 s and the reopen 67 s.

**What is left.**

- A guest whose host gets a new mount while etcd is gone waits for etcd, since only a takeover can check the new mount (R25). The test `new-mount-waits-for-etcd` is expected to fail.
- An unanswered write [can still come back](unanswered-write-returns-from-a-saved-log.md).
- Older daemons neither write nor read saved logs.
