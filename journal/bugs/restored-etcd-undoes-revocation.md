# restored-etcd-undoes-revocation

Found by a model, as the tester of a site's set-up.

**How it showed.** After etcd's folders were put back from a backup, a revoked certificate read disks again.

**Cause.** Daemons went by etcd's list alone.

**Fix.** The lists only grow, so a daemon takes the union of etcd's, the array's and the host's own, and writes what is missing back (`daemon/src/revocations.rs`). `ca list` and `ca crl` show the union too.

**Test.** `crates/lab/tests/regressions/site/restored-etcd-undoes-revocation`.

**Cost.** Each daemon lists one folder of the array a minute, and its start waits up to 1 s for a silent array. Not measured.
