# old-array-undoes-revocation-later

Found by a model, as the tester of a site's set-up.

**How it showed.** After the array was put back from a backup, a later `recover` made a revoked certificate valid again.

**Cause.** Only the revoking command wrote the array's list, and `recover` read no other.

**Fix.** The lists only grow, so a daemon takes the union of etcd's, the array's and the host's own, and writes what is missing back (`daemon/src/revocations.rs`). `ca list` and `ca crl` show the union too.

**Test.** `crates/lab/tests/regressions/site/old-array-undoes-revocation-later`.

**Cost.** Each daemon lists one folder of the array a minute, and its start waits up to 1 s for a silent array. Not measured.
