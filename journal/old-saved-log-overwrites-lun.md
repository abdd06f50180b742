# The saved log in an old folder overwrote a LUN's newer data

**How it showed.** The folder came back from a backup that was made between a `recover` and the reopen. The next `recover` and `disk reopen --all` applied its saved log over drained data.

**Cause.** [Holding LUNs back](old-folder-overwrites-lun.md) passed over disks with a saved log, since the operator's word would have given that log up.

**Fix.** Those are held back too. A reopen by name keeps the saved log if the redo log only seemed to end early for that reason. `--volume-only` gives both up.

**Test.** `old-saved-log-overwrites-lun`, with both answers.

**Cost.** If `recover` is interrupted after it has ended the daemons, and is run again, a LUN with a saved log needs a second reopen, by name.
