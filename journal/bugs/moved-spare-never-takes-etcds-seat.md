# moved-spare-never-takes-etcds-seat

**Found** by a model, as tester site. A host without an etcd member that got a new address by the manual's steps can never take a free seat, so etcd stays at two members.

**Cause,** at f518cb3a. The steps change `host.listen`, but not `etcd.managed.address`, which the host's certificate names too. `Keeper::apply` in `crates/daemon/src/keeper/mod.rs` adds the learner before it has tried the ports.
Each `round` then fails in `run_member`, before the census. So by the code that host also stops following etcd's members.

**Fix.** A host that is to take a seat, and whose machine no longer has the configured address, takes its daemon's (`keeper/place.rs`). It makes its member a certificate for that, which is recorded under the host's name.

**Test.** The script `moved-spare-never-takes-etcds-seat`.

**Cost.** `ca list` shows a second certificate for such a host.
