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

All plays were on debug builds that changed from hour to hour, on 32 cores with a load of 70 to 250.

RESULTS

The check itself was wrong five times. Twice it put a whole copy of the array back, and so set back a head that upkeep had renamed meanwhile. It ran `disk check --from` on the stand-in's thin clones,
which are not plain files. A second disk on the same host filled the buffers in `truthful_lists`. And the crowd's guests lacked an import.

## Planted bugs

One play each with seed 1, unless the last column says otherwise. The first column has the bugs of the old store that torture or the audit had noticed.

| Noticed before | Bug now | Episode | Broke |
|---|---|---|---|
| `CommitWithoutPeers` | The same | `stale_owner` | P4. In `too_few_peers` the guests only got stuck |
| `CommitOnOnePeer` | The same | `stale_owner` | ONEPEER. In `too_few_peers` the guests only got stuck |
| `MergeOntoCommitted` | The same | `crashes` | P4 |
| `MarkBeforeDestage`, `MarkPastOverwritten` | `ForgetBeforeFlush` | `crashes` | P2, P4 |
| `PeerLetsGo`, `PeerTrustsAnyRecord` | `PeerForgetsAll` | `crashes` | P2, P4 |
| `DropWithoutCopy`, `SealLastSegmentOnly`, `GiveUpSealing` | `CloseWithLog` | `orderly` | P4, P43 |
| `NoLease` | `ReadWithoutLease` | `stale_owner` | P4, P5 |
| `SealSkipsLease` | The same | `stale_owner` | SEAL |
| `SwapBeforeCopy` | `RenameBeforeCopy` | `restless_restarts`, `full_buffers` | RENAME |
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
