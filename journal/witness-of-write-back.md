# Noticing a home volume that has gone back

**The problem.** A drain compared up to 64 sampled blocks of a plain disk's volume with the map. A sample was of no use once the guest had written its block again, and no mismatch was remembered.
So 16 writes made a drain succeed with 6,128 of 6,144 blocks old. In the other direction, two bad blocks side by side stopped write-back, and with it a write-through guest.

| Option | Why not, or what it costs |
|---|---|
| Salt the choice of samples | A guest that rewrites 97% of its disk still takes all 16 with a chance of 65% |
| Draw samples from the map at each drain | 64 samples miss 16 old blocks among 6,144 with a chance of 85% |
| Compare the whole volume at each drain | Exact, but 100 GiB take 17 minutes at 100 MB/s, with no fault at all |
| Compare a sample with the map just before writing over it | This was the first plan. But a checkpoint merges layers, so the map may no longer have the old fingerprint |
| Look for the next bad block whenever a bad sample is written over | It needs no new fact, but a write-through guest would wait for a read of the whole volume |
| Keep the last write in the owner's memory | A takeover loses it |
| **Keep it in the checkpoint, with how far the volume has been compared** | Chosen |

The figures are computed. Only the last option was built.

**A rollback loses the last write,** so one witness is enough if it is never dropped unread. Each round reads it before it writes anything, and leaves a new one.
It has 22 bits of its fingerprint with it. A later version from the map is accepted too, since a failed round may have written that. Zeros are not, since an old copy often has zeros there.

**A mismatch is a round of its own,** which writes nothing to the volume. It commits "uncompared from block 0". Each later round compares the next 8 MiB, and stops at a bad block.
A drain compares the rest. So a drain succeeds as soon as the last bad block is written again, or the right volume is back.

**A lost witness stops write-back.** At first a small rollback passed for a bad spot, which [lost writes](bugs/right-volume-back-loses-writes.md).
Now nothing is written until the witness is back, or the whole volume has matched the map, which it does once the guest has written all lost blocks again.

| What tells a lost witness from a damaged one | Why not, or what it costs |
|---|---|
| Nothing: each mismatch is a rollback | This was the first plan. One flipped bit would hang a write-through guest again |
| Exactly one bad block is damage, as in 0.4.0 | A rollback by one write of 4 KiB loses what is written afterwards |
| The map's former fingerprint | A merge may have dropped it |
| **Read the block before it is written over** | Chosen. One more read in a round, beside that of the segments |

A witness counts as damaged if it can't be read, or is neither zeros nor what it has replaced. A still older copy could have anything there.
So the replaced content is kept only if the witness before lay at least 256 KiB away, where such a copy fails the samples.

**The format stays.** These facts are entries of `home_samples` that lie beyond every disk's end, which 0.4.0 passes over. A witness that 0.4.0 has written over costs one needless comparison. Its rounds may thin either entry out, and its drains only sample.

**What is left.**

- A witness shows nothing if the old copy has the same content there. The 64 samples remain for that case. [One long write](bugs/trimmed-file-takes-all-samples.md) no longer takes them all, but many short ones may: `trim-erases-witness` is open.
  Comparing the whole volume whenever a trim has taken the witness would cost that after each `fstrim`, and miss a rewrite of the same content. It was not built.
- An old copy passes for damage if it lacks several rounds, has a third version in the witness's place, and the guest has just rewritten its other samples.
- A rollback between a round's look at the witness and its first write is seen only by the samples, if the round writes over that witness.
- If a round is given up after it has written over the witness, and the guest writes that block again before the next, the volume is compared for nothing, and write-back waits for that.
- A drain doesn't record its comparison. Until the rounds have caught up, each drain repeats it.
- Bad samples more than 128 KiB apart stop write-back. Nothing tells them from an old volume, and going on would drop the only copies of blocks that the right volume lacks.
