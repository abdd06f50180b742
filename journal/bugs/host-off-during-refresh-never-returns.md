# host-off-during-refresh-never-returns

**Found** by a model, as tester site. A host that is off while etcd's three hosts are replaced never finds etcd again. `join` with a new token hangs there too.

**Cause,** at f518cb3a. Only the keeper's census updates `endpoints.json`, and that needs a member that it knows.
`join` in `crates/blockpool/src/setup/join.rs` has the right endpoints in the invitation, but doesn't save them for a machine that is set up.

**Fix.** A keeper that reaches no member asks the hosts that the array lists, and follows the etcd that holds the marker's cluster ([keeping etcd](../keeping-etcd.md)). `join` on such a host saves the present members too.

**Test.** The script `host-off-during-refresh-never-returns`.

**Cost.** None.
