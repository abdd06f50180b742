# An unanswered write returned after `recover`, if the disk had moved after the failover (partly open)

**How it showed.** With N = 2, a write reached one peer, which was cut off, and the owner was killed. The other peer took over, and a read showed the write to be gone. That host had another guest, which read cold blocks.
The disk moved, was drained and became clean, and the hosts were restarted. Then etcd was lost. After `recover` the write was back (P4, P16).

**Found by** a tester of [the fix for saved logs that can't tell](unanswered-write-returns-from-a-saved-log.md#from-a-log-that-cant-tell).

**Cause.** Such a takeover owes a batch, but that was never due, since an empty log has no age. It was written only for a drain, a departure, or when the host had little to do. Only the owner knew of the debt.
The next takeover sealed the writer, so it owed nothing, and the record became clean with the chain still in the old epoch.

**Fix** (R27, `Destage::backlog`). The owed batch is due at once.

**Test.** `nor_does_it_if_the_disk_moves_on`, in `corners/lost_etcd.rs`. The tester's script, which had failed in two runs of two, passed in two of two.

**Cost.** The empty batch is written even while the array is busy with reads.

**What is left.** The write can still return if the disk moves before that batch lands, as while the array refuses it. `known_issues/unanswered-write-returns-after-a-move` is the tester's script with such a refusal,
and is expected to fail. It makes up to three tries, since a starved machine can miss its scene. The write can also return if more than N holders are lost before then, which has no test of its own yet.

**The fix to try,** for the move. Pass the debt on, in the writer's sealed page or in the record. Or have the owner log before it gives way (`must_log_first`), at the cost of waiting for the array. Neither has been tried.
