# Bad blocks took sound ones with them

This covers `bad-blocks-stop-applying`, `reopen-drops-sound-backlog`, and the owner's part in `read-error-gives-up-sound-redo-log`.

**How it showed.** With four bad blocks nothing else was applied, and the advised reopen lost 56 sound writes. With one, a reopen that came too soon lost 1,200.
And a host whose mount returned EIO reported bad blocks in a sound redo log, so that reopen lost all 40.

**Cause.** Each round took the oldest entries, which the bad ones soon are. The report didn't say whether anything else was left. And any failed read of one block counted as damage.

**Fix (R32).** `BadBlocks` remembers them. Rounds begin by turns with the others, and with the bad ones that were tried longest ago. A block is reported once two rounds have
failed on it, and a round in which the control block can't be read blames none. The owner's status says whether sound writes remain. While they do, the drain of a disk without
clients goes on, and reopen refuses. Reopen asks again after it has seen that the guest is gone, and before it reads the redo log itself.
In the other order, a read error of the command's own turned the report into another kind of damage, and the sound writes were given up unasked.

**Tests.** `no_number_of_bad_blocks_keeps_the_others_from_being_applied` and `a_host_that_can_read_nothing_of_a_redo_log_reports_no_bad_block` in `corners/damage.rs`,
and `a_redo_log_with_a_bad_block_is_not_given_up_until_…` end to end.

**Cost.** A disk's status has one more field, so the protocol is version 13. Such a drain takes as long as its backlog, where it used to give up after 5 s.

**The twin in ranges.** A takeover in ranges stopped at the first range with a bad block, and reopen would have lost the later ranges: 6,812 sound writes of 12,000. It now takes
its bad blocks along to the last range, where they keep the notes back. `a_takeover_in_ranges_goes_on_past_a_bad_block_and_does_not_forget_it` shows it.

A bad block keeps the ring from being reused, but a guest that fills it loses nothing more: its writes stop while all that is acknowledged still fits
(`a_bad_block_that_holds_a_full_ring_costs_no_unlogged_write`).

**The twin in the log.** Such a takeover logged nothing until the chain was empty, which with a bad block it never is. So the disk waited, and reopen also lost the writes that were only in memory.
The last range and each slice now pass their bad blocks on too, and the owner that serves the disk inherits them. Each round finds them bad anew, which takes two tries.
`a_bad_block_costs_a_host_that_is_short_of_memory_no_unlogged_write` and `a_log_is_taken_in_slices_past_bad_blocks_…` show it.

**More than 1,024.** A review of that fix found that the ranges still stopped there, since the next needs the memory. The takeover now leaves the others out, and remembers that it has (`PassedBlocks`).
From then on no note passes anything. It applies the later ranges, logs the sealed logs, applies the chain once more, and stays in the last range, so that reopen loses only the bad blocks.
It begins again once the bad blocks that it knows are sound. `over_a_thousand_bad_blocks_…` and `bad_blocks_that_are_too_many_to_take_along_…` show it.

**Left.** Such a disk isn't served. A host of 1 MiB takes most of an hour to find 1,100 blocks bad, since it rests after each round that finds nothing sound.
If only blocks that it has left out are put right, it takes another takeover to apply them.
