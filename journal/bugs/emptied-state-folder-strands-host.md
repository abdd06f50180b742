# emptied-state-folder-strands-host

**Found** by a model, as tester site. A host that loses /var/lib/blockpool, where the manual says that etcd's data is, gets neither its member nor its daemon back, and `join` refuses it.

**Cause,** at f518cb3a. `Managed::endpoints` in `crates/config/src/managed.rs` has no other source than the file beside etcd's data. `Machine::present_set_up` takes a host without the vault's secret for a new machine.

**Fix.** The keeper starts without `endpoints.json`, and finds the members through the array ([keeping etcd](../keeping-etcd.md)). `join` gives the vault's secret back to a registered host that still has its certificate.

**Test.** The script `emptied-state-folder-strands-host`, which now also demands that `join` and `invite` work afterwards.

**Cost.** None.
