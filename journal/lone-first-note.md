# A note that had no second copy

**How it showed.** One flipped bit in a new redo log's only note, and one crash, lost 128 KiB of durably flushed writes. A linked clone could only be deleted.

**Cause.** A new redo log had a filler in its second slot. The twin: a ring's first note may land in one slot before its owner dies. The next owner
served the disk, recorded its mark and dropped the sealed logs on the strength of that note, and copied it only before its first batch.

**Fix (R32).** A new redo log has its note in both slots. An owner that finds one note copies it, in the pass that erases a torn tail, before step 5
and before it tells etcd or a peer of its logged mark. That also mends older redo logs and damaged slots, at their next takeover.

**Tests.** `a_bad_bit_in_the_first_note_loses_nothing` and `a_note_that_is_alone_is_copied_before_its_disk_is_served`, in `corners/damage.rs`.
The simulator no longer skips a redo log with one note, or one that is refused without its newest. It excuses a ring's lone first note only while no host has
passed on a mark that needs it, since two slots can't be written at once. That check found the early swap and the early watermark.

**Cost.** One write and flush in a takeover that finds a lone note. If the array is full and that slot is a hole, the disk waits for space, where it used
to be served without logging. Only a later ring's slot can be a hole: the first ring's two have always been written when the redo log was made. The format is the same.

**The twin beside an unfenced owner.** A successor that fell back to the older note followed batches which that owner then discarded, and reported bad blocks for good.
It now waits for the fence, unless the other slot still shows an earlier note, or is unused in a ring that was being opened. That costs the disk its availability
until the fence. `a_successor_that_lacks_the_newest_note_waits_for_the_fence` shows it.

**Left.** Damage that lowers the later note's number, or turns a later ring's second note into zeros, passes for a torn note, and the successor doesn't wait.
