# A disk whose VM was stopped amid a write needs a reopen after a shutdown without etcd (open)

**How it shows.** etcd and a disk's peer die while a write is unanswered, and that VM is stopped. The host gets SIGTERM, stays for another guest, and loses power 15 s later. The disk waits for a reopen, as after any power cut,
although it had no VM.

**Found by** a tester of [the fix for a guest that stays connected](departed-clients-keep-hosts.md#a-guest-that-stays-connected). It is older than that fix, which was said to cover it.

**Cause.** `Disk::close_if_idle` passes over an owner with an uncommitted write, and with no peer and no etcd that write never commits. So the log is not posted.

**The fix to try.** Close an owner whose writes can't commit. Its whole log has only committed writes, and a closed ownership answers nothing. This has not been tried.

**Test.** `regressions/operating/idle-disk-needs-reopen` is expected to fail.
