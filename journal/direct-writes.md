# Writing new data once

## The problem

With the redo log, every write crossed the array's link twice, and was often read back in between. A stream cost 2.7 times the ops of writing in place. In a
storm on 120 hosts the array took 187 GiB where 0.1.0 had sent 95, and the drain took 525 s. And all clones shared one metadata volume for their bitmaps.

A block that a disk has never written is its origin's, whatever the volume holds there. So the first write can go straight to the volume, if a *block map* says
which blocks the volume holds (R24). The same map makes [linked clones](linked-clones.md) possible. [checking-direct-writes.md](checking-direct-writes.md) has the model and the simulator.

## Choices (`d865e4f`)

These were decided by reasoning. Only the chosen option was built.

| Question | Chosen | Instead of |
|---|---|---|
| Which blocks are fresh | Worked out at the cut: not listed, not unapplied, and the last cut was logged | A set kept up at each commit. The flag gives the same blocks, and makes a trimmed block fresh again at no cost |
| Where the map's additions go | In the note's own block, and to a slot only when they outgrow 3.5 KiB | A write and a flush of a slot before every note. In the model's `login` and `storm-small`, no slot is ever written |
| A note that fails | Sent again unchanged, with its record | Tracking every map that a failed note may name |
| An adopted volume | Lists every block | A third kind of origin in the record |
| A volume that hangs | Its direct writes are abandoned, and the next batch uses the ring | Waiting, which would stop logging for a fault that logging doesn't need to share |
| Applying meanwhile | Side by side, on different blocks | Taking turns. A host with a backlog always applies, so it would never write directly |
| A trim on a blank disk | Its fresh ends are left out | Cutting it around every listed block, which makes one entry into thousands |

Two passes on one volume can flush at the same time, and Linux reports a lost write to only one of them. So flushes of a file now take turns.

## How much to write directly

The first rule was runs of 64 KiB or more, 256 KiB in all. It made the model's `login` a third slower. That load is short of ops at its peak, and there a
run's last, short request and the volume's flush cost more than the ring, which packs any sixteen blocks into one op. One run each; the options without a commit were switches in a throw-away copy.

| Least total | A run's short end | `login`: p99, s | Its drain, s | Its MiB written | `storm-small`: drain, s |
|---|---|--:|--:|--:|--:|
| No direct writes | | 38.7 | 181 | 18,371 | 16.1 |
| 256 KiB (`d865e4f`) | direct | 48.2 | 112 | 12,027 | 2.0 |
| 256 KiB | through the ring if under 32 KiB | 40.7 | 114 | 11,978 | 1.8 |
| 256 KiB | through the ring | 40.4 | 116 | 12,534 | 2.1 |
| 1 MiB | direct | 41.0 | 120 | 12,837 | 2.0 |
| **1 MiB (`8539cab`)** | **through the ring** | **36.1** | **125** | **13,171** | **2.2** |
| 4 MiB | through the ring | 38.2 | 129 | 13,471 | 3.0 |

A host with 16 MiB hardly ever cuts a batch that large, and `torture` noticed that its power cuts no longer met a direct write. So below 256 MiB the total shrinks with the memory, down to 256 KiB.

## What it gave

In the model, `stream` went from 704,000 ops to 263,000, and `patch` from 0.90 s to 0.53. On real machines the storm wrote 119 GiB and drained in 164 s.
On real processes (`8d779b3`), `stream` takes as many ops as with 0.1.0, but stalls for 5 s against 0.15. `login` waits 0.30 times as long, and drains in 128 s against 18.
Small writes still cross the link twice, and `unaligned` misses its target at 1.11 times. So did a second generator's `patch-storm` at 1.15 (`cbd57be`).
[results.md](results.md#with-direct-writes) has the runs.

## Wrong guesses

- **I expected the cold storm to gain, and it didn't.** Its wait is in the links between hosts, and not in the array's ([full-links.md](full-links.md)).
- A flood of writes was recognised by its backlog, and direct writes leave none. So downloads filled the pool, and `own-files` went from 0.91 to 1.09 s. Recent direct
  writes now count too (`68e1988`), which gives 0.90. The warm median of `morning` rose from 0.44 to 0.62 s, and I have not found why.
  It is not this rule: without it the figure is the same.
- I left trims out wherever the origin was zeros. After a reopen the volume may hold a lost write there, which a backup of the volume would then show. An audit found that.
