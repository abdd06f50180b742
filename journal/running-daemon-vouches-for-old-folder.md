# A daemon that has started on an old folder lets `recover` overwrite a LUN

**How it showed.** The site was shut down in order, and the array's folder came back from a backup. The hosts then started, as they do when they boot, and `drain` said that the redo log of a LUN's disk was an old copy.
The operator emptied etcd and recovered, as the guide says for a whole array from a backup. `recover` gave no warning of the LUN, and the first `disk reopen --all` wrote the old chain over 128 KiB of drained data. That left a state
which the disk never had, and the LUN had the only copy of the newer one. If the daemons stay off until after `recover`, the disk waits and nothing is overwritten. Found by a tester of the operator's tools.

**Promise.** P13 and P7, and recovery.md: nothing is applied to a LUN unless a daemon has shown that the folder is current.

**Cause.** [The hold-back](old-folder-overwrites-lun.md) was skipped if any daemon had answered. But a daemon starts on any copy that has the latest visit, and so on each backup that was made since
the last daemon's start. It answers even if it knows that this very redo log has gone back. By reading, a second `recover` before the disk is reopened by name drops the hold-back in the same way.

**Fix.** `recover` holds back every LUN with unapplied writes, whoever has answered.

**Test.** `regressions/without_etcd/running-daemon-vouches-for-old-folder`. `old-saved-log-overwrites-lun` set its scene with a single reopen. It now demands the second, and that the saved writes are there afterwards.

**Cost.** After any loss of etcd, such a LUN needs a second reopen, by name. That used to be so only if all hosts were lost too.
