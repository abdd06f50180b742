# delete-misses-reader-whose-process-has-ended

**Found** by a model that tested the reports and guards. A disk that `nbd-client` had mounted read-only was deleted with no `--force`.

**Cause.** That program gives its socket to the kernel and ends. The host left out every reader whose process had ended, even with an open connection.

**Fix.** A reader with a connection counts. Its process matters only while it has none.

**Test.** The script of this name.

**Cost.** None.
