# With too few hosts, a dead owner's last writes were never logged

**How it showed.** One of N + 1 hosts died or hung, and was not fenced. A survivor took its disk over, and had etcd and an idle array. It kept the inherited writes in memory only, until the fence or another host came.
A power cut 20 s later lost them (P35). With a third host they were logged within seconds.

**Found by** a tester of the core. The scene is that of [reads that wait](too-few-hosts-to-read.md), which they still do.

**Cause.** Without peers the takeover can't make the swap of step 5, and before that it writes only under the flag *fence first* (R23). Before the fence, `Owner::must_log_before_fence` set that flag only if the host was leaving,
or the disk outran its batches.

**Fix** (R23). An owner without peers also sets the flag once its oldest write is one `redo.interval` old, which is when any batch is due. It then logs as [a leaving host does](shutdown-in-a-failover.md), and one swap
records the mark and drops the segments and the flag. So a later power cut needs no reopen either.

**Tests.** `regressions/without_etcd/last-host-never-logs`, and in `crates/log/tests/corners/shutdown.rs` `the_last_host_logs_a_dead_owners_writes_in_time_for_a_power_cut` and `a_host_that_comes_while_the_last_one_logs_…`.

**Cost.** Availability: if that host fails or is deposed between the two swaps, the disk waits for the dead host's fence. While the array refuses the batch, only the arrival of peers ends that interval.
