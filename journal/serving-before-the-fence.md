# Serving before the fence

## The problem

A shared mount can't fence. So a dead host's disks waited until a BMC had cut its power, which fails exactly when the host has lost power, or until
an operator vouched for it. Cutting power is a crash too, so it needed orders in etcd and roll calls to be safe ([power-offs.md](power-offs.md)), and a failed
agent could then stop a healthy host.

The fence is needed only because two owners would write the same places. So the successor now writes other places: a ring of its own, and nothing
of the volume until the fence has come. [The design](../docs/design.md) has the rule, R23. Its five clauses had been model-checked before any code was written. This page
is about what that model left out, and where the code departs from it. `029de00` has the first version.

## Choices

**Stretches, or a copy of the chain.** The new owner could copy the unapplied chain into its ring, and notes would need no stretches. By arithmetic, a host with 33 disks of
100 MB each then costs 6.6 GB of the array's link at the peak, with nothing logged until it's done. It was not built. Stretches cost the reader about 30 lines.

**Positions.** `Unapplied` compares positions to see whether an entry was replaced during a round. Making them rise across rings needs a span for each opening, and a
restart skips a whole lap of it. Instead the ring is in a position's top bits, and an entry in another ring is always the older. An entry stays as small as it was, and every
place that turns a position into an address works unchanged.

**How long a ring is.** Four rings of 16 GiB would let a busy disk walk through all of that on storage that can't punch holes. Four of 1.5 GiB last a busy server 90 s
without a fence. So the first ring is as before, and the other three are as long as the disk, up to 16 GiB. A disk that has never failed over costs what it did, but its redo
log's apparent size grows from 1.5 GiB to between 6 and 50. A backup tool that doesn't know sparse files will notice.

**All eight notes in 12 blocks.** A ring's own two slots stay 32 KiB apart, but those of different rings are neighbours. Spacing all eight would have made each check of the
notes four ops, and there is one for each desktop that powers on.

**Who needs a fence.** The model fences only owners that reached step 5 or set the flag. The code fences every former owner but the one that made the record clean. That is less to record, and
erasing a torn tail then needs no swap. It costs nothing in practice: a host that dies during one takeover has other disks that need its fence. A dead host's idle disks
now need none.

**Rings that never got a note are used again.** Each owner that follows a dead one needs a new ring until some first note has landed. Three quick moves would have used all four, and
then the disk waits for the fence after all. So the record keeps each ring's generation.

**Waiting for a fence must be cheap.** It now lasts hours, beside guests that are at work. Asking a silent holder through the mount takes about 150 requests, and each host with one of its disks
asked every 4 s. By arithmetic a dead rack of 20 hosts would have taken over half of the array. A holder that was found silent is now asked once a minute, and in between two reads show whether its marks have changed.

## What `recover` needs

Losing etcd in the middle of a move used to lose nothing, since the new owner logged without step 5. The model forbids that: a successor that opens a ring ignores the batch, and the one after
it may follow it again, and bring back an unanswered write that a read had shown to be gone.

| Option | Why not, or why |
|---|---|
| Don't log | Loses up to 5 s of a moving disk's writes, and three tests would have had to go |
| Set the flag with step 1 of every move | A host that dies while a disk moves to it makes that disk wait for the fence. Hosts die far more often than etcd is lost |
| Successors ignore batches of abandoned epochs | They can't tell those from a batch that has been applied |
| **A provisional batch, which only a reopen follows** | One field in the header. After a reopen any state that the disk had will do |

The existing test of a writer whose writes hang then failed. The takeover had lost patience after a second and opened a ring, which it could never record. It now repeats
itself once the former owner is quiet, and gets the old ring.

## Checking the departures

Someone who hadn't written the code extended the model with them, and with deposed owners that carry on with their takeover. 31 exhaustive searches of 429 million states in all,
and 2.3 million random walks, broke no invariant, and 56 mutants each broke one. Two slots for a note, and slices, are not in it. [The simulator](checking-failover.md) has those.

The review that followed found no wrong answer in R23, and three faults that were each reproduced first:

- A backlog that waited for a fence counted as room that destage would make, so another disk's takeover waited for ever (`daf5656`).
- A takeover that was short of memory for a moment waited for the fence for ever (`4bcaac2`).
- The time left ignored the room for entries, and said 23,747 s when 36 were left (`768543b`).

It also found that a reopened takeover took a newer note for the one that it had read, and so could serve a mix of two copies (`c979052`).

## What it costs

On the scoreboard no wait moved by a tenth. Each check of the notes reads 12 blocks and not 9, which shows only in `hot-blocks`, as 394 MiB read against 300. The benchmarks on real processes
were not repeated. Removing power-offs took out 1,868 lines, tests included, but the product as a whole is larger than before.

## Wrong guesses

- I first held a round between its note and its discards, for the check of ownership. The discards depend only on the note before, so the check can wait for the round's end. With a
  lease it costs nothing.
- I let a provisional batch use all the room that the newest note frees. The extended model showed that this note may never have counted, while a later owner follows the one before.
- I thought that writing the first note to both slots was enough. The simulator landed one of the two, let a successor keep the ring, and damaged that note (`98c2bc0`).
