# restored-backup-leaves-disk-that-no-fence-frees

**Found** by a model that tested the site's procedures. The array was restored from a backup that went file by file. A plain disk could never be drained or deleted again.

**Cause.** Its head named a session that began after the backup had passed `.sessions`. Nobody could ask or mark that session.

**Fix.** `recover --allow-older` marks each head's session as fenced if its holder's file or its mark is missing. That gives up nothing more: such a copy knows of no session that began after it, so none of those is fenced either.

**Test.** The script of this name.

**Cost.** None.
