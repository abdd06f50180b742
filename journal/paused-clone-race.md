# A test raced with the command that it had paused

**How it showed.** `a_clone_that_has_lost_its_name_and_is_killed_leaves_nothing_in_the_names_way` failed now and then on a busy machine.

**Cause.** The test sent SIGSTOP, and at once let go of the lease that held one of the command's threads up. A thread stops only when it next runs, so that one could make the volume first.

**Fix.** The test waits until every thread has stopped. Its checks are the same, and the product is unchanged. The race was not provoked again to see the old test fail.

**Cost.** None.
