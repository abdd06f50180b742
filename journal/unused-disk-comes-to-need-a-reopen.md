# The takeover of an abandoned disk made it need a reopen after a power cut

**How it shows.** A shutdown beside a dead, unfenced host leaves its disk with every write logged, and with no segment. The other hosts start again, nobody opens the disk, and 30 s later they lose power.
Nothing is lost, but the disk waits for `disk reopen --accept-data-loss`. If only one host has started, the disk is shown as `waiting` too, with a critical line in `status`.

**Found by** a tester of [the fix for disks that nobody applied](left-disk-is-not-applied.md), which brought it. That fix stays, since without it a volume lacked acknowledged writes until the disk was next used.

**Cause.** The look for abandoned disks took the disk over although nothing can be applied before the fence. `finish_takeover` gives a disk that awaits a fence a segment, which stays until then.

**Fix** (R29). For a disk with no segments, the look fences the owners that aren't members itself, and asks the fence agent. While one is silent it leaves the disk alone, and tries that fence again every 10 s.

Making no segment while there is no client looks simpler, but the record can't be clean before the fence, so the takeover would never end. A guest on another host would then wait for it
as for any rival, up to 32 s (R7).

**Cost.** Such a disk is applied up to 20 s after the fence. Until then it has no owner, so `status` shows it as `dirty` without naming the fence. The daemon's log does, and so does a drain.
A disk that has segments, as after a shutdown without etcd, is taken over as before, and keeps a segment until the fence.

**Tests.** `regressions/operating/unused-disk-comes-to-need-a-reopen` and `unused-disk-is-applied-after-the-fence`.
