# Disks that hung stopped the forwarded reads of a sound one

**How it showed.** The volumes of sixteen disks of one host hung, and a backup on another host gave up 4 MiB of reads of each. A read through that host of a sound disk, for a block that was cached,
then had no answer in 30 s. With ten hung disks, or before [the limit for a whole host](forwarded-reads-add-up.md), it is answered at once. Found by a tester of that limit.

**Cause.** The hung reads keep the host's 16 MiB and the spare 8 MiB, so the sound disk's read never begins. Its guest is active, so the owner answers `InUse`, and the reader's host never takes the disk over.

**Fix.** A disk with no forwarded read under way may always begin one.

**Cost.** That is at most 1 MiB for each disk, and the cache makes way for it.

**Test.** `regressions/clients/hung-disks-stop-forwarded-reads`.
