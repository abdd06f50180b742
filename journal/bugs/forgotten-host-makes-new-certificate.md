# forgotten-host-makes-new-certificate

**Found** by a model, as tester caveats. A forgotten host keeps the secret of the authority. With an old backup of the array it makes a valid certificate that `ca list` doesn't show.

**Cause,** at f518cb3a. Every host has the one secret that unseals the authority (crates/cluster/src/tls/vault.rs). `revoke_host` in commands/certificates.rs changes neither. The gate (tls/gate.rs) admits every signed certificate that is not listed as revoked.

**Fix.** Hosts that `init` or `join` has set up admit only certificates that are in [the records](../recorded-certificates.md) of the real site: its array, its etcd, or their own copy. The drill's certificate is recorded only in the backup.

**Test.** The script `forgotten-host-makes-new-certificate`.

**Cost.** One look at the array when a host first sees a certificate. A new file, `issued.json`, on each host.
