# interrupted-forget-revokes-host-later

Found by a model, as the tester of a site's set-up.

**How it showed.** A `forget` was killed once it had written to the array, and the host went back into service. A later `recover` revoked it, which stopped etcd.

**Cause.** Only `recover` read the array's list.

**Fix.** The lists only grow, so a daemon takes the union of etcd's, the array's and the host's own, and writes what is missing back (`daemon/src/revocations.rs`). `ca list` and `ca crl` show the union too. It does so before it registers, so that host is refused at once, and has to join again.

**Test.** `crates/lab/tests/regressions/site/interrupted-forget-revokes-host-later`.

**Cost.** Each daemon lists one folder of the array a minute, and its start waits up to 1 s for a silent array. Not measured.
