# revoking-old-certificates-ends-etcd

**Found** by a model, as tester admin. Two hosts get new certificates, and their daemons are restarted. `ca revoke` accepts the old ones, which their members of etcd still use, and etcd is lost for good.

**Cause,** at 3bd29fad. `ca revoke` asked only the daemon's port which certificate was in use. A keeper whose certificate was revoked gave its seat up, and never read its files again.

**Fix.** `ca revoke` asks the members' ports too, and refuses. A keeper that is revoked, and has another certificate on its disk, ends with its seat as it is, and systemd starts it again.

**Test.** The script `revoking-old-certificates-ends-etcd`.

**Cost.** None.
