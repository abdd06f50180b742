# A disk that a leaving host could only log was not applied unasked

**How it showed.** The simulator found it. In seed 4294969836 of the shared mount, all faults and guests had ended, and a disk's volume still lacked acknowledged writes. They were in its redo log.

**Cause.** The disk's owner was leaving, and had neither peers nor the fence of a former owner. So it logged what it had inherited, dropped the record's segments and ended (R29).
After that no host holds anything of the disk, so none has a reason to take it over. The next client or drain should, though this seed ends before one comes.
That way of leaving came with [the fixes for shutdowns](README.md#shutting-down-and-logging-in-time). They stay, since without them daemons never ended and writes were lost.

**Fix** (R29). One daemon of each cell looks for records that no running host attends to, and takes those disks over. That also covers hosts that have ended without etcd and with nothing unlogged,
and a host that has crashed at the same point. An invitation from the leaving host was not chosen: it may be lost, and after a shutdown there is nobody to invite.

**Tests.** `a_disk_that_a_leaving_host_could_only_log_is_applied_unasked`, in `end_to_end/departures.rs`, and its twin in `corners/shutdown.rs`. They replace the test of that one seed, which any change reshuffled, and the suite of the
shared mount leaves out no seed any more. The simulator looks for such records only while it settles, after the faults have ended, so it never plays such a takeover amid faults. It no longer drains disks that have parting logs before it checks their volumes.

**Cost.** One listing of all records for each cell, at most every 10 s while members change, and otherwise every five minutes. A thousand abandoned disks take a cell twenty minutes.
A disk whose former owner was unfenced got a segment by that takeover, and so [needed a reopen](unused-disk-comes-to-need-a-reopen.md) after a power cut before the fence.
