# past-trouble-blocks-reopen

**Found by** a fixer's run of the end-to-end tests, in which `harm_during_a_power_cut_loses_no_flushed_write_without_a_word_and_mixes_no_moments` failed once.

**How it showed.** A disk's head was missing after a power cut, and was put back. The reopen right after that still said that the head was missing, "which no reopen mends".

**Cause.** A host shows a trouble until its next review, up to 5 s later. In the disk's row that hid the loss of its holders, and the reopen went by the row, although its own survey had just read the folder.

**Fix.** If the survey works and no holder answers, a trouble with the array doesn't stop the reopen of a named disk. The holders must still be shown to be gone. `--all` still skips such a disk for those seconds.

**Test.** `regressions/in_use/past-trouble-blocks-reopen`, which failed in 3 of 3 runs without the fix.

**Cost.** None.
