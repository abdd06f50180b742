# Reopen gave up a sound redo log after a power cut

**How it showed.** After a power cut the array failed reads for ten seconds. The guide's `disk reopen --all --accept-data-loss` set a sound redo log aside, lost durably
flushed writes, and exited 0. `status` had shown only that the hosts' memory was lost.

**Cause.** One run went on from the loss that was shown to whatever the takeover found next, and a read that fails for three seconds counts as damage. A redo log that only the
operator's machine missed was given up too.

**Fix** (R28). A run gives up only what the disk was waiting for when it began, and fails at anything that it finds later. `--all` never gives up a redo log that can't be read, nor one
that a reopen has found damaged, because the guide has it repeated for other reasons. A redo log counts as missing only if a host fails to use it too.
At first a repeated `--all` still gave up two things that the first run had found: a bad block, which shows only after the takeover, and a damaged saved log, whose file is then removed.

**Test.** `reopening::an_array_that_fails_reads_after_a_power_cut_costs_no_flushed_write`. Two tests of `redo_logs::damage` expected one run to give up what it found, and one of
`redo_logs::going_back` expected that of a second `--all`. They now expect the refusal, name the disk, and check the same bytes. So does `a_saved_log_is_given_up_only_if_it_is_damaged`.
`one_flipped_bit_before_a_power_cut…` repeats `--all` beside a bad block.

**Cost.** Damage that comes with a power cut takes a second command.

**Left.** What naming a disk gives up has [its own page](reopen-by-name-takes-more.md).
