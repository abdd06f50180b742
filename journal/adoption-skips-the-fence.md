# A left-out disk was adopted while an abandoned host could still write to it

**How it showed.** A host is cut off from the array with a direct write on its way. Its peer, etcd and the disk's manifest are lost. `recover --abandon-hosts` says that the host may still write, and that every disk waits for it.
A plain `disk adopt` succeeds all the same. The disk is written and drained, the path comes back, and the old write lands on the drained data. If the manifest is only damaged, the adoption waits for the fence.
Found by a tester of the operator's tools.

**Promise.** P7 and P39.

**Cause.** `adopt_volume` called `ensure_old_hosts_are_fenced` only if it had found a claimant. A redo log without writes is none, but direct writes reach the volume before the redo log has them. `image adopt` and `upgrade` use the same function.

**Fix.** Every adoption checks those fences, whatever it finds on the array, since the file's hidden name and the redo log may be lost as the manifest was. It does so before it reads anything.
Until now it could also find a redo log empty just before an old host wrote to it.

**Cost.** Until each abandoned host is fenced, nothing can be adopted, not even a file that no host ever had. The refusal says how to fence it. An adoption makes two more reads of etcd.

**Test.** `regressions/names/adoption-skips-the-fence`.
