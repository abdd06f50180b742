# `disk restore` passed over the files that daemons had saved for `recover`

**How it showed.** etcd and one host are lost. `recover` ends the daemons, fails for lack of room when it merges their files, and says that no write is lost. The operator copies the folder and restores a disk from that copy, as on a new cluster with more room.
The restore succeeds without a word, and the disk lacks acknowledged writes that the copy has in a file `_blockpool-saved-*`. From a copy that is made after a `recover` that has succeeded, it has them. Found by a tester of the operator's tools.

**Promise.** P14, and the guide's table of restores: "The disk's last writes are taken from those". The restored disk is still one that there once was (P24).

**Cause.** `restore_saved::pending` reads a disk's files and parting logs, and ignores `Kind::Host`.

**Fix.** Those files are merged with the parting logs (`merge_daemons_logs`), unless the folder shows that their cluster's marker [has been replaced](recovered-backup-hides-daemons-files.md): then they have been merged, or never count. A copy need not have the notices that say which
request was ended, so an owner's log in such a file is passed over if another log of its epoch has a later write.

**Cost.** A damaged file of that kind now stops a restore too, until the folder lacks it.

**Test.** `known_issues/restore-skips-daemons-files`. None has the file of a withdrawn request.
