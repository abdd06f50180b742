# Handover time

## Problem

A migrated VM's first write waits for the whole handover, and QEMU allows a migration 300 ms of downtime. With 72 MiB dirty
the first version took 240 ms at the median and 508 ms at worst (`blockpool-lab run handover`). The log crossed the network
twice in that time: to the new owner, and from there to its peers.

## Options

All runs were on one machine that other work kept overloaded (load 40 to 70 on 32 cores), with 8 hosts, ten handovers a run,
old and new in turn. Figures are the median and the worst of each run, in ms. [results.md](results.md) has quiet ones.

**End the takeover on hosts that hold the log already** (`706581e`). The old owner or its peer becomes the first peer, so
step 5 sends only fingerprints. The owner then moves the log to its own fixed peers by R3, while it serves. 72 MiB dirty:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| before | 225, 368 | 290, 396 | 289, 521 |
| after | 227, 309 | 239, 335 | 307, 343 |

The worst case is better in every run; the median is within the noise. It costs two more changes of the record, and for a
moment a peer outside the fixed set, so logs under 1 MiB don't do it. Kept, because on a slow network it halves the bytes
that the VM waits for.

**Eight pages for each seal** (`9664013`). With one page at a time, the sender was idle while the receiver hashed, and the
other way round. 105 MiB dirty:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| before | 314, 555 | 266, 364 | 295, 389 |
| after | 258, 458 | 241, 326 | 244, 480 |

The median is 10 to 18% shorter in every run. Kept.

**Not built: copying the log ahead**, when QEMU's destination connects. The handover would then send fingerprints in both
steps, whatever the size of the log. It is the only option that helps on a link of 130 MB/s, where 64 MiB takes half a second
by itself.

## Wrong guess

That the second copy was half of the time. On one machine it was much less: it has eight batches in flight, and the first
copy had one page.

## Found on the way

A peer in the owner's own rack, taken while no other rack answered, stayed for as long as the VM ran. The review that moves a
log off borrowed peers now moves it off those too.
