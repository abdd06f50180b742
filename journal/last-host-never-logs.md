# With too few hosts, a dead owner's last writes are never logged (open)

**How it shows.** One of N + 1 hosts dies or hangs, and is not fenced. A survivor takes its disk over, and has etcd and an idle array. It keeps the inherited writes in memory only, until the fence or another host comes.
A power cut 20 s later loses them (P35), and with N = 1 so would a crash of that one host, however much later. With a third host they are logged within seconds.

**Found by** a tester of the core. The scene is that of [reads that wait](too-few-hosts-to-read.md), but this loses writes.

**Cause.** Without peers the takeover can't make the swap of step 5, and before that it writes only under the flag *fence first* (R23). Before the fence, `Owner::must_log_before_fence` sets that flag only if the host is leaving,
or the disk outruns its batches.

**The fix to try.** Drop `this_host_is_leaving` from `is_trapped`, perhaps once the oldest write is one `redo.interval` old, so that a short lack of peers sets no flag. `finish_takeover` already drops the segments and the flag
once all is logged. If the host fails between the two swaps, the disk waits for every fence. This has not been tried.

**Test.** `known_issues/last-host-never-logs` is expected to fail.
