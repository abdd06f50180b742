# An old folder overwrote a LUN's newer data

**How it showed.** The array's folder came back from a backup, and the guide's `recover` and `disk reopen --all` followed. The folder has only a link to a LUN, so the LUN had not gone back. The old chain
was applied over drained data, which left a state that the disk never had.

**Cause.** The logged mark, which shows that a redo log has gone back (R25), is lost with etcd.

**Fix.** `recover` reads the chain of each volume that lies outside the folder. If that is not empty, the record gets a mark that no chain reaches, and the command
warns. The disk then waits like any whose redo log has gone back, until the operator names it and says whether the redo log or the volume counts.

**Test.** `an_old_folder_overwrites_no_lun_unless_the_operator_says_that_it_is_current`, with both answers.

**Cost.** After the loss of etcd and all hosts, a LUN with unapplied writes needs a second reopen, by name, although the folder is current. That reopen says that the disk may have gone back.
`reopen --all` alone used to be enough there, also from a machine that can't see the LUN.
That second step can't be spared. A backup of the folder and a power cut at the same instant leave the same files, etcd is empty, and the hosts have rebooted. Only the LUN differs, and what it holds
where the chain has other bytes may be older or newer: the chain doesn't say what it overwrites, and a LUN has no room for a mark.

[A saved log](old-saved-log-overwrites-lun.md) is held back in the same way. At first neither was if a daemon had answered, [which proves nothing](running-daemon-vouches-for-old-folder.md).
