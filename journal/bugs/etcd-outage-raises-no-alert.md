# etcd-outage-raises-no-alert

**Found** by a model, as tester site. While etcd has no quorum under running VMs, BlockpoolEtcdUnreachable never fires, and nor does any other alert. Nobody learns of it until a VM can't start.

**Cause,** at f518cb3a. The rule needs `etcd_failures` to keep rising. `Event::Etcd` in `crates/daemon/src/driver.rs` counts only requests about disks' heads, and a disk in steady use makes none.
The failures of the membership's lease, of watches and of `revocations::follow` are not counted.

**Fix.** `blockpool_etcd_failures_total` also counts failed renewals of the host's membership, which are tried all the time. So the rules that sites have loaded already now fire.

**Test.** The script `etcd-outage-raises-no-alert`.

**Cost.** None.
