# read-only-copy-fails-reads-of-sound-disk

**Found** by a model that tested writes.

**How it shows.** A read-only copy appears at a host's mount point. Its guests get errors for all that they have written since.

**Cause.** It takes no trial file, so nobody could deny it. Its missing files were taken for damage.

**Fix.** Nothing is answered from [a doubted directory](../a-doubted-directory.md), so the requests go through other hosts.

**Test.** `regressions/going_back/read-only-copy-fails-reads-of-sound-disk`.
