# reopen-takes-lapsed-hosts-for-stopped

**Found by** a fixer who looked for the cause of [a failure on NFS in CI](nfs-scene-failed-in-ci.md), in machines so slow that memberships lapsed again and again.

**How it showed.** `disk reopen` after a power cut failed in three ways, although every daemon ran and joined again within seconds.

| It said | Cause | Fix |
|---|---|---|
| No host is running | It read the members once, just when all had lapsed | If a daemon answers, it waits up to 30 s for one to join |
| The host is no longer a member | It hung up at each lapse, which cancelled the reopen, and then asked the same host again | A command that is for one host goes on while that host answers |
| The disk waits for etcd, which no reopen mends | A member's recent trouble with etcd hid that the holders were gone. `--all` would have skipped the disk | Such a disk is listed as waiting for its holders |

**Test.** `regressions/in_use/reopen-takes-lapsed-hosts-for-stopped` fails without the first fix. The other two have no test of their own, and were seen only in the slowed scene.

**Cost.** If all hosts are cut off from etcd, the refusal comes after 30 s and not at once.
