# Keeping each disk's own boot together

A persistent desktop's boot reads what earlier logins wrote: few blocks, in thousands of small reads. A count for one aged disk gave 5,200 ops after a restart of all hosts, and 26,800 after an update, on 0.2.0.
Stored fingerprints let the pool find an update that others have read, which left 7,400. A pack of the private blocks was counted at 615 and 1,250 at best. The aims were 0.2 and 0.08 of 0.2.0's ops.

## Results

Read ops for each desktop, with a 1/16 sample and seed 1, one run each.

| | `persistent` | `updated` |
|---|--:|--:|
| Model: fingerprints alone (3ad9a521) | 410 | 551 |
| and [riders and runs](never-slower-than-no-cache.md) | 179 | 267 |
| and packs | 97 | 186 |
| Real processes: 0.2.0 | 553 | 2,474 |
| now | 104 | 198 |
| to 0.2.0 | 0.19 | 0.08 |

Both include opening the disk and the reads that its writes cause, and 0.2.0 had more of those. A sample overweighs opening, and 64 desktops overweigh the update's first reader. Each day leaves out another tenth of the boot, so a pack lacks a tenth.
The desktops have aged for two days, and not for months, so their maps are small. No full-sized fleet has been played.

## Decisions

Only the chosen design was built. The others were set aside by reasoning.

| Question | Chosen | Instead of |
|---|---|---|
| What is saved? | The blocks | Their addresses. That would hide the latency, but save few ops, since they lie scattered among all that a login writes |
| How are they found? | By fingerprint, so a pack can't be stale | Moving them in the map, which would need a checkpoint, the cleaner's care, and another answer for plain disks |
| When is it written? | When the guest has gone | After the boot. These are the very blocks that each login rewrites, and that is the array's worst hour |
| When is it read? | On a miss, with the next four ops | Whole at the start, which a warm pool or a reconnect would waste |
| What is left out? | What another disk on the host has read | Nothing. An update would add 900 MiB to every pack |

## Costs and limits

- Writing a pack takes about as many ops as reading it. That happens after the measured part of any scenario, so no table shows it. A clone's first boot reads no earlier blocks, and writes none.
- The disk stays open meanwhile, for a minute at most. A drain or a shutdown ends that at once, and the older pack stays.
- A guest that has migrated leaves no new pack. One that reconnects after its daemon's restart leaves a pack of what it read then, which costs one slow morning.
- An overwritten or trimmed block stays in the pack until that is replaced, or the disk is reset.

At first a checkpoint without layers was taken for a reset, and its packs were deleted. A disk that had only been drained has such a one too. The test on real processes showed that.
