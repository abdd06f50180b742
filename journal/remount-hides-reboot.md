# A new mount just after a daemon's start kept its host's reboot from counting

**How it showed.** After a power cut the array restarted once more, just as a rebooted host's daemon started. All hosts were up, but `disk reopen` left every disk waiting for that host's fence. In the test a disk that has failed over can't be drained,
for the 130 s that were watched. Without the new mount it drains. No data is lost. Found by a tester of the operator's tools, in one of 24 random runs of the guide's procedures. The test only fixes the instant.

**Promise.** P37, and the guide: a host is fenced when it has rebooted and runs its daemon.

**Cause.** By reading: `settle_earlier_writers` in `files/sessions/mod.rs` kept the `Root` of the mount in which its writer started, and tried that stale directory for ever. Only a later writer's thread takes the task over, and a host that has nothing
to write starts none.

**Fix.** After each round that leaves work, the thread checks that its own writer's `Fenced` mark can still be used. If it can't, and the same mark at the mount point can, the thread lists the earlier writers anew there
(`MarkFiles::on_new_mount`, as for [a daemon's own writer](guest-hangs-after-remount.md)). The mark's name is random, so a bare mount point or a copy from before this writer's start is not followed. Each earlier writer still needs its proof (R12).

**Cost.** Two more requests to the array every 400 ms, from a host with an earlier writer that is not yet settled.

**Not covered.** If the old mount hangs and gives no error, the thread waits in it. By reading; it was not tried.

**Test.** `regressions/operating/remount-hides-reboot`.
