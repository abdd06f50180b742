# A review of the tests across the switch

A model that wrote none of the tests compared 2a92fa1d with 1a0a8d1c by reading. Nothing was run.

**Examined:** every test's name against the `switch-tests-*` tables, and the diffs of the surviving lab, disk and store tests, the simulator's `pacing` and `seeds`, and `check/`.

**Not examined:** the product, `check/rig.py`, the simulator's checks, and most tests in new files. Most successors were checked only by name.

## What is gone

Of 1,327 test functions, 512 no longer exist by name, and neither do 61 scripts. Every script has a row, and every named successor exists. Seventeen unit tests have no row:

- two in `commands/copies.rs`, whose rewritten code has none;
- eight in the simulator's `history.rs`, whose successor has three;
- seven whose code is gone: the array's `label`, `map_copy` and `redo_log_name`, and the simulator's `digest` and `redo_format`.

One sentence stands for `log`'s 66 unit tests. `disk` has eight.

## Weaker and not disclosed

| Test | Finding |
|---|---|
| `lost-headers-undo-written-back-writes` | It closes a bug that lost data, and says "right or unreadable". It only demands that the read differs from the older pattern, so zeros, a mix or a hang pass. The volume is compared exactly |
| `slow-copy-restores-zeros` | It closes another. A failed restore is now skipped, so it passes if all six fail, for any reason |
| `every_planted_bug_is_found` | It searches 10,000 seeds, and the real code is tested on 1,000. Only tested seeds used to count |
| `a_writer_that_outruns…` | It failed once writes were read back, and its limit rose from 42 to 44 s. Only a comment gives the reason |

## Weaker and disclosed

| Test | Finding |
|---|---|
| `a_drain_returns_although…`, `a_restarted_guest_gets_through…`, `failed-volume-flush-waits-for-etcd`, `a_tenfold_burst…` | Regressions. They or their originals passed, and they are now expected to fail |
| The simulator | Over 30,000 seeds became 1,000. One find of a planted bug suffices, and not three. No model covers `recover` |
| `abandoned-reads-stop-cached-reads`, `a_long_read_that_the_array_fails…` | Their loads now avoid adopted blocks, which aren't cached without fingerprints. The old script fails, yet stays `Fixed`. P45 doesn't mention this |
| `holed-mirror-beats-owner` | The cut between the writes is gone, and the owner may log before the recovery. It no longer sets its bug's scene. The planted `AppendWithGaps` guards the rule that replaces it (S1) |
| `etcd_restored…` | P49 was weakened after the check failed. The design didn't list it |
| `copied-etcd-serves-old-data`, `dirty-owner-reads-beside-second-etcd`, `paused-owner-believes-old-etcd` | A read that hangs for any reason passes. `etcds-side-by-side` does better, and demands an answer in the end |
| `older-image-is-unchecked` | A clone had to be refused with advice. A read that hangs now passes |
| `the_export_fills_up` | It failed with 8 MiB freed, and now frees 512 |
| `a_write_back_that_meets_another_mount…` | The test itself carries the newer folder back |
| `an_arrays_own_jitter…` | It no longer demands a busy array, but compares rates |

## Justified by the design

- `paused-owner-waits-for-etcd` is `Fixed` because the threshold rose from 5 to 10 s, and it pauses for 7. P44 now allows the same wait after a longer pause: the bug was accepted, and not removed.
- `last-hosts-flag-stops-disk` is `Fixed` for a full array only. `a_last_host_that_hangs…` still fails, and is a known issue.
- The golden test skips `plain` only when it compares written bytes. Those files must still be read, and `plain-sampled` pins the new bytes.
- The scripts `orphaned-mirror…`, `half-moved-disk…`, `etcd-goes-back…`, `upgrade-trusts-clone-without-a-past` and `image-delete-misses-left-out-image` keep their final assertions.
- Pacing's floors for fairness rose. The limits that went were the ring's.
- The guide's tests still check that nothing is lost. No row says that `trouble.rs` now uses plain clones, or that `a_host_is_taken_out` expects one warning.

## What was done about it

Someone else made these changes afterwards, and the tables have their rows.

- **Stricter, and passing:** `lost-headers-undo-written-back-writes`, `slow-copy-restores-zeros`, `older-image-is-unchecked`, the three scripts in which any hang passed, and `holed-mirror-beats-owner`, which still lacks its cut.
  In the second, five of the six mixed copies are refused. The first showed that a reopen doesn't count the blocks of its lost batch, although the drain that fails on them says it would.
- **Planted bugs.** The real code now runs on each seed that finds one. One shared range was the alternative: `OldAnswerCounts` is first found at seed 1,189, and two others after 158 and 189 of their scene's 400 trials, so a range that survives changes to the code would cost several times as much.
  Measuring that showed `NoUpkeep` to be found in none of 4,000 trials, since a closed disk's upkeep lacked the plant and cleaned up after it. With the plant there too, 4 of 10 trials find it.
- **Restored:** both unit tests of `commands/copies.rs`, and three of the simulator's history. `adopted-block-is-not-cached` has the trigger that two tests now avoid.
- **Left as they were:** the 44 s, the 512 MiB, the 1,000 seeds, the single find, `a_write_back_that_meets_another_mount…`, `an_arrays_own_jitter…`, and the regressions.
