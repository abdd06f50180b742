# Eased tests, weaker promises and contradictions of the preview

A model listed the tests that had been eased since 0.2.0 (T), the promises that had been weakened (W), and where the manual contradicted itself (C). This says what has become of them.

| Rows | What | Now |
|---|---|---|
| T1 | `a_flushed_disk_whose_creates_…` skips a reopen | With the reopen it fails. That is [reopen-misses-last-flushes](bugs/reopen-misses-last-flushes.md), which is open |
| T3 | `a_write_back_that_meets_another_mount_…` carried a folder back | It no longer does. host-logs-into-copy-of-array has the hidden bug |
| T7, W1, C18 | An export may step back | P7 has its former words. The check excuses only a step back from a rescue, which is [an open bug](bugs/export-steps-back-after-late-rename.md) |
| T8 | No new VM starts under an old one's name | old-vm-takes-new-token-by-name does that |
| T10, T11, W7 | A restored etcd need not be refused | P49 demands it again, if the array has noted anything later |
| T16 | `harm_during_a_power_cut_…` repeats a reopen | It must succeed at once |
| T17 | `interrupted_commands` removes every stray folder | Only after commands that make something, so a delete that leaves one fails |
| T33 | A stream's reads have no limit | They have one of 20%. The 15% that was proposed fails, at 16% |
| T45 | `abandoned-reads-stop-cached-reads` writes its block first | It has its old load |
| T2, T4 to T6, T9, T12 to T15, T18 to T31 | | Not gone through. Bugs behind T19 and T21 have their own scripts |
| W8 | A destination is answered without peers | Only once those bytes are on the array or a peer has confirmed them. P1 still names the exception |
| W12, C3 | A delete ignores readers | Open: [delete-ignores-readers](bugs/delete-ignores-readers.md) |
| The other W rows | | Not gone through |
| C1, C6 | The version's number, and the README's claim | Mended |
| C2, C7, C9, C17, C19, C20, C22, C24 to C29, C31, C32 | The manual or the help described something wrongly | Mended there |
| C33 | Dead links | Mended in the changelog. The package's docs/ still links outside itself |
| C12 | Floods lock nobody out | Open: speaking-flood-drops-callers |
| C13 to C15, C23 | A promise against a known issue | Each has its bug, fixed or in the README |
| C8, C21, C30 | The manual or the changelog left out a condition | Mended there |
| C4, C5, C10, C11, C16 | | Not settled |
