# Proofs read afresh, and the simulator's false alarms

Eight seeds of 0.3.0 failed after the array had gone back. One was the hosts' fault, and seven were the simulator's.
All were replayed on 413b4366's core before anything else changed, since seeds shift with the core.

| Seeds | 0.3.0 | Fresh proofs, and reopens told apart | Also a restored array is flushed |
|---|---|---|---|
| 93005101 | fails | passes | passes |
| 94026311, 92008981, 92012891, 93021561 | fail | pass | pass |
| 94009801, 94016381, 94017121 | fail | fail | pass |

## The hosts' fault: a proof through an old handle

An open handle goes on reading a file that the array has rolled back. `Batch::is_whole` read through one, so a reopen or a checkpoint could rest on a torn batch.

| Reads through any handle | Verdict |
|---|---|
| `is_whole`: the folder's end, `confirm`, a segment that lacks its last header | A proof. Now fresh |
| `check`, `count_unreadable`, `is_tail_sound`, `has_its_files`, and the soundness of rescues and spare copies | Proofs, of blocks and of the map's pages. Now fresh |
| Guests' reads, exports, cleaning, merging, write-back, packs | They want only the bytes, which are checked. Unchanged |

The prototype passed a freshness down to the reads of blocks, for `is_whole` alone. That would have left the map's pages out, and needed the argument in a dozen functions.
`Afresh` wraps the array instead, so all that a proof reads is fresh. It costs one look-up of the name for each read, which was not measured.
Three tests in `crates/store/tests/store/going_back.rs` need no seed.

## 94026311: the read was right

The reopen had taken a living holder's log, with blocks 16 to 21, and that log's mark was the folder's end. The "stale" read gave block 16's newest acknowledged write.
The check took the folder's end for the disk's whole new state, as it must when a plain disk gives its log up and stays open to overwrite strays.
The head tells the two apart by `undoes_strays`. The check now goes by that, and demands every acknowledged write after the other kind, which is stricter.
`a_reopen_after_the_head_has_gone_back_keeps_a_living_holders_log` plays the scene. The hosts passed it before, too.
If a reopen keeps the log of an epoch that is itself still undoing strays, the check can still raise this false alarm.

## A restored array has no unflushed bytes

In 94009801 a batch's last write lands at 5.1385 s and its flush at 5.1426 s, and the array later goes back to between them. The batch is whole there, and the host goes on from it.
The simulated array still counted its bytes as unflushed, so the check's power cut dropped them. But what a restore gives back is on the array's disks.
The prototype flushed in `roll_back_to`, which the store's own tests use too. Only the simulator's array does it now.

A snapshot that has a batch's last write and lacks an earlier, unflushed one is not simulated. It can't exist where each write is durable when it is answered.
