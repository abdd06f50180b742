# array-restart-is-called-damage

**Found by** `interrupted_commands`, once, in the series that kills `disk resize`. Just after the array had lost power, a sound plain disk was listed as waiting, with the advice to put the right files back.

**Cause,** inferred from that run's output. The power failed between a write-back's writes and their flush. The job's check failed, as it should, and that was shown as damage until the next try.

**Fix.** A job's first mismatch counts as a failure of the array. Only a second is called damage.

**Test.** `a_write_back_that_an_arrays_restart_undoes_is_not_called_damage` drops a write from the volume before its flush.

**Cost.** A volume that has really gone back is named 2 s later.
