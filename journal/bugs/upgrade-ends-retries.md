# upgrade-ends-retries

**Found** by a model, as tester newvms. A VM ends while the daemons are stopped for an upgrade. Its detach is never made, and neither is any step that later fails on that host.

**Cause.** The old program's `retry` can never succeed, and held the one lock for retries.

**Fix.** Each version of the protocol has its own lock. Steps may be repeated, so two processes do no harm.

**Test.** The script of this name, and `the_processes_of_an_earlier_version_keep_no_new_ones_from_their_work`.

**Cost.** None is known.
