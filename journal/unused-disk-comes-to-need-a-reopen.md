# The takeover of an abandoned disk makes it need a reopen after a power cut (open)

**How it shows.** A shutdown beside a dead, unfenced host leaves its disk with every write logged, and with no segment. The other hosts start again, nobody opens the disk, and 30 s later they lose power.
Nothing is lost, but the disk waits for `disk reopen --accept-data-loss`. If only one host has started, the disk is shown as `waiting` too, with a critical line in `status`.

**Found by** a tester of [the fix for disks that nobody applied](left-disk-is-not-applied.md), which brought it. That fix stays, since without it a volume lacked acknowledged writes until the disk was next used.

**Cause.** `abandoned_disks::look_for` takes the disk over although nothing can be applied before the fence. `finish_takeover` gives a disk that awaits a fence a segment, which stays until then.

**The fix to try.** Have the look leave such a disk alone until its former owners can be fenced, which it would have to try itself. This has not been tried.

Making no segment while there is no client looks simpler, but the record can't be clean before the fence, so the takeover would never end. A guest on another host would then wait for it
as for any rival, up to 32 s (R7).

**Test.** `known_issues/unused-disk-comes-to-need-a-reopen` is expected to fail.
