# Checking the new store from outside

The programs moved from the redo log to folders of segments. Three outside checkers knew the old store: `check/`, `audit/` and `torture`.
Only `check/` was ported, since it alone gives a verdict for each promise and parses no format. It got the others' faults: [the table](switch-tests-check.md).
Its earlier results are in [checks-of-the-redo-log.md](checks-of-the-redo-log.md), and the audit's in [audits-of-the-redo-log.md](audits-of-the-redo-log.md).

## Decisions

- **A layered disk is read from the array by `disk export --from`.** A reader of the check's own would be more independent, but it would be one more reader of the format.
  The record judges every byte that the export gives, so a wrong export fails too.
- **P7 is weaker for a layered disk.** An export gives the last whole batch of the head's epoch (S10). A takeover starts from a holder's mark (S6), which may be lower, so the export steps back until
  the new owner has logged those writes again. Exporting only positions that count would keep P7, but an export would then differ from a reopen. The check demands that an export rises under one head, and never lacks a durable write.
- **P49 is weaker, which the design had not foreseen.** S7 accepts an older etcd, so `disk create` works on one that was restored. The check now demands that this costs only names.
- **Content is mostly noise.** It used to repeat a header, which zstd would have reduced to almost nothing.
- **Bugs are still planted in a copy of the source.** A hook in the daemon would be in every debug build.

## What it found

All plays were on debug builds that changed meanwhile, on 32 cores with a load of 70 to 250.

Every episode was played with seed 2001, and all but the three largest with seed 2002. `trims_all_over` got no verdict, since its programs were deleted near its end.
That gave most episodes two of the six combinations of back end and N.
With replays and CI's selection there were 254 plays, over 2,200 faults and 2.4 million answered requests. No acknowledged write was lost against a promise.

| Episode | Promise | Defect | Replay |
|---|---|---|---|
| `delays`, and others | P3 | A plain disk's drain waited for a moment with nothing left to write back, which never came under load | held |
| `too_few_hosts`, `partitions` | P1 | With too few peers, writes that a rescue file had carried were acknowledged | held |
| `etcd_restored…` | P49, **P4, P6** | A restored etcd gave a live clone's name to a new disk, whose zeros the clone's readers then got | held |
| `etcd_lost_after_killed_deletes` | P37, P51 | The manifest outlived the folder, so `recover` brought back a disk that waited for ever | held |
| `rollback_volume` | P3, P12 | A busy guest overwrote all four samples, and a drain succeeded on a volume that had gone back | held |
| `shutdown_amid_moves` | P43 | One client kept a stopping host from rescuing any disk | Narrowed. A disk whose client stayed still needed a reopen, in 1 play of 2 |
| `power_cut`, and others | P37 | The parts of a long read kept their buffers while the rest waited for them, so the folder hung | held |
| `trims_in_turns` | P55 | A write-back made the futures of all its discards at once | held |
| `trims_in_turns` | P3 | A drain waits for tens of thousands of single discards, at about 170 a second on the slow mount | Still broken at 232a5084 |
| `two_programs` | P3 | A plain disk that changes its owner every second is never drained, probably since each takeover begins the pass again | Still broken at f338185a |

Each fix was replayed once or twice, which proves little for a race.

The check itself was wrong five times. Twice it put a whole copy of the array back, and so set back a head that upkeep had renamed meanwhile. It ran `disk check --from` on the stand-in's thin clones,
which are not plain files. A second disk on the same host filled the buffers in `truthful_lists`. And the crowd's guests lacked an import.

## Planted bugs

One play each with seed 1, unless the last column says otherwise. The first column has the bugs of the old store that torture or the audit had noticed.

| Noticed before | Bug now | Episode | Broke |
|---|---|---|---|
| `CommitWithoutPeers` | The same | `stale_owner` | P4. In `too_few_peers` the guests only got stuck |
| `CommitOnOnePeer` | The same | `partitions` | P4. `stale_owner` missed it, and in `too_few_peers` the guests only got stuck |
| `MergeOntoCommitted` | The same | `crashes` | P4 |
| `MarkBeforeDestage`, `MarkPastOverwritten` | `ForgetBeforeFlush` | `crashes` | P2, P4 |
| `PeerLetsGo`, `PeerTrustsAnyRecord` | `PeerForgetsAll` | `crashes` | P2, P4 |
| `DropWithoutCopy`, `SealLastSegmentOnly`, `GiveUpSealing` | `CloseWithLog` | `orderly` | P4, P43 |
| `NoLease` | `ReadWithoutLease` | `stale_owner` | P4, P5 |
| `SealSkipsLease` | The same | `stale_owner` | P4, in 1 play of 2 |
| `SwapBeforeCopy` | `RenameBeforeCopy` | `restless_restarts`, `full_buffers` | **Nothing. Torture did notice the old bug,** so only the simulator covers this now |
| `NoFence`, `SessionNotRecorded`, `ApplyBeforeFence` | `HomeWithoutFence` | `late_write_back` | P3, P7, in 2 plays of 2 |
| `NoFlush` | `HomeNotFlushed` | `delays` | P3, P18 |
| `LoggedWithoutFlush`, `FlushDoesNotWait` | `BatchNotFlushed` | `power_cut` | Only P37: the disk was not served |
| `ReopenIgnoresChain`, `EarlierStretchesDropped` | `ReopenTakesBase` | `power_cut` | Only P37: the disk was not served |
| `LateBatches` | `SilentOwnerNotRescued` | `power_cut_without_etcd` | P35 |
| `GhostsMayWrite`, `RevokedMayWrite` | `RevokedWrites` | `vms_run_twice` | P6, P16 |
| `PoolMapsWrongAddress` | The same | `crowd` | P6, P19 |
| | `PoolServesZerosOnError` | `failing_array` | P6, P27 |
| | `IncomingWrites`; `IncomingAnswersAny` | `failed_migrations` | P6, P16; P4, P16 |
| | `RescueLacksWrites` | `shutdown_in_any_order` | P4, P43 |
| | `SilenceIsFence` | `fence_agent` | P39, P41 |
| | `FailedBlockIsZeros`, `BlockUnchecked` | `damage_at_rest` | P6, P30 |
| | `NeverCleans` | `cleaning` | P29 |
| | `NoReadBack` | `rollback_array` | P12, but perhaps by the real bug in the samples. It doesn't count |
| | `NoWitness` | `rollback_folder`, `old_array` | **Nothing** |
| | `LeaveEarly`; `NeverCloses`; `PlainNameWrites` | `shutdown_in_any_order`; `delays`; `strangers` | **Nothing** |

The old bugs of bitmaps, rings, notes and guessed clients have no counterpart. `check/planted-bugs` lists only the bugs that were noticed.

Two scenes were not reached at first, and only their planted bugs showed it. `late_write_back` hung the volume before the drain, but a pass begins with a read, so no write was ever held up.
It now waits for the volume's first block to change. And `IncomingWrites` needs a destination on the owner's own host, which `failed_migrations` now has.

## The last run

Seed 3001, on a development build and a machine with a load of 50 to 260. It was stopped after 96 plays, of which 92 held. No read was wrong.

| Episode | Promise | |
|---|---|---|
| `switches` | P22 | A migration's destination repeated a write, and A5 answered it before it was on the volume. Fixed, with a test. The same play then held |
| `two_programs` | P3 | A drain didn't end. It is the known issue of a plain disk that keeps moving |
| `truthful_lists`, on the mount with N = 2 | P45 | A plain disk's guest stood still while the array hung. [Its buffers were full](cached-reads-without-the-array.md) |
| `trims_all_over` | P36 | A whole read was still going on after 120 s |
