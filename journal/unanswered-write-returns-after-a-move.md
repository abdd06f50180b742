# An unanswered write returned after `recover`, if the disk had moved after the failover (partly open)

**How it showed.** With N = 2, a write reached one peer, which was cut off, and the owner was killed. The other peer took over, and a read showed the write to be gone. That host had another guest, which read cold blocks.
The disk moved, was drained and became clean, and the hosts were restarted. Then etcd was lost. After `recover` the write was back (P4, P16).

**Found by** a tester of [the fix for saved logs that can't tell](unanswered-write-returns-from-a-saved-log.md#from-a-log-that-cant-tell).

**Cause.** Such a takeover owes a batch, but that was never due, since an empty log has no age. It was written only for a drain, a departure, or when the host had little to do. Only the owner knew of the debt.
The next takeover sealed the writer, so it owed nothing, and the record became clean with the chain still in the old epoch.

**Fix** (R27, `Destage::backlog`). The owed batch is due at once.

**Test.** `nor_does_it_if_the_disk_moves_on`, in `corners/lost_etcd.rs`. The tester's script, which had failed in two runs of two, passed in two of two.

**Cost.** The empty batch is written even while the array is busy with reads.

## A move before the batch lands

**How it showed.** The same tester's script, with a redo log that refuses writes until the disk has moved. The write was back again.

**Cause.** Still only the owner knew of the debt. It was also forgotten if that owner crashed, and its only peer was sealed.

**Fix** (R27, `Record::owed_epoch`). An owner that owes the batch enters its epoch in the record with each swap, so before it serves. Every later takeover owes a batch for as long as the chain ends below that epoch.
Nothing has to clear the field, and it takes no swap of its own.

Two other ways were not taken. The writer's sealed page would pass the debt on only in a handover. And if every takeover owed a batch whose chain ends below the writer's epoch, each move of a disk that is only read would write to the array.

**Tests.** `regressions/without_etcd/unanswered-write-returns-after-a-move`, and `nor_does_it_if_the_disk_changes_hands_before_the_array_takes_a_batch` in `corners/lost_etcd.rs`, which plays one move, three moves and a crash.

**Cost.** One more field in the record. While the array refuses the batch, the disk can't be drained or become clean on any host, where a move used to free it.

## What is left

The write still returns if more than N holders and etcd are lost before the batch lands. The disk is then as it was when its former owner died, with a write that was unanswered at that moment. P33 allows that, and P16 doesn't.

**Test.** `an_unanswered_write_stays_gone_if_all_holders_are_lost_before_the_array_takes_a_batch`, in `corners/lost_etcd.rs`, is expected to fail.

`recover` can't mend this. It finds the same array and the same mirror as if the write had been acknowledged and no takeover had happened, and then it must keep the write.
So the new owner would have to answer no read until its batch has landed.

**What was tried.** That very wait, in `Owner::step_reads`. While the array refuses the batch, the disk can then not be read at all, and the test of the move fails. With N of 2 or more that would follow
every crash of an owner beside a full array, since the new ring needs room (P38). It would also put a batch and a note before the first read of each such failover. It was taken out again.
A wait that ends once the array refuses or hangs would keep those reads, but would leave just the case that the test plays.
