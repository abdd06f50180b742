# working-peer-without-etcd-is-dropped

Found by a model, as tester core.

**How it showed.** The only peer lost its way to etcd. The owner dropped it, and the guest's writes waited.

**Cause.** A peer that was no member was taken for one through which no mark can count.

**Fix.** Only a peer's silence, or another run of its host, shows that.

**Test.** The script of this name in crates/lab/tests/known_issues, and `the_only_peer_is_kept_while_it_lacks_only_etcd` in crates/disk/tests/hosts.

**Cost.** None.
