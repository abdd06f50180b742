# A LUN that `recover` had held back lost the sound writes of its damaged redo log

**How it showed.** A LUN's writes were durably flushed and not yet applied. etcd was lost, and daemons answered `recover`. One header of the redo log was lost. The reopen by name then kept nothing of that
redo log: all 192 KiB in the three sound batches were gone. A volume in the folder keeps them, and so did a LUN before [every one was held back](running-daemon-vouches-for-old-folder.md). Found by a tester of that fix.

**Promise.** R18: the new redo log takes the sound writes over.

**Cause.** The hold-back is a logged mark that no chain reaches. `find_heritage` hands it to the salvage, where `past_old_copy` concludes that batches are missing at the end, and drops all before them.

**Fix.** Forget that mark before the salvage, if the operator has named the disk. `--volume-only` still keeps an old folder's writes off the LUN.

**Test.** `regressions/operating/held-back-lun-loses-sound-writes`.

**Cost.** None. The operator has named the disk, which is the word that the hold-back waits for.
