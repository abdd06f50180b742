# Eased tests, weaker promises and contradictions of the preview

A model listed the tests that had been eased since 0.2.0 (T), the promises that had been weakened (W), and where the manual contradicted itself (C). This says what has become of them.

| Rows | What | Now |
|---|---|---|
| T1 | `a_flushed_disk_whose_creates_…` skips a reopen | It reopens every disk again, and passes since the fix of [reopen-misses-last-flushes](bugs/reopen-misses-last-flushes.md) |
| T3 | `a_write_back_that_meets_another_mount_…` carried a folder back | It no longer does. host-logs-into-copy-of-array has the hidden bug |
| T7, W1, C18 | An export may step back | P7 has its former words. The check excuses no step back. export-steps-back-from-stopped-peer is fixed |
| T8 | No new VM starts under an old one's name | old-vm-takes-new-token-by-name does that |
| T10, T11, W7 | A restored etcd need not be refused | P49 demands it again, if the array has noted anything later |
| T16 | `harm_during_a_power_cut_…` repeats a reopen | It must succeed at once |
| T17 | `interrupted_commands` removes every stray folder | Only after commands that make something, so a delete that leaves one fails |
| T33 | A stream's reads have no limit | They have one of 20%. The 15% that was proposed fails, at 16% |
| T45 | `abandoned-reads-stop-cached-reads` writes its block first | It has its old load |
| T2, T4 to T6, T9, T12 to T15, T18 to T31 | | See below |
| W8 | A destination is answered without peers | Only once those bytes are on the array or a peer has confirmed them. P1 still names the exception |
| W12, C3 | A delete ignores readers | Fixed: [delete-ignores-readers](bugs/delete-ignores-readers.md) |
| W2 | An adopted volume may go back unnoticed | Kept for every block that a host has read. Nothing exists to compare the others with |
| W3, W10, W11, W14, W25 | Attachments, layered disks, and fewer peers and kinds of mount | They are the preview's design, and its changelog has the steps. Unchanged |
| W4, W9 | A disk's space, and drains on a full array | A store that is written once needs slack. Unchanged, and drain-waits-for-cleaners-reserve is open |
| W5, W18 | Without etcd, a silent owner's disk waits | Open: silent-owner-waits-for-etcd |
| W6 | Without the array, a disk that loses a holder waits | No fix: [cached-reads-without-the-array.md](cached-reads-without-the-array.md) |
| W13 | A reopen waits for a fence | See reopen-waits-for-fence |
| W15 to W17, W21 | Claims about speed | Left, since no speed work was done |
| W19, W20, W22, W24 | Sentences that left guarantees.md | Not put back. P21, P45 and P18 are unchanged, and the daemon still ignores SIGHUP |
| W23 | A shutdown after etcd loses nothing | ups-stops-etcd-first shows that it holds |
| C1, C6 | The version's number, and the README's claim | Mended |
| C2, C7, C9, C17, C19, C20, C22, C24 to C29, C31, C32 | The manual or the help described something wrongly | Mended there |
| C33 | Dead links | Mended in the changelog. The package's docs/ still links outside itself |
| C12 | Floods lock nobody out | Open: speaking-flood-drops-callers |
| C13 to C15, C23 | A promise against a known issue | Each has its bug, fixed or in the README |
| C8, C21, C30 | The manual or the changelog left out a condition | Mended there |
| C4 | What waits for a fence | Durable flush no longer does. S13 now names the rest, which all need the volume |
| C5 | A reopen with a host that stays off | If that host held the log, the operator must first say that it is off, as the manual says. `forget` no longer stands in for that, so P42 holds without a fence only for an earlier owner. The check plays both |
| C10 | Which requests fail | P18 is about lack of room or peers. A damaged block is a failing read, and an ended token is P16's. Unchanged |
| C11 | The daemon's memory | The packaged settings now name the 48 MiB. many-busy-disks-outgrow-memory is open |
| C16 | Each block once | That holds for a cell's shared cache. A host's copies for its own guests come on top. Unchanged |

## The other eased tests

Another model read these at 0bd27b4f, and ran nothing. A third then ran what the rows T2, T5, T6, T12, T14 and T19 to T23 report. "Fixed" means that a script is marked so.

| Row | What | Now |
|---|---|---|
| T2 | Tests step round the tidying of closed disks | The bug that they hid has a test, and is open: [tidy-makes-right-copy-old](bugs/tidy-makes-right-copy-old.md). So `a_disk_whose_folder_is_old_or_damaged_…` still sleeps 15 s, and `damage_at_rest` puts back one file. The guide's loop still has no limit |
| T4 | The simulator's seeds | **Still eased:** 1,000 seeds, and one find for a planted bug. The check's `racks` does kill whole racks. overtaken-recover-never-ends is fixed |
| T5 | Five planted bugs left `check/planted-bugs` | `every_planted_bug_is_found` demands all five of the simulator, in CI. Three finds took 8 trials for `RenameBeforeCopy`, 70 for `NoWitness`, 4 for `LeaveEarly`, 128 for `NoReadBack` and 4 for `NeverCloses`. `LeaveEarly` and `NeverCloses` show as a disk that is stuck, and the others as a lost write or an old read. **The check on real processes is still not known to notice them** |
| T6 | `the_export_fills_up` frees more than 8 MiB | With 8 MiB freed the drain still waits. That has a test in virtual time, and is open: [drain-waits-for-cleaners-reserve](bugs/drain-waits-for-cleaners-reserve.md). The NFS scene frees 512 MiB |
| T9 | Copies of linked clones | **Still eased.** cut-clone-is-taken and clone-on-used-lun copy a whole volume. A tester found that a partial copy from 0.2.0 can't be told from a sound disk |
| T12 | The check's P1 after a move | Narrowed to a repeated write that a migration's destination sent before its handover had returned. A restart elsewhere or a forced attach excuses nothing now, and two doctored records show that. **The check still can't see whether a rescue had those bytes,** so it would not notice if the fix of W8 were undone. destination-is-answered-without-peer guards that |
| T13 | holed-mirror-beats-owner | **Still eased.** The peer is paused, and not cut off between the writes. That cut can't come back: a new peer must now take the whole log before any write is acknowledged, so the scene would never be set |
| T14 | bad-sector-costs-other-blocks | bad-sector-costs-plain-disks-blocks has a plain disk again, with the same assertion. Its volume's writes fail until the power cut. Without that the bad block could be read in 2 runs of 4 |
| T15 | workers-strand-a-request | Still deleted. many-clones-outgrow-memory reads 528 clones at once, and crowd-of-guests-is-hung-up-on is fixed |
| T18 | A deleted name may come back | deleted-disk-comes-back still passes an unreadable name that can be deleted again, and `a_clone_that_was_paused_…` expects its warning. `interrupted_commands` was not read |
| T19 | Three tests were expected to fail | failed-volume-flush-waits-for-etcd is fixed. The drain's test has its former load again, and ends in 27 s, as with longer stays. Its limit is 60 s, since the former 99 stays were 15 s and a drain with no move takes 14. Without `LEAST_STAY` it still fails with "the drain never returns", and so do two of its neighbours. `a_restarted_guest_gets_through_…` is **still expected to fail** |
| T20 | paused-owner-waits-for-etcd | The script still pauses for 7 s. A pause that outlasts the peer's rescue has a test, and is open: [silent-owner-waits-for-etcd](bugs/silent-owner-waits-for-etcd.md) |
| T21 | last-hosts-flag-stops-disk | Its scene is still a full array. The one with room is its control, which CI doesn't play. That passed 3 runs of 3, and `a_last_host_that_hangs_…` has the scene in virtual time |
| T22 | `either_of_the_last_two_hosts_…` | It allows no reopen again, and passes. `hosts_outwait_a_short_outage_…` became `nothing_is_lost_and_every_host_ends_…`, which demands no reopen but **still no closed disk** |
| T23 | A slow takeover, and a peer beyond its limit | `all_writes_are_answered_before_the_only_peers_copy_…` has the second's former scene and assertion, and passes. The takeover's test begins no takeover until the guest stays, since each attach is given up within its first look. `a_slow_takeover_ends_while_…` has longer stays, and demands a new owner meanwhile |
| T24 | `truthful_lists` | Still 256 MiB, so it reads no list with full buffers |
| T25 | No drain on a full array | Still so in host-starts-on-full-ext4, `sessions_end_and_begin_…`, `a_full_array_costs_no_session_…` and `work_on_a_full_array`. P28 promises none. The row's other two names are gone |
| T26 | `etcd_returns_amid_recover` | **Still eased.** Guests need go on only if `recover` is killed after 3 s. P48 now speaks only of a success without `--abandon-hosts`. The check's P48 was not read |
| T27 | A bad bit in a saved log | No test has that name any more. damaged-rescue-beats-sound-one is fixed. By a tester's report, a bad bit in the only rescue still costs its block |
| T28 | Two lost headers cost later batches | small-damage-costs-later-batches is fixed. A longer loss still costs them: `a_lost_stretch_of_a_segment_…` now destroys 22 blocks and not 4, and expects that |
| T29 | The simulator after a rollback | A ruined disk now fails the trial. **The rest stands:** it crashes all hosts, excuses failed requests and lasting troubles, and ends hosts that missed a delete |
| T30 | drain-awaits-departed-clients | It still demands the writes before a goodbye only of disks that are detached after the peer is back |
| T31 | Two scenarios in the place of `torture` | Both are there. Their loads and the timing of their kills were not read |
