# old-trouble-refuses-reopen

**Found by** `harm_during_a_power_cut_loses_no_flushed_write_…`, once. A head was put back after a power cut, and the reopen just afterwards said that no reopen mends this.

**Cause,** inferred from that run's output. A host shows a failed look for up to 5 s. That hid the loss of all holders, so the disk counted as recovering.

**Fix.** A disk that has lost all its holders counts as waiting, whatever else is reported.

**Test.** Only that one, which meets the race now and then.
